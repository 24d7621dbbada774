package holds

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

type virtualCluster struct{ *virtualcluster.Cluster }

// runVirtualCluster runs test on three nodes with two partitions.
func runVirtualCluster(t *testing.T, test func(virtualCluster), options ...func(*server.Config)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(virtualCluster{virtualcluster.StartOfSize(t, 3, 2, options...)}) })
}

func newKeyHold(caseID, key string) hold.Hold { return hold.Hold{Case: caseID, Key: []byte(key)} }

func newPrefixHold(caseID, prefix string) hold.Hold {
	return hold.Hold{Case: caseID, Key: []byte(prefix), IsPrefix: true}
}

func newPut(key, value string) kvclient.Mutation {
	return kvclient.Mutation{Key: []byte(key), Value: []byte(value)}
}

func (c virtualCluster) putKeys(keys ...string) {
	var mutations []kvclient.Mutation
	for _, key := range keys {
		mutations = append(mutations, newPut(key, "1"))
	}
	_, err := c.Store.Batch(c.Context(), mutations)
	require.NoError(c, err)
}

func (c virtualCluster) addHolds(holds ...hold.Hold) {
	require.NoError(c, c.Store.AddHolds(c.Context(), slices.Clone(holds)))
}

func (c virtualCluster) removeCase(caseID string) (removedCount int) {
	removedCount, err := c.Store.RemoveCase(c.Context(), caseID)
	require.NoError(c, err)
	return removedCount
}

func (c virtualCluster) listHolds(query kvclient.HoldQuery) (holds []hold.Hold) {
	query.Interval = position.All()
	for h, err := range c.Store.ListHolds(c.Context(), query) {
		require.NoError(c, err)
		h.Generation = 0 // The partition has chosen it.
		holds = append(holds, h)
	}
	return holds
}

func (c virtualCluster) getValue(key string) string {
	record, err := c.Store.Get(c.Context(), []byte(key))
	require.NoError(c, err, key)
	return string(record.Value)
}

// requireHeld expects keys that putKeys has written.
func (c virtualCluster) requireHeld(keys ...string) {
	c.Helper()
	for _, key := range keys {
		require.ErrorIs(c, c.Store.Delete(c.Context(), []byte(key)), kvclient.ErrHeld, key)
		require.Equal(c, "1", c.getValue(key))
	}
}

func (c virtualCluster) locate(key string) admin.Partition {
	partition, err := c.Admin.LocatePartition(c.Context(), []byte(key))
	require.NoError(c, err)
	return partition
}

func (c virtualCluster) requireEqualReplicas() {
	report, err := c.Admin.CheckCluster(c.Context(), func(int, int) {})
	require.NoError(c, err)
	require.Empty(c, append(report.Differences, report.Incomplete...))
}

func TestHoldRefusesEveryWriter(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		ctx, held, free := c.Context(), "{u}/held/1", "{u}/other"
		c.putKeys(held, free)
		c.addHolds(newPrefixHold("case", "{u}/held/"))

		_, err := c.Store.Put(ctx, []byte(held), []byte("2"))
		require.True(c, kvclient.IsHeld(err) && errors.Is(err, kvclient.ErrPermissionDenied) && !kvclient.IsRetryable(err), "%v", err)

		expectedFailures := []kvclient.Failure{{Index: 1, Err: kvclient.ErrHeld}}
		result, err := c.Store.Commit(ctx, []kvclient.Mutation{newPut(free, "commit"), {Key: []byte(held), Add: new(int64(1))}})
		require.ErrorIs(c, err, kvclient.ErrHeld)
		require.Equal(c, expectedFailures, result.Failures)
		require.Equal(c, "1", c.getValue(free))

		result, err = c.Store.Batch(ctx, []kvclient.Mutation{newPut(free, "batch"), {Key: []byte(held), Delete: true}})
		require.ErrorIs(c, err, kvclient.ErrHeld)
		require.Equal(c, expectedFailures, result.Failures)
		require.Zero(c, result.SkippedCount)
		require.Equal(c, "batch", c.getValue(free))

		var run kvclient.Run
		for _, key := range []string{"{u}/held/0", held, free} {
			run.Add([]byte(key), []byte("run"))
		}
		result, err = c.Store.PutRun(ctx, &run, position.OfPrefix([]byte("{u}")))
		require.ErrorIs(c, err, kvclient.ErrHeld)
		require.Equal(c, expectedFailures, result.Failures)
		require.Equal(c, []string{"run", "run"}, []string{c.getValue("{u}/held/0"), c.getValue(free)})
		c.requireHeld(held)
	})
}

