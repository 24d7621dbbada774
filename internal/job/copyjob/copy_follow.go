package copyjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// maxCurrentLag is the lag up to which the copy keeps up.
	maxCurrentLag = 2 * time.Second
	// followInterval is the least time between the starts of two rounds, each of which asks every partition.
	followInterval = 500 * time.Millisecond
	// A page takes two round trips to the destination, for the history and for its records, so a distant one needs more workers.
	minFollowWorkers           = 64
	followWorkersPerCopyWorker = 2 * pagesPerCopyWorker
	// A check of every partition of the destination follows the previous one after minCheckInterval, or
	// after checkIntervalFactor times its duration if that is more.
	minCheckInterval    = 2 * time.Second
	checkIntervalFactor = 10
)

// follower applies the changes of the source to the destination, in rounds.
type follower struct {
	source     *kvclient.Client
	options    CopyOptions
	scan       kvclient.ParallelOptions
	reconciler *writejob.Reconciler
	progress   *copyProgress
}

func newFollower(c *copier) *follower {
	return &follower{
		source: c.source, options: c.options, progress: c.progress,
		scan:       kvclient.ParallelOptions{ScanOptions: c.scan.ScanOptions, Workers: c.followWorkerCount, Limiter: c.options.Limiter},
		reconciler: &writejob.Reconciler{Writer: writejob.NewBatchWriter(c.destination, nil), Deletions: writejob.NewUnlimitedBudget(), DeletionLimiter: c.options.Limiter},
	}
}

// run succeeds once the source is read-only and the destination has all of it. It calls checkDestination
// periodically, since a destination that gets no writes would not show that it has changed.
func (f *follower) run(ctx context.Context, holds *holdCopier, checkDestination func(context.Context) error) (cutOver *pb.CutOver, err error) {
	_, syncTime := f.progress.startRound()
	meter := progress.StartFollowing(f.options.Progress, f.options.Segment.Interval().Fraction(), syncTime, maxCurrentLag, func() string {
		counts := f.reconciler.Writer.GetCounts()
		return fmt.Sprintf("%d records copied, %d deleted", counts.Written, counts.Deleted)
	})
	defer meter.Stop()
	nextCheckTime := time.Now().Add(minCheckInterval)
	err = job.RunRounds(ctx, followInterval, func() (isDone bool, err error) {
		cutOver, err = f.runRoundWithHolds(ctx, meter, holds)
		if checkTime := time.Now(); err == nil && cutOver == nil && checkTime.After(nextCheckTime) {
			if err = checkDestination(ctx); err == nil {
				_, err = holds.compareIfChanged(ctx)
			}
			nextCheckTime = time.Now().Add(max(minCheckInterval, checkIntervalFactor*time.Since(checkTime)))
		}
		return cutOver != nil, err
	})
	return cutOver, err
}

// runRoundWithHolds is runRound, after which the destination gets the holds of the last comparison. A cut-over needs those to be current.
func (f *follower) runRoundWithHolds(ctx context.Context, meter *progress.Meter, holds *holdCopier) (*pb.CutOver, error) {
	cutOver, err := f.runRound(ctx, meter)
	if refusal, isHeld := errors.AsType[*writejob.HeldError](err); isHeld {
		return nil, holds.explainRefusal(ctx, refusal) // The next round repeats the changes.
	}
	if err == nil {
		err = holds.addMissing(ctx)
	}
	if err != nil || cutOver == nil {
		return nil, err
	}
	if hasChanged, err := holds.compareIfChanged(ctx); hasChanged || err != nil {
		return nil, err
	}
	return cutOver, nil
}

