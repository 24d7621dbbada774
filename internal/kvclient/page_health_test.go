package kvclient_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/server/pageserver"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// pageNode is the real page server and scheduler over the records of a mock cluster.
type pageNode struct {
	// barrierTime and buildTime are in nanoseconds. Only builds wait for each other.
	barrierTime, buildTime  atomic.Int64
	requestCount, pageCount atomic.Int64
	// onRequest is set before the first request.
	onRequest func(from position.Position)
}

type pageNodeReader struct {
	cluster *mockCluster
	node    *pageNode
	owner   *pb.Descriptor
}

func (r pageNodeReader) ReadPage(interval position.Interval, options storage.PageOptions) (*page.Body, position.Position, []*pb.Route, error) {
	time.Sleep(time.Duration(r.node.buildTime.Load()))
	r.node.pageCount.Add(1)
	body, next := r.cluster.buildBody(interval.Intersect(r.owner.Interval()), &pb.PageRequest{Prefix: options.Prefix, MaxRecords: uint32(options.MaxRecords)})
	return body, next, nil, nil
}

func (pageNodeReader) ReadChanges(position.Interval, storage.PageOptions, *pb.ChangeRequest) (*page.Body, page.Deletions, position.Position, []*pb.Route, error) {
	return nil, page.Deletions{}, position.Position{}, nil, errors.ErrUnsupported
}

func (r pageNodeReader) GetWatermark() *pb.Watermark {
	return &pb.Watermark{Start: r.owner.Start, End: r.owner.End, NextVersion: 2, Uptime: int64(time.Hour)}
}

func (pageNodeReader) AddHead(w *pb.Watermark) *pb.Watermark { return w }

func (pageNodeReader) GetHolds() *hold.Table { return nil }

func (pageNodeReader) Continues(*pb.ChangeRequest) bool { return false }

// startPageNodes returns the nodes by ID.
func (m *mockCluster) startPageNodes(t *testing.T, barrierTime, buildTime time.Duration) map[uint64]*pageNode {
	nodes := map[uint64]*pageNode{}
	for nodeID, server := range m.servers {
		node, scheduler := &pageNode{onRequest: func(position.Position) {}}, admission.New(admission.Config{WorkerCount: 1})
		t.Cleanup(scheduler.Close)
		node.barrierTime.Store(int64(barrierTime))
		node.buildTime.Store(int64(buildTime))
		nodes[nodeID] = node
		pageserver.Register(server, pageserver.Config{
			ClusterID: mockClusterID, Scheduler: scheduler, ListCachedIntervals: func() []position.Interval { return nil },
			Source: func(ctx context.Context, from position.Position) (pageserver.Reader, error) {
				node.requestCount.Add(1)
				node.onRequest(from)
				return pageNodeReader{m, node, m.routes.Locate(from).Partition}, sleep(ctx, time.Duration(node.barrierTime.Load()))
			},
		})
	}
	return nodes
}

// runJobs scans pages of one record for duration, and returns the mean count of requests for each page.
func (m *mockCluster) runJobs(t *testing.T, jobCount, workerCount int, duration time.Duration) float64 {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var requestCount, pageCount atomic.Uint64
	runConcurrently(jobCount, func(int) {
		c, options := m.newClient(t), kvclient.ParallelOptions{Workers: workerCount, ScanOptions: kvclient.ScanOptions{PageRecords: 1}}
		assert.ErrorIs(t, c.ScanParallel(ctx, options, func(context.Context, *kvclient.Page) error { return nil }), context.DeadlineExceeded)
		requestCount.Add(c.Stats().PageRequests)
		pageCount.Add(c.Stats().Pages)
	})
	return float64(requestCount.Load()) / float64(pageCount.Load())
}

func countPages(nodes map[uint64]*pageNode) (count int64) {
	for _, node := range nodes {
		count += node.pageCount.Load()
	}
	return count
}

func TestDefaultReadersKeepUpWithFixedOnesOnBusyNodes(t *testing.T) {
	pageCounts := map[int]int64{}
	for _, workerCount := range []int{0, kvclient.MaxAutomaticReaders} {
		runWithMockCluster(t, 45, 270, func(t *testing.T, m *mockCluster) {
			m.loadKeys("key", 20000)
			nodes := m.startPageNodes(t, 150*time.Millisecond, 110*time.Millisecond)
			m.runJobs(t, 4, workerCount, 10*time.Second)
			pageCounts[workerCount] = countPages(nodes)
		})
	}
	t.Logf("pages by worker count: %v", pageCounts)
	require.Greater(t, float64(pageCounts[0]), 0.75*float64(pageCounts[kvclient.MaxAutomaticReaders]))
}

