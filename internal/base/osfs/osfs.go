// Package osfs is the operating system's file system, on which a goroutine that waits for the disk
// does not stop the others (see package blockingio), and large writes do not delay the log's sync.
package osfs

import "github.com/cockroachdb/pebble/v2/vfs"

// The categories of files that get special handling.
const (
	// ForegroundWrite is the category of a file for which a client's write waits. Its disk requests count
	// towards the limit of background work, but never wait for it.
	ForegroundWrite vfs.DiskWriteCategory = "foreground"
	// LogWrite is the category of a file whose durable writes of whole blocks may bypass the page cache. Such a write
	// syncs only its own range.
	LogWrite vfs.DiskWriteCategory = "log"
	// MappedWrite is the category of a small file that is overwritten often and never synced. A write is a copy to memory.
	// After each writeback one write faults, and holds its processor meanwhile, so writes should follow a sign that the disk responds.
	MappedWrite vfs.DiskWriteCategory = "mapped"
)
