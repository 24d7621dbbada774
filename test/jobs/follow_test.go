package jobs

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/testcluster"
)

// writeUntilRefused puts and deletes keys with prefix, and returns what the acknowledged writes leave.
func writeUntilRefused(ctx context.Context, cluster *kvclient.Client, prefix string) (recordMap, error) {
	for records, index := (recordMap{}), 0; ; index++ {
		mutation := kvclient.Mutation{Key: fmt.Append(nil, prefix, rand.N(200)), Delete: rand.N(3) == 0}
		if !mutation.Delete {
			mutation.Value = fmt.Append(nil, index)
		}
		if _, err := cluster.Batch(ctx, []kvclient.Mutation{mutation}); err != nil {
			return records, err
		}
		records[string(mutation.Key)] = string(mutation.Value)
		if mutation.Delete {
			delete(records, string(mutation.Key))
		}
		time.Sleep(time.Millisecond)
	}
}

func TestFollowingCopyEndsWithEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	source, destination, records := startCluster(t, 4, 4), startCluster(t, 3, 3), makeStableRecords(3000)
	source.putRecords(t, records)
	faults := startFaults(t, source, false)
	var writers sync.WaitGroup
	written := make([]recordMap, 4)
	for i := range written {
		writers.Go(func() {
			var err error
			written[i], err = writeUntilRefused(t.Context(), source.client, fmt.Sprint("writer", i, "/"))
			assert.ErrorIs(t, err, kvclient.ErrPermissionDenied)
		})
	}
	arguments := []string{"copy", "--follow", "--to", destination.getEndpoints(), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"), "--timeout", "1m"}
	command := startCommand(t, source.NewCommand(t.Context(), arguments...))
	for _, changeCount := range []int{1000, 10, 1000} {
		measureLag(t, source, destination, testTimeout)
		measureLag(t, source, destination, testTimeout)
		command.kill(t)
		source.changeRecords(t, records, changeCount)
		command = startCommand(t, source.NewCommand(t.Context(), arguments...))
	}
	waitUntil(t, "a split and a move have succeeded", func() bool { return min(faults.counts.splits.Load(), faults.counts.moves.Load()) > 0 })
	for range 3 {
		measureLag(t, source, destination, testTimeout)
	}
	source.run(t, 0, "cluster", "set", "read-only", "on", "--timeout", "1m")
	assert.Contains(t, command.wait(t, 0).stderr, "follow: lag")
	writers.Wait()
	faults.stop()
	for _, acknowledged := range written {
		maps.Copy(records, acknowledged)
	}
	assertSameRecords(t, records, destination.readRecords(t))
	assertSameRecords(t, records, source.readRecords(t))

	source.run(t, 2, arguments...)
	assert.Contains(t, source.run(t, 2, append(arguments, "--checkpoint", filepath.Join(t.TempDir(), "other"))...).stderr, "needs --delete")
}

func TestReadOnlyBindsEveryLaterLeader(t *testing.T) {
	t.Parallel()
	cluster, records := startCluster(t, 4, 2), makeSmallRecords(100, "value")
	cluster.putRecords(t, records)
	operator := admin.New(admin.Config{Endpoints: cluster.Endpoints(), Timeout: testTimeout})
	defer operator.Close()
	view := &testcluster.Cluster{Cluster: cluster.Cluster, Admin: operator}
	requireRefusals := func() {
		for key := range records {
			_, putErr := cluster.client.Put(t.Context(), []byte(key), nil)
			for _, err := range []error{putErr, cluster.client.Delete(t.Context(), []byte(key))} {
				require.ErrorContains(t, err, "read-only")
				require.False(t, kvclient.IsRetryable(err), err)
			}
		}
		assertSameRecords(t, records, cluster.readRecords(t))
	}
	partition := view.LocatePartition(t, "key0")
	leader := view.MapNodes(t)[partition.Leader]
	require.NoError(t, leader.Pause())
	cluster.run(t, 0, "cluster", "set", "read-only", "on")
	require.NoError(t, leader.Resume())
	requireRefusals()

	_, err := operator.SplitPartition(t.Context(), view.MoveReplica(t, partition, partition.Replicas[0]).ID)
	require.NoError(t, err)
	view.RestartAll(t)
	requireRefusals()
	assert.Equal(t, "on\n", cluster.run(t, 0, "cluster", "get", "read-only").stdout)
	cluster.run(t, 0, "cluster", "check")

	cluster.run(t, 0, "cluster", "set", "read-only", "off")
	cluster.changeRecords(t, records, 50)
	assertSameRecords(t, records, cluster.readRecords(t))
}
