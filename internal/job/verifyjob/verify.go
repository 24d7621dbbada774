// Package verifyjob checks the files and records of an export.
package verifyjob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/position"
)

// Verify decodes every record of export and its bases, and returns every problem that it finds. An export
// without problems has exactly recordCount records, which cover the whole order.
func Verify(ctx context.Context, export *archive.Export, progressOutput io.Writer) (recordCount int64, problems []error, err error) {
	if err := export.CheckComplete(); err != nil {
		problems = append(problems, err)
	}
	for _, interval := range archive.FindMissing(export.Files).Intervals() {
		problems = append(problems, fmt.Errorf("missing interval %s", archive.FormatInterval(interval)))
	}
	if export.IsFinished() {
		names, err := export.FindStrayFiles(ctx)
		if err != nil {
			return 0, nil, err
		}
		for _, name := range names {
			problems = append(problems, fmt.Errorf("the manifest does not list the data file %s", name))
		}
	}
	export = export.Focus(position.All())
	holdFiles, err := export.ListHoldFilesWithEarlier(ctx)
	if err == nil {
		err = export.CheckChanges(ctx, position.All())
	}
	if errors.Is(err, archive.ErrCorrupt) {
		return 0, append(problems, err), nil
	} else if err != nil {
		return 0, nil, err
	}
	// These are the files that an import checks. Those of a full export's pass are left to the decoding, which opens each by itself.
	otherFiles := slices.DeleteFunc(export.ListNeededFiles(position.NewSet(position.All())), func(file archive.ChainFile) bool {
		return !export.IsIncremental() && file.IsInPass()
	})
	corruption, err := CheckChecksums(ctx, runtime.GOMAXPROCS(0), otherFiles, progressOutput)
	if err != nil {
		return 0, nil, err
	}
	holdCorruption, err := findCorruption(ctx, runtime.GOMAXPROCS(0), holdFiles, export.CheckHoldFile)
	if err != nil {
		return 0, nil, err
	}
	recordCount, decodingErrors, err := decodeRecords(ctx, export, progressOutput)
	isReported := map[string]bool{}
	for _, problem := range slices.Concat(corruption, holdCorruption, decodingErrors) {
		if problem != nil && !isReported[problem.Error()] {
			problems, isReported[problem.Error()] = append(problems, problem), true
		}
	}
	return recordCount, problems, err
}

// CheckChecksums is findCorruption for the sizes and the checksums of files.
func CheckChecksums(ctx context.Context, workerCount int, files []archive.ChainFile, progressOutput io.Writer) ([]error, error) {
	meter := progress.Start(progressOutput, "check", 0)
	defer meter.Stop()
	return findCorruption(ctx, workerCount, files, func(ctx context.Context, file archive.ChainFile) error {
		defer meter.Add(1/float64(len(files)), int(file.RecordCount))
		return file.Link.CheckFile(ctx, file.File)
	})
}

// decodeRecords counts the records of export. corruption is that of findCorruption for the intervals of export.Files.
func decodeRecords(ctx context.Context, export *archive.Export, progressOutput io.Writer) (recordCount int64, corruption []error, err error) {
	// A file weighs as much as its records, since those of one tag have no share of the order.
	totalWeight := float64(archive.CountRecords(export.Files)) + float64(len(export.Files))
	meter := progress.StartPart(progressOutput, "verify", totalWeight, totalWeight)
	defer meter.Stop()
	var total atomic.Int64
	corruption, err = findCorruption(ctx, runtime.GOMAXPROCS(0), export.Files, func(ctx context.Context, file archive.File) error {
		cursor := export.NewCursor(file.Interval)
		defer cursor.Close()
		for count := 0; ; count++ {
			if row, err := cursor.Next(ctx); row == nil {
				meter.Add(float64(file.RecordCount+1), count)
				total.Add(int64(count))
				return err
			}
		}
	})
	return total.Load(), corruption, err
}

// findCorruption returns, for each of files, nil or the archive.ErrCorrupt that check has found.
func findCorruption[File archive.File | archive.ChainFile](ctx context.Context, workerCount int, files []File,
	check func(context.Context, File) error) ([]error, error) {
	corruption, indexes := make([]error, len(files)), make([]int, len(files))
	for index := range indexes {
		indexes[index] = index
	}
	err := job.ProcessConcurrently(ctx, workerCount, indexes, func(ctx context.Context, index int) error {
		err := check(ctx, files[index])
		if errors.Is(err, archive.ErrCorrupt) {
			corruption[index], err = err, nil
		}
		return err
	})
	return corruption, err
}
