package kvclient_test

import (
	"context"
	"encoding/json"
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

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// scanKeysInParallel also checks that the pages cover the whole order once.
func scanKeysInParallel(t *testing.T, c *kvclient.Client, options kvclient.ParallelOptions) []string {
	var mu sync.Mutex
	var keys []string
	var covered position.Set
	assert.NoError(t, c.ScanParallel(t.Context(), options, func(_ context.Context, p *kvclient.Page) error {
		mu.Lock()
		defer mu.Unlock()
		assert.False(t, covered.Overlaps(p.Interval), "the page %v overlaps another", p.Interval)
		covered.Add(p.Interval)
		keys = append(keys, listKeys(p.Records)...)
		return nil
	}))
	assert.True(t, covered.Covers(position.All()))
	return keys
}

func requireSameKeys(t *testing.T, expected, actual []string) {
	require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(actual)))
}

func TestIdleWorkersSplitOnePartitionWithoutManyShortPages(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		const pageCount, workerCount = 400, 16
		expected, c := m.loadKeys("key", pageCount*mockPageRecords), m.newClient(t)
		startTime := time.Now()
		requireSameKeys(t, expected, scanKeysInParallel(t, c, kvclient.ParallelOptions{Workers: workerCount}))
		require.Less(t, time.Since(startTime), 3*pageCount/workerCount*mockLatency/2)
		require.Less(t, c.Stats().Pages, uint64(pageCount+2*workerCount))
	})
}

func TestParallelScanIsExactDuringSplitsAndMoves(t *testing.T) {
	runWithMockCluster(t, 6, 3, func(t *testing.T, m *mockCluster) {
		expected, c := append(m.loadKeys("key", 3000), m.loadKeys("{tag}", 500)...), m.newClient(t)
		var changes sync.WaitGroup
		changes.Go(func() {
			for i := range uint64(60) {
				time.Sleep(mockLatency)
				m.splitPartition(getPosition(expected[i*57]), i%6+1, (i+1)%6+1, (i+2)%6+1)
				m.movePartition(position.New(rand.Uint64(), nil), (i+3)%6+1, (i+4)%6+1, (i+5)%6+1)
			}
		})
		requireSameKeys(t, expected, scanKeysInParallel(t, c, kvclient.ParallelOptions{ScanOptions: kvclient.ScanOptions{PageRecords: 7}}))
		changes.Wait()
		require.NotZero(t, c.Stats().Redirects)
	})
}

func TestResumeFromStoredCheckpointReturnsEachKeyOnce(t *testing.T) {
	runWithMockCluster(t, 3, 5, func(t *testing.T, m *mockCluster) {
		expected, c := m.loadKeys("key", 2000), m.newClient(t)
		errCrashed := errors.New("crashed")
		// The output and the checkpoint commit together. A crash drops output that it does not cover.
		var mu sync.Mutex
		var output []string
		var stored []byte
		options := kvclient.ParallelOptions{ScanOptions: kvclient.ScanOptions{PageRecords: 20}}
		for runCount := 0; options.Checkpoint == nil || !options.Checkpoint.IsDone(); runCount++ {
			options.Workers = runCount%7 + 1
			pageCount := 0
			err := c.ScanParallel(t.Context(), options, func(_ context.Context, p *kvclient.Page) (err error) {
				time.Sleep(rand.N(10 * mockLatency))
				mu.Lock()
				defer mu.Unlock()
				if pageCount++; pageCount > 6 {
					return errCrashed
				}
				output = append(output, listKeys(p.Records)...)
				stored, err = json.Marshal(p.Checkpoint())
				return err
			})
			require.True(t, err == nil || errors.Is(err, errCrashed), "error: %v", err)
			require.NoError(t, json.Unmarshal(stored, &options.Checkpoint))
			unread := position.NewSet(options.Checkpoint.Unread...)
			output = slices.DeleteFunc(output, func(key string) bool { return unread.Contains(getPosition(key)) })
		}
		requireSameKeys(t, expected, output)
		require.InDelta(t, 1, options.Checkpoint.Progress(), 1e-9)
	})
}

func TestMismatchedCheckpointIsRefused(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c := m.newClient(t)
		for name, change := range map[string]func(*kvclient.ParallelOptions){
			"cluster":   func(o *kvclient.ParallelOptions) { o.Checkpoint.ClusterID = "another" },
			"range":     func(o *kvclient.ParallelOptions) { o.Interval = nil },
			"prefix":    func(o *kvclient.ParallelOptions) { o.Prefix = testKey },
			"keys only": func(o *kvclient.ParallelOptions) { o.KeysOnly = true },
			"age":       func(*kvclient.ParallelOptions) { time.Sleep(kvclient.DefaultMaxCheckpointAge + time.Second) },
			"unread":    func(o *kvclient.ParallelOptions) { o.Checkpoint.Unread[0] = position.All() },
		} {
			options := kvclient.ParallelOptions{ScanOptions: kvclient.ScanOptions{Interval: new(position.Segment(0, 2))}}
			var err error
			options.Checkpoint, err = c.NewCheckpoint(t.Context(), options.ScanOptions)
			require.NoError(t, err)
			change(&options)
			require.ErrorIs(t, c.ScanParallel(t.Context(), options, nil), kvclient.ErrCheckpointMismatch, name)
		}
	})
}

