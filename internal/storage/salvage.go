package storage

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// SalvageOptions configures OpenSalvaged. Its directories are absolute paths.
type SalvageOptions struct {
	FS vfs.FS
	// Link gives a file of SourceDirectory a name in WorkDirectory, as os.Symlink or FS.Link does.
	Link func(oldPath, newPath string) error
	// MemorySize is Options.MemorySize.
	MemorySize int64
	// CheckMerge may be nil. OpenMerged, which copies every record, calls it after each batch, and fails with its error.
	CheckMerge func() error
	// SourceDirectory holds a store that no process has open. It is only read.
	SourceDirectory string
	// WorkDirectory is empty. The caller removes it after closing the engine.
	WorkDirectory string
	// IsSystemKey recognizes the keys of the system keyspace, for a store without its segment table.
	IsSystemKey func(key []byte) bool
	// OnProblem is called for each part of the store that cannot be used.
	OnProblem func(error)
}

// OpenSalvaged returns a writable copy of as much of a store as can be read. If the segment table
// is lost, the copy has no metadata, and may have records that were deleted or moved away.
func OpenSalvaged(options SalvageOptions) (*Engine, error) {
	source := filepath.Join(options.SourceDirectory, deltaDirectory)
	engine, err := options.openCopy("linked", func(deltaOptions deltastore.Options) (*deltastore.Store, error) {
		return deltastore.OpenLinkedCopy(source, deltaOptions, options.Link)
	})
	if !isDataLoss(err) {
		return engine, err
	}
	options.OnProblem(fmt.Errorf("%w; reading the store's files one by one, so records may be missing or outdated", err))

	if errors.Is(err, deltastore.ErrNoManifest) {
		engine, err = options.openCopy("listed", func(deltaOptions deltastore.Options) (*deltastore.Store, error) {
			return deltastore.OpenListedCopy(source, deltaOptions)
		})
		if !isDataLoss(err) {
			return engine, err
		}
	}
	return OpenMerged(options)
}

func isDataLoss(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, os.ErrNotExist) || storeerr.IsDiskError(err)
}

// openCopy opens an engine on links to the block files, and requires that it has metadata.
func (o *SalvageOptions) openCopy(name string, openDeltas func(deltastore.Options) (*deltastore.Store, error)) (*Engine, error) {
	directory := filepath.Join(o.WorkDirectory, name)
	paths, err := o.listBlockFiles()
	err = errors.Join(err, o.FS.MkdirAll(filepath.Join(directory, blockDirectory), 0o700))
	for _, path := range paths {
		err = errors.Join(err, o.Link(path, filepath.Join(directory, blockDirectory, filepath.Base(path))))
	}
	if err != nil {
		return nil, err
	}
	engine, err := openParts(Options{FS: o.FS, Directory: directory, MemorySize: o.MemorySize}, openDeltas)
	if err != nil {
		return nil, err
	}
	metadata, err := engine.LoadMetadata()
	if err == nil && len(metadata) == 0 && len(paths) > 0 {
		err = fmt.Errorf("%w: the store has block files and no replica", ErrCorrupt)
	}
	if err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	loadTables := sync.OnceValue(func() blockfile.SalvagedTables { return o.salvageTables(paths) })
	for _, s := range engine.table.listKeyspace(KeyspaceData) {
		if s.file == nil {
			continue
		}
		if _, err := s.file.LoadIndex(); errors.Is(err, ErrCorrupt) {
			o.OnProblem(cmp.Or(s.file.RebuildIndex(loadTables()), err))
		}
	}
	return engine, nil
}

// ListSymbolTables returns the symbols that the readable block files of the source have.
func (o *SalvageOptions) ListSymbolTables() []*symbols.Table {
	paths, _ := o.listBlockFiles() // The opening of the store has reported an error.
	return slices.Collect(maps.Values(o.salvageTables(paths)))
}

func (o *SalvageOptions) salvageTables(paths []string) blockfile.SalvagedTables {
	tables := blockfile.SalvagedTables{}
	for _, path := range paths {
		// The reader of the file's records reports an error.
		content, _ := durable.ReadFile(o.FS, path)
		tables.AddFile(content)
	}
	return tables
}

// listBlockFiles returns the paths of the source's block files, oldest first.
func (o *SalvageOptions) listBlockFiles() (paths []string, err error) {
	directory := filepath.Join(o.SourceDirectory, blockDirectory)
	names, err := o.FS.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, blockfile.Suffix) && !strings.HasSuffix(name, spanSuffix) {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths, err
}

