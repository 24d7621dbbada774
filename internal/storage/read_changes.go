package storage

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

const (
	// maxDeletionBytes and maxDeletionKeys bound the deletions of a change page.
	maxDeletionBytes = 256 << 10
	maxDeletionKeys  = 8192
	versionSize      = 8
	// If densitySampleCount changes are more than one in denseChangeRatio records, whole blocks are
	// cheaper than single records.
	densitySampleCount, denseChangeRatio = 64, 3
)

// ChangeOptions selects the writes of a change page.
type ChangeOptions struct {
	// SinceVersion is the least version of a change. It is not 0.
	SinceVersion uint64
	// ListWritten returns, in order, at least the keys of interval that were put or deleted with
	// sinceVersion or more, unless it does not know them.
	ListWritten func(interval position.Interval, sinceVersion uint64) (written []position.Position, isKnown bool)
	// MayHaveDeletions is false if no key was deleted with sinceVersion or more.
	MayHaveDeletions func(sinceVersion uint64) bool
	// Fallback is the proof of a page whose deleted keys are unknown.
	Fallback page.Proof
	// AcceptsUnchanged admits a complete page where that is cheaper.
	AcceptsUnchanged bool
}

var errDenseChanges = errors.New("most records have changed")

// ReadChanges is ReadPage for only the records with changes.SinceVersion or more, and the deletions.
func (v *View) ReadChanges(options PageOptions, changes ChangeOptions) (body *page.Body, deletions page.Deletions, next position.Position, err error) {
	options.applyLimits()
	b := changeBuilder{view: v, options: options, changes: changes, body: page.NewBody(0), deletions: page.Deletions{Proof: page.ProofDeletedKeys}}
	written, isKnown := changes.ListWritten(v.span.Interval, changes.SinceVersion)
	// Versions cost so little that they are sent regardless, which lets their reader check its base.
	knowsDeletions := isKnown || (changes.Fallback == page.ProofUnchangedKeys && !changes.MayHaveDeletions(changes.SinceVersion))
	if !knowsDeletions || changes.Fallback == page.ProofNone {
		b.deletions.Proof = changes.Fallback
	}
	if isKnown {
		next, err = b.addWrittenKeys(written)
	} else {
		next, err = b.searchSegment()
	}
	if err == nil {
		b.body.Seal()
		return b.body, b.deletions, next, nil
	}
	b.body.Release()
	if errors.Is(err, errDenseChanges) {
		body, next, err = v.ReadPage(options)
		return body, page.Deletions{}, next, err
	}
	return nil, deletions, next, fmt.Errorf("read changes of %v: %w", v.span, storeerr.Classify(err))
}

// changeBuilder collects one change page. Its methods return errPageFull, and add nothing, at a limit.
type changeBuilder struct {
	view      *View
	options   PageOptions
	changes   ChangeOptions
	body      *page.Body
	usage     pageUsage
	deletions page.Deletions
	// keyData holds deletions.Keys.
	keyData []byte
}

func (b *changeBuilder) addWrittenKeys(written []position.Position) (next position.Position, err error) {
	for i, at := range written {
		if i == maxPageRows {
			err = errPageFull
		} else {
			err = b.addWrittenKey(at)
		}
		if errors.Is(err, errPageFull) {
			return position.FindSeparator(written[i-1], at), nil
		} else if err != nil {
			return next, err
		}
		b.view.reader.runner.yieldIfDue()
	}
	return b.view.span.Interval.End, nil
}

func (b *changeBuilder) addWrittenKey(at position.Position) (err error) {
	row := block.Row{Hash: at.Hash(), Record: page.Record{Key: []byte(at.Key())}}
	if !bytes.HasPrefix(row.Key, b.options.Prefix) {
		return nil
	}
	first, _ := findOverlap(b.view.segments, position.Interval{Start: at, End: position.End()})
	s, isFound := b.view.segments[first], false
	row.Version, isFound, err = findInDeltas(&b.view.rows, s, row.Hash, row.Key, &row.Value)
	if err == nil && !isFound && s.file != nil {
		row.Version, err = b.view.reader.files.FindRecord(s.file, row.Hash, row.Key, &row.Value)
	}
	switch {
	case err != nil:
		return err
	case row.Version >= b.changes.SinceVersion:
		return b.addRecord(&row)
	case row.Version == 0 && b.deletions.Proof == page.ProofDeletedKeys:
		return b.addKey(row.Key)
	}
	return nil
}

func (b *changeBuilder) addRecord(row *block.Row) error {
	if !bytes.HasPrefix(row.Key, b.options.Prefix) {
		return nil
	}
	b.usage.addRecord(row.Key, len(row.Value))
	if b.usage.recordCount > 1 && b.usage.exceedsSize(&b.options) {
		return errPageFull
	}
	b.body.AppendRow(row.Hash, row.Key, row.Value, row.Version)
	return nil
}

func (b *changeBuilder) addKey(key []byte) error {
	if !bytes.HasPrefix(key, b.options.Prefix) {
		return nil
	}
	if len(b.keyData) >= maxDeletionBytes || len(b.deletions.Keys) == maxDeletionKeys {
		return errPageFull
	}
	b.keyData = append(b.keyData, key...)
	b.deletions.Keys = append(b.deletions.Keys, b.keyData[len(b.keyData)-len(key):])
	return nil
}

// needsUnchangedKeys is false if addUnchanged may get a nil key.
func (b *changeBuilder) needsUnchangedKeys() bool {
	return b.deletions.Proof == page.ProofUnchangedKeys || (b.deletions.Proof == page.ProofUnchangedVersions && len(b.options.Prefix) > 0)
}

func (b *changeBuilder) addUnchanged(key []byte, version uint64) error {
	switch {
	case b.deletions.Proof == page.ProofUnchangedKeys:
		return b.addKey(key)
	case b.deletions.Proof != page.ProofUnchangedVersions || !bytes.HasPrefix(key, b.options.Prefix):
	case versionSize*len(b.deletions.Versions) >= maxDeletionBytes:
		return errPageFull
	default:
		b.deletions.Versions = append(b.deletions.Versions, version)
	}
	return nil
}
