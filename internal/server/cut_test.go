package server_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
)

func TestCutKeepsItsStateUntilItIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 4)
		expected := c.readCut("")
		cut := c.createCut(kvclient.CutOptions{})
		require.Equal(t, time.Hour, cut.Expires.Sub(cut.Time).Round(time.Minute))
		c.replaceRecords()
		require.Equal(t, expected, c.readCut(cut.ID))
		require.NotEqual(t, expected, c.readCut(""))
		listed, err := c.Store.ListCuts(t.Context())
		require.NoError(t, err)
		require.Equal(t, []kvclient.Cut{cut}, listed)

		require.NoError(t, c.Store.DeleteCut(t.Context(), cut.ID))
		c.requireCutLost(cut.ID)
		require.NoError(t, c.Store.DeleteCut(t.Context(), cut.ID))
		_, err = c.Store.RenewCut(t.Context(), cut.ID, time.Hour)
		require.ErrorIs(t, err, kvclient.ErrCutLost)
		time.Sleep(2 * time.Second)
		require.Zero(t, c.sumMetric("telwick_cut_pins"))
	})
}

func TestCutsAreConsistentUnderWrites(t *testing.T) {
	// More than 16 nodes get the steps through relays.
	for _, nodeCount := range []int{4, 18} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCutCluster(t, nodeCount, 2*nodeCount)
				m := c.startMovers(6)
				for range 4 {
					m.requireConsistent(t, c.readCut(c.createCut(kvclient.CutOptions{}).ID))
				}
			})
		})
	}
}

func TestConcurrentCutsSharePauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 6)
		expected, cuts := c.readCut(""), make([]kvclient.Cut, 40)
		var callers sync.WaitGroup
		for i := range cuts {
			callers.Go(func() {
				var err error
				cuts[i], err = c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
				assert.NoError(t, err)
			})
		}
		callers.Wait()
		require.LessOrEqual(t, c.sumMetric("telwick_cut_pause_duration_seconds_count"), 3.0*3)
		c.replaceRecords()
		for _, cut := range cuts[1:] {
			require.NoError(t, c.Store.DeleteCut(t.Context(), cut.ID))
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, expected, c.readCut(cuts[0].ID))
		c.requireCutLost(cuts[1].ID)
	})
}

func TestCutExpiresUnlessItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 2)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "max-cut-age", "100s"))
		expected := c.readCut("")
		abandoned, kept := c.createCut(kvclient.CutOptions{TTL: 6 * time.Second}), c.createCut(kvclient.CutOptions{TTL: 6 * time.Second})
		defer c.Store.KeepCut(t.Context(), kept.ID, 6*time.Second)()
		time.Sleep(7 * time.Second)
		c.requireCutLost(abandoned.ID)
		time.Sleep(90 * time.Second)
		require.Equal(t, expected, c.readCut(kept.ID))
		renewed, err := c.Store.RenewCut(t.Context(), kept.ID, time.Hour)
		require.NoError(t, err)
		require.Equal(t, 100*time.Second, renewed.Expires.Sub(kept.Time))
		time.Sleep(5 * time.Second)
		c.requireCutLost(kept.ID)
		require.Zero(t, c.sumMetric("telwick_cut_pins"))
	})
}

func TestReleasedIntervalsLoseTheirPins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 4)
		first, second := position.Segment(0, 2), position.Segment(1, 2)
		expected, err := scanValues(t.Context(), c.Store, kvclient.ScanOptions{Interval: &second})
		require.NoError(t, err)
		cut := c.createCut(kvclient.CutOptions{})
		c.replaceRecords()
		require.NoError(t, c.Store.ReleaseCutIntervals(t.Context(), cut.ID, first))
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 2*3, c.sumMetric("telwick_cut_pins"))
		c.requireCutLost(cut.ID)
		actual, err := scanValues(t.Context(), c.Store, kvclient.ScanOptions{Interval: &second, Cut: cut.ID})
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		require.NoError(t, c.Store.ReleaseCutIntervals(t.Context(), cut.ID, second))
		_, err = c.Store.GetCut(t.Context(), cut.ID)
		require.ErrorIs(t, err, kvclient.ErrCutLost)
	})
}

func TestCutOfATagPausesOnlyItsLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 5, 10)
		prefix := []byte("{user}/")
		_, err := c.Store.Put(t.Context(), []byte("{user}/a"), []byte("earlier"))
		require.NoError(t, err)
		cut := c.createCut(kvclient.CutOptions{Prefix: prefix})
		require.NoError(t, c.Store.Delete(t.Context(), []byte("{user}/a")))
		time.Sleep(time.Second)
		require.EqualValues(t, 1, c.sumMetric("telwick_cut_pause_duration_seconds_count"))
		require.EqualValues(t, 3, c.sumMetric("telwick_cut_pins"))
		actual, err := scanValues(t.Context(), c.Store, kvclient.ScanOptions{Prefix: prefix, Cut: cut.ID})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"{user}/a": "earlier"}, actual)
		_, err = scanValues(t.Context(), c.Store, kvclient.ScanOptions{Cut: cut.ID})
		require.ErrorIs(t, err, kvclient.ErrInvalidArgument)
	})
}

func TestChangesBetweenSharedCutsComeFromTheRecentKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 2)
		shared := kvclient.CutOptions{MaxSharedAge: 5 * time.Second, TTL: time.Minute}
		var cuts []kvclient.Cut
		var states []map[string]string
		for round := range 8 {
			// The keys of a round exceed the chunks of a partition that nobody follows.
			mutations := []kvclient.Mutation{{Key: fmt.Append(nil, "key", round), Delete: true}}
			for i := range 200 * min(round, 2) * min(round, 2) {
				mutations = append(mutations, kvclient.Mutation{Key: fmt.Appendf(nil, "%060d", i), Value: fmt.Append(nil, round)})
			}
			for chunk := range slices.Chunk(mutations, 20) {
				_, err := c.Store.Batch(t.Context(), chunk)
				require.NoError(t, err)
			}
			cuts, states = append(cuts, c.createCut(shared)), append(states, c.readCut(""))
			require.Equal(t, cuts[round].ID, c.createCut(shared).ID)
			if round > 0 {
				c.requireChangesBetween(cuts[round-1], cuts[round], states[round-1], states[round])
			}
			time.Sleep(5 * time.Second)
		}
		listed, err := c.Store.ListCuts(t.Context())
		require.NoError(t, err)
		require.Equal(t, cuts[2:], listed)
		// A follower that is behind has the same fast path.
		c.requireChangesBetween(cuts[2], cuts[3], states[2], states[3])
	})
}

// requireChangesBetween checks that deleted keys and changed records alone lead from the state of one cut to that of a later one.
func (c *testCluster) requireChangesBetween(earlier, later kvclient.Cut, earlierState, laterState map[string]string) {
	c.Helper()
	var since watermark.Collector
	for p, err := range c.Store.ScanPages(c.Context(), kvclient.ScanOptions{Cut: earlier.ID}) {
		require.NoError(c, err)
		since.Add(p.Interval, p.Watermark)
	}
	actual := maps.Clone(earlierState)
	options := kvclient.ParallelOptions{ScanOptions: kvclient.ScanOptions{Cut: later.ID}, Workers: 1}
	_, err := c.Store.ScanChanges(c.Context(), options, since.ListMarks(), func(_ context.Context, p *kvclient.Page) error {
		assert.Equal(c, page.ProofDeletedKeys, p.Deletions.Proof)
		for _, key := range p.Deletions.Keys {
			delete(actual, string(key))
		}
		for _, record := range p.Records {
			actual[string(record.Key)] = string(record.Value)
		}
		return nil
	})
	require.NoError(c, err)
	require.Equal(c, laterState, actual)
}

func TestClusterBelowLevel2HasNoCuts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 2, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return 1 }}
		})
		time.Sleep(10 * time.Second)
		_, err := c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
		require.ErrorIs(t, err, kvclient.ErrCutsUnsupported)
		_, err = scanValues(t.Context(), c.Store, kvclient.ScanOptions{Cut: "0123456789abcdef"})
		require.ErrorIs(t, err, kvclient.ErrCutsUnsupported)
		_, err = c.Store.ListCuts(t.Context())
		require.ErrorIs(t, err, kvclient.ErrCutsUnsupported)
	})
}
