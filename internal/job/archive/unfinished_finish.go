package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// Result is the sum of the finished parts of an export.
type Result struct {
	// Manifest covers the order unless HasGaps.
	Manifest *Manifest
	// HasGaps is set if JSON Lines parts have stopped because their cut was lost.
	HasGaps bool
	// CanRewrite is set if the native updates of an export of JSON Lines have reached Manifest.Cut. They count as gaps.
	CanRewrite bool
	// IsFinal is set if a process has ruled out an update, and may be writing Manifest.
	IsFinal bool
	// SupersededWatermarks are those of the parts that Manifest does not continue, and whose files its writer deletes.
	SupersededWatermarks []*watermark.Set

	updateNumber int
	passID       string
	// baseNumbers holds the native updates in Manifest.
	baseNumbers []int
}

// HasUpdates reports whether any update has been planned.
func (r *Result) HasUpdates() bool { return r.updateNumber > 0 }

// ReadResult requires that every pass is finished, and every part of the update with updateNumber, which is the last one or 0.
// It returns a *LostFileError if the result needs a file that a pass has lost.
func (u *Unfinished) ReadResult(ctx context.Context, updateNumber int) (*Result, error) {
	manifest, err := u.joinParts(ctx, 0, u.header.Format)
	if err != nil {
		return nil, err
	}
	result := &Result{Manifest: manifest, updateNumber: updateNumber, passID: computePassID(manifest)}
	updates, err := u.readUpdates(ctx, result, updateNumber)
	if err != nil {
		return nil, err
	}
	listing, err := u.store.List(ctx)
	if err == nil {
		result.SupersededWatermarks, err = u.readCatchUpWatermarks(ctx, listing)
	}
	if err == nil {
		err = u.addVoidedWatermarks(ctx, result)
	}
	if err != nil {
		return nil, err
	}
	if manifest.Format == FormatJSONLines && (len(updates) > 0 || result.IsFinal) { // See isPassReplaced.
		manifest.Files = slices.DeleteFunc(slices.Clone(manifest.Files), func(file File) bool { return !file.isIn(listing) })
	}
	lastFiles := manifest.Files
	if len(updates) > 0 {
		last := updates[len(updates)-1]
		manifest.Watermarks, manifest.EndTime = last.Watermarks, findLater(manifest.EndTime, last.EndTime)
	}
	for _, update := range updates {
		if !FindMissing(update.Files).IsEmpty() || findLostFile(update.Files, listing) != nil {
			break // That also voids the later ones.
		}
		manifest.applyUpdate(update.Manifest)
		if lastFiles = update.Files; update.Format == FormatNative {
			result.baseNumbers = append(result.baseNumbers, update.number)
		}
	}
	result.HasGaps = !FindMissing(manifest.Files).IsEmpty()
	isCut := manifest.Cut != nil && manifest.HasHoldsOf(manifest.Cut.ID, position.All()) && findLostFile(manifest.ListHoldFiles(), listing) == nil &&
		!slices.ContainsFunc(lastFiles, func(file File) bool { return file.CutID != manifest.Cut.ID })
	manifest.IsConsistent, result.CanRewrite = isCut && !result.HasGaps, isCut && manifest.Format == FormatJSONLines && len(result.baseNumbers) > 0
	return result, u.checkPassFiles(manifest.Files, listing)
}

// readUpdates returns the last update up to number, after those on which it builds. It returns none if the export is native, and
// that one follows other passes than those of result. It sets result.IsFinal.
func (u *Unfinished) readUpdates(ctx context.Context, result *Result, number int) (updates []joinedUpdate, err error) {
	if number == 0 {
		return nil, nil
	}
	plan, err := u.readUpdatePlan(ctx, number)
	if err != nil || !u.isOwnPlan(plan) || (plan.PassID != result.passID && u.header.Format == FormatNative) {
		return nil, err
	}
	previousNumber := slices.Max(append(plan.BaseNumbers, 0))
	switch {
	case plan.IsFinal:
		result.IsFinal, previousNumber = true, number-1
	case plan.IsRewrite:
		previousNumber = 0
	case previousNumber >= number:
		return nil, newCorruptionError(formatUpdatePlanName(number), "it builds on update %d", previousNumber)
	}
	if updates, err = u.readUpdates(ctx, result, previousNumber); err != nil || plan.IsFinal {
		return updates, err
	}
	joined, err := u.joinParts(ctx, number, plan.Format)
	if err != nil {
		return nil, err
	}
	joined.Cut = plan.Cut
	return append(updates, joinedUpdate{joined, number}), nil
}

