package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/base/durable"
)

// temporaryName matches a file that is incomplete or staged, and captures its final name.
var temporaryName = regexp.MustCompile(`^\.([^/]+)\.\d+\.tmp$`)

type directory string

func openDirectory(path string) (Store, error) {
	absolutePath, err := filepath.Abs(path)
	return directory(absolutePath), err
}

func (d directory) String() string { return string(d) }

func (directory) KeepsDeletedFiles() bool { return false }

func (d directory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directory) Create(name string) (Writer, error) {
	file, err := os.CreateTemp(string(d), "."+name+".*.tmp")
	return &directoryWriter{File: file, path: d.getPath(name)}, err
}

func (d directory) Publish(_ context.Context, name, stagingID string) error {
	if match := temporaryName.FindStringSubmatch(stagingID); match == nil || match[1] != name {
		return fmt.Errorf("%q is not a staged form of %s", stagingID, d.getPath(name))
	}
	if err := ignoreNotExist(os.Rename(d.getPath(stagingID), d.getPath(name))); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, string(d))
}

func (d directory) DiscardStaged(ctx context.Context, isObsolete func(name string) bool) error {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if match := temporaryName.FindStringSubmatch(entry.Name()); err == nil && match != nil && isObsolete(match[1]) {
			err = d.Delete(ctx, entry.Name())
		}
	}
	return err
}

func (d directory) DiscardStagedByName(ctx context.Context, names []string) (hasFound bool, err error) {
	err = d.DiscardStaged(ctx, func(name string) bool {
		isNamed := slices.Contains(names, name)
		hasFound = hasFound || isNamed
		return isNamed
	})
	return hasFound, err
}

func (d directory) Open(_ context.Context, name string) (io.ReadSeekCloser, error) {
	return os.Open(d.getPath(name))
}

func (d directory) List(ctx context.Context) (map[string]int64, error) { return d.ListPrefix(ctx, "") }

// ListPrefix holds only the selected names, since a continuous backup has very many others.
func (d directory) ListPrefix(_ context.Context, prefix string) (map[string]int64, error) {
	file, err := os.OpenFile(string(d), os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sizes := map[string]int64{}
	for {
		names, err := file.Readdirnames(1024)
		if errors.Is(err, io.EOF) {
			return sizes, nil
		} else if err != nil {
			return nil, err
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) }) {
			if info, err := os.Stat(d.getPath(name)); err == nil {
				sizes[name] = info.Size()
			} else if !IsAbsentPath(err) {
				return nil, err
			}
		}
	}
}

func (d directory) Delete(_ context.Context, name string) error {
	return ignoreNotExist(os.Remove(d.getPath(name)))
}

// Lock locks the directory itself, so that no lock file remains in a finished export.
func (d directory) Lock() (io.Closer, error) {
	if err := durable.CreateDirectory(vfs.Default, string(d)); err != nil {
		return nil, err
	}
	file, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			return nil, ErrLocked
		}
		return nil, fmt.Errorf("lock %s: %w", d, err)
	}
	return directoryLock{file}, nil
}

type directoryLock struct{ file *os.File }

// Close unlocks explicitly: a child process shares the descriptor, and so the lock, from its fork until its exec.
func (l directoryLock) Close() error {
	return errors.Join(unix.Flock(int(l.file.Fd()), unix.LOCK_UN), l.file.Close())
}

type directoryWriter struct {
	*os.File
	path string
}

// Stage leaves the temporary name unsynced: the file that records it is in the same directory.
func (w *directoryWriter) Stage(context.Context) (string, error) {
	return filepath.Base(w.Name()), errors.Join(w.Sync(), w.Close())
}

func (w *directoryWriter) Commit(context.Context) error {
	err := errors.Join(w.Sync(), w.Close())
	if err == nil {
		err = linkExclusively(w.Name(), w.path)
	}
	_ = os.Remove(w.Name()) // It is already gone after a rename.
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("create %s: %w", w.path, ErrDiscarded)
	}
	if err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(w.path))
}

// linkExclusively gives a file the name path, unless that exists.
func linkExclusively(temporaryPath, path string) error {
	err := os.Link(temporaryPath, path)
	if !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, unix.EPERM) {
		return err
	}
	// Without hard links, as on exFAT, only the directory lock makes the name exclusive.
	if _, err := os.Lstat(path); err == nil {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return os.Rename(temporaryPath, path)
}

func (w *directoryWriter) Abort() {
	w.Close()
	_ = os.Remove(w.Name()) // DiscardStaged removes a remaining temporary file.
}
