package deltastore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

// ErrNoManifest reports that OpenLinkedCopy cannot tell which tables are current.
var ErrNoManifest = errors.New("the store has no usable manifest")

// OpenLinkedCopy opens a copy of the database at source, which it does not change. options.Directory
// must be empty, and link gives a table a name in it. The database may lack its markers, and a
// table that is missing or truncated fails only the reads that need it.
func OpenLinkedCopy(source string, options Options, link func(oldPath, newPath string) error) (*Store, error) {
	fs := options.FS
	names, err := fs.List(source)
	if err != nil {
		return nil, err
	}
	manifestName, err := findManifestName(fs, source, names)
	if err == nil {
		_, err = readManifest(fs, fs.PathJoin(source, manifestName))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoManifest, err)
	}
	if err := fs.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	err = errors.Join(
		vfs.Copy(fs, fs.PathJoin(source, manifestName), fs.PathJoin(options.Directory, manifestName)),
		setMarker(fs, options.Directory, manifestMarkerName, manifestName),
		setMarker(fs, options.Directory, formatMarkerName, pebbleFormat.String()))
	for _, name := range names {
		if isTablePath(name) {
			err = errors.Join(err, link(fs.PathJoin(source, name), fs.PathJoin(options.Directory, name)))
		}
	}
	if err := errors.Join(err, createMissingTables(fs, options.Directory)); err != nil {
		return nil, err
	}
	options.isSalvage = true
	return Open(options)
}

// findManifestName returns the manifest that the marker names, or else the newest one. Pebble keeps
// the previous manifest, so the newest is not trusted if the last one that was synced is missing.
func findManifestName(fs vfs.FS, directory string, names []string) (string, error) {
	if name, err := atomicfs.ReadMarker(fs, directory, manifestMarkerName); err == nil && name != "" {
		return name, nil
	}
	newest, isSyncedMissing := firstManifestName, slices.Contains(names, syncedSizeName)
	for _, name := range names {
		if !strings.HasPrefix(name, manifestPrefix) {
			continue
		}
		syncedSize, err := readSyncedSize(fs, fs.PathJoin(directory, name))
		if err != nil {
			return "", err
		}
		isSyncedMissing = isSyncedMissing && syncedSize == 0
		if compareFileNames(name, newest) > 0 {
			newest = name
		}
	}
	if isSyncedMissing {
		return "", fmt.Errorf("%w: %s lacks its marker and the manifest that %s describes", storeerr.ErrCorrupt, directory, syncedSizeName)
	}
	return newest, nil
}

// compareFileNames orders the names of one kind of file by their numbers.
func compareFileNames(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

func setMarker(fs vfs.FS, directory, name, value string) error {
	marker, _, err := atomicfs.LocateMarker(fs, directory, name)
	if err != nil {
		return err
	}
	return errors.Join(marker.Move(value), marker.Close())
}

// createMissingTables creates an empty file for each missing table, which Pebble would treat as fatal.
func createMissingTables(fs vfs.FS, directory string) error {
	logger := &monitor{status: newStatus(func(error) {}), logger: slog.New(slog.DiscardHandler)}
	db, err := pebble.Open(directory, &pebble.Options{FS: fs, ReadOnly: true, DisableConsistencyCheck: true, Logger: logger})
	if err != nil {
		return err
	}
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		path := fs.PathJoin(directory, table.BackingSSTNum.String()+tableSuffix)
		if _, statErr := fs.Stat(path); errors.Is(statErr, os.ErrNotExist) {
			err = errors.Join(err, durable.WriteFile(fs, path, nil))
		}
	}
	return errors.Join(err, db.Close())
}

// OpenListedCopy creates a database with the contents of the one at source, from its table list
// instead of its manifest. It fails unless every listed table is readable.
func OpenListedCopy(source string, options Options) (*Store, error) {
	names, err := readTableList(options.FS, source)
	if err != nil {
		return nil, err
	}
	return createCopy(options, func(s *Store) error {
		for _, name := range names {
			if err := visitTable(options.FS, options.FS.PathJoin(source, name), s.applyTableEntry); err != nil {
				return storeerr.Classify(err)
			}
		}
		return nil
	})
}

