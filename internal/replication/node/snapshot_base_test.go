package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// missedChanges describes the writes during a follower's absence, which has outlasted the logs.
type missedChanges struct {
	absentID              uint64
	liveKeys, deletedKeys []string
}

func (c *testCluster) missChanges(beforeCrash func(absentID uint64), afterCrash func()) missedChanges {
	keys, absentID := c.putKeys("key", 40), c.listFollowers()[0]
	c.requireKeys(keys, absentID)
	beforeCrash(absentID)
	require.NoError(c.t, c.nodes[absentID].config.Engine.Flush())
	c.crashNode(absentID)
	afterCrash()
	for _, key := range keys[30:] {
		deletion := c.newPut(key, "")
		deletion.Mutations[0] = &pb.Mutation{Key: []byte(key), Delete: true}
		c.write(deletion)
	}
	added := c.putKeys("added", 10)
	c.writeMebibytes(4)
	return missedChanges{absentID: absentID, liveKeys: append(added, keys[:30]...), deletedKeys: keys[30:]}
}

// requireCaughtUp returns the counts of installed, incremental and mismatched snapshots.
func (c *testCluster) requireCaughtUp(changes missedChanges) []float64 {
	c.requireKeys(changes.liveKeys, changes.absentID)
	for _, key := range changes.deletedKeys {
		require.Empty(c.t, c.getValue(changes.absentID, key))
	}
	require.False(c.t, c.checkPartition().HasDifference)
	m := c.nodes[changes.absentID].metrics
	return []float64{testutil.ToFloat64(m.snapshotsInstalled), testutil.ToFloat64(m.incrementalSnapshots), testutil.ToFloat64(m.snapshotMismatches)}
}

func TestNodeBeyondTheLogGetsOnlyTheChanges(t *testing.T) {
	for _, level := range []feature.Level{feature.Level1, feature.Newest} {
		for _, splitCount := range []float64{0, 1} {
			t.Run(fmt.Sprintf("level=%d,splits=%v", level, splitCount), func(t *testing.T) {
				runCluster(t, 3, func(t *testing.T, c *testCluster) {
					c.featureLevel.Store(uint32(level))
					changes := c.missChanges(func(uint64) {}, func() {
						if splitCount > 0 {
							c.splitFirstPartition()
						}
					})
					c.startNode(changes.absentID)
					require.Equal(t, []float64{1 + splitCount, 1 + splitCount, 0}, c.requireCaughtUp(changes))
					require.Empty(t, c.nodes[changes.absentID].retained.listSpans())
					c.crashNode(changes.absentID)
					c.startNode(changes.absentID)
					require.Equal(t, []float64{0, 0, 0}, c.requireCaughtUp(changes))
				})
			})
		}
	}
}

func TestReplicaThatDiffersGetsAWholeSnapshot(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		changes := c.missChanges(func(absentID uint64) { c.loseKey(absentID, "key0") }, func() {})
		c.startNode(changes.absentID)
		require.Equal(t, []float64{1, 0, 1}, c.requireCaughtUp(changes))
		c.requireFailedCheck()
	})
}

func TestIncrementalSnapshotIsRefusedOnceItsBaseHasChanged(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.requireKeys(c.putKeys("key", 1), 3)
		node := c.nodes[3]
		runOnState := func(run func(*snapshotBases, *replica, *statemachine.State) error) error {
			_, err := callReplica(t.Context(), node.executor, firstPartitionID, func(l *loop, r *replica, done func(bool, error)) {
				r.apply.afterCommit(func(committed statemachine.Committed) { done(true, run(&l.snapshots.bases, r, committed.State())) })
				l.runEffects(r)
			})
			return err
		}
		checkUnchanged := func(bases *snapshotBases, r *replica, state *statemachine.State) error {
			return bases.checkUnchanged(firstPartitionID, r, state)
		}
		require.NoError(t, runOnState(func(bases *snapshotBases, _ *replica, state *statemachine.State) error {
			bases.offer(statemachine.Import(state.Export()), func(uint64) {})
			return nil
		}))
		time.Sleep(time.Second)
		require.NoError(t, runOnState(checkUnchanged))
		c.requireKeys(c.putKeys("later", 1), 3)
		require.ErrorContains(t, runOnState(checkUnchanged), "has changed")
	})
}
