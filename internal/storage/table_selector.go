package storage

import (
	"bytes"
	"errors"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
)

const (
	// A file below 1/minTableFileDivisor of a segment does not repay the size of a table.
	minTableFileDivisor = 32
	// trialSampleSize bytes of records rank two encodings to about 1%.
	trialSampleSize = 128 << 10
	// A rewrite copies the records of a file that keeps its table, and otherwise encodes them at about
	// ten times the cost. So another encoding must save 1/minSwitchGainDivisor of the size.
	minSwitchGainDivisor = 20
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
	trialSize := min(trialSampleSize, fileBytes/4)
	rows, err := view.sampleRecords(trialSize)
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	trial := encodingTrial{view: view, rows: rows}
	if err := trial.start(current, t.latest); err != nil {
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
	err = t.trainTable(&trial, trialSize)
	return trial.best, err
}

// trainTable enters a new table in trial. It learns from the records after those of the trial.
func (t *tableSelector) trainTable(trial *encodingTrial, trialSize int64) error {
	rows, err := trial.view.sampleRecords(trialSize + symbols.SampleSize)
	if err != nil {
		return err
	}
	var samples [][]byte
	for _, row := range rows[len(trial.rows):] {
		samples = append(samples, row.Key, row.Value)
	}
	return trial.runSlice(func() {
		trained := symbols.Train(samples, trial.view.reader.runner.yieldIfDue)
		trial.enterTable(trained, false)
		if trial.best == trained {
			t.latest = trained
		}
	})
}

// sampleRecords returns copies of the first records that a symbol block admits, up to about size bytes.
// The order is that of hashes, so they are a random sample, except within a tag.
func (v *View) sampleRecords(size int64) (rows []block.Row, err error) {
	errComplete := errors.New("sample is complete")
	c := v.openCursor(v.span.Interval)
	copyRecord := c.visitRecords(func(row *block.Row) error {
		rows = append(rows, block.Row{Hash: row.Hash, Record: block.Record{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Version: row.Version}})
		size -= computeRowWork(row)
		return nil
	})
	remainingWork := v.reader.sizes.Segment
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

// encodingTrial finds the smallest encoding of rows.
type encodingTrial struct {
	view    *View
	rows    []block.Row
	encoder block.Encoder
	output  []byte
	// best is nil for column blocks.
	best           *symbols.Table
	bestSize       int
	isCompressible bool
}

func (t *encodingTrial) runSlice(work func()) error {
	reader := t.view.reader
	return reader.runner.runSlice(reader.deltas.Context(), t.view.span.Keyspace, admission.ClassCompaction, func() error {
		work()
		return nil
	})
}

// start enters column blocks, the current table of the file and latest. Both tables may be nil.
func (t *encodingTrial) start(current, latest *symbols.Table) error {
	t.encoder = block.Encoder{Codec: blockCodec, TargetSize: int(t.view.reader.sizes.Block)}
	return t.runSlice(func() {
		var uncompressedSize int
		t.bestSize, uncompressedSize = t.measureSize(nil)
		t.isCompressible = t.bestSize < uncompressedSize*7/8
		if current != nil {
			t.enterTable(current.Extend(latest), true)
		}
		if latest != nil && t.isCompressible && (current == nil || current.ID() != latest.ID()) {
			t.enterTable(latest, false)
		}
	})
}

func (t *encodingTrial) enterTable(table *symbols.Table, isCurrent bool) {
	size, _ := t.measureSize(table)
	if isCurrent {
		size -= size / minSwitchGainDivisor
	}
	if size < t.bestSize {
		t.best, t.bestSize = table, size
	}
}

func (t *encodingTrial) measureSize(table *symbols.Table) (size, uncompressedSize int) {
	const hashSize = 8
	t.encoder.Table = table
	for i, row := range t.rows {
		t.encoder.Add(row.Hash, row.Key, row.Value, row.Version)
		if i+1 == len(t.rows) || !t.encoder.CanAdd(t.rows[i+1].Key, t.rows[i+1].Value) {
			var header block.Header
			t.output, header = t.encoder.Finish(t.output[:0])
			size, uncompressedSize = size+header.Size(), uncompressedSize+header.RawSize()+hashSize*header.RecordCount
		}
		t.view.reader.runner.yieldIfDue()
	}
	return size, uncompressedSize
}
