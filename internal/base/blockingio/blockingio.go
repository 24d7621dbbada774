// Package blockingio makes system calls that may wait for the disk without stopping other goroutines.
//
// A goroutine in an ordinary system call keeps its processor until the runtime's monitor thread
// takes it away, which can take 20 ms. With GOMAXPROCS=1 the whole node would stop for every sync
// and every uncached read. These calls hand their processor over first if they are going to wait.
// journal/decisions/background-scheduler.md has the measurements.
package blockingio

import "sync/atomic"

var ringWriteCount atomic.Uint64

// GetRingWriteCount returns the number of writes that this process has made through io_uring.
func GetRingWriteCount() uint64 { return ringWriteCount.Load() }
