package jobtest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/testcluster"
)

// ChurnMarker is in every key that changes during a test.
const ChurnMarker = "churn/"

// FaultInjector splits and moves partitions, and kills and restarts nodes, until it is stopped.
type FaultInjector struct {
	cluster *TestCluster
	admin   *admin.Client
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	Counts  struct{ Writes, Splits, Moves, kills atomic.Int64 }
}

// AllowDividedTags lets splits put bounds between keys with equal hashes.
func (c *TestCluster) AllowDividedTags(t *testing.T) {
	operator := admin.New(admin.Config{Endpoints: c.Endpoints(), Timeout: Timeout})
	defer operator.Close()
	(&testcluster.Cluster{Cluster: c.Cluster, Admin: operator}).AllowDividedTags(t)
}

// StartFaults needs a cluster of four nodes. If hasWrites is set, it also writes and deletes keys. Its splits can divide any tag.
func StartFaults(t *testing.T, cluster *TestCluster, hasWrites bool) *FaultInjector {
	cluster.AllowDividedTags(t)
	return StartFaultsWithWholeTags(t, cluster, hasWrites)
}

// StartFaultsWithWholeTags is StartFaults that keeps the setting max-atomic-tag-size.
func StartFaultsWithWholeTags(t *testing.T, cluster *TestCluster, hasWrites bool) *FaultInjector {
	ctx, cancel := context.WithCancel(t.Context())
	f := &FaultInjector{cluster: cluster, cancel: cancel, admin: admin.New(admin.Config{Endpoints: cluster.Endpoints(), Timeout: 10 * time.Second})}
	t.Cleanup(f.Stop)
	repeat := func(interval time.Duration, step func(context.Context)) {
		f.tasks.Go(func() {
			for ; ctx.Err() == nil; _ = wakeup.Sleep(ctx, interval) {
				step(ctx)
			}
		})
	}
	if hasWrites {
		repeat(10*time.Millisecond, f.writeChurn)
	}
	repeat(200*time.Millisecond, f.reshapePartition)
	repeat(time.Second, func(ctx context.Context) { f.restartNode(ctx, t) })
	return f
}

func (f *FaultInjector) Stop() {
	f.cancel()
	f.tasks.Wait()
	f.admin.Close()
}

// RequireEveryFault proves that the test ran under each kind of fault.
func (f *FaultInjector) RequireEveryFault(t *testing.T) {
	t.Logf("%d write batches, %d splits, %d moves, %d node kills", f.Counts.Writes.Load(), f.Counts.Splits.Load(), f.Counts.Moves.Load(), f.Counts.kills.Load())
	require.Positive(t, min(f.Counts.Splits.Load(), f.Counts.Moves.Load(), f.Counts.kills.Load()))
}

func (f *FaultInjector) writeChurn(ctx context.Context) {
	mutations := make([]kvclient.Mutation, 10)
	for i := range mutations {
		mutations[i].Key = fmt.Appendf(nil, "%s%s%d", []string{"", "{u1}/"}[i%2], ChurnMarker, rand.N(1000))
		mutations[i].Delete = rand.N(3) == 0
		if !mutations[i].Delete {
			mutations[i].Value = fmt.Appendf(nil, "%s@%d", mutations[i].Key, f.Counts.Writes.Load())
		}
	}
	// The batch is never cancelled, so that none is applied after the injector has stopped.
	if _, err := f.cluster.Client.Batch(context.WithoutCancel(ctx), mutations); err == nil {
		f.Counts.Writes.Add(1)
	}
}

// reshapePartition counts only what succeeds, because a node can fail at any moment.
func (f *FaultInjector) reshapePartition(ctx context.Context) {
	partitions, err := f.admin.ListPartitions(ctx)
	status, statusErr := f.admin.GetStatus(ctx)
	if err != nil || statusErr != nil {
		return
	}
	partition := partitions[rand.N(len(partitions))]
	if f.Counts.Splits.Load() < min(f.Counts.Moves.Load(), 20) {
		if _, err := f.admin.SplitPartition(ctx, partition.ID); err == nil {
			f.Counts.Splits.Add(1)
			return
		}
	}
	for _, node := range status.Nodes {
		if !slices.Contains(partition.Replicas, node.ID) {
			if _, err := f.admin.MovePartition(ctx, partition.ID, partition.Replicas[rand.N(len(partition.Replicas))], node.ID); err == nil {
				f.Counts.Moves.Add(1)
			}
			return
		}
	}
}

func (f *FaultInjector) restartNode(ctx context.Context, t *testing.T) {
	nodes := f.cluster.Nodes()
	node := nodes[rand.N(len(nodes))]
	assert.NoError(t, node.Kill())
	f.Counts.kills.Add(1)
	_ = wakeup.Sleep(ctx, rand.N(time.Second))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), Timeout)
	defer cancel()
	if assert.NoError(t, node.Start(ctx)) {
		assert.NoError(t, node.WaitUntilReady(ctx))
	}
}

func (c *TestCluster) changeDisks(t *testing.T, change func(directory, snapshot string) error) {
	for _, node := range c.Nodes() {
		require.NoError(t, node.Kill())
	}
	for _, node := range c.Nodes() {
		require.NoError(t, change(node.DataDirectory, node.DataDirectory+".snapshot"))
		require.NoError(t, node.Start(t.Context()))
	}
}

// RestartNodes kills every node, and starts it again.
func (c *TestCluster) RestartNodes(t *testing.T) {
	c.changeDisks(t, func(string, string) error { return nil })
}

func (c *TestCluster) SnapshotDisks(t *testing.T) {
	c.changeDisks(t, func(directory, snapshot string) error { return os.CopyFS(snapshot, os.DirFS(directory)) })
}

func (c *TestCluster) RestoreDisks(t *testing.T) {
	c.changeDisks(t, func(directory, snapshot string) error {
		return errors.Join(os.RemoveAll(directory), os.Rename(snapshot, directory))
	})
}

func (c *TestCluster) PutPrefixedRecords(t *testing.T, prefix string, count int) RecordMap {
	records := RecordMap{}
	for i := range count {
		records[fmt.Sprint(prefix, i)] = prefix
	}
	c.PutRecords(t, records)
	return records
}

// LoseWrites recovers the only partition of five nodes from a replica that has missed what write did.
func (c *TestCluster) LoseWrites(t *testing.T, write func()) {
	operator := admin.New(admin.Config{Endpoints: c.Endpoints(), Timeout: Timeout})
	defer operator.Close()
	view := &testcluster.Cluster{Cluster: c.Cluster, Admin: operator}
	nodes, partition := view.MapNodes(t), view.LocatePartition(t, "key")
	survivor, lostIDs := nodes[partition.Replicas[0]], partition.Replicas[1:]
	require.NoError(t, survivor.Kill())
	write()
	for _, nodeID := range lostIDs {
		require.NoError(t, nodes[nodeID].Kill())
	}
	require.NoError(t, survivor.Start(t.Context()))
	command := c.NewCommand(t.Context(), "cluster", "recover", "--yes")
	command.Path = survivor.Binary // An earlier release may have created the cluster.
	StartCommand(t, command).WaitForExit(t, 0)
}
