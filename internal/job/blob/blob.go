// Package blob stores immutable, named files in a directory or in S3-compatible object storage.
//
// A file appears atomically and durably, and never replaces another one. An export builds its
// commit log and its fencing on those two properties. A file can also be staged: stored durably
// but invisibly, until any process publishes it.
package blob

import (
	"context"
	"errors"
	"io"
	"io/fs"
)

// ErrLocked reports that another process holds the lock of a store.
var ErrLocked = errors.New("locked by another process")

// ErrDiscarded reports that DiscardStaged has removed a file before its Writer.Commit.
var ErrDiscarded = errors.New("the incomplete file was discarded")

// ErrNoProgress reports that object storage has failed temporarily until the timeout, which proves nothing about a file.
var ErrNoProgress = errors.New("no progress")

// Store is a flat set of files. It is safe for concurrent use.
type Store interface {
	// Create starts a file, which is invisible until Writer.Commit or Publish.
	Create(name string) (Writer, error)
	// Publish makes a staged file visible, durably. It does nothing if the file is no longer
	// staged, because it has been published or discarded, and discards a file that the server can never publish.
	Publish(ctx context.Context, name, stagingID string) error
	// DiscardStaged discards the staged and the incomplete files for which isObsolete returns true.
	DiscardStaged(ctx context.Context, isObsolete func(name string) bool) error
	// DiscardStagedByName discards the staged files called names, and reports whether there were any.
	// It also works on servers, such as MinIO, that list an upload only under its whole name.
	DiscardStagedByName(ctx context.Context, names []string) (hasFound bool, err error)
	// Open returns the content of a file, or an error that wraps fs.ErrNotExist.
	Open(ctx context.Context, name string) (io.ReadSeekCloser, error)
	// List returns the size of each file by name. Its error wraps fs.ErrNotExist if the directory
	// or the bucket does not exist.
	List(ctx context.Context) (map[string]int64, error)
	// ListPrefix is List for the names that start with prefix.
	ListPrefix(ctx context.Context, prefix string) (map[string]int64, error)
	// Delete removes a file, if it exists.
	Delete(ctx context.Context, name string) error
	// KeepsDeletedFiles reports whether Delete frees no space, as in a bucket with versioning or Object Lock.
	// It is false until the first Writer.Commit.
	KeepsDeletedFiles() bool
	// Lock prepares the store for writing, and excludes the other processes of this machine until
	// the lock is closed or the process ends. It returns a nil lock if the store has no such
	// mechanism, and ErrLocked if another process holds it.
	Lock() (io.Closer, error)
	// String returns the absolute path or URL.
	String() string
}

// Writer is a file under construction. The caller ends it with one call of Commit, Stage or Abort.
type Writer interface {
	io.Writer
	// ReaderAt reads what has been written. It may be used concurrently with Write.
	io.ReaderAt
	// Commit publishes the file durably. Its error wraps fs.ErrExist if the name is taken.
	Commit(ctx context.Context) error
	// Stage stores the file for Store.Publish. No other writer may use the same name.
	Stage(ctx context.Context) (stagingID string, err error)
	Abort()
}

// WriteFile creates a file that holds content.
func WriteFile(ctx context.Context, store Store, name string, content []byte) error {
	writer, err := store.Create(name)
	if err != nil {
		return err
	}
	if _, err := writer.Write(content); err != nil {
		writer.Abort()
		return err
	}
	return writer.Commit(ctx)
}

// ReadFile returns the content of a file.
func ReadFile(ctx context.Context, store Store, name string) ([]byte, error) {
	file, err := store.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
