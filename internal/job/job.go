// Package job holds what the jobs in its subpackages share: cursors, checkpoint timing, progress and control.
//
// Clusters and exports share one order, so every job is a pass over intervals of positions in
// bounded memory, and its checkpoint is the set of intervals that remain. A refusal of the input
// has the code INVALID_ARGUMENT.
package job

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// PageSize bounds the key and value bytes of a page, and so the memory of a worker. The server's
	// own limit is four times as large.
	PageSize = 1 << 20

	// BatchesPerSecond keeps the checkpoint and the progress of a rate-limited job close to its work.
	BatchesPerSecond = 10

	minSaveInterval = 200 * time.Millisecond
	maxSaveInterval = time.Second
)

// GetSaveInterval returns the time until the next checkpoint of a run that began at startTime. It
// starts short, so that a job makes progress even if it is killed soon after every start.
func GetSaveInterval(startTime time.Time) time.Duration {
	return min(max(time.Since(startTime)/4, minSaveInterval), maxSaveInterval)
}

// RunWithCheckpoints runs work, and meanwhile calls save periodically. An error of save ends the
// work, which then fails with that error or a cancellation. No call of save is in progress on return.
func RunWithCheckpoints(ctx context.Context, work func(context.Context) error, save func() error) (workErr, saveErr error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	result := make(chan error, 1)
	go func() { result <- work(ctx) }()
	for startTime := time.Now(); ; {
		select {
		case workErr = <-result:
			return workErr, nil
		case <-time.After(GetSaveInterval(startTime)):
		}
		saveErr = save()
		if saveErr != nil {
			cancel(saveErr)
			return <-result, saveErr
		}
	}
}

// ProcessConcurrently calls process for each item, on at most workerCount goroutines, until one fails.
func ProcessConcurrently[Item any](ctx context.Context, workerCount int, items []Item, process func(context.Context, Item) error) error {
	workers, workerCtx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	for _, item := range items {
		workers.Go(func() error {
			if err := interruption.GetError(workerCtx); err != nil {
				return err
			}
			return process(workerCtx, item)
		})
	}
	return workers.Wait()
}

// ConnectedCluster is a cluster with its state at the start of a job.
type ConnectedCluster struct {
	Client   *kvclient.Client
	ID       string
	Baseline *continuity.Baseline
}

// ConnectCluster must precede every other wait of the job, so that its monitor notices a recovery during them.
func ConnectCluster(ctx context.Context, client *kvclient.Client, part segment.Segment) (ConnectedCluster, error) {
	id, err := client.GetClusterID(ctx)
	return ConnectedCluster{Client: client, ID: id, Baseline: continuity.RecordBaseline(client, part.Interval())}, err
}

// RunMonitored runs a comparison of clusters, and fails it if a part that it has read is rolled
// back before its end.
func RunMonitored(ctx context.Context, clusters []ConnectedCluster, part segment.Segment, compare func() error) error {
	if len(clusters) == 0 {
		return compare()
	}
	monitor := continuity.Start(ctx, clusters[0].Client, continuity.Options{
		Interval: part.Interval(), Baseline: clusters[0].Baseline, Advice: "The result is incomplete or outdated: run the command again.",
	})
	defer monitor.Stop()
	if err := RunMonitored(ctx, clusters[1:], part, compare); err != nil {
		return err
	}
	return monitor.Check(ctx)
}

// CheckDistinctClusters refuses two clients of one cluster.
func CheckDistinctClusters(ctx context.Context, first, second *kvclient.Client) error {
	firstID, err := first.GetClusterID(ctx)
	if err != nil {
		return err
	}
	secondID, err := second.GetClusterID(ctx)
	if err == nil && firstID == secondID {
		return NewInputError("both sides are the same cluster, %s", firstID)
	}
	return err
}

// NewInputError returns an INVALID_ARGUMENT error, for which a command exits 2.
func NewInputError(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, format, arguments...)
}

// StartMeter measures a pass over intervals, which are what remains of part.
func StartMeter(output io.Writer, name string, part segment.Segment, intervals ...position.Interval) *progress.Meter {
	return progress.StartPart(output, name, part.Interval().Fraction(), position.NewSet(intervals...).Fraction())
}

// ErrSuperseded reports that a copy or an import may write neither records nor its checkpoint any more.
var ErrSuperseded = errors.New("this process no longer owns the job")

// RunRounds calls runRound until it is done or fails, with at least interval between the starts of two calls.
func RunRounds(ctx context.Context, interval time.Duration, runRound func() (isDone bool, err error)) error {
	for {
		startTime := time.Now()
		if isDone, err := runRound(); isDone || err != nil {
			return err
		}
		if err := wakeup.Sleep(ctx, interval-time.Since(startTime)); err != nil {
			return err
		}
	}
}
