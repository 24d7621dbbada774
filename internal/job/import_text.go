package job

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/kvclient"
)

// textBatchSize is twice the size of a run, because a batch of lines spans all partitions.
const textBatchSize = 2 << 20

// ImportText writes the selected records of JSON Lines or CSV to cluster, with the result of
// writing them in the order of their lines.
//
// A source that passes IsResumable is checked completely before the first write. Any other source
// is read once, so an error in it can follow writes.
func ImportText(ctx context.Context, cluster *kvclient.Client, source io.Reader, options ImportOptions) (ImportResult, error) {
	importer := &textImporter{options: options, writer: newBatchWriter(cluster, options.MaxRate)}
	if IsResumable(source) {
		return importer.importFile(ctx, source.(*os.File))
	}
	if _, err := cluster.GetClusterID(ctx); err != nil {
		return ImportResult{}, err
	}
	// The pipe lets an interruption end a read that blocks.
	pipeReader, pipeWriter := io.Pipe()
	defer pipeReader.Close()
	defer context.AfterFunc(ctx, func() { pipeWriter.CloseWithError(context.Cause(ctx)) })()
	go func() {
		_, err := io.Copy(pipeWriter, source)
		pipeWriter.CloseWithError(err)
	}()
	importer.meter = progress.Start(options.Progress, "import", 0)
	defer importer.meter.Stop()
	err := importer.writeRecords(ctx, pipeReader)
	return ImportResult{WriteCounts: importer.writer.getCounts()}, err
}

// IsResumable reports whether source is a regular file other than standard input.
func IsResumable(source io.Reader) bool {
	file, ok := source.(*os.File)
	if !ok || file == os.Stdin {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

// textImporter writes batches concurrently, except that a batch waits for every earlier one with
// which it shares a key.
type textImporter struct {
	options ImportOptions
	writer  *batchWriter
	meter   *progress.Meter
	// totalCount is the number of records in the input, or 0 if that is unknown.
	totalCount int64
	// acknowledgedCount is the number of leading records that are written. Replaying the rest in
	// order gives the right result whichever of them were written too.
	acknowledgedCount atomic.Int64
	// inFlight is in the order of the input.
	inFlight []*textBatch
	free     []*textBatch
}

type textBatch struct {
	*batch
	// indexes maps the hash of each whole key to one of its mutations.
	indexes map[uint64]int
	// endCount is the number of records in the input up to the end of the batch.
	endCount int64
	result   chan error
}

func (t *textImporter) importFile(ctx context.Context, file *os.File) (result ImportResult, err error) {
	info, err := file.Stat()
	if err != nil {
		return result, err
	}
	var checksum xxh3.Uint128
	if t.totalCount, checksum, err = countRecords(ctx, io.NewSectionReader(file, 0, info.Size()), t.options.Progress); err != nil {
		return result, err
	}
	inputID := fmt.Sprintf("text with the checksum xxh128:%x", checksum.Bytes())
	checkpoint, err := openImportCheckpoint(ctx, t.writer.cluster, inputID, t.options)
	if err != nil {
		return result, err
	}
	t.acknowledgedCount.Store(checkpoint.RecordCount)
	t.meter = progress.Start(t.options.Progress, "import", float64(checkpoint.RecordCount)/float64(max(t.totalCount, 1)))
	defer t.meter.Stop()
	err = checkpoint.run(ctx, func(ctx context.Context) error {
		return t.writeRecords(ctx, io.NewSectionReader(file, 0, info.Size()))
	}, func() error {
		checkpoint.RecordCount = t.acknowledgedCount.Load()
		return checkpoint.save()
	})
	return ImportResult{WriteCounts: t.writer.getCounts(), IsResumed: checkpoint.isResumed}, err
}

// readRecords calls visit with each record of source.
func readRecords(ctx context.Context, source io.Reader, visit func(page.Record) error) error {
	reader, err := textfile.NewRecordReader(source)
	for err == nil && ctx.Err() == nil {
		var record page.Record
		if record, err = reader.Read(); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(record)
		}
	}
	if err == nil {
		return context.Cause(ctx)
	}
	return err
}

// countRecords checks every line of source.
func countRecords(ctx context.Context, source *io.SectionReader, progressOutput io.Writer) (recordCount int64, checksum xxh3.Uint128, err error) {
	meter := progress.Start(progressOutput, "check", 0)
	defer meter.Stop()
	var reportedOffset int64
	hasher := xxh3.New()
	err = readRecords(ctx, io.TeeReader(source, hasher), func(page.Record) error {
		if recordCount++; recordCount%progressStep == 0 {
			offset, _ := source.Seek(0, io.SeekCurrent) // It cannot fail.
			meter.Add(float64(offset-reportedOffset)/float64(source.Size()), progressStep)
			reportedOffset = offset
		}
		return nil
	})
	return recordCount, hasher.Sum128(), err
}

func (t *textImporter) writeRecords(ctx context.Context, source io.Reader) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	resumedCount, recordCount := t.acknowledgedCount.Load(), int64(0)
	pending := t.takeBatch()
	err := readRecords(ctx, source, func(record page.Record) error {
		if recordCount++; recordCount <= resumedCount || !t.options.isSelected(record.Key) {
			return nil
		}
		if !pending.canAdd(record.Key, record.Value) {
			if err := t.startBatch(ctx, pending, recordCount-1); err != nil {
				return err
			}
			pending = t.takeBatch()
		}
		t.addRecord(pending, record)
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

func (t *textImporter) takeBatch() *textBatch {
	if len(t.free) == 0 {
		return &textBatch{batch: t.writer.newBatch(textBatchSize), indexes: map[uint64]int{}, result: make(chan error, 1)}
	}
	taken := t.free[len(t.free)-1]
	t.free = t.free[:len(t.free)-1]
	taken.reset()
	clear(taken.indexes)
	return taken
}

func (t *textImporter) addRecord(pending *textBatch, record page.Record) {
	hash := xxh3.Hash(record.Key)
	// A batch applies the last mutation of a key, but with IfAbsent the first line wins.
	if index, ok := pending.indexes[hash]; ok && t.options.IfAbsent && bytes.Equal(pending.mutations[index].Key, record.Key) {
		t.writer.skipped.Add(1)
		return
	}
	pending.indexes[hash] = len(pending.mutations)
	pending.add(kvclient.Mutation{Key: record.Key, Value: record.Value, IfAbsent: t.options.IfAbsent})
}

func (t *textImporter) startBatch(ctx context.Context, pending *textBatch, endCount int64) error {
	waitCount := len(t.inFlight)
	for waitCount > max(len(t.inFlight)+1-t.options.getWorkerCount(), 0) && !pending.sharesKey(t.inFlight[waitCount-1]) {
		waitCount--
	}
	for ; waitCount > 0 || len(t.inFlight) > 0 && len(t.inFlight[0].result) > 0; waitCount-- {
		if err := t.waitForOldest(); err != nil {
			return err
		}
	}
	pending.endCount, t.inFlight = endCount, append(t.inFlight, pending)
	go func() { pending.result <- t.writer.write(ctx, pending.mutations) }()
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

func (t *textImporter) waitForOldest() error {
	oldest := t.inFlight[0]
	t.inFlight = t.inFlight[1:]
	if err := <-oldest.result; err != nil {
		return err
	}
	fraction := 0.0
	if previousCount := t.acknowledgedCount.Swap(oldest.endCount); t.totalCount > 0 {
		fraction = float64(oldest.endCount-previousCount) / float64(t.totalCount)
	}
	t.meter.Add(fraction, len(oldest.mutations))
	t.free = append(t.free, oldest)
	return nil
}
