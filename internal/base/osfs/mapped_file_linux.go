package osfs

import (
	"errors"
	"os"
	"runtime/debug"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// mappedFile is a file of the category MappedWrite. One goroutine writes it.
type mappedFile struct {
	vfs.File
	// content maps the start of the file, as far as the first write has reached.
	content []byte
}

func (f *mappedFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset == 0 && len(data) <= len(f.content) && f.tryCopy(data) {
		return len(data), nil
	}
	size, err := f.File.WriteAt(data, offset)
	if err == nil && offset == 0 && f.content == nil && size <= os.Getpagesize() {
		f.content, _ = unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED) // Without a mapping, each write is a system call.
	}
	return size, err
}

// tryCopy reports false after a fault, as for a truncated file or a full disk.
func (f *mappedFile) tryCopy(data []byte) (isCopied bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { _ = recover() }()
	copy(f.content, data)
	return true
}

func (f *mappedFile) Close() (err error) {
	if f.content != nil {
		err, f.content = unix.Munmap(f.content), nil
	}
	return errors.Join(err, f.File.Close())
}
