package storage

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/storage/blockfile"
	"github.com/telwick/telwick/internal/storage/deltastore"
	"github.com/telwick/telwick/position"
)

// IsIngestionBacklogged reports half of these limits. Past them, runs are stored as rows.
const (
	maxUnsyncedFiles = 256
	maxUnmergedFiles = 2048
)

// ingester stores runs as files. It is safe for concurrent use.
//
// A commit that names such a file precedes its sync, like every commit precedes its flush.
// Invariant: the file is durable before that commit is, because each flush syncs unsynced first.
type ingester struct {
	reader   *recordReader
	unsynced *blockfile.SyncQueue
	metrics  *metrics
	logger   *slog.Logger
	// Each unsynced file is open, so maxUnsyncedCount can be less than maxUnsyncedFiles.
	maxUnsyncedCount int
	// unmergedCount counts the files ingested since maintenance last looked for segments to merge.
	unmergedCount atomic.Int32
	// lastRunTime is when a run last became a file, in Unix nanoseconds.
	lastRunTime atomic.Int64
	// memory holds values of *runMemory.
	memory sync.Pool
}

// runMemory is the pooled memory for storing one run.
type runMemory struct {
	decoder block.Decoder
	encoder block.Encoder
	writer  *blockfile.Writer
}

func newIngester(reader *recordReader, unsynced *blockfile.SyncQueue, maxOpenCount int, metrics *metrics, logger *slog.Logger) *ingester {
	i := &ingester{reader: reader, unsynced: unsynced, maxUnsyncedCount: min(maxOpenCount, maxUnsyncedFiles), metrics: metrics, logger: logger}
	i.memory.New = func() any {
		return &runMemory{encoder: block.Encoder{Codec: blockCodec}, writer: reader.files.NewForegroundWriter()}
	}
	return i
}

func (i *ingester) exceedsShare(share float64) bool {
	return float64(i.unsynced.Len()) >= share*float64(i.maxUnsyncedCount) || float64(i.unmergedCount.Load()) >= share*maxUnmergedFiles
}

// runSyncs syncs new files until deltas stops, and fails it after an error.
func (i *ingester) runSyncs(deltas *deltastore.Store) {
	for isRunning := true; isRunning; {
		select {
		case <-i.unsynced.Added():
		case <-deltas.Context().Done():
			isRunning = false
		}
		if err := i.unsynced.Sync(); err != nil {
			deltas.Fail(err)
		}
	}
}

// tryWriteFile returns a segment, without deltas, that holds a reference to a new file with run. It
// returns nil if the run must be stored as rows.
func (i *ingester) tryWriteFile(memory *runMemory, run *Run) *segment {
	if !i.canIngest(run) {
		return nil
	}
	file, err := i.writeFile(memory, run)
	if err != nil {
		i.logger.Debug("storing a run as rows", "span", run.Span, "error", err)
		return nil
	}
	i.unmergedCount.Add(1)
	ingested := newFileSegment(run.Span, file)
	ingested.ingestTime = time.Now()
	i.lastRunTime.Store(ingested.ingestTime.UnixNano())
	return ingested
}

// canIngest reports whether run is worth a file, and its span is empty.
func (i *ingester) canIngest(run *Run) bool {
	return int64(len(run.Blocks)) >= i.reader.sizes.Block/4 && !i.exceedsShare(1) && i.reader.isEmpty(run.Span)
}

func (i *ingester) writeFile(memory *runMemory, run *Run) (*blockfile.File, error) {
	defer memory.writer.Abort()
	memory.writer.Reserve(len(run.Blocks) * 9 / 8)
	var previous position.Position
	version := run.FirstVersion
	err := memory.decoder.VisitBlocks(run.Blocks, func(data []byte, rows []block.Row) error {
		err := memory.writer.AddRenumberedBlock(position.FindSeparator(previous, rows[0].Position()), &memory.encoder, data, &memory.decoder, version)
		previous, version = rows[len(rows)-1].Position(), version+uint64(len(rows))
		return err
	})
	if err != nil {
		return nil, err
	}
	return memory.writer.FinishInto(i.unsynced)
}
