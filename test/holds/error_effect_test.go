package holds

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

// lockInterval gives generation 1 the lock of interval, so that the other partitions refuse its writes.
func (c virtualCluster) lockInterval(interval position.Interval) {
	locks, _, err := c.Store.FetchLocks(c.Context(), interval)
	require.NoError(c, err)
	require.NoError(c, c.Store.ReplaceLocks(c.Context(), locks, func(*pb.WriteLock) *pb.WriteLock {
		return &pb.WriteLock{State: pb.LockState_LOCK_STATE_HELD, Generation: 1, JobName: "copy"}
	}))
}

func newKeyHolds(caseID string, count int) (holds []hold.Hold) {
	for index := range count {
		holds = append(holds, newKeyHold(caseID, fmt.Sprint("key", index)))
	}
	return holds
}

func TestRefusedHoldChangeHasAnUnknownOutcomeOnlyIfAPartHasApplied(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		c.addHolds(newKeyHolds("removed", 20)...)
		changeHolds := func() []error {
			writer := kvclient.Writer{Client: c.Store, LockGeneration: 1}
			return []error{writer.RemoveHolds(c.Context(), newKeyHolds("removed", 20)), writer.AddHolds(c.Context(), newKeyHolds("added", 20))}
		}
		c.ApplySetting("read-only", "on")
		for _, err := range changeHolds() {
			require.ErrorIs(c, err, kvclient.ErrPermissionDenied)
			require.NotErrorIs(c, err, kvclient.ErrOutcomeUnknown)
		}
		c.ApplySetting("read-only", "off")
		c.lockInterval(position.Segment(1, 2))
		for _, err := range changeHolds() {
			require.ErrorIs(c, err, kvclient.ErrPermissionDenied)
			require.ErrorIs(c, err, kvclient.ErrOutcomeUnknown)
		}
	})
}

func TestFailedRemovalCountsItsEarlierPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := virtualCluster{virtualcluster.StartOfSize(t, 6, 2, func(config *server.Config) { config.Memory = 4 << 30 })}
		c.ApplySetting("balancer", "off")
		const pageHoldCount = 1 << 18
		var holds []hold.Hold
		for index := 0; len(holds) < pageHoldCount; index++ {
			if key := fmt.Sprint(index); position.Segment(0, 2).Contains(position.OfKey([]byte(key))) {
				holds = append(holds, newKeyHold("case", key))
			}
		}
		c.addHolds(holds...)
		// Only the second partition loses its quorum.
		partitions := c.ListDataPartitions()
		for _, node := range c.GetStatusAfter(0).Nodes {
			if slices.Contains(partitions[1].Replicas, node.ID) && !slices.Contains(partitions[0].Replicas, node.ID) {
				require.NoError(c, c.Nodes[slices.IndexFunc(c.Nodes, func(n *virtualcluster.Node) bool { return n.Config.Listen == node.Address })].Stop())
			}
		}
		removedCount, err := c.Store.RemoveCase(c.Context(), "case")
		require.ErrorIs(c, err, kvclient.ErrOutcomeUnknown)
		require.Equal(c, pageHoldCount, removedCount)
	})
}

func TestBatchListsEveryMutationOfAHeldKey(t *testing.T) {
	runVirtualCluster(t, func(c virtualCluster) {
		c.putKeys("held")
		c.addHolds(newKeyHold("case", "held"))
		result, err := c.Store.Batch(c.Context(), []kvclient.Mutation{newPut("held", "2"), newPut("free", "2"), newPut("held", "3"), newPut("free", "3")})
		require.ErrorIs(c, err, kvclient.ErrHeld)
		require.Equal(c, []kvclient.Failure{{Index: 0, Err: kvclient.ErrHeld}, {Index: 2, Err: kvclient.ErrHeld}}, result.Failures)
	})
}

