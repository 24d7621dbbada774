// Package osfs is the operating system's file system, on which a goroutine that waits for the disk
// does not stop the others (see package blockingio), and large writes do not delay the log's sync.
package osfs

import "github.com/cockroachdb/pebble/v2/vfs"

// ForegroundWrite is the category of a file for which a client's write waits. Its disk requests count
// towards the limit of background work, but never wait for it.
const ForegroundWrite vfs.DiskWriteCategory = "foreground"
