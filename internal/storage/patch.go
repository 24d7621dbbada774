package storage

import (
	"context"
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/position"
)

// maxPatchSize bounds the rows of a patch, except for the last one.
const maxPatchSize = 1 << 20

var errPatchFull = errors.New("the patch is full")

// Patch holds exactly the records that Interval had in a view. Rows is in the format of page.AppendRow.
type Patch struct {
	Interval position.Interval
	Rows     []byte
}

// ReadPatch returns the first readable part of the view, whose interval is empty if there is none.
func (v *View) ReadPatch(ctx context.Context) (Patch, error) {
	for interval := v.span.Interval; !interval.IsEmpty(); {
		patch, err := v.readRows(ctx, interval)
		unreadable, isUnreadable := errors.AsType[*unreadableError](err)
		switch {
		case !isUnreadable || IsTemporary(err):
			return patch, err
		case interval.Start.Less(unreadable.interval.Start):
			// The cursor reads ahead, so it can fail before it has yielded every row that precedes the damage.
			interval.End = unreadable.interval.Start
		default:
			interval = position.Interval{Start: unreadable.interval.End, End: v.span.Interval.End}
		}
	}
	return Patch{Interval: position.Interval{Start: v.span.Interval.End, End: v.span.Interval.End}}, nil
}

func (v *View) readRows(ctx context.Context, interval position.Interval) (Patch, error) {
	patch, c := Patch{Interval: interval}, v.openCursor(interval)
	var previous block.Row
	addRecord := c.visitRecords(func(row *block.Row) error {
		patch.Rows = page.AppendRow(patch.Rows, row.Hash, row.Key, row.Value, row.Version)
		return nil
	})
	err := c.walk(ctx, walker{class: admission.ClassRepair, visit: func(row *block.Row) error {
		if len(patch.Rows) >= maxPatchSize {
			patch.Interval.End = position.FindSeparator(previous.Position(), row.Position())
			return errPatchFull
		}
		previous.Hash, previous.Key = row.Hash, append(previous.Key[:0], row.Key...)
		return addRecord(row)
	}})
	if err != nil && !errors.Is(err, errPatchFull) {
		return Patch{}, err
	}
	return patch, nil
}

// Patch replaces a part of a damaged block file with the records of another replica. It keeps the deltas,
// so writes and reads continue meanwhile. It fails if the interval no longer has that file.
//
// The view of patch must reflect every write that the file does, and no write that this store has yet to commit.
// The deltas then hide each key that was written after the file, and all other keys have the records that the file had.
func (e *Engine) Patch(damage Damage, patch Patch) error {
	if !damage.IsPatchable() || patch.Interval.IsEmpty() || damage.Span.Interval.Intersect(patch.Interval) != patch.Interval {
		return fmt.Errorf("the patch of %v is not within the damaged file's %v", patch.Interval, damage.Span)
	}
	file, err := e.writePatch(patch)
	if err != nil {
		return fmt.Errorf("store the patch of %v: %w", patch.Interval, err)
	}
	defer file.Release()
	e.deltas.CommitLock.Lock()
	defer e.deltas.CommitLock.Unlock()
	removed := e.table.findSegments(Span{Keyspace: damage.Span.Keyspace, Interval: patch.Interval})
	if len(removed) != 1 || removed[0].file != damage.file {
		return errSegmentChanged
	}
	patched := removed[0].cut(patch.Interval)
	patched.file, patched.fileBytes = file, newFileSegment(patched.span, file).fileBytes
	return e.table.replaceSegments(e.deltas.NewBatch(), removed, addRemainders(removed, []*segment{patched}))
}

// writePatch returns a reference to a durable file, or nil if patch has no records.
func (e *Engine) writePatch(patch Patch) (*blockfile.File, error) {
	builder := runFileBuilder{runMemory: &runMemory{encoder: block.Encoder{Codec: blockCodec, TargetSize: int(e.sizes.Block)}, writer: e.files.NewWriter()}}
	defer builder.writer.Abort()
	var row block.Row
	recordCount := 0
	for rows := patch.Rows; len(rows) > 0; recordCount++ {
		var err error
		if rows, err = page.ParseRow(rows, &row); err != nil {
			return nil, err
		}
		if row.Version == 0 || !patch.Interval.ContainsKey(row.Hash, row.Key) || (recordCount > 0 && row.Compare(&builder.previous) <= 0) {
			return nil, fmt.Errorf("row %v has no version, is outside the interval or is out of order", row.Position())
		}
		builder.addRecord(&row, row.Version)
	}
	builder.finishBlock()
	if err := builder.writer.CheckRecordCount(recordCount); err != nil {
		return nil, err
	}
	file, err := builder.writer.Finish()
	if file != nil {
		file.NeedsConversion.Store(true)
	}
	return file, err
}
