package kvclient_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// scanSlowly spends one second on each page, and then calls afterPage with its index.
func scanSlowly(t *testing.T, c *client.Client, afterPage func(index int)) (keys []string, end position.Position, err error) {
	index := 0
	for page, err := range c.ScanPages(t.Context(), client.ScanOptions{PageRecords: 10}) {
		if err != nil {
			return keys, end, err
		}
		for _, record := range page.Records {
			keys = append(keys, string(record.Key))
		}
		time.Sleep(time.Second)
		afterPage(index)
		end, index = page.Interval.End, index+1
	}
	return keys, end, nil
}

func TestScanInOrderReportsALossInAnUnreadInterval(t *testing.T) {
	for _, isRecovery := range []bool{true, false} {
		for _, lost := range []position.Interval{position.Segment(0, 8), position.Segment(7, 8)} {
			runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
				m.loadKeys("key", 400)
				restoreDisks := m.enableHistories(lost)
				_, end, err := scanSlowly(t, m.newPublicClient(t), func(index int) {
					if index == 0 && isRecovery {
						m.recoverPartition(lost.Start)
					} else if index == 0 {
						restoreDisks()
					}
				})
				require.ErrorIs(t, err, client.ErrRolledBack)
				require.False(t, client.IsRetryable(err))
				require.True(t, lost.Contains(end), "the scan ended at %v, outside %v", end, lost)
			})
		}
	}
}

func TestScanInOrderReportsARestoreOfAPartitionThatWasSilentAtItsStart(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		m.loadKeys("key", 400)
		restoreDisks, startTime := m.enableHistories(position.Segment(7, 8)), time.Now()
		m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
			if _, isQuery := request.(*pb.GetRequest); isQuery && time.Since(startTime) < 5*time.Second {
				return errUnavailable
			}
			return nil
		}
		_, _, err := scanSlowly(t, m.newPublicClient(t), func(index int) {
			if index == 20 {
				restoreDisks()
			}
		})
		require.ErrorIs(t, err, client.ErrRolledBack)
	})
}

func TestScanInOrderReportsARecoveryJustAfterItsFirstPage(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		m.loadKeys("key", 400)
		m.enableHistories(position.Interval{})
		violation := errors.New("the scan ended without an error after a recovery of an unread partition")
		recoverOnce := sync.OnceFunc(func() { m.recoverPartition(position.Segment(7, 8).Start) })
		for _, err := range m.newPublicClient(t).ScanPages(t.Context(), client.ScanOptions{PageRecords: 10}) {
			if err != nil {
				require.ErrorIs(t, err, client.ErrRolledBack)
				violation = nil
			}
			recoverOnce()
		}
		require.NoError(t, violation)
	})
}

func TestScanInOrderIgnoresAKnownRecoveryOnANewReplica(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		m.recoverPartition(position.Segment(7, 8).Start)
		m.publishRoutes()
		m.splitPartition(position.Segment(15, 16).Start, 1, 2, 3)
		_, _, err := scanSlowly(t, m.newPublicClient(t), func(int) {})
		require.NoError(t, err)
	})
}

// scanAcrossEarlyRestart stops the cluster for 10 s after the first page. The writes of lost do not survive that.
func scanAcrossEarlyRestart(t *testing.T, lost position.Interval) (err error) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		restoreDisks, startTime := m.enableHistories(lost), time.Now()
		var requestCount atomic.Int32
		m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
			if _, isLookup := request.(*pb.DirectoryRequest); !isLookup && requestCount.Add(1) > 1 && time.Since(startTime) < 10*time.Second {
				return errUnavailable
			}
			return nil
		}
		time.AfterFunc(5*time.Second, restoreDisks)
		_, _, err = scanSlowly(t, m.newPublicClient(t), func(int) {})
	})
	return err
}

func TestScanInOrderReportsARestoreJustAfterItsFirstPage(t *testing.T) {
	require.NoError(t, scanAcrossEarlyRestart(t, position.Interval{}))
	require.ErrorIs(t, scanAcrossEarlyRestart(t, position.All()), client.ErrRolledBack)
}

