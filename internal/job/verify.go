package job

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/progress"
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
	meter := progress.Start(progressOutput, "verify", 0)
	defer meter.Stop()
	var total atomic.Int64
	_, corruption, err := checkFiles(ctx, runtime.GOMAXPROCS(0), export.Files, func(ctx context.Context, file archive.File) error {
		cursor := export.NewCursor(file.Interval)
		defer cursor.Close()
		for count := 0; ; count++ {
			if row, err := cursor.Next(ctx); row == nil {
				meter.Add(file.Interval.Fraction(), count)
				total.Add(int64(count))
				return err
			}
		}
	})
	return total.Load(), append(problems, corruption...), err
}

// checkFiles returns the files that pass check, and the errors of those that are damaged.
func checkFiles(ctx context.Context, workerCount int, files []archive.File, check func(context.Context, archive.File) error) (intact []archive.File, corruption []error, err error) {
	var mutex sync.Mutex
	corruptionByName := map[string]error{}
	err = processConcurrently(ctx, workerCount, files, func(ctx context.Context, file archive.File) error {
		err := check(ctx, file)
		if !errors.Is(err, archive.ErrCorrupt) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		corruptionByName[file.Name] = err
		return nil
	})
	intact = slices.DeleteFunc(slices.Clone(files), func(file archive.File) bool {
		err, isCorrupt := corruptionByName[file.Name]
		if isCorrupt {
			corruption = append(corruption, err)
		}
		return isCorrupt
	})
	return intact, corruption, err
}
