package storage

import (
	"context"
	"errors"
	"os"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/position"
)

// Damage is an unreadable interval of a view.
type Damage struct {
	Span  Span
	Cause error
	// file is nil if the deltas are unreadable. It holds no reference, and only identifies the file.
	file *blockfile.File
}

// IsPatchable reports whether the damage is in a block file, so that Engine.Patch can repair it.
func (d Damage) IsPatchable() bool { return d.file != nil }

// FindDamage verifies every stored index, block and delta row of the view, also those that newer rows hide.
// It returns a temporary error instead of reporting an interval for it.
func (v *View) FindDamage(ctx context.Context) (found []Damage, err error) {
	for _, s := range v.segments {
		interval := s.span.Interval.Intersect(v.span.Interval)
		if s.file != nil {
			unreadable, cause, err := v.verifyFile(ctx, s.file, interval)
			if err != nil {
				return nil, err
			}
			for _, part := range unreadable.Intervals() {
				found = append(found, Damage{Span: Span{Keyspace: v.span.Keyspace, Interval: part}, Cause: cause, file: s.file})
			}
		}
		err := v.openDeltaCursor(interval).walk(ctx, walker{class: admission.ClassRepair, visit: func(*block.Row) error { return nil }})
		if IsTemporary(err) || ctx.Err() != nil || errors.Is(err, ErrClosed) {
			return nil, errors.Join(err, ctx.Err())
		}
		if err != nil {
			found = append(found, Damage{Span: Span{Keyspace: v.span.Keyspace, Interval: interval}, Cause: err})
		}
	}
	return found, nil
}

// verifyFile returns the unreadable parts of interval in file, and the cause of the last one.
func (v *View) verifyFile(ctx context.Context, file *blockfile.File, interval position.Interval) (unreadable *position.Set, cause, err error) {
	// An open handle keeps a deleted file readable until a restart.
	if err := v.reader.files.CheckExists(file); errors.Is(err, os.ErrNotExist) {
		return position.NewSet(interval), err, nil
	}
	reader := v.reader.files.AcquireReader()
	defer reader.Release()
	blockIndex, limit, err := reader.Reset(file, interval)
	if err == nil {
		err = file.VerifyIndex()
	}
	if IsTemporary(err) {
		return nil, nil, err
	}
	if err != nil {
		return position.NewSet(interval), err, nil
	}
	unreadable = position.NewSet()
	verifySlice := func() error {
		for size := 0; blockIndex < limit && size < blockfile.MaxReadSize; blockIndex++ {
			size += reader.GetIndex().SumSize(blockIndex, blockIndex+1)
			_, _, err := reader.ReadStored(blockIndex)
			if IsTemporary(err) {
				return err
			}
			if err != nil {
				unreadable.Add(reader.GetIndex().GetBounds(blockIndex).Intersect(interval))
				cause = err
			}
		}
		return nil
	}
	for err == nil && blockIndex < limit {
		err = v.reader.runner.runSlice(ctx, v.span.Keyspace, admission.ClassRepair, verifySlice)
	}
	return unreadable, cause, err
}