func TestCorruptCheckpointIsRefused(t *testing.T) {
	for stored, expected := range map[string]string{
		`{"format_version": 4, "unread": []}`:                             "format version 4",
		`{"format_version": 2, "unread": [], "packed_heads": "AAEBAAk="}`: "packed heads",
		`{"format_version": 1}`:                                           `no "unread" field`,
		`{"format_version": 1, "unread": [{"start": "t1.AAAAAAAA"}]}`:     "invalid token",
	} {
		require.ErrorContains(t, json.Unmarshal([]byte(stored), &kvclient.Checkpoint{}), expected)
	}
}

func FuzzCheckpoint(f *testing.F) {
	seed, err := json.Marshal(kvclient.Checkpoint{Interval: position.All(), Unread: []position.Interval{position.Segment(1, 3)}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, stored []byte) {
		var decoded, decodedAgain kvclient.Checkpoint
		if json.Unmarshal(stored, &decoded) != nil {
			return
		}
		if encoded, err := json.Marshal(decoded); err == nil {
			require.NoError(t, json.Unmarshal(encoded, &decodedAgain))
			require.Equal(t, decoded.Unread, decodedAgain.Unread)
		}
	})
}

func TestWorkerReadsOtherIntervalsWhileOneIsUnavailable(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		expected, c := m.loadKeys("key", 2000), m.newClient(t)
		unavailable, recoveryTime := position.Segment(3, 8), time.Now().Add(10*time.Second)
		var lateRequestCount atomic.Int32
		interceptAll(m, func(_ context.Context, _ uint64, request *pb.PageRequest) error {
			from, _ := position.Decode(request.From)
			if unavailable.Contains(from) && time.Now().Before(recoveryTime) {
				return errUnavailable
			}
			if !unavailable.Contains(from) && time.Until(recoveryTime) < 8*time.Second {
				lateRequestCount.Add(1)
			}
			return nil
		})
		requireSameKeys(t, expected, scanKeysInParallel(t, c, kvclient.ParallelOptions{Workers: 1}))
		require.Zero(t, lateRequestCount.Load(), "available intervals waited for the unavailable one")
	})
}

func TestMaxRateLimitsWholeJob(t *testing.T) {
	for _, workerCount := range []int{0, 1, 4, 200} {
		runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
			const recordCount, maxRate = 1000, 50
			m.loadKeys("key", recordCount)
			var deliveredCount atomic.Int64
			c, startTime := m.newClient(t), time.Now()
			require.NoError(t, c.ScanParallel(t.Context(), kvclient.ParallelOptions{Workers: workerCount, MaxRate: maxRate},
				func(_ context.Context, p *kvclient.Page) error {
					assert.LessOrEqual(t, float64(deliveredCount.Add(int64(len(p.Records)))), maxRate*(time.Since(startTime).Seconds()+1))
					return nil
				}))
			require.EqualValues(t, recordCount, deliveredCount.Load())
			require.LessOrEqual(t, time.Since(startTime).Seconds(), 1.01*recordCount/maxRate)
		})
	}
}

func TestSimultaneousJobsStartOnManyNodes(t *testing.T) {
	const nodeCount, jobCount = 50, 100
	runWithMockCluster(t, nodeCount, 2000, func(t *testing.T, m *mockCluster) {
		c := m.newClient(t)
		ctx, cancel := context.WithTimeout(t.Context(), mockLatency/2)
		defer cancel()
		runConcurrently(jobCount, func(int) {
			assert.ErrorIs(t, c.ScanParallel(ctx, kvclient.ParallelOptions{Workers: 4}, nil), context.DeadlineExceeded)
		})
		requestCounts := m.getRequestCounts()
		require.Greater(t, len(requestCounts), nodeCount*9/10)
		for nodeID, count := range requestCounts {
			require.Less(t, count, 4*4*jobCount/nodeCount, "node %d", nodeID)
		}
	})
}

func TestCancelledScanNeverSucceeds(t *testing.T) {
	runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
		m.loadKeys("key", 2000)
		ctx, cancel := context.WithCancel(t.Context())
		err := m.newClient(t).ScanParallel(ctx, kvclient.ParallelOptions{}, func(context.Context, *kvclient.Page) error { cancel(); return nil })
		require.ErrorIs(t, err, context.Canceled)
	})
}

