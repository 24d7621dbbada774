// Package osfs is the operating system's file system, for a process with few processors.
//
// A goroutine in an ordinary system call keeps its processor until the runtime's monitor thread
// takes it away, which can take 20 ms. With GOMAXPROCS=1 the whole node would stop for every sync.
// The calls that always wait for the disk therefore hand their processor over first.
// journal/background-scheduler.md has the measurements.
package osfs
