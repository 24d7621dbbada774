package deltastore

import (
	"errors"
	"maps"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/storage/storeerr"
)

type unreadableTableError struct {
	path  string
	cause error
}

func (e *unreadableTableError) Error() string      { return e.cause.Error() }
func (e *unreadableTableError) Unwrap() error      { return e.cause }
func (*unreadableTableError) Is(target error) bool { return target == storeerr.ErrUnreadableTable }

// classifyTableError makes a disk error of the table at path match ErrUnreadableTable.
func classifyTableError(path string, err error) error {
	if storeerr.IsDiskError(err) {
		return &unreadableTableError{path: path, cause: err}
	}
	return err
}

// corruptTableSet holds the checksum and read errors of background work, until their tables are removed. It is thread-safe.
type corruptTableSet struct {
	fs    vfs.FS
	mutex sync.Mutex
	// byPath has the key "" for the errors that name no table.
	byPath map[string]corruptTable
}

type corruptTable struct {
	errorCount int
	lastErr    error
}

func (s *corruptTableSet) addError(err error) {
	var path string
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		path = info.Path
	} else if unreadable, ok := errors.AsType[*unreadableTableError](err); ok {
		path = unreadable.path
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byPath[path] = corruptTable{errorCount: s.byPath[path].errorCount + 1, lastErr: err}
}

// countErrors returns the number of errors in the tables that still exist, and one of them.
func (s *corruptTableSet) countErrors() (count int, cause error) {
	s.mutex.Lock()
	byPath := maps.Clone(s.byPath)
	s.mutex.Unlock()
	for path, table := range byPath {
		if !s.forgetIfRemoved(path) {
			count, cause = count+table.errorCount, table.lastErr
		}
	}
	return count, cause
}

func (s *corruptTableSet) forgetIfRemoved(path string) (isRemoved bool) {
	if _, err := s.fs.Stat(path); path == "" || !errors.Is(err, os.ErrNotExist) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.byPath, path)
	return true
}