// addVoidedWatermarks adds the watermarks of each update that preceded a change of the passes, and those of the passes. Either
// can have seen writes that the other has not.
func (u *Unfinished) addVoidedWatermarks(ctx context.Context, result *Result) error {
	var voided []*watermark.Set
	for number := 1; number <= result.updateNumber; number++ {
		plan, err := u.readUpdatePlan(ctx, number)
		if err == nil && !plan.IsFinal && u.isOwnPlan(plan) && plan.PassID != result.passID {
			var update *Manifest
			if update, err = u.joinParts(ctx, number, plan.Format); err == nil {
				voided = append(voided, update.Watermarks)
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if len(voided) > 0 {
		result.SupersededWatermarks = append(append(result.SupersededWatermarks, voided...), result.Manifest.Watermarks)
	}
	return nil
}

// joinedUpdate is the sum of the parts of the update with number.
type joinedUpdate struct {
	*Manifest
	number int
}

// applyUpdate takes the manifest of an update that covers the interval of m.
func (m *Manifest) applyUpdate(update *Manifest) {
	m.Cut, m.HoldFiles = update.Cut, update.HoldFiles
	if update.Format == FormatJSONLines {
		m.Files, m.RecordCount = update.Files, update.RecordCount
		return
	} else if m.Format == FormatJSONLines {
		m.Files, m.RecordCount = nil, 0
	}
	m.FormatVersion, m.EarlierUpdates, m.UpdateFiles = updateVersion, m.listUpdates(), update.Files
	m.DeletedKeyCount = sumDeletedKeys(m.listOwnFiles())
}

func (u *Unfinished) listManifestNames(updateNumber int) []string {
	names := make([]string, u.segment.GetProcessCount())
	for index := range names {
		names[index] = partID{index, updateNumber}.formatManifestName()
	}
	return names
}

// joinParts returns one manifest for the passes of all segments, or for the parts of one update.
func (u *Unfinished) joinParts(ctx context.Context, updateNumber int, format Format) (*Manifest, error) {
	if updateNumber == 0 && u.whole != nil {
		return u.buildWholePass(), nil
	}
	names := u.listManifestNames(updateNumber)
	parts, err := readDocuments[Manifest](ctx, u.store, names, updateVersion)
	if err != nil {
		return nil, err
	}
	header, endTime := u.header, u.header.StartTime
	header.Format, header.Watermarks, header.HoldFiles = format, &watermark.Set{}, nil
	var files []File
	for index, part := range parts {
		if err := u.checkMember(names[index], part.Header, format); err != nil {
			return nil, err
		}
		header.Watermarks.Append(part.Watermarks, u.getSegment(index).Interval())
		files, header.HoldFiles = append(files, part.Files...), append(header.HoldFiles, part.HoldFiles...)
		header.StartTime, endTime = findEarlier(header.StartTime, part.StartTime), findLater(endTime, part.EndTime)
	}
	return newManifest(header, files, endTime), nil
}

// WriteManifest finishes the export with the manifest of a Result. Several processes may call it at once. Unless the
// result is a cut, RuleOutUpdate must have returned true.
func (u *Unfinished) WriteManifest(ctx context.Context, manifest *Manifest) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.whole != nil { // A process that was taken over leaves the manifest to its successor.
		if err := u.whole.Commit(ctx, nil); err != nil {
			return err
		}
	}
	listing, err := manifest.checkFiles(ctx, u.store, position.All())
	if err == nil && u.whole != nil {
		err = u.whole.discardLeftovers(ctx, listing)
	}
	if err != nil {
		return err
	}
	if !manifest.IsConsistent {
		manifest.Cut = nil
	}
	err = manifest.writeWithCopy(ctx, u.store, listing, u.whole)
	if err == nil && u.whole != nil {
		u.whole.hasEnded = true
	}
	return err
}

// RefuseEmpty returns cause. It first deletes the data of an export without segments, so that another can use its store.
func (u *Unfinished) RefuseEmpty(ctx context.Context, cause error) error {
	if u.whole == nil {
		return cause
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return cmp.Or(u.whole.DeleteExport(ctx), cause)
}

// ReadManifest returns the manifest of the export, which another process has finished.
func (u *Unfinished) ReadManifest(ctx context.Context) (*Manifest, error) {
	export, err := readManifest(ctx, u.store)
	if err != nil {
		return nil, err
	}
	return &export.Manifest, nil
}
