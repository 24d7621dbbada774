package benchmarks

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

var (
	recoveryNodeCount = flag.Int("recovery-nodes", 100, "nodes of BenchmarkRecovery, in three zones, with two partitions each")
	recoveryWriteRate = flag.Int("recovery-write-rate", 2000, "writes per second of BenchmarkRecovery in the whole cluster")
)

// partitionWriter puts new keys into one partition, one after another.
type partitionWriter struct {
	partition admin.Partition
	// keys and times describe the acknowledged puts.
	keys  []string
	times []time.Time
}

func (w *partitionWriter) run(ctx context.Context, store *client.Client, interval time.Duration) {
	var tag string
	for index := 0; tag == "" || !(position.Interval{Start: w.partition.Start, End: w.partition.End}).Contains(position.OfKey([]byte(tag))); index++ {
		tag = fmt.Sprintf("{%d}", index)
	}
	for index := 0; wakeup.Sleep(ctx, interval) == nil; index++ {
		key := fmt.Sprint(tag, index)
		if _, err := store.Put(ctx, []byte(key), makeValue(index, 1000)); err == nil {
			w.keys, w.times = append(w.keys, key), append(w.times, time.Now())
		}
	}
}

// findLongestPause returns the longest time without an acknowledgement in [startTime, endTime].
func (w *partitionWriter) findLongestPause(startTime, endTime time.Time) (pause time.Duration) {
	for _, acknowledgedTime := range append(w.times, endTime) {
		if acknowledgedTime.After(startTime) {
			pause, startTime = max(pause, acknowledgedTime.Sub(startTime)), acknowledgedTime
		}
	}
	return pause
}

// recoveryRun is a loaded cluster with a writer for each partition.
type recoveryRun struct {
	*testing.B
	cluster     *testcluster.Cluster
	writers     []*partitionWriter
	stopWriters func()
}

func startRecoveryRun(b *testing.B) *recoveryRun {
	b.Setenv("GOMAXPROCS", "2")
	r := &recoveryRun{B: b, cluster: testcluster.Start(b, localcluster.Config{
		NodeCount: *recoveryNodeCount, PartitionCount: 2 * *recoveryNodeCount, Zones: []string{"a", "b", "c"}, ExtraArguments: []string{"--memory", "256MiB"},
	})}
	loadPhotos(b, r.cluster, 0, *loadedKeyCount)
	partitions, err := r.cluster.Admin.ListPartitions(b.Context())
	require.NoError(b, err)
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	for _, partition := range partitions {
		writer := &partitionWriter{partition: partition}
		r.writers = append(r.writers, writer)
		running.Go(func() {
			writer.run(ctx, r.cluster.Client, time.Second*time.Duration(len(partitions))/time.Duration(*recoveryWriteRate))
		})
	}
	r.stopWriters = func() {
		cancel()
		running.Wait()
	}
	b.Cleanup(r.stopWriters)
	time.Sleep(5 * time.Second)
	return r
}

func (r *recoveryRun) forEachNode(nodes []*localcluster.Node, action func(*localcluster.Node) error) {
	var actions errgroup.Group
	for _, node := range nodes {
		actions.Go(func() error { return action(node) })
	}
	require.NoError(r, actions.Wait())
}

// recoverCluster reports the duration of the command.
func (r *recoveryRun) recoverCluster(options admin.RecoverOptions) *admin.RecoveryResult {
	startTime := time.Now()
	result, err := r.cluster.Admin.RecoverCluster(r.Context(), options)
	require.NoError(r, err)
	r.ReportMetric(time.Since(startTime).Seconds(), "command-s")
	r.ReportMetric(float64(len(result.Intervals)), "rebuilt-intervals")
	return result
}

// countLostWrites requires every loaded record.
func (r *recoveryRun) countLostWrites(store *client.Client) (lostCount int) {
	isStored := map[string]bool{}
	for record, err := range store.Scan(r.Context(), client.ScanOptions{KeysOnly: true}) {
		require.NoError(r, err)
		isStored[string(record.Key)] = true
	}
	for _, writer := range r.writers {
		lostCount += len(slices.DeleteFunc(slices.Clone(writer.keys), func(key string) bool { return isStored[key] }))
	}
	require.GreaterOrEqual(r, len(isStored), *loadedKeyCount)
	return lostCount
}

// BenchmarkRecoveryAfterAPowerFailure kills and reboots every node beside writes. A twentieth of the nodes, all of one zone, never return.
// It reports the longest pause of the partitions without those nodes, and how long the others take to accept writes again.
func BenchmarkRecoveryAfterAPowerFailure(b *testing.B) {
	for b.Loop() {
		r := startRecoveryRun(b)
		nodes := r.cluster.Nodes()
		r.forEachNode(nodes, (*localcluster.Node).Kill)
		for index := range (len(nodes) + 19) / 20 {
			nodes = slices.Delete(nodes, 2*index, 2*index+1)
		}
		r.forEachNode(nodes, func(node *localcluster.Node) error {
			return errors.Join(os.RemoveAll(node.GetRuntimeDirectory()), node.Start(b.Context()))
		})
		time.Sleep(15 * time.Second)
		startTime := time.Now()
		result := r.recoverCluster(admin.RecoverOptions{})
		recoveredTime := time.Now()
		testcluster.WaitUntil(b, "every partition is repaired", func() bool {
			status, err := r.cluster.Admin.GetStatus(b.Context())
			return err == nil && status.UnderReplicatedPartitionCount+status.UnavailablePartitionCount == 0
		})
		b.ReportMetric(time.Since(recoveredTime).Seconds(), "repair-s")
		time.Sleep(5 * time.Second)
		endTime := time.Now()
		r.stopWriters()
		var healthyPause, rebuiltPause time.Duration
		for _, writer := range r.writers {
			if slices.ContainsFunc(writer.partition.Replicas, func(nodeID uint64) bool { return slices.Contains(result.AbsentNodeIDs, nodeID) }) {
				rebuiltPause = max(rebuiltPause, writer.findLongestPause(recoveredTime, endTime))
			} else {
				healthyPause = max(healthyPause, writer.findLongestPause(startTime, endTime))
			}
		}
		b.ReportMetric(healthyPause.Seconds(), "healthy-pause-s")
		b.ReportMetric(rebuiltPause.Seconds(), "first-write-s")
		require.Zero(b, r.countLostWrites(r.cluster.Client))
	}
}

// BenchmarkRecoveryWithoutTwoZones kills two of three zones beside writes, and reports the acknowledged writes that the third lacks.
func BenchmarkRecoveryWithoutTwoZones(b *testing.B) {
	for b.Loop() {
		r := startRecoveryRun(b)
		var lostNodes []*localcluster.Node
		for index, node := range r.cluster.Nodes() {
			if index%3 != 0 {
				lostNodes = append(lostNodes, node)
			}
		}
		r.forEachNode(lostNodes, (*localcluster.Node).Kill)
		r.stopWriters()
		clusterID := r.recoverCluster(admin.RecoverOptions{CreatesCluster: true}).ClusterID
		b.ReportMetric(float64(r.countLostWrites(r.cluster.NewClient(b, client.Config{ClusterID: clusterID}))), "lost-writes")
	}
}