func TestHeldKeyFailsNoOtherCallOfItsRequest(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		c.addHolds(newKeyHold("case", "{u}/held"))
		var writers sync.WaitGroup
		heldErrs := make([]error, 50)
		for i := range heldErrs {
			writers.Go(func() { _, heldErrs[i] = c.Store.Put(c.Context(), []byte("{u}/held"), fmt.Append(nil, i)) })
			writers.Go(func() {
				_, err := c.Store.Put(c.Context(), fmt.Append(nil, "{u}/free", i), nil)
				assert.NoError(c, err)
			})
		}
		writers.Wait()
		creatorIndex := slices.Index(heldErrs, nil)
		require.Equal(c, fmt.Sprint(creatorIndex), c.getValue("{u}/held"))
		for _, err := range slices.Delete(heldErrs, creatorIndex, creatorIndex+1) {
			require.ErrorIs(c, err, kvclient.ErrHeld)
		}
	})
}

func TestKeyStaysHeldWhileAnotherCaseCoversIt(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		c.putKeys("{u}/1")
		holds := []hold.Hold{newPrefixHold("first", "{u}"), newKeyHold("first", "{u}/1"), newKeyHold("second", "{u}/1")}
		for range 2 {
			c.addHolds(holds...)
		}
		require.Equal(c, holds, c.listHolds(kvclient.HoldQuery{}))
		require.Equal(c, holds[2:], c.listHolds(kvclient.HoldQuery{Case: "second"}))
		require.Equal(c, 2, c.removeCase("first"))
		c.requireHeld("{u}/1")
		require.Equal(c, 1, c.removeCase("second"))
		require.NoError(c, c.Store.Delete(c.Context(), []byte("{u}/1")))
	})
}

func TestInvalidHoldAddsNone(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		for _, invalid := range []hold.Hold{newPrefixHold("case", "photo/"), newPrefixHold("case", "{u"), newKeyHold("", "key"), newKeyHold("a\nb", "key"), newKeyHold("case", "")} {
			require.ErrorIs(c, c.Store.AddHolds(c.Context(), []hold.Hold{newKeyHold("case", "valid"), invalid}), kvclient.ErrInvalidArgument, "%v", invalid)
		}
		require.Empty(c, c.listHolds(kvclient.HoldQuery{}))
	})
}

// putHeldKeys returns keys of one tag, each with a hold of the case "keys".
func (c virtualCluster) putHeldKeys(count int) (keys []string) {
	var holds []hold.Hold
	for i := range count {
		keys = append(keys, fmt.Sprintf("{u}/%04d", i))
		holds = append(holds, newKeyHold("keys", keys[i]))
	}
	c.putKeys(keys...)
	c.addHolds(holds...)
	return keys
}

func TestHoldsOutlastASplitOfTheirTagAMoveAndARestart(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		keys := c.putHeldKeys(1000)
		first, last := keys[0], keys[len(keys)-1]
		c.addHolds(newPrefixHold("before", "{u}/"))
		c.ApplySetting("balancer", "off")
		c.ApplySetting("max-atomic-tag-size", "0")
		_, err := c.Admin.SplitPartition(c.Context(), c.locate(first).ID)
		require.NoError(c, err)
		require.NotEqual(c, c.locate(first).ID, c.locate(last).ID)
		c.addHolds(newPrefixHold("after", "{u}/"))

		c.WaitForReadiness(c.AddNode("n3", virtualcluster.NewDisk(), c.Nodes[0].Config.Listen), http.StatusOK)
		const newNodeID = 4
		partition := c.locate(last)
		_, err = c.Admin.MovePartition(c.Context(), partition.ID, partition.Leader, newNodeID)
		require.NoError(c, err)
		for _, node := range c.Nodes {
			c.Restart(node)
		}
		c.requireEqualReplicas()
		require.NoError(c, c.Admin.TransferLeader(c.Context(), partition.ID, newNodeID))
		require.Len(c, c.listHolds(kvclient.HoldQuery{}), 1002)
		require.EqualValues(c, 1002, c.GetStatusAfter(5*time.Second).HoldCount)

		require.Equal(c, 1000, c.removeCase("keys"))
		for _, caseID := range []string{"before", "after"} {
			c.requireHeld(first, last)
			require.Equal(c, 1, c.removeCase(caseID))
		}
		c.putKeys(first, last)
	})
}