func TestScanReportsARestoreThatAffectsOnlyPartitionsThatHadNotAnswered(t *testing.T) {
	require.ErrorIs(t, scanAcrossEarlyRestart(t, position.Segment(7, 8)), client.ErrRolledBack)
}

func TestScanInOrderReportsTheRecoveryOfAPartitionThatItWaitsFor(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
			if _, isLookup := request.(*pb.DirectoryRequest); !isLookup && m.routes.Locate(position.Start()).Partition.RecoveryEpoch == 0 {
				return errUnavailable
			}
			return nil
		}
		time.AfterFunc(10*time.Second, func() { m.recoverPartition(position.Start()) })
		_, _, err := scanSlowly(t, m.newPublicClient(t), func(int) {})
		require.ErrorIs(t, err, client.ErrRolledBack)
	})
}

func TestScanInOrderSucceedsUnlessUnreadRecordsAreLostDuringIt(t *testing.T) {
	runWithMockCluster(t, 6, 4, func(t *testing.T, m *mockCluster) {
		expected, startBranch, c := m.loadKeys("key", 400), m.enableHistories(position.Interval{}), m.newPublicClient(t)
		_, err := c.ReadPage(t.Context(), position.Start(), client.ScanOptions{})
		require.NoError(t, err)
		m.recoverPartition(position.Start()) // The cached routes lack both recoveries.
		m.recoverPartition(position.Segment(3, 4).Start)
		keys, _, err := scanSlowly(t, c, func(index int) {
			unread := getPosition(expected[min(10*index+35, len(expected)-1)])
			switch {
			case index >= 30:
				m.recoverPartition(position.Start())
			case index%3 == 0:
				m.splitPartition(unread, 4, 5, 6)
			case index%3 == 1:
				m.movePartition(unread, 3, 4, 5)
			default:
				startBranch()
			}
		})
		require.NoError(t, err)
		require.Equal(t, expected, keys)
	})
}

func TestShortScanQueriesNoOtherPartition(t *testing.T) {
	for name, test := range map[string]struct {
		prefix                    string
		pageDelay, processingTime time.Duration
	}{
		"whole order":              {},
		"whole order, late page":   {pageDelay: 900 * time.Millisecond},
		"one tag, slow processing": {prefix: "{tag}", processingTime: time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMockCluster(t, 3, 50, func(t *testing.T, m *mockCluster) {
				m.loadKeys("{tag}", 100)
				first := m.routes.Locate(position.OfPrefix([]byte(test.prefix)).Start).Partition.Interval()
				var queryCount atomic.Int32
				m.intercept = func(ctx context.Context, _ uint64, request proto.Message) error {
					switch request := request.(type) {
					case *pb.GetRequest:
						if p, _ := position.Decode(request.WatermarkPosition); !first.Contains(p) {
							queryCount.Add(1)
						}
					case *pb.PageRequest:
						return sleep(ctx, test.pageDelay)
					}
					return nil
				}
				for _, err := range m.newPublicClient(t).ScanPages(t.Context(), client.ScanOptions{Prefix: []byte(test.prefix), PageRecords: 10}) {
					require.NoError(t, err)
					time.Sleep(test.processingTime)
					break
				}
				time.Sleep(time.Minute)
				require.Zero(t, queryCount.Load())
			})
		})
	}
}

func TestScanInOrderBacksOffIfTheClusterStopsAfterItsFirstPage(t *testing.T) {
	runWithMockCluster(t, 3, 50, func(t *testing.T, m *mockCluster) {
		var requestCount, lateRequestCount atomic.Int32
		startTime := time.Now()
		m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
			if _, isLookup := request.(*pb.DirectoryRequest); isLookup || requestCount.Add(1) == 1 {
				return nil
			}
			if time.Since(startTime) > 5*time.Second {
				lateRequestCount.Add(1)
			}
			return errUnavailable
		}
		_, _, err := scanSlowly(t, m.newPublicClient(t), func(int) {})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.LessOrEqual(t, float64(lateRequestCount.Load())/(time.Since(startTime).Seconds()-5), 5.0)
	})
}

