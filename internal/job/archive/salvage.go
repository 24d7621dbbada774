package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/position"
)

// OpenPartial is Open for an export that may be damaged. Without an intact manifest it uses the copy of that. If a base is
// lost, the export has only the records of the increments above it.
func OpenPartial(ctx context.Context, location string, timeout time.Duration, baseDirectories ...string) (*Export, error) {
	export, err := openDamagedLink(ctx, location, timeout)
	if err != nil {
		return nil, err
	}
	search := baseSearch{timeout: timeout, directories: baseDirectories, acceptsCopy: true}
	err = search.openBases(ctx, export)
	if errors.Is(err, errBrokenChain) {
		chain := export.ListChain()
		oldest := chain[len(chain)-1]
		oldest.lacksBase, oldest.Notice, err = true, err.Error(), nil
	}
	return export, err
}

func openDamagedLink(ctx context.Context, location string, timeout time.Duration) (*Export, error) {
	export, err := openLink(ctx, location, timeout)
	if (err != nil && !errors.Is(err, ErrCorrupt)) || (err == nil && (export.IsContinuous() || export.CheckComplete() == nil)) {
		return export, err
	}
	store, err := openStore(ctx, location, timeout)
	if err != nil {
		return nil, err
	}
	if _, err := openLatestState(ctx, store); errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	copied, err := readManifestCopy(ctx, store)
	switch {
	case err == nil:
		copied.location = trimManifestName(location)
		copied.Notice = fmt.Sprintf("%s has no intact %s, so its copy is used", store, ManifestName)
		return copied, nil
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case export != nil && len(export.Files) > 0:
		if export.IsFinished() {
			return export, nil
		}
		if isLeftover, err := export.hasLeftoverLog(ctx); err != nil || !isLeftover {
			return export, err
		}
		if export.IsIncremental() { // Without its header, an increment would lose its base.
			return export, export.addUnlistedFiles(ctx)
		}
	}
	export, err = describeFiles(ctx, &Export{Store: store})
	if err != nil || len(export.Files) > 0 {
		return export, err
	}
	return describeFiles(ctx, &Export{Store: store, lacksBase: true})
}

// hasLeftoverLog reports whether e, which has no manifest, was read from what a late process left in a finished export.
// Until an export finishes, each session with data files keeps its first checkpoint or has the manifest of its segment.
func (e *Export) hasLeftoverLog(ctx context.Context) (bool, error) {
	listing, err := e.Store.List(ctx)
	isListed := collectNames(e.Files)
	for name := range listing {
		if session, isData := parseNumber(dataFileName, name); isData && !isListed[name] {
			_, hasCheckpoint := listing[formatCheckpointName(session)]
			_, hasManifest := listing[findPart(session).formatManifestName()]
			if !hasCheckpoint && !hasManifest {
				return true, nil
			}
		}
	}
	return false, err
}

// addUnfinishedUpdates adds the records of the catch-ups and updates to e, which has no manifest. They may be the only copy of
// writes that the cluster has lost.
func (e *Export) addUnfinishedUpdates(ctx context.Context, listing map[string]int64) error {
	lastNumber := 0
	for name := range listing {
		lastNumber = max(lastNumber, findUpdateNumber(name))
	}
	catchUps, err := readCatchUpLogs(ctx, e.Store, listing)
	if err != nil {
		return err
	}
	var files []File
	for _, log := range catchUps {
		files = append(files, log.selectPresentFiles(listing)...)
	}
	for number := 1; number <= lastNumber; number++ {
		log, _, err := readLog(ctx, e.Store, number)
		if err != nil {
			return err
		}
		files = append(files, log.selectPresentFiles(listing)...)
	}
	e.CatchUpFiles = selectLatest(slices.DeleteFunc(files, func(file File) bool { return file.RecordCount == 0 }))
	e.hasSalvagedCatchUp = len(e.CatchUpFiles) > 0
	return nil
}

// addUnlistedFiles adds to the increment e the catch-up and the changed records that its leftover log does not list.
// A change file does not store the start of its interval, so the base cannot be applied to those.
func (e *Export) addUnlistedFiles(ctx context.Context) (err error) {
	e.unlisted, err = describeFiles(ctx, &Export{Store: e.Store, lacksBase: true})
	if err == nil {
		e.CatchUpFiles, e.hasSalvagedCatchUp = e.unlisted.CatchUpFiles, true
	}
	return err
}

