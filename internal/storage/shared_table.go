package storage

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/symbols"
)

const (
	// A symbol of the shared table may die right after its sample. The log and the metadata erase it within two thirds
	// of the purge period after the table's removal, which leaves time for this part.
	sharedTableLifetimeDivisor = 12
	// An idle leader notices the end of a lifetime within minSharedTableLifetime.
	minSharedTableLifetime, maxSharedTableLifetime = 10 * time.Second, 80 * time.Minute

	// TableSampleSize bytes of records use nearly every symbol of a table that suits them.
	TableSampleSize = 2*symbols.SampleSize + trialSampleSize
	// maxSampledSegments bounds the reads of one view.
	maxSampledSegments = 4
	// sampleWorkFactor times its size bounds the bytes of deletions and large values that a part of a sample skips.
	sampleWorkFactor = 4
	// The time between two trainings doubles from minSharedTrainingInterval while they replace no table.
	minSharedTrainingInterval = 5 * time.Second
)

// SharedTableSource supplies the table with which clients encode values. Files that use it too take those values as they are.
// Its methods are thread-safe, and return nil if there is none.
type SharedTableSource interface {
	GetTable() *symbols.Table
	// WaitForTable is GetTable, but may first spend a few seconds to obtain one.
	WaitForTable(ctx context.Context) *symbols.Table
}

type absentTableSource struct{}

func (absentTableSource) GetTable() *symbols.Table                    { return nil }
func (absentTableSource) WaitForTable(context.Context) *symbols.Table { return nil }

// SetSharedTableSource makes later rewrites and commits prefer the table of source.
func (e *Engine) SetSharedTableSource(source SharedTableSource) { e.reader.sharedTables.Store(&source) }

func (r *recordReader) getSharedTableSource() SharedTableSource {
	if source := r.sharedTables.Load(); source != nil {
		return *source
	}
	return absentTableSource{}
}

// GetSharedTableLifetime returns for how long after its sample a shared table may be kept in metadata or logged, which may be 0.
func (e *Engine) GetSharedTableLifetime() time.Duration {
	lifetime := min(e.options.GetPurgeAfter()/sharedTableLifetimeDivisor, maxSharedTableLifetime)
	if lifetime < minSharedTableLifetime {
		lifetime = 0
	}
	return time.Duration(e.options.Hooks.GetSize(testhook.SharedTableLifetimeMs, lifetime.Milliseconds())) * time.Millisecond
}

// TableSample holds copies of live records.
type TableSample struct {
	rows []block.Row
	size int64
	// fileTable is nil, or the table of the last sampled file that has one.
	fileTable *symbols.Table
}

// GetSize returns about the bytes of the records.
func (s *TableSample) GetSize() int64 { return s.size }

// AddRecords adds about size bytes from evenly spaced segments of view.
func (s *TableSample) AddRecords(view *View, size int64) error {
	limit, count := s.size+size, min(len(view.segments), maxSampledSegments)
	for i := range count {
		sampled, partSize := view.segments[i*len(view.segments)/count], (limit-s.size)/int64(count-i)
		rows, err := view.sampleRecords(sampled.span.Interval.Intersect(view.span.Interval), partSize, sampleWorkFactor*partSize)
		if err != nil {
			return err
		}
		for i := range rows {
			s.size += computeRowWork(&rows[i])
		}
		s.rows = append(s.rows, rows...)
		if sampled.file != nil {
			table, _ := sampled.file.GetLoadedTable()
			s.fileTable = cmp.Or(table, s.fileTable)
		}
	}
	return nil
}

// SharedTableSelector chooses the shared table from samples. It is not safe for concurrent use.
type SharedTableSelector struct {
	reader *recordReader
	// referenceRatio is 0, or the encoded share of a sample after the last training.
	referenceRatio   float64
	trainingTime     time.Time
	trainingInterval time.Duration
}

// NewSharedTableSelector returns a selector that has seen no sample.
func (e *Engine) NewSharedTableSelector() *SharedTableSelector {
	return &SharedTableSelector{reader: e.reader}
}

// SelectTable returns an encoded table with only symbols that sample uses. It keeps the ID of published, which may be nil, unless a
// new table is clearly better. It returns nil if no table suits sample, or if published does and needs no renewal.
func (t *SharedTableSelector) SelectTable(sample *TableSample, published *symbols.Table, needsRenewal bool) (encoded []byte, err error) {
	if sample.size < min(t.reader.sizes.Segment/minTableFileDivisor, symbols.SampleSize) {
		return nil, nil
	}
	rows := sample.rows
	rand.New(rand.NewPCG(0, 0)).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	trialCount := countRowsInSize(rows, min(trialSampleSize, sample.size/4))
	trial := newEncodingTrial(t.reader, KeyspaceData, rows[:trialCount])
	if err := trial.enterColumns(); err != nil || !trial.isCompressible {
		return nil, err
	}
	current := sample.fileTable
	if published != nil {
		current = published.Extend(current)
	}
	if err := trial.enterTable(current, sharedGainDivisor); err != nil {
		return nil, err
	}
	hasDeteriorated := t.referenceRatio > 0 && trial.computeRatio() > t.referenceRatio*(1+1.0/sharedGainDivisor)
	if (trial.best == nil || hasDeteriorated || needsRenewal) && time.Since(t.trainingTime) >= t.trainingInterval {
		if err := t.trainTable(trial, rows[trialCount:]); err != nil {
			return nil, err
		}
	}
	t.referenceRatio = cmp.Or(t.referenceRatio, trial.computeRatio())
	if trial.best == nil || (published != nil && trial.best.ID() == published.ID() && !needsRenewal) {
		return nil, nil
	}
	var usage symbols.Usage
	trial.rows, trial.encoder.AddedUsage = rows, &usage
	if err := trial.runSlice(func() { trial.measureSize(trial.best) }); err != nil {
		return nil, err
	}
	return trial.best.AppendEncoded(nil, new(usage.ToSet())), nil
}

func (t *SharedTableSelector) trainTable(trial *encodingTrial, rows []block.Row) error {
	trained, err := trial.trainTable(rows[:countRowsInSize(rows, symbols.SampleSize)])
	t.trainingTime, t.trainingInterval = time.Now(), min(2*t.trainingInterval+minSharedTrainingInterval, maxSharedTableLifetime)
	if trial.best == trained {
		t.trainingInterval = minSharedTrainingInterval
	}
	t.referenceRatio = trial.computeRatio()
	return err
}

// countRowsInSize returns the number of leading rows that reach size, or of all.
func countRowsInSize(rows []block.Row, size int64) (count int) {
	for ; count < len(rows) && size > 0; count++ {
		size -= computeRowWork(&rows[count])
	}
	return count
}