func TestScanInOrderReportsARecoveryOfAnotherPartitionBeforeItsFirstPage(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		m.enableOutages()(20 * time.Second)
		time.AfterFunc(4*time.Second, func() {
			m.recoverPartition(position.Segment(7, 8).Start)
			m.publishRoutes()
		})
		_, _, err := scanSlowly(t, m.newPublicClient(t), func(int) {})
		require.ErrorIs(t, err, client.ErrRolledBack)
	})
}

func TestParallelScanReportsARecoveryWhileItWaitsForInitialWatermarks(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		recovered := position.Segment(7, 8)
		m.enableOutages()(time.Second)
		time.AfterFunc(time.Second, func() { m.recoverPartition(recovered.Start) })
		c := m.newPublicClient(t)
		require.Equal(t, []position.Interval{recovered}, findRollbacks(t, c, resumeScan(t, c, nil, nil)))
	})
}

func (m *mockCluster) restoreDirectory(snapshot *pb.DirectoryUpdate) {
	m.routes.Replace(snapshot)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.published = snapshot
}

// enableOutages returns a function that makes every partition unavailable for a duration.
func (m *mockCluster) enableOutages() (startOutage func(time.Duration)) {
	var endTime atomic.Int64
	m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
		if _, isLookup := request.(*pb.DirectoryRequest); !isLookup && time.Now().UnixNano() < endTime.Load() {
			return errUnavailable
		}
		return nil
	}
	return func(duration time.Duration) { endTime.Store(time.Now().Add(duration).UnixNano()) }
}

func TestScanIgnoresARecoveryThatAnEarlierRestoreHasUndone(t *testing.T) {
	for _, isReloadRefused := range []bool{false, true} {
		runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) { scanAfterUndoneRecovery(t, m, isReloadRefused) })
	}
}

func scanAfterUndoneRecovery(t *testing.T, m *mockCluster, isReloadRefused bool) {
	startOutage, snapshot := m.enableOutages(), m.cloneDirectory()
	var refusesLookups atomic.Bool
	intercept := m.intercept
	m.intercept = func(ctx context.Context, nodeID uint64, request proto.Message) error {
		if _, isLookup := request.(*pb.DirectoryRequest); isLookup && refusesLookups.Load() {
			return errUnavailable
		}
		return intercept(ctx, nodeID, request)
	}
	m.recoverPartition(position.Start())
	m.recoverPartition(position.Segment(7, 8).Start)
	m.publishRoutes()
	c := m.newPublicClient(t)
	requireScan := func() {
		_, _, err := scanSlowly(t, c, func(int) {})
		require.NoError(t, err)
	}
	requireScan()
	m.restoreDirectory(snapshot)
	refusesLookups.Store(isReloadRefused)
	if isReloadRefused {
		requireScan()
	} else { // Only the reload shows that the recovery of the last partition is undone too.
		_, err := c.ReadPage(t.Context(), position.Start(), client.ScanOptions{})
		require.NoError(t, err)
	}
	startOutage(4 * time.Second)
	requireScan()
	startOutage(4 * time.Second)
	require.Empty(t, findRollbacks(t, c, resumeScan(t, c, nil, nil)))
}

func TestScanInOrderDoesNotWaitForTheFinishedLeftSideOfASplit(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		expected := m.loadKeys("key", 100)
		m.enableHistories(position.Interval{})
		rightStart := getPosition(expected[50])
		var isLeftFinished atomic.Bool
		m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
			switch request := request.(type) {
			case *pb.PageRequest:
				p, _ := position.Decode(request.From)
				isLeftFinished.Store(!p.Less(rightStart))
			case *pb.GetRequest:
				if p, _ := position.Decode(request.WatermarkPosition); p.Less(rightStart) && isLeftFinished.Load() {
					return errUnavailable
				}
			}
			return nil
		}
		keys, _, err := scanSlowly(t, m.newPublicClient(t), func(index int) {
			if index == 0 {
				m.splitPartition(rightStart, 1, 2, 3)
			}
		})
		require.NoError(t, err)
		require.Equal(t, expected, keys)
	})
}

