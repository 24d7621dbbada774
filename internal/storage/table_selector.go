package storage

import (
	"bytes"
	"errors"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/position"
)

const (
	// A file below 1/minTableFileDivisor of a segment does not repay the size of a table.
	minTableFileDivisor = 32
	// trialSampleSize bytes of records rank two encodings to about 1%.
	trialSampleSize = 128 << 10
	// A rewrite copies the records of a file that keeps its table, and otherwise encodes them at about
	// ten times the cost. So another encoding must save 1/minSwitchGainDivisor of the size.
	minSwitchGainDivisor = 20
	// The shared table also spares each replica the encoding of each write, so another must save 1/sharedGainDivisor.
	sharedGainDivisor = 10
	// A trial costs a twentieth of a rewrite that copies its records, so a file with the shared table has one in sharedTrialInterval rewrites.
	sharedTrialInterval = 4
	// The number of segments' bytes between two trainings doubles up to maxTrainingInterval. It has that
	// value at once if a table in use beats column blocks.
	maxTrainingInterval = 128
)

// tableSelector chooses the encoding of each rewritten file, by a trial on its first records. A
// training takes about 0.3 s, so files share tables. It is not safe for concurrent use.
type tableSelector struct {
	// latest is the last trained table that won its trial, or else the first that a rewrite kept.
	latest *symbols.Table
	// rewrittenBytes counts from the last training, and trainingInterval is in segments.
	rewrittenBytes, trainingInterval int64
}

// selectTable returns the table for a file of about fileBytes from the only segment of view, or nil for
// column blocks.
func (t *tableSelector) selectTable(view *View, fileBytes int64) (selected *symbols.Table, err error) {
	sizes := view.reader.sizes
	if fileBytes < sizes.Segment/minTableFileDivisor {
		return nil, nil
	}
	var current *symbols.Table
	if file := view.segments[0].file; file != nil {
		current, err = file.LoadTable()
	}
	if err != nil {
		return nil, newUnreadableError(view.span.Interval, err)
	}
	// The checksum draws the files that repeat their trial.
	if current != nil && view.segments[0].file.IndexChecksum%sharedTrialInterval != 0 {
		if shared := view.reader.getSharedTableSource().GetTable(); shared != nil && shared.ID() == current.ID() {
			view.reader.metrics.reusedTables.Inc()
			return shared.Extend(current), nil
		}
	}
	trialSize := min(trialSampleSize, fileBytes/4)
	rows, err := view.sampleRecords(view.span.Interval, trialSize, sizes.Segment)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	trial := newEncodingTrial(view.reader, view.span.Keyspace, rows)
	if err := t.enterKnownTables(trial, current); err != nil {
		return nil, err
	}
	if current != nil && trial.best != nil && trial.best.ID() == current.ID() {
		view.reader.metrics.reusedTables.Inc()
	}
	if t.latest == nil {
		t.latest = trial.best
	}
	t.rewrittenBytes += fileBytes
	interval := int64(maxTrainingInterval)
	if trial.best == nil {
		interval = t.trainingInterval
	}
	if !trial.isCompressible || t.rewrittenBytes < interval*sizes.Segment {
		return trial.best, nil
	}
	t.rewrittenBytes, t.trainingInterval = 0, min(2*t.trainingInterval+1, maxTrainingInterval)
	// The new table learns from the records after those of the trial.
	rows, err = view.sampleRecords(view.span.Interval, trialSize+symbols.SampleSize, sizes.Segment)
	if err != nil {
		return nil, err
	}
	trained, err := trial.trainTable(rows[len(trial.rows):])
	if err == nil && trial.best == trained {
		t.latest = trained
	}
	return trial.best, err
}

// enterKnownTables enters column blocks, the shared table, latest and current, which is the file's table or nil.
func (t *tableSelector) enterKnownTables(trial *encodingTrial, current *symbols.Table) error {
	err := trial.enterColumns()
	var shared, latest *symbols.Table
	if trial.isCompressible {
		latest = t.latest
	}
	switch source := trial.reader.getSharedTableSource(); {
	case trial.keyspace != KeyspaceData:
	case trial.isCompressible:
		shared = source.WaitForTable(trial.reader.deltas.Context())
	case current != nil:
		shared = source.GetTable()
	}
	if shared != nil {
		err = errors.Join(err, trial.enterTable(shared.Extend(current).Extend(latest), sharedGainDivisor))
	}
	if current != nil {
		err = errors.Join(err, trial.enterTable(current.Extend(t.latest), minSwitchGainDivisor))
	}
	return errors.Join(err, trial.enterTable(latest, 0))
}

// sampleRecords returns copies of the first records in interval that a symbol block admits, up to about size bytes, from
// remainingWork bytes of rows. The order is that of hashes, so they are a random sample, except within a tag.
func (v *View) sampleRecords(interval position.Interval, size, remainingWork int64) (rows []block.Row, err error) {
	errComplete := errors.New("sample is complete")
	c := v.openCursor(interval)
	copyRecord := c.visitRecords(func(row *block.Row) error {
		record := block.Record{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Version: row.Version}
		rows = append(rows, block.Row{Hash: row.Hash, Record: record, ValueSize: row.ValueSize})
		size -= computeRowWork(row)
		return nil
	})
	err = c.walk(v.reader.deltas.Context(), walker{class: admission.ClassCompaction, visit: func(row *block.Row) error {
		if size <= 0 || remainingWork <= 0 {
			return errComplete
		}
		remainingWork -= computeRowWork(row)
		if row.ValueSize > v.reader.maxSymbolValueSize {
			return nil
		}
		return copyRecord(row)
	}})
	if errors.Is(err, errComplete) {
		err = nil
	}
	return rows, err
}
