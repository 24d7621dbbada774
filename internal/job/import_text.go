package job

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// ImportText writes the selected records of JSON Lines or CSV to cluster, with the result of
// writing them in the order of their lines.
//
// A source that passes IsResumable is checked completely before the first write. Any other source
// is read once, so an error in it can follow writes.
func ImportText(ctx context.Context, cluster *kvclient.Client, source io.Reader, options ImportOptions) (ImportResult, error) {
	if _, err := cluster.GetClusterID(ctx); err != nil {
		return ImportResult{}, err
	}
	if IsResumable(source) {
		return importFile(ctx, cluster, source.(*os.File), options)
	}
	// The pipe lets an interruption end a read that blocks.
	pipeReader, pipeWriter := io.Pipe()
	defer pipeReader.Close()
	defer context.AfterFunc(ctx, func() { pipeWriter.CloseWithError(context.Cause(ctx)) })()
	go func() {
		_, err := io.Copy(pipeWriter, source)
		pipeWriter.CloseWithError(err)
	}()
	monitor := continuity.Start(ctx, cluster, continuity.Options{Interval: options.getInterval(), Advice: "Send the whole input again."})
	defer monitor.Stop()
	writers := newImportWriters(cluster, options)
	err := (&textPass{options: options, writers: writers, acknowledgedCount: new(atomic.Int64)}).writeRecords(ctx, pipeReader)
	if err == nil {
		err = monitor.Check(ctx)
	}
	return writers.getResult(), err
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

func importFile(ctx context.Context, cluster *kvclient.Client, file *os.File, options ImportOptions) (result ImportResult, err error) {
	info, err := file.Stat()
	if err != nil {
		return result, err
	}
	totalCount, checksum, err := countRecords(ctx, io.NewSectionReader(file, 0, info.Size()), options.Progress)
	if err != nil {
		return result, err
	}
	checkpoint, err := openImportCheckpoint(ctx, cluster, fmt.Sprintf("text with the checksum xxh128:%x", checksum.Bytes()), options)
	if err != nil {
		return result, err
	}
	writers := newImportWriters(cluster, options)
	var acknowledgedCount atomic.Int64
	acknowledgedCount.Store(checkpoint.RecordCount)
	runPass := func(ctx context.Context, positions *position.Set) error {
		pass := &textPass{options: options, writers: writers, positions: positions, totalCount: totalCount, acknowledgedCount: &acknowledgedCount}
		hasher := xxh3.New()
		err := pass.writeRecords(ctx, io.TeeReader(io.NewSectionReader(file, 0, math.MaxInt64), hasher))
		if err == nil && hasher.Sum128() != checksum {
			return errors.New("the file changed during the import")
		}
		return err
	}
	err = checkpoint.run(ctx, cluster, func(ctx context.Context) error {
		if checkpoint.isResumed {
			checkpoint.destination.MarkUsed(options.getInterval())
		}
		if err := runPass(ctx, nil); err != nil {
			return err
		}
		return repairRecoveries(ctx, checkpoint.destination, options.Progress, func(ctx context.Context, recovered []position.Interval) error {
			return runPass(ctx, position.NewSet(recovered...))
		})
	}, func() error {
		checkpoint.RecordCount = acknowledgedCount.Load()
		return checkpoint.save()
	})
	result = writers.getResult()
	result.IsResumed = checkpoint.isResumed
	return result, err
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
		recordCount++
		if recordCount%progressStep == 0 {
			offset, _ := source.Seek(0, io.SeekCurrent) // It cannot fail.
			meter.Add(float64(offset-reportedOffset)/float64(source.Size()), progressStep)
			reportedOffset = offset
		}
		return nil
	})
	return recordCount, hasher.Sum128(), err
}