func TestScanInOrderReportsARestoreThatLosesWritesOnlyInAnUnavailablePartition(t *testing.T) {
	require.ErrorIs(t, scanAcrossRestoreOfUnavailablePartition(t), client.ErrRolledBack)
}

// scanAcrossRestoreDuringOutage scans two partitions. Those in silent are unavailable until a restore after 10 s, which
// removes the records of the second one, and the latest writes in lost.
func scanAcrossRestoreDuringOutage(t *testing.T, silent, lost position.Interval) (err error) {
	runWithMockCluster(t, 3, 2, func(t *testing.T, m *mockCluster) {
		loadedKeys, restoreDisks := m.loadKeys("key", 10), m.enableHistories(lost)
		var isRestored atomic.Bool
		m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
			if isRestored.Load() {
				return nil
			}
			if p, isPresent := getRequestPosition(request); isPresent && silent.Contains(p) {
				return errUnavailable
			}
			return nil
		}
		time.AfterFunc(10*time.Second, func() {
			m.mu.Lock()
			for p := range m.records {
				if position.Segment(1, 2).Contains(p) {
					delete(m.records, p)
				}
			}
			m.mu.Unlock()
			restoreDisks()
			isRestored.Store(true)
		})
		var keys []string
		keys, _, err = scanSlowly(t, m.newPublicClient(t), func(int) {})
		require.Less(t, len(keys), len(loadedKeys))
	})
	return err
}

func TestScanReportsARestoreWhateverTheSnapshotsOfTheAvailablePartitions(t *testing.T) {
	silent := position.Segment(1, 2)
	require.ErrorIs(t, scanAcrossRestoreDuringOutage(t, silent, position.All()), client.ErrRolledBack)
	require.ErrorIs(t, scanAcrossRestoreDuringOutage(t, silent, silent), client.ErrRolledBack)
}

func TestScanReportsARestoreBeforeAnyPartitionOfItsRangeHasAnswered(t *testing.T) {
	require.ErrorIs(t, scanAcrossRestoreDuringOutage(t, position.All(), position.All()), client.ErrRolledBack)
}

// scanAcrossRestoreOfUnavailablePartition must need no write, which the read role, a read-only cluster and a lock refuse.
func scanAcrossRestoreOfUnavailablePartition(t *testing.T) (err error) {
	runWithMockCluster(t, 3, 2, func(t *testing.T, m *mockCluster) {
		m.loadKeys("key", 400)
		m.enableHistories(position.Interval{})
		var isRestored atomic.Bool
		m.intercept = func(_ context.Context, _ uint64, request proto.Message) error {
			if _, isWrite := request.(*pb.WriteRequest); isWrite {
				t.Error("the scan has sent a write")
			}
			if query, isQuery := request.(*pb.GetRequest); isQuery && !isRestored.Load() {
				if p, _ := position.Decode(query.WatermarkPosition); position.Segment(1, 2).Contains(p) {
					return errUnavailable
				}
			}
			return nil
		}
		_, _, err = scanSlowly(t, m.newPublicClient(t), func(index int) {
			if index == 10 {
				m.rebootNodes()
				isRestored.Store(true)
			}
		})
	})
	return err
}

func TestScanIgnoresARecoveryThatARestoreHasUndoneWhileItsClientWasIdle(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		startOutage, snapshot := m.enableOutages(), m.cloneDirectory()
		m.recoverPartition(position.Start())
		m.publishRoutes()
		c := m.newPublicClient(t)
		_, _, err := scanSlowly(t, c, func(int) {})
		require.NoError(t, err)
		m.restoreDirectory(snapshot)
		m.rebootNodes()
		time.Sleep(time.Second)
		startOutage(4 * time.Second)
		_, _, err = scanSlowly(t, c, func(int) {})
		require.NoError(t, err)
	})
}

