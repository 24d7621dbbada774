package storage

import (
	"bytes"
	"context"
	"fmt"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
)

// CompareWithBase returns ErrBaseDiffers unless the engine has each record before baseNextVersion of staged, a whole snapshot.
// It cannot tell a record that staged lacks from a deleted one. The comparison ends without an error where the base is unreadable.
func (e *Engine) CompareWithBase(ctx context.Context, staged *Staged, baseNextVersion uint64) error {
	stagedView, err := staged.openView(e.reader)
	if err != nil {
		return err
	}
	defer stagedView.Close() // It only repeats a read error.
	baseView, err := e.reader.openView(staged.span)
	if err != nil {
		return err
	}
	defer baseView.Close()
	incoming, base := stagedView.openCursor(staged.span.Interval), baseView.openCursor(staged.span.Interval)
	defer base.close()
	incoming.keepsEncoded, base.keepsEncoded = true, true
	var baseErr error
	err = incoming.walk(ctx, walker{class: admission.ClassRepair, visit: func(row *block.Row) error {
		if row.Version == 0 || row.Version >= baseNextVersion {
			return nil
		}
		var baseRow *block.Row
		if baseRow, baseErr = base.findRecord(row); baseErr != nil {
			return baseErr
		}
		if err := incoming.loadValue(); err != nil {
			return err
		}
		if baseRow == nil || baseRow.Version != row.Version || !bytes.Equal(baseRow.Value, row.Value) {
			return fmt.Errorf("%w at version %d", ErrBaseDiffers, row.Version)
		}
		return nil
	}})
	if baseErr != nil && !IsTemporary(baseErr) {
		return nil
	}
	return err
}

// findRecord advances to the key of target, and returns that record with its value, or nil.
func (c *cursor) findRecord(target *block.Row) (*block.Row, error) {
	for {
		row, err := c.next()
		if row == nil || err != nil {
			return nil, err
		}
		if order := row.Compare(target); order > 0 || (order == 0 && row.Version == 0) {
			return nil, nil
		} else if order == 0 {
			return row, c.loadValue()
		}
	}
}
