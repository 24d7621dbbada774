package storage

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
)

// UncommittedKeysPrefix starts the name of a file in QuarantineDirectory that lists the uncommitted writes which a recovery has kept.
// The Unix milliseconds of the recovery and a hyphen follow.
const UncommittedKeysPrefix = "uncommitted-"

// CreateQuarantineFile atomically and durably creates name in QuarantineDirectory, unless it exists or write gives it no content.
func (e *Engine) CreateQuarantineFile(name string, write func(io.Writer) error) error {
	fs := e.options.FS
	directory := fs.PathJoin(e.options.Directory, QuarantineDirectory)
	if err := durable.EnsureDurableDirectory(fs, directory); err != nil {
		return err
	}
	path := fs.PathJoin(directory, name)
	_, err := fs.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		err = createUnlessEmpty(fs, path, write)
	}
	return errors.Join(err, durable.SyncDirectory(fs, directory))
}

func createUnlessEmpty(fs vfs.FS, path string, write func(io.Writer) error) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writeErr := write(file)
	info, statErr := file.Stat()
	isEmpty := statErr == nil && info.Size() == 0
	if err := errors.Join(writeErr, statErr, file.Sync(), file.Close()); err != nil || isEmpty {
		return errors.Join(err, fs.Remove(temporaryPath))
	}
	return fs.Rename(temporaryPath, path)
}