// A client that abandons a slow attempt and starts again never finishes here.
func TestScanOfSaturatedClusterProgresses(t *testing.T) {
	for name, slowDown := range map[string]func(*mockCluster){
		"header after 15 s": func(m *mockCluster) {
			interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.PageRequest) error { return sleep(ctx, 15*time.Second) })
		},
		"slow leader and failing followers": func(m *mockCluster) {
			interceptAll(m, func(ctx context.Context, nodeID uint64, _ *pb.PageRequest) error {
				if nodeID != 1 {
					return errUnavailable
				}
				return sleep(ctx, 5*time.Second)
			})
		},
		"body over a minute": func(m *mockCluster) {
			m.sendPage = func(conn *wire.Conn, request *pb.PageRequest, header *pb.PageHeader, body []byte) error {
				header.Checksum = header.ComputeChecksum(request, page.GetBodyChecksum(body))
				err := conn.WriteMessage(header)
				for chunk := range slices.Chunk(body, len(body)/20) {
					if err == nil {
						time.Sleep(3 * time.Second)
						_, err = conn.Write(chunk)
					}
				}
				return err
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
				expected := m.loadKeys("key", 3*mockPageRecords)
				slowDown(m)
				requireSameKeys(t, expected, scanKeysInParallel(t, m.newClient(t), kvclient.ParallelOptions{}))
			})
		})
	}
}

func TestScanReadsEveryAvailableIntervalBesideTwoFailedNodes(t *testing.T) {
	const partitionCount = 600
	for faultName, fail := range map[string]func(*mockCluster, uint64){
		"crashed": func(m *mockCluster, nodeID uint64) { m.hosts[nodeID].Kill() },
		"silent":  func(m *mockCluster, nodeID uint64) { m.hosts[nodeID].SetPaused(true) },
	} {
		for _, workerCount := range []int{0, 1, 2} {
			t.Run(fmt.Sprint(faultName, "/", workerCount), func(t *testing.T) {
				runWithMockCluster(t, 6, partitionCount, func(t *testing.T, m *mockCluster) {
					unread := position.NewSet()
					for _, route := range m.routes.FindRoutes(position.All()) {
						if route.Partition.FindMemberOnNode(4) == nil || route.Partition.FindMemberOnNode(5) == nil {
							unread.Add(route.Partition.Interval())
						}
					}
					available, c := unread.Clone(), m.newClient(t)
					var hasFailed atomic.Bool
					interceptAll(m, func(_ context.Context, _ uint64, request *pb.PageRequest) error {
						if from, _ := position.Decode(request.From); hasFailed.Load() && !available.Contains(from) {
							return errUnavailable
						}
						return nil
					})
					scanKeysInParallel(t, c, kvclient.ParallelOptions{}) // A silent node is slower to notice on an open connection.
					hasFailed.Store(true)
					fail(m, 4)
					fail(m, 5)
					var mu sync.Mutex
					err := c.ScanParallel(t.Context(), kvclient.ParallelOptions{Workers: workerCount}, func(_ context.Context, p *kvclient.Page) error {
						mu.Lock()
						defer mu.Unlock()
						unread.Remove(p.Interval)
						return nil
					})
					require.ErrorIs(t, err, kvclient.ErrUnavailable)
					require.Zero(t, unread.Len(), "available intervals are unread")
				})
			})
		}
	}
}

func TestMaxRateAllowsOneSecondOfBurstAfterASlowHandler(t *testing.T) {
	for _, workerCount := range []int{0, 1, 4} {
		runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
			const maxRate = 40
			m.loadKeys("key", 4000)
			c, resumeTime := m.newClient(t), time.Now().Add(5*time.Second)
			var burstCount atomic.Int64
			require.NoError(t, c.ScanParallel(t.Context(), kvclient.ParallelOptions{Workers: workerCount, MaxRate: maxRate},
				func(_ context.Context, p *kvclient.Page) error {
					if elapsed := time.Since(resumeTime); elapsed < 0 {
						time.Sleep(-elapsed)
					} else if elapsed < time.Second/maxRate {
						burstCount.Add(int64(len(p.Records)))
					}
					return nil
				}))
			require.LessOrEqual(t, burstCount.Load(), int64(maxRate), "%d workers", workerCount)
		})
	}
}

func TestEarlierDisconnectionDelaysNoScan(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		calls := listCalls(t.Context(), m.newClient(t))
		m.close()
		require.ErrorIs(t, calls["Get"](), kvclient.ErrUnavailable)
		for nodeID := range m.servers {
			m.startNode(mockClusterID, nodeID)
		}
		time.Sleep(time.Minute)
		startTime := time.Now()
		require.NoError(t, calls["ScanParallel"]())
		require.Less(t, time.Since(startTime), 250*time.Millisecond)
	})
}
