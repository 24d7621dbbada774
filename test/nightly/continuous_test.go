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

// backupState names an export, or with at a state of a continuous backup.
type backupState struct {
	location string
	at       time.Time
}

// startContinuousBackup adds a segmented follower to jobs. It checks one new cut after another, until one follows the workload's end.
// lastCut is that one once jobs have ended.
func (w *workload) startContinuousBackup(ctx context.Context, t *testing.T, cluster *testcluster.Cluster, jobs *errgroup.Group) (lastCut *backupState) {
	base, location := t.TempDir(), t.TempDir()
	lastCut = &backupState{location: location}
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
			lastCut.at = state.EndTime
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
	return lastCut
}

// waitForCut returns the last cut once that follows startTime. On a slow machine, states without a cut lie between two cuts.
func waitForCut(ctx context.Context, location string, startTime time.Time) (*archive.Export, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		state, err := archive.OpenComplete(ctx, location, callTimeout)
		if errors.Is(err, archive.ErrCorrupt) {
			return nil, err
		}
		if err == nil {
			if cutTime, isFound := state.FindLastCutTime(ctx); isFound && cutTime.After(startTime.Add(time.Millisecond)) { // A cut's time has whole milliseconds.
				return state.At(ctx, cutTime)
			}
		}
		if sleepErr := wakeup.Sleep(ctx, 500*time.Millisecond); sleepErr != nil {
			return nil, errors.Join(fmt.Errorf("%s has no cut after %v", location, startTime), err, sleepErr)
		}
	}
}
