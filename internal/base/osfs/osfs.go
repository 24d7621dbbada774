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
	// WriteAfterSync is the category of a small file that is overwritten only just after a sync, which shows that the
	// disk responds. The write then keeps its processor.
	WriteAfterSync vfs.DiskWriteCategory = "after-sync"
)
