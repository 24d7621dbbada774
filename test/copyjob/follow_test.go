package copyjob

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
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

// writeUntilRefused puts and deletes keys with prefix, and returns what the acknowledged writes leave.
func writeUntilRefused(ctx context.Context, cluster *kvclient.Client, prefix string) (jobtest.RecordMap, error) {
	for records, index := (jobtest.RecordMap{}), 0; ; index++ {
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
	source, destination, records := jobtest.StartCluster(t, 4, 4), jobtest.StartCluster(t, 3, 3), jobtest.MakeStableRecords(3000)
	source.PutRecords(t, records)
	faults := jobtest.StartFaults(t, source, false)
	var writers sync.WaitGroup
	written := make([]jobtest.RecordMap, 4)
	for i := range written {
		writers.Go(func() {
			var err error
			written[i], err = writeUntilRefused(t.Context(), source.Client, fmt.Sprint("writer", i, "/"))
			assert.ErrorIs(t, err, kvclient.ErrPermissionDenied)
		})
	}
	arguments := []string{"copy", "--follow", "--to", destination.GetEndpoints(), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"), "--timeout", "1m"}
	command := jobtest.StartCommand(t, source.NewCommand(t.Context(), arguments...))
	for _, changeCount := range []int{1000, 10, 1000} {
		jobtest.MeasureLag(t, source, destination, jobtest.Timeout)
		jobtest.MeasureLag(t, source, destination, jobtest.Timeout)
		command.Kill(t)
		source.ChangeRecords(t, records, changeCount)
		command = jobtest.StartCommand(t, source.NewCommand(t.Context(), arguments...))
	}
	jobtest.WaitUntil(t, "a split and a move have succeeded", func() bool { return min(faults.Counts.Splits.Load(), faults.Counts.Moves.Load()) > 0 })
	for range 3 {
		jobtest.MeasureLag(t, source, destination, jobtest.Timeout)
	}
	source.Run(t, 0, "cluster", "set", "read-only", "on", "--timeout", "1m")
	assert.Contains(t, command.WaitForExit(t, 0).Stderr, "follow: lag")
	writers.Wait()
	faults.Stop()
	for _, acknowledged := range written {
		maps.Copy(records, acknowledged)
	}
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
	jobtest.AssertSameRecords(t, records, source.ReadRecords(t))

	source.Run(t, 2, arguments...)
	assert.Contains(t, source.Run(t, 2, append(arguments, "--checkpoint", filepath.Join(t.TempDir(), "other"))...).Stderr, "needs --delete")
}

func TestReadOnlyBindsEveryLaterLeader(t *testing.T) {
	t.Parallel()
	cluster, records := jobtest.StartCluster(t, 4, 2), jobtest.MakeSmallRecords(100, "value")
	cluster.PutRecords(t, records)
	operator := admin.New(admin.Config{Endpoints: cluster.Endpoints(), Timeout: jobtest.Timeout})
	defer operator.Close()
	view := &testcluster.Cluster{Cluster: cluster.Cluster, Admin: operator}
	requireRefusals := func() {
		for key := range records {
			_, putErr := cluster.Client.Put(t.Context(), []byte(key), nil)
			for _, err := range []error{putErr, cluster.Client.Delete(t.Context(), []byte(key))} {
				require.ErrorContains(t, err, "read-only")
				require.False(t, kvclient.IsRetryable(err), err)
			}
		}
		jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
	}
	partition := view.LocatePartition(t, "key0")
	leader := view.MapNodes(t)[partition.Leader]
	require.NoError(t, leader.Pause())
	cluster.Run(t, 0, "cluster", "set", "read-only", "on")
	require.NoError(t, leader.Resume())
	requireRefusals()

	_, err := operator.SplitPartition(t.Context(), view.MoveReplica(t, partition, partition.Replicas[0]).ID)
	require.NoError(t, err)
	view.RestartAll(t)
	requireRefusals()
	assert.Equal(t, "on\n", cluster.Run(t, 0, "cluster", "get", "read-only").Stdout)
	cluster.Run(t, 0, "cluster", "check")

	cluster.Run(t, 0, "cluster", "set", "read-only", "off")
	cluster.ChangeRecords(t, records, 50)
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
}
