package deltastore

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

const (
	tableSuffix        = ".sst"
	optionsPrefix      = "OPTIONS-"
	manifestMarkerName = "manifest"
	formatMarkerName   = "format-version"
	formatMarkerPrefix = "marker." + formatMarkerName
)

// directory is Pebble's directory, checked and made durable.
type directory struct {
	fs         vfs.FS
	path       string
	syncedSize vfs.File
	tables     tableList
	// removals holds obsolete tables, which Pebble tries to remove only once.
	removals durable.RemovalQueue
}

// prepareDirectory prepares path for pebble.Open, which deletes every table that the manifest does
// not name, and takes a directory without a manifest marker for a new database. It returns
// ErrCorrupt, and changes no file, if the manifest is incomplete, or absent although mustExist.
func prepareDirectory(fs vfs.FS, path string, mustExist bool, options *pebble.Options) (*directory, error) {
	if err := durable.EnsureDurableDirectory(fs, path); err != nil {
		return nil, err
	}
	names, err := fs.List(path)
	if err != nil {
		return nil, err
	}
	description, err := pebble.Peek(path, fs)
	if err != nil {
		return nil, err
	}
	var manifest []byte
	if description.Exists {
		manifest, err = rewriteManifest(fs, description.ManifestFilename)
	} else if mustExist || slices.ContainsFunc(names, isWrittenAfterManifest) {
		err = fmt.Errorf("%w: %s has no manifest marker, although the store has been in use", storeerr.ErrCorrupt, path)
	}
	if err != nil {
		return nil, err
	}
	d := &directory{fs: fs, path: path, tables: tableList{lock: chanlock.New()}}
	d.removeOptionsFiles(names)
	if description.Exists {
		d.removeUnusedFiles(names, fs.PathBase(description.ManifestFilename), options)
	}
	return d, d.resetSyncedSize(fs.PathBase(description.ManifestFilename), len(manifest))
}

func isWrittenAfterManifest(name string) bool {
	return strings.HasSuffix(name, tableSuffix) || strings.HasPrefix(name, formatMarkerPrefix)
}

// rewriteManifest checks the manifest and writes it again. Its last edit may be in the page cache
// alone, even in pages that a failed sync has marked clean, and files are deleted on its authority.
func rewriteManifest(fs vfs.FS, path string) ([]byte, error) {
	content, err := readManifest(fs, path)
	if err != nil {
		return nil, err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return content, errors.Join(durable.WriteAt(file, content, 0), file.Close())
}

// resetSyncedSize durably drops the size of a manifest that never became current, whose name
// Pebble may use again.
func (d *directory) resetSyncedSize(manifestName string, size int) (err error) {
	d.syncedSize, err = d.createFile(syncedSizeName)
	if err != nil {
		return err
	}
	err = errors.Join(durable.WriteAt(d.syncedSize, encodeSyncedSize(manifestName, uint64(size)), 0), durable.SyncDirectory(d.fs, d.path))
	if err != nil {
		return errors.Join(err, d.close())
	}
	return nil
}

func (d *directory) createFile(name string) (vfs.File, error) {
	return d.fs.Create(d.fs.PathJoin(d.path, name), vfs.WriteCategoryUnspecified)
}

// removeOptionsFiles deletes Pebble's record of its last options. It holds nothing that this
// package needs, and has no checksum, so damage to it would look like a wrong configuration.
func (d *directory) removeOptionsFiles(names []string) {
	for _, name := range names {
		if strings.HasPrefix(name, optionsPrefix) {
			_ = d.fs.Remove(d.fs.PathJoin(d.path, name)) // Pebble accepts an intact one.
		}
	}
}

// removeUnusedFiles deletes the tables and manifests that an interrupted or failed process has left. Pebble
// does so only after it has written new files, for which they may have taken the last space. After an
// error, the files stay and pebble.Open reports any damage.
func (d *directory) removeUnusedFiles(names []string, manifestName string, options *pebble.Options) {
	options.ReadOnly = true
	db, err := pebble.Open(d.path, options)
	if err != nil {
		return
	}
	levels, err := db.SSTables()
	if errors.Join(err, db.Close()) != nil {
		return
	}
	isUsed := map[string]bool{manifestName: true}
	for _, table := range slices.Concat(levels...) {
		isUsed[table.BackingSSTNum.String()+tableSuffix] = true
	}
	for _, name := range names {
		if !isUsed[name] && (isTablePath(name) || strings.HasPrefix(name, manifestPrefix)) {
			_ = d.fs.Remove(d.fs.PathJoin(d.path, name))
		}
	}
}

// RetryRemovals removes the obsolete tables that Pebble has failed to remove.
func (s *Store) RetryRemovals() error {
	if err := s.Err(); err != nil {
		return err
	}
	return s.directory.removals.RetryRemovals(s.directory.fs)
}

// HasFailedRemovals reports whether a table waits for RetryRemovals.
func (s *Store) HasFailedRemovals() bool { return !s.directory.removals.IsEmpty() }

// wrapCreatedFile makes a new manifest record its synced size.
func (d *directory) wrapCreatedFile(path string, file vfs.File) vfs.File {
	if name := d.fs.PathBase(path); strings.HasPrefix(name, manifestPrefix) {
		return &manifestFile{File: file, name: name, syncedSize: d.syncedSize}
	}
	return file
}

// close follows the closing of the database.
func (d *directory) close() error { return errors.Join(d.syncedSize.Close(), d.tables.close()) }

// classifyOpenError adds ErrCorrupt to an error of pebble.Open if a file is missing or has the wrong size.
func (d *directory) classifyOpenError(cause error, options *pebble.Options) error {
	if errors.Is(cause, pebble.ErrDBNotPristine) {
		return fmt.Errorf("%w: %s has tables and no format marker", storeerr.ErrCorrupt, d.path)
	}
	if errors.Is(cause, os.ErrNotExist) {
		return classifyMissingFile(cause)
	}
	// Pebble's error for a wrong size has no type, so the check is repeated here.
	options.ReadOnly, options.DisableConsistencyCheck = true, true
	db, err := pebble.Open(d.path, options)
	if err != nil {
		return cause
	}
	defer db.Close()
	if err := d.checkTableSizes(db); errors.Is(err, storeerr.ErrCorrupt) {
		return err
	}
	return cause
}

func (d *directory) checkTableSizes(db *pebble.DB) error {
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		path := d.fs.PathJoin(d.path, table.BackingSSTNum.String()+tableSuffix)
		info, err := d.fs.Stat(path)
		if err != nil {
			return classifyMissingFile(err)
		}
		if !table.Virtual && uint64(info.Size()) != table.Size {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", storeerr.ErrCorrupt, path, info.Size(), table.Size)
		}
	}
	if err == nil {
		// The size of a virtual table's file is not exposed. This reads the footer at its end.
		_, err = db.SSTables(pebble.WithProperties())
	}
	return storeerr.Classify(err)
}

func classifyMissingFile(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", storeerr.ErrCorrupt, err)
	}
	return err
}