func TestScanOfANewClientIgnoresAnOldRecoveryAfterAClusterStart(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		m.recoverPartition(position.Start())
		m.publishRoutes()
		m.recoveryTimes.Clear() // The replicas start after the scan.
		readyTime := time.Now().Add(4 * time.Second)
		m.intercept = func(ctx context.Context, _ uint64, _ proto.Message) error { return sleep(ctx, time.Until(readyTime)) }
		_, _, err := scanSlowly(t, m.newPublicClient(t), func(int) {})
		require.NoError(t, err)
	})
}

// getRequestPosition returns the position of a page request or a query.
func getRequestPosition(request proto.Message) (p position.Position, isPresent bool) {
	switch request := request.(type) {
	case *pb.PageRequest:
		p, _ = position.Decode(request.From)
	case *pb.GetRequest:
		p, _ = position.Decode(request.WatermarkPosition)
	default:
		return p, false
	}
	return p, true
}

// scanAcrossStaggeredRestart scans two partitions, of which silentIndex is unavailable until every node restarts
// after 10 s. The other, and the nodes that do not reboot, are then unavailable for startDelay. No head is lost.
func scanAcrossStaggeredRestart(t *testing.T, silentIndex uint64, startDelay time.Duration, rebootedIDs ...uint64) (err error) {
	runWithMockCluster(t, 3, 2, func(t *testing.T, m *mockCluster) {
		m.loadKeys("key", 10)
		startBranch, restartTime := m.enableHistories(position.Interval{}), time.Now().Add(10*time.Second)
		m.intercept = func(_ context.Context, nodeID uint64, request proto.Message) error {
			p, isPresent := getRequestPosition(request)
			isSilent, age := position.Segment(silentIndex, 2).Contains(p), time.Since(restartTime)
			isStarting := age >= 0 && age < startDelay
			if isPresent && ((isSilent && age <= 0) || (!isSilent && isStarting)) {
				return errUnavailable
			}
			if isStarting && !slices.Contains(rebootedIDs, nodeID) {
				return errUnavailable
			}
			return nil
		}
		time.AfterFunc(time.Until(restartTime), func() {
			startBranch()
			for _, nodeID := range rebootedIDs {
				m.rebootNodes(nodeID)
			}
		})
		_, _, err = scanSlowly(t, m.newPublicClient(t), func(int) {})
	})
	return err
}

// A reboot of every node and a restore of every disk give the same replies, so both must fail the scan.
func TestLateFirstAnswerNeedsOneNodeThatHasNotRebooted(t *testing.T) {
	for silentIndex := range uint64(2) {
		for _, startDelay := range []time.Duration{0, 15 * time.Second} {
			for _, rebootedIDs := range [][]uint64{{}, {1, 2}, {1, 3}, {2, 3}} {
				require.NoError(t, scanAcrossStaggeredRestart(t, silentIndex, startDelay, rebootedIDs...))
			}
			err := scanAcrossStaggeredRestart(t, silentIndex, startDelay, 1, 2, 3)
			require.ErrorIs(t, err, client.ErrRolledBack)
			require.ErrorContains(t, err, "after a reboot of the cluster")
		}
	}
}

func TestLateFirstAnswerIsUnavailableWhileOnlyASilentNodeMayBeAWitness(t *testing.T) {
	err := scanAcrossStaggeredRestart(t, 0, time.Hour, 1, 2)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "node 3")
}

func TestRebootOfEveryNodeIsNoRollbackOnceEveryPartitionHasAnswered(t *testing.T) {
	runWithMockCluster(t, 3, 8, func(t *testing.T, m *mockCluster) {
		expected, startBranch := m.loadKeys("key", 400), m.enableHistories(position.Interval{})
		keys, _, err := scanSlowly(t, m.newPublicClient(t), func(int) {
			startBranch()
			m.rebootNodes()
		})
		require.NoError(t, err)
		require.Equal(t, expected, keys)
	})
}
