//go:build !linux

package osfs

import "github.com/cockroachdb/pebble/v2/vfs"

// New returns the file system. Only Linux needs the tuning.
func New() vfs.FS { return vfs.Default }
