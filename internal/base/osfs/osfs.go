// Package osfs is the operating system's file system, on which a goroutine that waits for the disk
// does not stop the others (see package blockingio), and large writes do not delay the log's sync.
package osfs
