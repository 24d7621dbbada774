package storage

import (
	"bytes"
	"errors"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/storage/storeerr"
)

var errBatchHasRun = errors.New("a batch with a run takes no other records")

// Run is a bulk write.
type Run struct {
	Span Span
	// Blocks has passed block.Decoder.CheckRun for the interval of Span.
	Blocks []byte
	// FirstVersion is the version of the first record. The others follow consecutively.
	FirstVersion uint64
	// IfAbsent skips the records whose keys are present.
	IfAbsent bool
}

// PutRun has the effect of a Put of each record of run, and returns the indexes of those that
// IfAbsent skipped. The batch takes no more records before Commit, and nothing else may write to
// the span until then. Where the span is empty, the blocks become a file with their values still
// compressed; no reader can tell which form the records took.
func (b *Batch) PutRun(run Run) (skippedIndexes []uint32, err error) {
	if b.ingested != nil {
		return nil, errBatchHasRun
	}
	memory := b.ingester.memory.Get().(*runMemory)
	defer b.ingester.memory.Put(memory)
	if len(b.rows) == 0 {
		b.ingested = b.ingester.tryWriteFile(memory, &run)
	}
	if b.ingested != nil {
		b.ingester.metrics.ingestedRuns.Inc()
		return nil, nil
	}
	b.ingester.metrics.decodedRuns.Inc()
	return b.putRunRecords(&memory.decoder, &run)
}

func (b *Batch) putRunRecords(decoder *block.Decoder, run *Run) (skippedIndexes []uint32, err error) {
	var index uint32
	err = decoder.VisitRecords(run.Blocks, func(row *block.Row) (err error) {
		var presentVersion uint64
		if run.IfAbsent {
			presentVersion, err = b.GetVersion(run.Span.Keyspace, row.Hash, row.Key)
		}
		if presentVersion == 0 {
			b.Put(run.Span.Keyspace, row.Hash, bytes.Clone(row.Key), bytes.Clone(row.Value), run.FirstVersion+uint64(index))
		} else {
			skippedIndexes = append(skippedIndexes, index)
		}
		index++
		return err
	})
	return skippedIndexes, storeerr.Classify(err)
}
