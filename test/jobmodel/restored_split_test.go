package jobmodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// A restore undoes a split at the end of the segment. A copy checks that the destination is empty before it saves
// its checkpoint, so each run would fail alike if only that page revealed the loss of the right side's head.
func TestTakeRollbacksCoversASavedHeadBeyondTheSegmentAfterARestoreUndoesASplit(t *testing.T) {
	runFixture(t, func(f *guardFixture) {
		c := f.source
		c.takeSnapshots()
		partition, err := c.Admin.LocatePartition(f.Context(), []byte(f.firstKey))
		require.NoError(f, err)
		_, err = c.Admin.SplitPartition(f.Context(), partition.ID)
		require.NoError(f, err)
		c.writeKeys("lost", f.keys...)
		watermarks, err := c.connectForTest(nil).FetchWatermarks(f.Context(), position.All())
		require.NoError(f, err)
		options := continuity.Options{Saved: &watermark.Set{}, IsExact: true, IgnoresOtherPartitions: true}
		for _, w := range watermarks {
			options.Saved.Add(w)
			if w.Interval.Start == position.Start() {
				options.Interval = w.Interval
			}
		}
		c.restoreSnapshots()

		client := c.connectForTest(nil)
		_, err = client.GetClusterID(f.Context())
		require.NoError(f, err)
		monitor := continuity.Start(f.Context(), client, options)
		defer monitor.Stop()
		lost, err := monitor.TakeRollbacks(f.Context())
		require.NoError(f, err)
		require.Equal(f, []position.Interval{options.Interval}, lost)
		require.True(f, monitor.HasTakenRestore())
		_, err = job.IsIntervalEmpty(f.Context(), client, options.Interval)
		require.NoError(f, err)
		require.NoError(f, monitor.Check(f.Context()))
	})
}
