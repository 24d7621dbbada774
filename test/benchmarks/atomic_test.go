package benchmarks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/bench/workload"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

func computePercentileMs(latencies []time.Duration, percent int) float64 {
	slices.Sort(latencies)
	return latencies[len(latencies)*percent/100].Seconds() * 1000
}

// BenchmarkAtomicBatches compares an upload of four keys with one put, adds to one counter, and commits the most mutations.
func BenchmarkAtomicBatches(b *testing.B) {
	f := &fixture{cluster: testcluster.Start(b, localcluster.Config{NodeCount: 3, PartitionCount: 6})}
	var lastPhotoID atomic.Uint64
	newPhoto := func(tag string) client.Mutation {
		id := lastPhotoID.Add(1)
		return client.Mutation{Key: fmt.Append(nil, tag, "/photo/", id), Value: photo.AppendValue(nil, id, 1), IfAbsent: true}
	}
	for _, name := range []string{testcluster.InterfaceGo, testcluster.InterfaceGRPC, testcluster.InterfaceHTTP} {
		store := f.cluster.Connect(b, name, f.cluster.Nodes()[0], wire.TCP{})
		commit := store.(testcluster.Committer).Commit
		b.Run("upload/"+name, func(b *testing.B) {
			var putLatencies, commitLatencies []time.Duration
			for b.Loop() {
				tag := fmt.Sprintf("{u%d}", rand.IntN(1000))
				single, record := newPhoto(tag), newPhoto(tag)
				upload := []client.Mutation{record, {Key: fmt.Append(slices.Clone(record.Key), "/by-time"), Value: []byte("1")},
					{Key: fmt.Append(slices.Clone(record.Key), "/in-album"), Value: []byte("1")}, {Key: []byte(tag + "/used"), Add: new(int64(len(record.Value)))}}
				startTime := time.Now()
				putErr := store.Put(b.Context(), string(single.Key), single.Value)
				putEndTime := time.Now()
				commitErr := commit(b.Context(), upload)
				putLatencies, commitLatencies = append(putLatencies, putEndTime.Sub(startTime)), append(commitLatencies, time.Since(putEndTime))
				require.NoError(b, errors.Join(putErr, commitErr))
			}
			b.ReportMetric(computePercentileMs(putLatencies, 50), "put-ms")
			b.ReportMetric(computePercentileMs(commitLatencies, 50)/computePercentileMs(putLatencies, 50), "commit/put")
		})
		b.Run("counter/"+name, func(b *testing.B) {
			key := fmt.Append(nil, "counter", lastPhotoID.Add(1))
			f.measure(b, concurrentCallerCount, func(ctx context.Context, _ int) (int, error) {
				return 1, commit(ctx, []client.Mutation{{Key: key, Add: new(int64(1))}})
			})
			record, err := f.cluster.Client.Get(b.Context(), key)
			require.NoError(b, err)
			require.Equal(b, fmt.Sprint(b.N), string(record.Value))
		})
		b.Run("largest/"+name, func(b *testing.B) {
			f.measure(b, 1, func(ctx context.Context, index int) (int, error) {
				mutations := make([]client.Mutation, client.MaxAtomicMutations)
				for i := range mutations {
					mutations[i] = newPhoto(fmt.Sprintf("{large%d}", index))
				}
				return len(mutations), commit(ctx, mutations)
			})
		})
	}
}

// BenchmarkConditionalBackfill scans and rewrites every record with IfVersion, beside users' puts of the same keys.
// It reports the p99 of those puts before and during the backfill, and fails if one of them is lost.
func BenchmarkConditionalBackfill(b *testing.B) {
	for _, shape := range []struct{ valueSize, batchSize int }{{1000, 1000}, {1000, 100}, {20, 1000}} {
		b.Run(fmt.Sprintf("value=%d/batch=%d", shape.valueSize, shape.batchSize), func(b *testing.B) {
			const keyCount, idleDuration = 200_000, 3 * time.Second
			cluster := testcluster.Start(b, localcluster.Config{NodeCount: 3, PartitionCount: 6})
			users := &editingUsers{cluster: cluster, keys: testcluster.MakeKeys("key", keyCount), valueSize: shape.valueSize}
			cluster.PutKeys(b, users.keys, func(index int) []byte { return makeValue(index, shape.valueSize) })
			waitUntilIdle(b, cluster)
			idleP99Ms := users.editDuring(b, func() { time.Sleep(idleDuration) })
			backfiller, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
			require.NoError(b, err)
			defer backfiller.Close()
			var p99Ms float64
			for b.Loop() {
				p99Ms = users.editDuring(b, func() { assert.NoError(b, runBackfill(b.Context(), backfiller, shape.batchSize)) })
			}
			b.ReportMetric(idleP99Ms, "idle-p99-ms")
			b.ReportMetric(p99Ms, "p99-ms")
			b.ReportMetric(float64(b.N*keyCount)/b.Elapsed().Seconds(), "records/s")
			for record, err := range backfiller.Scan(b.Context(), client.ScanOptions{}) {
				require.NoError(b, err)
				_, isEdited := users.editedKeys.Load(string(record.Key))
				require.Equal(b, isEdited, bytes.HasPrefix(record.Value, editMarker), "%s", record.Key)
				require.True(b, isEdited || bytes.HasSuffix(record.Value, backfillMarker), "%s", record.Key)
			}
		})
	}
}

var editMarker, backfillMarker = []byte("edited "), []byte(" migrated")

func runBackfill(ctx context.Context, store *client.Client, batchSize int) error {
	return store.ScanParallel(ctx, client.ParallelOptions{}, func(ctx context.Context, page *client.Page) error {
		for records := range slices.Chunk(page.Records, batchSize) {
			mutations := make([]client.Mutation, len(records))
			for i, record := range records {
				mutations[i] = client.Mutation{Key: record.Key, Value: slices.Concat(record.Value, backfillMarker), IfVersion: record.Version}
			}
			if _, err := store.Batch(ctx, mutations); err != nil {
				return err
			}
		}
		return nil
	})
}

type editingUsers struct {
	cluster    *testcluster.Cluster
	keys       []string
	valueSize  int
	editedKeys sync.Map
}

// editDuring puts random keys at -write-rate until work returns. A latency counts from the put's scheduled time.
func (u *editingUsers) editDuring(b *testing.B, work func()) (p99Ms float64) {
	stop, cancel := context.WithCancel(b.Context())
	go func() {
		defer cancel()
		work()
	}()
	var mu sync.Mutex
	var latencies []time.Duration
	workload.RunOpenLoop(stop, *steadyWriteRate, func(scheduled time.Time) {
		index := rand.IntN(len(u.keys))
		_, err := u.cluster.Client.Put(b.Context(), []byte(u.keys[index]), slices.Concat(editMarker, makeValue(index, u.valueSize)))
		latency := time.Since(scheduled)
		assert.NoError(b, err)
		u.editedKeys.Store(u.keys[index], true)
		mu.Lock()
		defer mu.Unlock()
		latencies = append(latencies, latency)
	})
	return computePercentileMs(latencies, 99)
}