// findLeader returns the host that leads the partition of key, and the other hosts.
func (c virtualCluster) findLeader(key string) (leaderHost string, otherHosts []string) {
	leaderID := c.locate(key).Leader
	for _, node := range c.GetStatusAfter(0).Nodes {
		if host, _, _ := strings.Cut(node.Address, ":"); node.ID == leaderID {
			leaderHost = host
		} else {
			otherHosts = append(otherHosts, host)
		}
	}
	return leaderHost, otherHosts
}

func TestWriteOfAHeldKeyHasAKnownOutcomeDuringAFailover(t *testing.T) {
	const held, free, writerHost = "{u}/held", "{u}/other", "writer"
	mutations := []kvclient.Mutation{newPut(held, "2"), newPut(free, "2")}
	for name, test := range map[string]struct {
		write             func(context.Context, *kvclient.Client) (kvclient.BatchResult, error)
		expectedFreeValue string
	}{
		"batch": {func(ctx context.Context, c *kvclient.Client) (kvclient.BatchResult, error) {
			return c.Batch(ctx, mutations)
		}, "2"},
		"commit": {func(ctx context.Context, c *kvclient.Client) (kvclient.BatchResult, error) {
			return c.Commit(ctx, mutations)
		}, "1"},
		"run": {func(ctx context.Context, c *kvclient.Client) (kvclient.BatchResult, error) {
			var run kvclient.Run
			for _, mutation := range mutations {
				run.Add(mutation.Key, mutation.Value)
			}
			return c.PutRun(ctx, &run, position.OfPrefix([]byte("{u}")))
		}, "2"},
	} {
		t.Run(name, func(t *testing.T) {
			runVirtualCluster(t, func(c virtualCluster) {
				c.ApplySetting("balancer", "off")
				writer, err := kvclient.New(kvclient.Config{Endpoints: []string{c.Nodes[0].Config.Listen}, Network: c.Network.StartHost(writerHost)})
				require.NoError(c, err)
				defer writer.Close()
				_, err = test.write(c.Context(), writer) // It opens the connection.
				require.NoError(c, err)
				c.putKeys(held, free)
				c.addHolds(newKeyHold("case", held))
				leaderID := c.locate(held).Leader
				leaderHost, otherHosts := c.findLeader(held)
				c.BlockLinks(leaderHost, otherHosts...)
				c.Network.Block(writerHost, leaderHost)
				startTime := time.Now()
				result, err := test.write(c.Context(), writer)
				require.True(c, kvclient.IsHeld(err), "%v", err)
				require.Equal(c, []kvclient.Failure{{Index: 0, Err: kvclient.ErrHeld}}, result.Failures)
				require.Less(c, time.Since(startTime), 4*time.Second)

				// The first attempt arrives once the hold is gone, and its node leads again.
				c.Network.Heal()
				c.Network.Block(writerHost, leaderHost)
				c.removeCase("case")
				time.Sleep(2 * time.Second)
				require.NoError(c, c.Admin.TransferLeader(c.Context(), c.locate(held).ID, leaderID))
				c.Network.Heal()
				time.Sleep(5 * time.Second)
				require.Equal(c, "1", c.getValue(held))
				require.Equal(c, test.expectedFreeValue, c.getValue(free))
			})
		})
	}
}

type lockedLog struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *lockedLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func TestRemovalIsLoggedAlthoughItsRequestFails(t *testing.T) {
	var log lockedLog
	runVirtualCluster(t, func(c virtualCluster) {
		c.addHolds(newKeyHold("case", "key"))
		leaderHost, otherHosts := c.findLeader("key")
		// The followers get the entry, and commit it after the leader has stepped down.
		for _, host := range otherHosts {
			c.Network.Block(host, leaderHost)
			c.Network.Block("operator", host)
		}
		require.ErrorIs(c, kvclient.Writer{Client: c.Store}.RemoveHolds(c.Context(), []hold.Hold{newKeyHold("case", "key")}), kvclient.ErrOutcomeUnknown)
		c.Network.Heal()
		require.Empty(c, c.listHolds(kvclient.HoldQuery{}))
		log.mu.Lock()
		defer log.mu.Unlock()
		require.Regexp(c, `legal holds.* case=case count=1 `, log.text.String())
	}, func(config *server.Config) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
}
