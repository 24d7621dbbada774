package server

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/replication/offline"
	"github.com/telwick/telwick/internal/server/quarantine"
)

// OfflineState is the state of a node that no server can open until Close.
type OfflineState struct {
	// The directories are absolute. One of them may be missing.
	StoreDirectory, LogDirectory string
	// LostWritesPath is empty unless the state is quarantined and erased, except for the lost writes in that file.
	LostWritesPath string
	// QuarantinePaths are the quarantined states and replicas nearby, which are no part of this state.
	QuarantinePaths []string
	lock            *os.File
}

// OpenOfflineState finds the state in a data directory or a quarantined directory, and changes
// nothing there. It refuses the state of a running server.
func OpenOfflineState(path string) (*OfflineState, error) {
	path, err := filepath.EvalSymlinks(path)
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil {
		return nil, err
	}
	directory := &dataDirectory{fs: vfs.Default, path: path}
	if err := directory.checkLayoutVersion(); err != nil {
		return nil, err
	}
	statePath := directory.getStatePath("")
	lostWritesPath := filepath.Join(path, offline.StateStem+offline.LostWritesSuffix)
	if _, err := os.Stat(lostWritesPath); err == nil {
		return &OfflineState{LostWritesPath: lostWritesPath}, nil
	}
	if isStateDirectory(path) {
		statePath, directory.path = path, filepath.Dir(path)
	}
	state := &OfflineState{
		StoreDirectory: filepath.Join(statePath, storeDirectory), LogDirectory: filepath.Join(statePath, logDirectory),
		QuarantinePaths: listQuarantinePaths(vfs.Default, path, statePath),
	}
	if !isStateDirectory(statePath) {
		return nil, fmt.Errorf("%s holds no store and no log; expected a data directory or a %s* directory in one", path, quarantine.StatePrefix)
	}
	if statePath == directory.getStatePath("") {
		state.lock, err = lockForReading(filepath.Join(directory.path, lockName))
	}
	return state, err
}

func isStateDirectory(path string) bool {
	return slices.ContainsFunc([]string{storeDirectory, logDirectory}, func(name string) bool {
		info, err := os.Stat(filepath.Join(path, name))
		return err == nil && info.IsDir()
	})
}

// lockForReading excludes the lock of a server. vfs.FS.Lock would create and truncate the file.
func lockForReading(path string) (*os.File, error) {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return nil, errors.Join(fmt.Errorf("a running server is using %s; stop it first: %w", filepath.Dir(path), err), file.Close())
	}
	return file, nil
}

// Close releases the lock.
func (s *OfflineState) Close() {
	if s.lock != nil {
		_ = s.lock.Close() // Nothing was written.
	}
}
