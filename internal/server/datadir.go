package server

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/membership"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/server/quarantine"
	"github.com/telwick/telwick/internal/storage"
)

// layoutVersion names the subdirectory that holds all state, so that one rename quarantines it.
// A version in a name, unlike one in a file, cannot be damaged.
const layoutVersion = 1

// The subdirectories of the state directory.
const (
	memberDirectory = "member"
	storeDirectory  = "store"
	logDirectory    = "log"
)

const lockName = "LOCK"

// errStateIncomplete reports that a part of the state was deleted.
var errStateIncomplete = errors.New("the data directory is incomplete")

// dataDirectory is a locked --data-dir.
type dataDirectory struct {
	fs   vfs.FS
	path string
	lock io.Closer
}

func openDataDirectory(fs vfs.FS, path string) (*dataDirectory, error) {
	if err := durable.EnsureDurableDirectory(fs, path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := fs.Lock(fs.PathJoin(path, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another server may be using: %w", path, err)
	}
	directory := &dataDirectory{fs, path, lock}
	if err := directory.checkLayoutVersion(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return directory, nil
}

func (d *dataDirectory) checkLayoutVersion() error {
	names, err := d.fs.List(d.path)
	for _, name := range names {
		digits, hasPrefix := strings.CutPrefix(name, "v")
		if version, err := strconv.Atoi(digits); hasPrefix && err == nil && version > int(feature.Newest) {
			return fmt.Errorf("data directory %s has format version %d, which is newer than version %d; upgrade telwick", d.path, version, feature.Newest)
		}
	}
	return err
}

// listLevelMarkers returns the names of the empty directories that show each feature level up to level. Every release
// refuses such a name above its own version, also in `salvage`, which must not depend on the content of any one file.
func listLevelMarkers(level feature.Level) (names []string) {
	for marked := feature.Level3; marked <= level; marked++ {
		names = append(names, fmt.Sprint("v", marked))
	}
	return names
}

// markLevel also marks the state directory, which `salvage` opens by itself once it is quarantined.
func (d *dataDirectory) markLevel(level feature.Level) error {
	for _, name := range listLevelMarkers(level) {
		for _, path := range []string{d.getStatePath(name), d.fs.PathJoin(d.path, name)} {
			if err := durable.EnsureDurableDirectory(d.fs, path); err != nil {
				return err
			}
		}
	}
	return nil
}

// getStatePath returns the path of the state directory, or of one of its subdirectories.
func (d *dataDirectory) getStatePath(subdirectory string) string {
	return d.fs.PathJoin(d.path, "v"+strconv.Itoa(layoutVersion), subdirectory)
}

// prepareState creates the subdirectories that are missing.
func (d *dataDirectory) prepareState() error {
	for _, name := range []string{memberDirectory, storeDirectory, logDirectory} {
		if err := durable.EnsureDurableDirectory(d.fs, d.getStatePath(name)); err != nil {
			return err
		}
	}
	return nil
}

// checkStateIsComplete fails if the identity, the log or the store is gone. All exist before a node first joins.
func (d *dataDirectory) checkStateIsComplete() error {
	checkPart := func(name string, exists func(vfs.FS, string) (bool, error)) error {
		isPresent, err := exists(d.fs, d.getStatePath(name))
		if err == nil && !isPresent {
			return fmt.Errorf("%w: %s has lost its files", errStateIncomplete, d.getStatePath(name))
		}
		return err
	}
	return errors.Join(checkPart(memberDirectory, identity.Exists), checkPart(storeDirectory, storage.Exists), checkPart(logDirectory, raftlog.Exists))
}

// quarantineState atomically moves all state, the identity included, to a directory that
// quarantine.Eraser judges, and returns its path.
func (d *dataDirectory) quarantineState() (string, error) {
	path := d.fs.PathJoin(d.path, quarantine.FormatStateName(time.Now()))
	if err := d.fs.Rename(d.getStatePath(""), path); err != nil {
		return "", err
	}
	return path, durable.SyncDirectory(d.fs, d.path)
}

// findFormerCluster returns the cluster of the newest quarantined state that names one.
func (d *dataDirectory) findFormerCluster() membership.FormerCluster {
	for _, path := range slices.Backward(listQuarantinePaths(d.fs, d.path, d.getStatePath(""))) {
		if clusterID := identity.ReadClusterID(d.fs, d.fs.PathJoin(path, memberDirectory)); clusterID != "" {
			return membership.FormerCluster{ID: clusterID, StatePath: path}
		}
	}
	return membership.FormerCluster{}
}

// listQuarantinePaths returns the quarantined states in dataPath and the quarantined replicas in statePath.
func listQuarantinePaths(fs vfs.FS, dataPath, statePath string) (paths []string) {
	for directory, prefix := range map[string]string{dataPath: quarantine.StatePrefix, fs.PathJoin(statePath, storeDirectory, storage.QuarantineDirectory): ""} {
		names, _ := fs.List(directory) // The second directory is usually absent.
		for _, name := range names {
			if strings.HasPrefix(name, prefix) && !strings.HasSuffix(name, storage.QuarantineHistorySuffix) {
				paths = append(paths, fs.PathJoin(directory, name))
			}
		}
	}
	slices.Sort(paths)
	return paths
}
