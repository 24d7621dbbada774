package kvclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// scanWithLocalHeads scans 200 records in pages of one, whose heads are local and always new. Node 3 answers
// no query. The other nodes answer queries with a shared head where hasSharedHead reports true.
func scanWithLocalHeads(t *testing.T, m *mockCluster, hasSharedHead func(position.Position) bool, afterPage func(*client.Page)) {
	m.loadKeys("key", 200)
	var headVersion atomic.Uint64
	var isPageRequest atomic.Bool
	m.intercept = func(_ context.Context, nodeID uint64, request proto.Message) error {
		_, isPage := request.(*pb.PageRequest)
		isPageRequest.Store(isPage)
		if _, isQuery := request.(*pb.GetRequest); isQuery && nodeID == 3 {
			return errUnavailable
		}
		return nil
	}
	m.editWatermark = func(w *pb.Watermark) *pb.Watermark {
		start, _ := position.Decode(w.Start)
		w.HeadBranchId, w.HeadVersion = 1, headVersion.Add(1)
		if hasSharedHead(start) && !isPageRequest.Load() {
			w.HeadBranchId, w.IsHeadShared = 2, true
		}
		return w
	}
	options := client.ParallelOptions{ScanOptions: client.ScanOptions{PageRecords: 1}, Workers: 1}
	require.NoError(t, m.newPublicClient(t).ScanParallel(t.Context(), options, func(_ context.Context, page *client.Page) error {
		afterPage(page)
		return nil
	}))
}

func TestDownNodeDoesNotDelayEveryPageOfPartitionsWithoutASharedHead(t *testing.T) {
	for _, partitionCount := range []uint64{1, 50} {
		runWithMockCluster(t, 3, partitionCount, func(t *testing.T, m *mockCluster) {
			startTime := time.Now()
			scanWithLocalHeads(t, m, func(position.Position) bool { return false }, func(*client.Page) {})
			require.Less(t, time.Since(startTime), 5*time.Second, "virtual time")
		})
	}
}

func TestParallelScanFetchesASharedHeadForEveryPageOfAPartitionThatHasOne(t *testing.T) {
	runWithMockCluster(t, 3, 3, func(t *testing.T, m *mockCluster) {
		upgraded := position.Segment(1, 3)
		var sharedReplyCount atomic.Int32
		var pageCount int32
		scanWithLocalHeads(t, m, func(start position.Position) bool {
			if upgraded.Contains(start) {
				sharedReplyCount.Add(1)
			}
			return upgraded.Contains(start)
		}, func(page *client.Page) {
			if upgraded.Overlaps(page.Interval) {
				pageCount++
			}
		})
		require.NotZero(t, pageCount)
		require.GreaterOrEqual(t, sharedReplyCount.Load(), 2*pageCount, "one page and one query each")
	})
}

func TestParallelScanFetchesASharedHeadAfterAnUpgradeDuringIt(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		upgradeTime := time.Now().Add(5 * time.Second)
		var checkpoint *client.Checkpoint
		m.verifyHead = func(*pb.Descriptor, uint64) pb.HeadVerdict { return pb.HeadVerdict_HEAD_VERDICT_LOST }
		scanWithLocalHeads(t, m, func(position.Position) bool { return time.Now().After(upgradeTime) }, func(page *client.Page) {
			time.Sleep(100 * time.Millisecond)
			checkpoint = page.Checkpoint()
		})
		require.Equal(t, []position.Interval{position.All()}, findRollbacks(t, m.newPublicClient(t), checkpoint))
	})
}