func TestPagesOfASaturatedLeaderGoToIdleFollowers(t *testing.T) {
	const buildTime, duration = 100 * time.Millisecond, 2 * time.Minute
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.loadKeys("key", 5000)
		nodes := m.startPageNodes(t, 150*time.Millisecond, buildTime)
		m.runJobs(t, 10, 4, duration)
		t.Logf("%d pages", countPages(nodes))
		require.Greater(t, float64(countPages(nodes)), 2.4*float64(duration/buildTime), "three replicas can serve three times the leader's pages")
	})
}

func TestSaturatedClusterReadsEachPageOnceFromItsLeader(t *testing.T) {
	runWithMockCluster(t, 3, 30, func(t *testing.T, m *mockCluster) {
		m.loadKeys("key", 5000)
		var followerPageCount atomic.Int64
		nodes := m.startPageNodes(t, mockLatency, 25*time.Millisecond)
		for nodeID, node := range nodes {
			node.onRequest = func(from position.Position) {
				if m.routes.Locate(from).LeaderNodeId != nodeID {
					followerPageCount.Add(1)
				}
			}
		}
		const jobCount, workerCount = 20, 9
		requestsPerPage := m.runJobs(t, jobCount, workerCount, 30*time.Second)
		pageCount := float64(countPages(nodes))
		t.Logf("%.3f requests for each page, and %d of %.0f pages from followers", requestsPerPage, followerPageCount.Load(), pageCount)
		assert.Less(t, requestsPerPage, 1.02+jobCount*workerCount/pageCount)
		assert.Less(t, float64(followerPageCount.Load())/pageCount, 0.1)
	})
}

func TestPageFailsOverAsQuicklyAsAWrite(t *testing.T) {
	const leaderID = 1
	for name, injectFault := range map[string]func(*pageNode){
		"no barrier": func(leader *pageNode) { leader.barrierTime.Store(int64(time.Hour)) },
		"slow build": func(leader *pageNode) { leader.buildTime.Store(int64(900 * time.Millisecond)) },
	} {
		for _, prefix := range []string{"", "{tag}"} {
			t.Run(name+prefix, func(t *testing.T) {
				runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
					m.loadKeys("{tag}", 50)
					nodes, c := m.startPageNodes(t, mockLatency, mockLatency), m.newClient(t)
					timePage := func() time.Duration {
						startTime := time.Now()
						p, err := c.ReadPage(t.Context(), position.Start(), kvclient.ScanOptions{Prefix: []byte(prefix)})
						require.NoError(t, err)
						require.Len(t, p.Records, 50)
						return time.Since(startTime)
					}
					timePage()
					injectFault(nodes[leaderID])
					assert.Less(t, timePage(), 300*time.Millisecond)
					assert.Less(t, timePage(), 20*time.Millisecond)
					assert.EqualValues(t, 2, nodes[leaderID].requestCount.Load())
					time.Sleep(time.Second) // A slow build ends.
				})
			})
		}
	}
}

func TestListingOvertakesThePagesOfJobs(t *testing.T) {
	runWithMockCluster(t, 3, 30, func(t *testing.T, m *mockCluster) {
		const buildTime = 10 * time.Millisecond
		m.loadKeys("key", 5000)
		expected := m.loadKeys("{tag}", 50)
		m.startPageNodes(t, mockLatency, buildTime)
		runConcurrently(2, func(index int) {
			if index == 0 {
				m.runJobs(t, 40, 3, 4*time.Second)
				return
			}
			c := m.newClient(t)
			for i := range 20 {
				time.Sleep(150 * time.Millisecond)
				startTime, actual := time.Now(), []string{}
				for record, err := range c.Scan(t.Context(), kvclient.ScanOptions{Prefix: []byte("{tag}"), PageRecords: i % 2 * 50}) {
					assert.NoError(t, err)
					actual = append(actual, string(record.Key))
				}
				assert.Equal(t, expected, actual)
				assert.Less(t, time.Since(startTime), 2*buildTime)
			}
		})
	})
}

func TestPageThatHasArrivedIsNotRequestedAgainWhileItIsDecoded(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		m.sendPage = func(conn *wire.Conn, request *pb.PageRequest, header *pb.PageHeader, _ []byte) error {
			encoder, body := block.Encoder{Codec: block.CodecNone}, page.NewBody(0)
			defer body.Release()
			encoder.Add(position.HashKey([]byte("key")), []byte("key"), nil, 1)
			encodedBlock, _ := encoder.Finish(body.GetBlockBuffer(0))
			body.TryAppendBlocks(encodedBlock)
			body.Seal()
			encoded, err := body.Encode()
			header.BodySize = uint32(len(encoded))
			return errors.Join(err, writePage(conn, request, header, encoded))
		}
		c := m.newClient(t)
		p, err := c.ReadPage(t.Context(), position.Start(), kvclient.ScanOptions{Yield: func() { time.Sleep(3 * time.Second) }})
		require.NoError(t, err)
		require.Len(t, p.Records, 1)
		assert.EqualValues(t, 1, c.Stats().PageRequests)
		time.Sleep(3 * time.Second) // Any other attempt ends.
	})
}
