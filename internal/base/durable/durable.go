// Package durable makes changes to files and directories survive a power loss.
package durable

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CreateDirectory creates path and its missing parents, for the owner only.
func CreateDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(fs, parent); err != nil {
		return err
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fs, parent)
}

// EnsureDurableDirectory is CreateDirectory for a directory whose contents the caller is about to rely on.
// It also syncs what an earlier process created or renamed there, and did not sync before it ended.
func EnsureDurableDirectory(fs vfs.FS, path string) error {
	parent := fs.PathDir(path)
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) && parent != path {
		if err := EnsureDurableDirectory(fs, parent); err != nil {
			return err
		}
		return CreateDirectory(fs, path)
	}
	if err != nil {
		return err
	}
	err = SyncDirectory(fs, parent)
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		err = nil // CreateDirectory cannot have made path in an unreadable or read-only parent.
	}
	return errors.Join(err, SyncDirectory(fs, path))
}

// SyncDirectory makes the earlier creations, renames and removals in path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// SyncWriter is a file that writes and syncs more cheaply in one call than in two.
type SyncWriter interface {
	WriteAtAndSync(data []byte, offset int64) error
}

// WriteAt writes data at offset, and makes the data of file durable.
func WriteAt(file vfs.File, data []byte, offset int64) error {
	if writer, ok := file.(SyncWriter); ok {
		return writer.WriteAtAndSync(data, offset)
	}
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.SyncData()
}

// WriteFile creates or replaces path, and syncs its content. The caller syncs the directory.
func WriteFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

// ReadFile is os.ReadFile for fs.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}