// OpenMergedCopy creates a database with the newest version of each row in any readable table at source,
// current or not. Its other keys may not match the rows. It passes the tables' errors to onUnreadable.
func OpenMergedCopy(source string, options Options, onUnreadable func(error)) (*Store, error) {
	fs := options.FS
	names, err := fs.List(source)
	if err != nil {
		onUnreadable(err)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !isTablePath(name) })
	// A deletion marker has no version, so only the sequence numbers order it.
	lastSequences := map[string]pebble.SeqNum{}
	for _, name := range names {
		// The second pass reports the error.
		_ = visitTable(fs, fs.PathJoin(source, name), func(key pebble.InternalKey, _ []byte) {
			lastSequences[name] = max(lastSequences[name], key.SeqNum())
		})
	}
	slices.SortFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(lastSequences[a], lastSequences[b]), compareFileNames(a, b))
	})
	return createCopy(options, func(s *Store) error {
		for _, name := range names {
			err := visitTable(fs, fs.PathJoin(source, name), func(key pebble.InternalKey, value []byte) {
				if key.Kind() == pebble.InternalKeyKindRangeDelete || !s.hasNewerRow(key.UserKey, value) {
					s.applyTableEntry(key, value)
				}
			})
			if err != nil {
				onUnreadable(fmt.Errorf("%s: %w", fs.PathJoin(source, name), err))
			}
		}
		return s.loadFragments([]byte{prefixRow}, []byte{prefixRow + 1})
	})
}

// createCopy creates a database, and loads what addEntries writes to it.
func createCopy(options Options, addEntries func(*Store) error) (*Store, error) {
	options.MustExist = false
	s, err := Open(options)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(addEntries(s), s.checkFormatVersion(), s.loadEpoch()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// hasNewerRow reports whether key and value are a record of which the store has a later version. A
// compaction resets sequence numbers, so an obsolete table can have greater ones than its successor.
func (s *Store) hasNewerRow(key, value []byte) bool {
	if key[0] != prefixRow || decodeVersion(value) == 0 {
		return false
	}
	storedValue, closer, err := s.db.Get(key)
	if err != nil {
		return false
	}
	defer closer.Close()
	return decodeVersion(storedValue) > decodeVersion(value)
}

func (s *Store) applyTableEntry(key pebble.InternalKey, value []byte) {
	var err error
	switch key.Kind() {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		err = s.db.Set(key.UserKey, value, pebble.NoSync)
	case pebble.InternalKeyKindRangeDelete:
		err = s.db.DeleteRange(key.UserKey, value, pebble.NoSync)
	default:
		err = s.db.Delete(key.UserKey, pebble.NoSync)
	}
	if err != nil {
		s.Fail(err)
	}
}

// visitTable visits the range deletions of a table, with their end as the value, and then its other
// keys. The store takes no Pebble snapshots, so those are newer than the deletions that cover them.
func visitTable(fs vfs.FS, path string, visit func(key pebble.InternalKey, value []byte)) error {
	content, err := durable.ReadFile(fs, path)
	if err != nil {
		return err
	}
	options := &pebble.Options{}
	options.EnsureDefaults()
	reader, err := sstable.NewMemReader(content, options.MakeReaderOptions())
	if err != nil {
		return err
	}
	defer reader.Close()
	deletions, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil {
		return err
	}
	if deletions != nil {
		defer deletions.Close()
		span, err := deletions.First()
		for ; span != nil; span, err = deletions.Next() {
			visit(pebble.InternalKey{UserKey: span.Start, Trailer: span.Keys[0].Trailer}, span.End)
		}
		if err != nil {
			return err
		}
	}
	entries, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	for entry := entries.First(); entry != nil; entry = entries.Next() {
		value, _, err := entry.Value(nil)
		if err != nil {
			return errors.Join(err, entries.Close())
		}
		visit(entry.K, value)
	}
	return cmp.Or(entries.Error(), entries.Close())
}
