// Package osfs is the operating system's file system, on which a goroutine that waits for the disk
// does not stop the others (see package blockingio), and large writes do not delay the log's sync.
package osfs

// Pacer is implemented by a file system that limits the rate of large writes.
type Pacer interface {
	// SuspendPacing lifts or restores the limit. Slower syncs are better than a backlog of
	// compactions that makes the node refuse writes.
	SuspendPacing(isSuspended bool)
}