// runRound returns a cut-over if every partition was read-only before it was read.
func (f *follower) runRound(ctx context.Context, meter *progress.Meter) (*pb.CutOver, error) {
	var mutex sync.Mutex
	var watermarks []watermark.Watermark
	isReadOnly := true
	previous, _ := f.progress.startRound()
	startTime := time.Now()
	since, err := f.source.ScanChanges(ctx, f.scan, previous, func(ctx context.Context, changes *kvclient.Page) error {
		mutex.Lock()
		if isReadOnly = isReadOnly && changes.Watermark.IsReadOnly; isReadOnly {
			w := changes.Watermark
			w.Interval = changes.Interval
			watermarks = append(watermarks, w)
		}
		mutex.Unlock()
		if err := f.applyPage(ctx, changes); err != nil {
			return fmt.Errorf("destination: %w", err)
		}
		meter.Add(changes.Interval.Fraction(), len(changes.Records))
		return nil
	})
	if refusal := f.reconciler.Writer.Held.Take(); refusal != nil {
		since, err = previous.ExtendHeads(), cmp.Or(err, error(refusal))
	}
	if err != nil {
		f.progress.finishRound(since, time.Time{})
		return nil, err
	}
	f.progress.finishRound(since, startTime)
	meter.FinishRound(startTime)
	if !isReadOnly {
		return nil, nil
	}
	return newCutOver(watermarks, f.options.Segment.Interval()), nil
}

func (f *follower) applyPage(ctx context.Context, changes *kvclient.Page) error {
	if changes.Deletions.Proof == page.ProofComplete {
		// The destination probably has most of these records, so they are compared as in a pass.
		run := new(kvclient.Run)
		if err := fillRun(run, changes); err != nil {
			return err
		}
		return f.reconciler.WriteRun(ctx, run, changes.Interval)
	}
	deletedKeys, unchangedKeys, listsAllKeys := changes.Deletions.SplitKeys()
	var mutations []kvclient.Mutation
	for _, record := range changes.Records {
		mutations = append(mutations, kvclient.Mutation{Key: record.Key, Value: record.Value})
	}
	for _, key := range deletedKeys {
		mutations = append(mutations, kvclient.Mutation{Key: key, Delete: true})
	}
	if len(mutations) > 0 || listsAllKeys {
		if err := f.reconciler.PrepareWrite(ctx, changes.Interval); err != nil {
			return err
		}
	}
	for chunk := range slices.Chunk(mutations, kvclient.MaxBatchMutations) {
		if err := f.writeMutations(ctx, chunk); err != nil {
			return err
		}
	}
	if !listsAllKeys {
		return nil
	}
	isLive := make(map[string]bool, len(unchangedKeys)+len(changes.Records))
	for _, key := range unchangedKeys {
		isLive[string(key)] = true
	}
	for _, record := range changes.Records {
		isLive[string(record.Key)] = true
	}
	return f.deleteOtherKeys(ctx, changes.Interval, isLive)
}

// writeMutations requires that the puts of mutations come first. It paces only the deletions, because the scan has paced the puts.
func (f *follower) writeMutations(ctx context.Context, mutations []kvclient.Mutation) error {
	if putCount := slices.IndexFunc(mutations, func(mutation kvclient.Mutation) bool { return mutation.Delete }); putCount >= 0 {
		if err := f.reconciler.PaceDeletions(ctx, len(mutations)-putCount); err != nil {
			return err
		}
	}
	return f.reconciler.Writer.Write(ctx, mutations)
}

func (f *follower) deleteOtherKeys(ctx context.Context, interval position.Interval, isLive map[string]bool) error {
	existing := &job.ClusterCursor{Cluster: f.reconciler.Writer.Cluster.Client, Unread: interval, Options: kvclient.ScanOptions{KeysOnly: true}}
	defer existing.Close()
	for extra := f.reconciler.Writer.NewBatch(job.PageSize / 16); ; {
		row, err := existing.Next(ctx)
		switch {
		case err != nil:
			return err
		case row == nil:
			return f.writeMutations(ctx, extra.Mutations)
		case isLive[string(row.Key)]:
			continue
		case !extra.CanAdd(row.Key, nil):
			if err := f.writeMutations(ctx, extra.Mutations); err != nil {
				return err
			}
			extra.Reset()
		}
		extra.Add(kvclient.Mutation{Key: row.Key, Delete: true})
	}
}
