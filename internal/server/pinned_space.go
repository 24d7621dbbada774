package server

import (
	"github.com/telwick/telwick/internal/base/diskmonitor"
	"github.com/telwick/telwick/internal/storage"
)

// diskWithoutPins counts the space that only pins hold as free. The store closes pins before the disk fills,
// so they must neither make a leader refuse puts nor make the balancer move replicas.
type diskWithoutPins struct {
	*diskmonitor.Monitor
	engine *storage.Engine
}

func (d diskWithoutPins) GetSpace() (totalBytes, freeBytes uint64) {
	totalBytes, freeBytes = d.Monitor.GetSpace()
	return totalBytes, min(freeBytes+uint64(d.engine.GetPinnedBytes()), totalBytes)
}