// readSpan returns the quarantined intervals of a block file, or all positions if it has no readable list.
func (o *SalvageOptions) readSpan(blockPath string) *position.Set {
	var intervals []position.Interval
	content, err := durable.ReadFile(o.FS, blockPath+spanSuffix)
	if err = cmp.Or(err, json.Unmarshal(content, &intervals)); err == nil {
		return position.NewSet(intervals...)
	}
	if !errors.Is(err, os.ErrNotExist) {
		o.OnProblem(fmt.Errorf("%s is unreadable, so records may be outdated: %w", blockPath+spanSuffix, err))
	}
	return position.NewSet(position.All())
}

// OpenMerged returns a new engine, without metadata, with the newest version of each key in any readable block
// file or table. It may have records that were deleted or moved away.
func OpenMerged(o SalvageOptions) (*Engine, error) {
	engine, err := Open(Options{FS: o.FS, Directory: filepath.Join(o.WorkDirectory, "merged"), MemorySize: o.MemorySize})
	if err != nil {
		return nil, err
	}
	deltaOptions := engine.options.buildDeltaOptions(engine.sizes)
	deltaOptions.Directory, deltaOptions.BeforeFlush = filepath.Join(o.WorkDirectory, "rows"), func() error { return nil }
	deltas, err := deltastore.OpenMergedCopy(filepath.Join(o.SourceDirectory, deltaDirectory), deltaOptions, o.OnProblem)
	if err == nil {
		m := rowMerger{options: &o, batch: engine.NewBatch()}
		err = errors.Join(m.addBlockFiles(deltas), m.addDeltas(deltas), m.batch.Commit(), deltas.Close())
		err = errors.Join(err, m.err)
	}
	if err != nil {
		return nil, errors.Join(err, engine.Close())
	}
	return engine, nil
}

// rowMerger writes rows of unknown age and keyspace to the data keyspace.
type rowMerger struct {
	options *SalvageOptions
	batch   *Batch
	err     error
}

func (m *rowMerger) addRow(row *block.Row) {
	const maxBatchSize = 1 << 20
	if m.err != nil {
		return
	}
	version, err := m.batch.GetVersion(KeyspaceData, row.Hash, row.Key)
	// A deletion marker has no version, and may be older than the record.
	if row.Version > version {
		m.batch.addRow(KeyspaceData, row.Hash, bytes.Clone(row.Key), bytes.Clone(row.Value), row.Version)
	}
	if err == nil && m.batch.Size() >= maxBatchSize {
		err = m.batch.Commit()
		if err == nil && m.options.CheckMerge != nil {
			err = m.options.CheckMerge()
		}
	}
	m.err = err
}

// addBlockFiles also gives the symbols of the files to deltas.
func (m *rowMerger) addBlockFiles(deltas *deltastore.Store) error {
	paths, err := m.options.listBlockFiles()
	tables := m.options.salvageTables(paths)
	deltas.AddSymbols(slices.Collect(maps.Values(tables)))
	for _, path := range paths {
		if m.err != nil {
			break
		}
		content, err := durable.ReadFile(m.options.FS, path)
		hasData := false
		unreadableSize := blockfile.VisitIntactRecords(content, tables, func(row *block.Row) { hasData = hasData || !m.options.IsSystemKey(row.Key) })
		if err != nil || unreadableSize > 0 {
			m.options.OnProblem(cmp.Or(err, fmt.Errorf("%s is damaged or truncated", path)))
		}
		if hasData {
			intervals := m.options.readSpan(path)
			blockfile.VisitIntactRecords(content, tables, func(row *block.Row) {
				if intervals.Contains(row.Position()) {
					m.addRow(row)
				}
			})
		}
	}
	return err
}

func (m *rowMerger) addDeltas(deltas *deltastore.Store) error {
	hasData := map[deltastore.Generation]bool{}
	err := deltas.VisitAllRows(func(generation deltastore.Generation, row *block.Row) error {
		hasData[generation] = hasData[generation] || !m.options.IsSystemKey(row.Key)
		return nil
	})
	if err != nil && !errors.Is(err, deltastore.ErrUndecodableRows) {
		return err
	}
	err = deltas.VisitAllRows(func(generation deltastore.Generation, row *block.Row) error {
		if hasData[generation] {
			m.addRow(row)
		}
		return nil
	})
	if errors.Is(err, deltastore.ErrUndecodableRows) {
		m.options.OnProblem(err)
		return nil
	}
	return err
}
