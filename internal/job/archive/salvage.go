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
// lost, the export has only the records of the increments above it. A continuous backup skips its damaged rounds.
func OpenPartial(ctx context.Context, location string, timeout time.Duration, baseDirectories ...string) (*Export, error) {
	ctx = context.WithValue(ctx, partialReadKey{}, true)
	export, err := openDamagedLink(ctx, location, timeout)
	if err != nil {
		return nil, err
	}
	if export.IsContinuous() {
		export.state.skipsDamage = true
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
	if rounds, err := openRoundsWithoutHeader(ctx, store); rounds != nil || err != nil {
		return rounds, err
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
		switch isLeftover, err := export.hasLeftoverLog(ctx); {
		case err != nil:
			return nil, err
		case !isLeftover:
			return export, export.addUnloggedFiles(ctx)
		case export.IsIncremental(): // Without its header, an increment would lose its base.
			return export, export.addUnlistedFiles(ctx)
		}
	}
	var logs []*checkpointLog
	if export != nil {
		logs = export.logs
	}
	export, err = describeFiles(ctx, &Export{Store: store, logs: logs})
	if err != nil || len(export.Files) > 0 {
		return export, err
	}
	return describeFiles(ctx, &Export{Store: store, logs: logs, lacksBase: true})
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

// addUnloggedFiles completes e, which is from openUnfinished, with the updates and the holds whose checkpoints are lost.
func (e *Export) addUnloggedFiles(ctx context.Context) error {
	listing, err := e.Store.List(ctx)
	if err != nil {
		return err
	}
	e.reportAbsentFiles(listing)
	for _, log := range e.logs {
		for _, file := range log.files {
			delete(listing, file.Name)
		}
	}
	for _, file := range e.listLoggedHoldFiles() {
		delete(listing, file.Name)
	}
	maps.DeleteFunc(listing, func(name string, _ int64) bool { return dataFileName.MatchString(name) && findUpdateNumber(name) == 0 })
	return e.addDecodedFiles(ctx, listing, -1)
}

// reportAbsentFiles adds a notice for each committed file of a catch-up or an update that listing lacks.
func (e *Export) reportAbsentFiles(listing map[string]int64) {
	for _, log := range e.logs[min(1, len(e.logs)):] {
		for _, file := range log.findAbsentFiles(listing) {
			if file.RecordCount > 0 {
				e.damageNotices = append(e.damageNotices, e.checkListing(listing, []File{file}).Error())
			}
		}
	}
}

// addUnlistedFiles adds to the increment e the catch-up, the changed records and the holds that its leftover log does not list.
// A change file does not store the start of its interval, so the base cannot be applied to those.
func (e *Export) addUnlistedFiles(ctx context.Context) (err error) {
	e.unlisted, err = describeFiles(ctx, &Export{Store: e.Store, logs: e.logs, lacksBase: true})
	if err == nil {
		e.CatchUpFiles, e.HoldFiles, e.damageNotices, e.hasSalvagedCatchUp = e.unlisted.CatchUpFiles, e.unlisted.HoldFiles, e.unlisted.damageNotices, true
	}
	return err
}

// describeFiles fills export from the files of its pass, updates, catch-up and holds alone. It then counts as unfinished, and each file claims only
// the interval from its first to its last record. JSON Lines files lose their checksum that way.
func describeFiles(ctx context.Context, export *Export) (*Export, error) {
	listing, err := export.Store.List(ctx)
	if err != nil {
		return nil, err
	}
	// A JSON Lines update replaces the pass.
	passNumber, hasPass := 0, false
	for name := range listing {
		if dataFileName.MatchString(name) {
			passNumber, hasPass = max(passNumber, findUpdateNumber(name)), hasPass || findUpdateNumber(name) == 0 || !isLineFile(name)
		}
	}
	if hasPass {
		passNumber = 0
	}
	export.reportAbsentFiles(listing)
	err = export.addDecodedFiles(ctx, listing, passNumber)
	// A file replaces its fragments, whatever their names.
	slices.SortStableFunc(export.Files, func(a, b File) int { return cmp.Compare(a.RecordCount, b.RecordCount) })
	export.Files, export.hasSalvagedCatchUp = selectLatest(export.Files), true
	return export, err
}

// addDecodedFiles adds each file of listing that decodes. The data files of the update with passNumber, or with 0 those of
// the pass, become e.Files.
func (e *Export) addDecodedFiles(ctx context.Context, listing map[string]int64, passNumber int) error {
	var keyErr error
	var laterFiles []File
	hasOpenedFile := e.ClusterID != ""
	for _, name := range slices.Sorted(maps.Keys(listing)) {
		var file File
		var err error
		files := &laterFiles
		switch {
		case holdFileName.MatchString(name):
			files = &e.HoldFiles
			file, err = e.describeHoldFile(ctx, name)
		case dataFileName.MatchString(name) && findUpdateNumber(name) == passNumber:
			e.Format, files = Format(path.Ext(name)[1:]), &e.Files
			file, err = e.describeFile(ctx, name, e.newFileCursor(position.All()))
		case dataFileName.MatchString(trimCatchUpPrefix(name)):
			file, err = e.describeFile(ctx, name, e.newCatchUpCursor(name, nil, position.All()))
		default:
			continue
		}
		switch {
		case err == nil:
			hasOpenedFile = true
			if file.RecordCount > 0 {
				*files = append(*files, file)
			}
			continue
		case encryption.IsKeyMismatch(err):
			keyErr = err
		case !errors.Is(err, ErrCorrupt) && !errors.Is(err, fs.ErrNotExist) && !encryption.IsDamage(err):
			return err
		}
		if files != &e.Files {
			e.damageNotices = append(e.damageNotices, fmt.Sprintf("warning: the content of %s/%s is not restored: %v", e.Store, name, err))
		}
	}
	// Beside a file that the identity opens, a mismatch is a damaged header.
	if !hasOpenedFile && keyErr != nil {
		return keyErr
	}
	e.addSalvagedFiles(laterFiles...)
	return nil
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
				parts = append(parts, e.listCatchUpParts(gap)...)
			}
		}
	}
	return parts
}

// listCatchUpParts returns disjoint parts, although the files overlap.
func (e *Export) listCatchUpParts(interval position.Interval) (parts []position.Interval) {
	for _, files := range e.findCatchUpLayers(interval) {
		for _, rest := range position.NewSet(parts...).Complement(interval).Intervals() {
			parts = append(parts, e.listPartsOf(files, rest)...)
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
	incomplete := position.NewSet(e.listPartsOf(e.Files, interval)...).Complement(interval)
	for _, skipped := range e.ListSkippedRounds() {
		incomplete.Add(skipped.Interval.Intersect(interval))
	}
	return incomplete
}
