package server

import (
	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/replication/raftlog"
)

// logReserveDivisor keeps the Raft log within the disk's reserve when it grows for a follower.
const logReserveDivisor = 8

// computeLogRetention returns the bytes of the Raft log to keep, which are fewer on a small disk.
func (s *server) computeLogRetention() int64 {
	totalBytes, _ := s.disk.GetSpace()
	if totalBytes == 0 {
		return raftlog.DefaultRetainedSize
	}
	return min(int64(limits.ComputeDiskReserve(totalBytes)/logReserveDivisor), raftlog.DefaultRetainedSize)
}
