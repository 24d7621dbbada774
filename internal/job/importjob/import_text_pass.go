package importjob

import (
	"bytes"
	"cmp"
	"context"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// textBatchSize is twice the size of a run, because a batch of lines spans all partitions.
const textBatchSize = 2 << 20

// textPass reads the input once. It compares the records that earlier passes have written, and
// writes the rest. Batches are concurrent, except that each waits for every earlier one with which
// it shares a key.
type textPass struct {
	options ImportOptions
	writers importWriters
	// positions, unless it is nil, narrows the selection of options.
	positions *position.Set
	meter     *progress.Meter
	// comparedCount is acknowledgedCount at the start, and completedCount the progress of this pass.
	comparedCount, completedCount int64
	// totalCount is the number of records in the input, or 0 if that is unknown.
	totalCount int64
	// acknowledgedCount is the number of leading records that are written. Replaying the rest in
	// order gives the right result whichever of them were written too.
	acknowledgedCount *atomic.Int64
	// inFlight is in the order of the input.
	inFlight []*textBatch
	free     []*textBatch
}

type textBatch struct {
	*writejob.Batch
	// indexes maps the hash of each whole key to one of its mutations.
	indexes map[uint64]int
	// endCount is the number of records in the input up to the end of the batch.
	endCount int64
	result   chan error
}

func (t *textPass) writeRecords(ctx context.Context, readRecords recordSource) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.meter = progress.Start(t.options.Progress, "import", 0)
	defer t.meter.Stop()
	t.comparedCount = t.acknowledgedCount.Load()
	pending, recordCount, own := t.takeBatch(), int64(0), t.options.Segment.Interval()
	err := readRecords(ctx, func(record page.Record) error {
		recordCount++
		isSelected := t.options.isSelected(record.Key) && (t.positions == nil || t.positions.Contains(position.OfKey(record.Key)))
		if isSelected && !t.options.Segment.IsWhole() && !own.Contains(position.OfKey(record.Key)) {
			isSelected = false
			t.writers.hasRecordsElsewhere.Store(true)
		}
		if recordCount == t.comparedCount+1 || (isSelected && !pending.CanAdd(record.Key, record.Value)) {
			if err := t.startBatch(ctx, pending, recordCount-1); err != nil {
				return err
			}
			pending = t.takeBatch()
		}
		if isSelected {
			t.addRecord(pending, record)
		}
		return nil
	})
	if err == nil {
		err = t.startBatch(ctx, pending, recordCount)
	}
	for err == nil && len(t.inFlight) > 0 {
		err = t.waitForOldest()
	}
	cancel()
	for _, abandoned := range t.inFlight {
		err = cmp.Or(err, <-abandoned.result)
	}
	return err
}

func (t *textPass) takeBatch() *textBatch {
	if len(t.free) == 0 {
		return &textBatch{Batch: t.writers.direct.NewBatch(textBatchSize), indexes: map[uint64]int{}, result: make(chan error, 1)}
	}
	taken := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	taken.Reset()
	clear(taken.indexes)
	return taken
}

func (t *textPass) addRecord(pending *textBatch, record page.Record) {
	hash := xxh3.Hash(record.Key)
	// A batch applies the last mutation of a key, but with IfAbsent the first line wins.
	if index, ok := pending.indexes[hash]; ok && t.writers.direct.IsIfAbsent && bytes.Equal(pending.Mutations[index].Key, record.Key) {
		t.writers.direct.CountSkipped()
		return
	}
	pending.indexes[hash] = len(pending.Mutations)
	pending.Add(kvclient.Mutation{Key: record.Key, Value: record.Value, IfAbsent: t.writers.direct.IsIfAbsent})
}

func (t *textPass) startBatch(ctx context.Context, pending *textBatch, endCount int64) error {
	waitCount := len(t.inFlight)
	for waitCount > max(len(t.inFlight)+1-t.options.getWorkerCount(), 0) && !pending.sharesKey(t.inFlight[waitCount-1]) {
		waitCount--
	}
	for ; waitCount > 0 || (len(t.inFlight) > 0 && len(t.inFlight[0].result) > 0); waitCount-- {
		if err := t.waitForOldest(); err != nil {
			return err
		}
	}
	pending.endCount, t.inFlight = endCount, append(t.inFlight, pending)
	writer := t.writers.getFirstWriter()
	if endCount <= t.comparedCount {
		writer = t.writers.reconciler
	}
	go func() { pending.result <- writer.Write(ctx, pending.Mutations) }()
	return nil
}

func (b *textBatch) sharesKey(other *textBatch) bool {
	for hash := range b.indexes {
		if _, ok := other.indexes[hash]; ok {
			return true
		}
	}
	return false
}

func (t *textPass) waitForOldest() error {
	oldest := t.inFlight[0]
	t.inFlight = t.inFlight[1:]
	if err := <-oldest.result; err != nil {
		return err
	}
	fraction := 0.0
	if t.totalCount > 0 {
		fraction = float64(oldest.endCount-t.completedCount) / float64(t.totalCount)
	}
	t.completedCount = oldest.endCount
	t.acknowledgedCount.Store(max(t.completedCount, t.comparedCount))
	t.meter.Add(fraction, len(oldest.Mutations))
	t.free = append(t.free, oldest)
	return nil
}
