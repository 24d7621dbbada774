package nightly

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/test/testcluster"
)

// startContinuousBackup adds a segmented follower to jobs. It checks one new cut after another, until one follows the workload's end.
func (w *workload) startContinuousBackup(ctx context.Context, t *testing.T, cluster *testcluster.Cluster, jobs *errgroup.Group) (location string) {
	base, location := t.TempDir(), t.TempDir()
	require.NoError(t, w.runCheckedExport(ctx, cluster, base, 0, 1))
	followCtx, stopFollowing := context.WithCancel(ctx)
	for index := range segmentCount {
		jobs.Go(func() error {
			_, _, err := cluster.RunCommand(followCtx, nil, "export", "--follow", "--output", location, "--base", base,
				"--segment", fmt.Sprint(index, "/", segmentCount), "--timeout", callTimeout.String())
			if followCtx.Err() == nil {
				return fmt.Errorf("segment %d of the follower has ended: %w", index, err)
			}
			return nil
		})
	}
	jobs.Go(func() error {
		defer stopFollowing()
		for cutCount := 1; ; cutCount++ {
			isLast, start := w.isStopping.Load(), w.getProgress()
			state, err := waitForCut(ctx, location, time.Now())
			if err != nil {
				return err
			}
			records, err := readState(ctx, state)
			if err == nil {
				err = w.checkRecords(location, records, start)
			}
			if err != nil || isLast {
				t.Logf("%d states of the continuous backup were checked", cutCount)
				return err
			}
		}
	})
	return location
}

// waitForCut returns the latest state once that is a cut after startTime.
func waitForCut(ctx context.Context, location string, startTime time.Time) (*archive.Export, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		state, err := archive.OpenComplete(ctx, location, callTimeout)
		if errors.Is(err, archive.ErrCorrupt) || (err == nil && state.IsConsistent && state.GetSyncTime().After(startTime)) {
			return state, err
		}
		if sleepErr := wakeup.Sleep(ctx, 500*time.Millisecond); sleepErr != nil {
			return nil, errors.Join(fmt.Errorf("%s has no cut after %v", location, startTime), err, sleepErr)
		}
	}
}