func TestIncrementalSnapshotCarriesTheHolds(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		const purgeAfter = 2 * time.Minute // The log for an absent node does not outlast it.
		require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", purgeAfter.String()))
		c.addHolds(newKeyHold("removed", "{u}/removed"))
		time.Sleep(purgeAfter)
		returning := c.Nodes[2]
		require.NoError(c, returning.Stop())
		c.removeCase("removed")
		c.putHeldKeys(500)
		time.Sleep(purgeAfter)
		returning.Start()
		c.WaitForReadiness(returning, http.StatusOK)
		_, metrics := c.Send(returning, http.MethodGet, "/metrics")
		require.Regexp(c, `(?m)^telwick_snapshots_incremental_total [12]$`, metrics)
		c.requireEqualReplicas()
	})
}

func TestRecoveryKeepsTheHoldsOfItsSurvivor(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		keys := c.putHeldKeys(10)
		time.Sleep(2 * time.Second)
		require.NoError(c, errors.Join(c.Nodes[1].Stop(), c.Nodes[2].Stop()))
		time.Sleep(10 * time.Second)
		_, err := c.Admin.RecoverCluster(c.Context(), admin.RecoverOptions{CreatesCluster: true})
		require.NoError(c, err)
		c.Store = c.NewStore()
		require.Len(c, c.listHolds(kvclient.HoldQuery{}), len(keys))
	})
}

func TestCutHasTheHoldsOfItsMoment(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		c.addHolds(newKeyHold("earlier", "key"))
		cut, err := c.Store.CreateCut(c.Context(), kvclient.CutOptions{})
		require.NoError(c, err)
		c.removeCase("earlier")
		c.addHolds(newKeyHold("later", "key"))
		_, err = c.Admin.SplitPartition(c.Context(), c.locate("key").ID)
		require.NoError(c, err)
		require.Equal(c, []hold.Hold{newKeyHold("earlier", "key")}, c.listHolds(kvclient.HoldQuery{Cut: cut.ID}))
	})
}

func TestNodeRefusesHoldsBeyondItsMemory(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		holds := make([]hold.Hold, 9000) // 36 MB
		for i := range holds {
			holds[i] = newKeyHold("large", fmt.Sprintf("%04000d", i))
		}
		err := c.Store.AddHolds(c.Context(), holds)
		require.ErrorIs(c, err, kvclient.ErrTooLarge)
		require.ErrorContains(c, err, "32 MiB")
		require.Greater(c, c.removeCase("large"), 7000)
		c.addHolds(holds[0])
	}, func(config *server.Config) { config.Memory = server.MinMemory })
}

func TestRemovedHoldLeavesTheDisks(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		const purgeAfter = 2 * time.Minute
		require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", purgeAfter.String()))
		key := []byte(rand.Text())
		findKey := func() (paths []string) {
			for _, node := range c.Nodes {
				paths = append(paths, virtualcluster.FindFilesWith(c.T, node.Disk, "/data", key)...)
			}
			return paths
		}
		c.addHolds(hold.Hold{Case: "case", Key: key})
		time.Sleep(purgeAfter)
		require.Contains(c, fmt.Sprint(findKey()), ".sst")
		c.removeCase("case")
		time.Sleep(purgeAfter)
		require.Empty(c, findKey())
	})
}
