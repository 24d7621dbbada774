package server

import (
	"github.com/telwick/telwick/internal/base/diskmonitor"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/storage"
)

// diskWithoutPins counts as free the space that only pins and the log's archive hold. Both shrink before the disk
// fills, so they must neither make a leader refuse puts nor keep a repair from the node, nor make the balancer move replicas.
type diskWithoutPins struct {
	*diskmonitor.Monitor
	engine *storage.Engine
	log    *raftlog.Log
}

func (d diskWithoutPins) GetSpace() (totalBytes, freeBytes uint64) {
	totalBytes, freeBytes = d.Monitor.GetSpace()
	return totalBytes, min(freeBytes+uint64(d.engine.GetPinnedBytes()+d.log.GetArchivedSize()), totalBytes)
}