// describeFiles fills export from the data files of its pass, updates and catch-up alone. It then counts as unfinished, and each file claims only
// the interval from its first to its last record. JSON Lines files lose their checksum that way.
func describeFiles(ctx context.Context, export *Export) (*Export, error) {
	listing, err := export.Store.List(ctx)
	if err != nil {
		return nil, err
	}
	var keyErr error
	hasOpenedFile := false
	// A JSON Lines update replaces the pass.
	hasPass := slices.ContainsFunc(slices.Collect(maps.Keys(listing)), func(name string) bool {
		return dataFileName.MatchString(name) && (findUpdateNumber(name) == 0 || !isLineFile(name))
	})
	for _, name := range slices.Sorted(maps.Keys(listing)) {
		files, cursor := &export.CatchUpFiles, export.newCatchUpCursor(name, nil, position.All())
		if dataFileName.MatchString(name) && (findUpdateNumber(name) == 0 || !hasPass) {
			export.Format = Format(path.Ext(name)[1:])
			files, cursor = &export.Files, export.newFileCursor(position.All())
		} else if !dataFileName.MatchString(trimCatchUpPrefix(name)) {
			continue
		}
		file, err := export.describeFile(ctx, name, cursor)
		switch {
		case encryption.IsKeyMismatch(err):
			keyErr = err
		case errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || encryption.IsDamage(err):
		case err != nil:
			return nil, err
		default:
			hasOpenedFile = true
			if file.RecordCount > 0 {
				*files = append(*files, file)
			}
		}
	}
	// Beside a file that the identity opens, a mismatch is a damaged header.
	if keyErr != nil && !hasOpenedFile {
		return nil, keyErr
	}
	export.Files, export.CatchUpFiles, export.hasSalvagedCatchUp = selectLatest(export.Files), selectLatest(export.CatchUpFiles), true
	return export, nil
}

// describeFile derives the manifest entry of a data file from its content. cursor supplies the decoder and the checks.
func (e *Export) describeFile(ctx context.Context, name string, cursor *fileCursor) (File, error) {
	content, err := e.Store.Open(ctx, name)
	if err != nil {
		return File{}, err
	}
	defer content.Close()
	file, checksum := File{Name: name, Interval: position.All()}, xxh3.New()
	err = cursor.decoder.reset(io.TeeReader(content, checksum))
	for err == nil && ctx.Err() == nil {
		row, nextErr := cursor.decoder.next()
		err = nextErr
		if err == nil {
			if cursor.recordCount == 0 {
				file.Interval.Start = row.Position()
			}
			err = cmp.Or(cursor.checkRow(row, &file), cursor.decoder.loadValue())
		}
	}
	switch {
	case err == nil:
		return File{}, interruption.GetError(ctx)
	case isIOError(err):
		return File{}, err
	case !errors.Is(err, io.EOF):
		return File{}, newCorruptionError(name, "%v", err)
	}
	file.Interval.End = cursor.previous.Position().Successor()
	file.RecordCount, file.Checksum = cursor.recordCount, formatChecksum(checksum)
	file.Size, err = content.Seek(0, io.SeekCurrent)
	return file, err
}

// OmitFiles returns a copy of e whose parts avoid the intervals of damaged.
func (e *Export) OmitFiles(damaged []ChainFile) *Export {
	subset := *e
	subset.omitted = slices.Clone(e.omitted)
	for _, file := range damaged {
		subset.omitted = append(subset.omitted, file.Interval)
	}
	return &subset
}

// ListParts returns the readable parts of interval. Each lies within one of e.Files, or between them in a salvaged file.
func (e *Export) ListParts(interval position.Interval) []position.Interval {
	parts := e.listPartsOf(e.Files, interval)
	if e.hasSalvagedCatchUp {
		for _, gap := range FindMissingIn(e.Files, interval).Intervals() {
			if e.unlisted != nil {
				parts = append(parts, e.unlisted.ListParts(gap)...)
			} else {
				parts = append(parts, e.listPartsOf(e.CatchUpFiles, gap)...)
			}
		}
	}
	return parts
}

func (e *Export) listPartsOf(files []File, interval position.Interval) (parts []position.Interval) {
	for _, readable := range position.NewSet(e.omitted...).Complement(interval).Intervals() {
		for _, file := range findOverlapping(files, readable) {
			parts = append(parts, file.Interval.Intersect(readable))
		}
	}
	return parts
}

// FindIncomplete returns the positions of interval in which the parts of e may lack a record.
func (e *Export) FindIncomplete(interval position.Interval) *position.Set {
	if e.HasLostBase() {
		return position.NewSet(interval)
	}
	return position.NewSet(e.listPartsOf(e.Files, interval)...).Complement(interval)
}
