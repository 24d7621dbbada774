package storage

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/storage/storeerr"
	"github.com/telwick/telwick/position"
)

// IsIngestionBacklogged reports half of these limits. Past them, runs are stored as rows.
const (
	maxUnsyncedFiles = 256
	maxUnmergedFiles = 2048
)

var errBatchHasRun = errors.New("a batch with a run takes no other records")

// Run is a bulk write.
type Run struct {
	Span Span
	// Blocks has passed page.BlockDecoder.CheckRun for the interval of Span.
	Blocks []byte
	// FirstVersion is the version of the first record. The others follow consecutively.
	FirstVersion uint64
	// IfAbsent skips the records whose keys are present.
	IfAbsent bool
}

// ingestion tracks the files that runs have become.
//
// A commit that names such a file precedes its sync, like every commit precedes its flush.
// Invariant: the file is durable before that commit is, because admitOperation syncs it first.
type ingestion struct {
	mutex    sync.Mutex
	unsynced []vfs.File
	// syncLock is held from taking files out of unsynced until they are durable.
	syncLock chan struct{}
	added    wakeup.Signal
	// unsyncedCount includes the files that are being synced. unmergedCount counts the files
	// ingested since maintenance last looked for segments to merge.
	unsyncedCount, unmergedCount atomic.Int32
	ingesters                    sync.Pool
}

func (i *ingestion) initialize(e *Engine) {
	i.syncLock, i.added = make(chan struct{}, 1), wakeup.NewSignal()
	i.ingesters.New = func() any {
		return &ingester{encoder: page.BlockEncoder{Codec: blockCodec}, writer: e.newFileWriter()}
	}
}

func (i *ingestion) addFile(handle vfs.File) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.unsynced = append(i.unsynced, handle)
	i.unsyncedCount.Add(1)
	i.unmergedCount.Add(1)
	i.added.Notify()
}

func (i *ingestion) exceedsShare(share float64) bool {
	return float64(i.unsyncedCount.Load()) >= share*maxUnsyncedFiles || float64(i.unmergedCount.Load()) >= share*maxUnmergedFiles
}

// IsIngestionBacklogged reports that runs arrive faster than their files are synced and merged.
func (e *Engine) IsIngestionBacklogged() bool { return e.ingestion.exceedsShare(0.5) }

func (e *Engine) runIngestionSyncs() {
	for {
		select {
		case <-e.ingestion.added:
			e.syncIngestedFiles()
		case <-e.ctx.Done():
			return
		}
	}
}

// syncIngestedFiles makes every file that was ingested before the call durable, or fails the engine.
func (e *Engine) syncIngestedFiles() {
	i := &e.ingestion
	defer acquireLock(i.syncLock)()
	i.mutex.Lock()
	handles := i.unsynced
	i.unsynced = nil
	i.mutex.Unlock()
	if len(handles) == 0 {
		return
	}
	if err := e.files.syncAndClose(handles...); err != nil {
		e.fail(fmt.Errorf("sync ingested files: %w", err))
	}
	i.unsyncedCount.Add(-int32(len(handles)))
}

// ingester is the pooled memory for storing runs.
type ingester struct {
	decoder page.BlockDecoder
	encoder page.BlockEncoder
	writer  *fileWriter
}

// PutRun has the effect of a Put of each record of run, and returns the indexes of those that
// IfAbsent skipped. The batch takes no more records before Commit, and nothing else may write to
// the span until then. Where the span is empty, the blocks become a file with their values still
// compressed; no reader can tell which form the records took.
func (b *Batch) PutRun(run Run) (skippedIndexes []uint32, err error) {
	if b.ingested != nil {
		return nil, errBatchHasRun
	}
	pooled := b.engine.ingestion.ingesters.Get().(*ingester)
	defer b.engine.ingestion.ingesters.Put(pooled)
	if len(b.rows) == 0 && b.engine.canIngest(&run) {
		if b.ingested, err = b.engine.writeRunFile(pooled, &run); err == nil {
			b.engine.metrics.ingestedRuns.Inc()
			return nil, nil
		}
		b.engine.options.Logger.Debug("storing a run as rows", "span", run.Span, "error", err)
	}
	b.engine.metrics.decodedRuns.Inc()
	return b.putRunRecords(&pooled.decoder, &run)
}

func (b *Batch) putRunRecords(decoder *page.BlockDecoder, run *Run) (skippedIndexes []uint32, err error) {
	var index uint32
	err = decoder.VisitRecords(run.Blocks, func(row *page.Row) (err error) {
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

// canIngest reports whether run is worth a file, and its span has no record or deletion marker.
func (e *Engine) canIngest(run *Run) bool {
	if int64(len(run.Blocks)) < e.sizes.block/4 || e.ingestion.exceedsShare(1) {
		return false
	}
	view, err := e.OpenView(run.Span)
	if err != nil {
		return false
	}
	c := view.openCursor(run.Span.Interval)
	row, err := c.nextWithoutYield()
	c.close()
	return errors.Join(err, view.Close()) == nil && row == nil
}

// writeRunFile returns a segment, without deltas, that holds a reference to a new file.
func (e *Engine) writeRunFile(pooled *ingester, run *Run) (*segment, error) {
	w, decoder, version := pooled.writer, &pooled.decoder, run.FirstVersion
	defer w.abort()
	var previous position.Position
	err := decoder.VisitBlocks(run.Blocks, func(block []byte, rows []page.Row) (err error) {
		var header page.BlockHeader
		if w.pending, header, err = pooled.encoder.AppendRenumbered(w.pending, block, decoder, version); err != nil {
			return err
		}
		w.index.addBlock(position.FindSeparator(previous, rows[0].Position()), &header)
		previous, version = rows[len(rows)-1].Position(), version+uint64(len(rows))
		return nil
	})
	if err != nil {
		return nil, err
	}
	ingested, handle, err := w.finishUnsyncedFile(run.Span)
	if err != nil {
		return nil, err
	}
	ingested.ingestTime = time.Now()
	e.ingestion.addFile(handle)
	return ingested, nil
}

// commitIngestion commits writes together with ingested, whose span has no rows. The caller holds
// the commit lock.
func (e *Engine) commitIngestion(writes *pebble.Batch, ingested *segment) error {
	removed := e.findSegments(ingested.span)
	// Neighbours that share a generation can merge without moving their rows.
	ingested.active = &delta{generation: removed[0].active.generation}
	return e.replaceSegments(writes, removed, addRemainders(removed, []*segment{ingested}))
}
