package server_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
)

func TestPruneKeepsAContinuousBackupOfSlowNodes(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		// The host records its own time only if offset exceeds a minute.
		offset               time.Duration
		hasNewBase, hasWrite bool
	}{
		"only the base link disagrees":    {offset: -50 * time.Second},
		"only the host's clock disagrees": {offset: -year, hasNewBase: true},
		"only watermarks disagree":        {offset: -50 * time.Second, hasNewBase: true, hasWrite: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, root := startClockCluster(t), t.TempDir()
				b := &continuousBackup{testCluster: c.testCluster, location: filepath.Join(root, "changes")}
				export := func(name string) {
					var err error
					b.basePath = filepath.Join(root, name)
					b.base, _, err = runExport(t.Context(), c.Store, b.basePath, newExportOptions(archive.FormatNative, 0))
					require.NoError(t, err)
				}
				export("older")
				c.setAllOffsets(test.offset)
				time.Sleep(10 * time.Second)
				if test.hasNewBase {
					export("newer")
				}
				follower := b.startFollower(segment.Segment{}, 0)
				if test.hasWrite {
					c.WriteRecords()
				}
				time.Sleep(15 * time.Second)
				follower.stop()
				c.setAllOffsets(0)
				require.Empty(t, pruneAfterOneMinute(t, root, time.Second))
				export("newest")
				require.Contains(t, pruneAfterOneMinute(t, root, time.Second), "changes")
			})
		})
	}
}

func TestWrongClockOfAMinorityDatesNoBackup(t *testing.T) {
	runWithClockOffsets(t, []time.Duration{-2 * time.Hour, 2 * time.Hour}, func(t *testing.T, c *clockCluster, offset time.Duration) {
		b := c.exportBase()
		b.startFollower(segment.Segment{}, 0)
		time.Sleep(6 * time.Second)
		newClient := c.NewStore()
		_, err := newClient.GetClusterID(t.Context())
		require.NoError(t, err)
		require.NoError(t, c.Nodes[1].Stop())
		require.NoError(t, c.Nodes[2].Stop())
		c.setAllOffsets(offset)
		time.Sleep(30 * time.Second)
		clock, err := newClient.FetchClock(t.Context())
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), clock.Now(), time.Second, "the node has the cluster's time")

		require.NoError(t, c.Nodes[0].Stop())
		c.Nodes[0].Start() // The new process has only its wall clock.
		time.Sleep(30 * time.Second)
		_, err = newClient.FetchClock(t.Context())
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
		c.setAllOffsets(0)
		_, err = newClient.FetchClock(t.Context())
		require.NoError(t, err)

		c.Nodes[1].Start()
		c.Nodes[2].Start()
		time.Sleep(30 * time.Second)
		_, err = c.Store.Put(t.Context(), []byte("second"), []byte("value"))
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		latest := b.openState(time.Time{})
		require.Contains(t, b.readState(latest), "second")
		require.WithinDuration(t, time.Now(), latest.EndTime, 15*time.Second)
	})
}
