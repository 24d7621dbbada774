package transport_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/goleak"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/transport"
	"github.com/telwick/telwick/test/knownissue"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type testNode struct {
	*transport.Transport
	host                       *simnet.Host
	envelopes                  chan transport.Envelope
	callCount, disconnectCount atomic.Int64
	answeredPingTime           atomic.Pointer[time.Time]
}

func (n *testNode) HandleEnvelopes(_ uint64, envelopes []transport.Envelope) {
	n.callCount.Add(1)
	for _, e := range envelopes {
		n.envelopes <- e
	}
}

func (n *testNode) HandleDisconnect(uint64) { n.disconnectCount.Add(1) }

func startNode(t testing.TB, network wire.Network, address string, nodeID uint64, addresses *sync.Map) *testNode {
	listener, err := network.Listen(address)
	require.NoError(t, err)
	addresses.Store(nodeID, listener.Addr().String())
	getIdentity := func() *pb.Identity { return &pb.Identity{ClusterId: "test", NodeId: nodeID} }
	server := wire.NewServer(wire.ServerConfig{Identity: getIdentity})
	n := &testNode{envelopes: make(chan transport.Envelope, 10_000)}
	n.Transport = transport.New(transport.Config{
		Dialer:      &wire.Dialer{Network: network, Identity: getIdentity},
		Handler:     n,
		ObservePong: func(pingTime time.Time) { n.answeredPingTime.Store(&pingTime) },
		FindAddress: func(nodeID uint64) (string, bool) {
			value, ok := addresses.Load(nodeID)
			return fmt.Sprint(value), ok
		},
	})
	n.Register(server)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	t.Cleanup(n.Close)
	return n
}

// simulation holds the nodes 1 and 2, on the hosts n1 and n2.
type simulation struct {
	*simnet.Network
	addresses     sync.Map
	first, second *testNode
}

func (s *simulation) startNode(t *testing.T, nodeID uint64) *testNode {
	name := fmt.Sprintf("n%d", nodeID)
	host := s.StartHost(name)
	n := startNode(t, host, name+":1", nodeID, &s.addresses)
	n.host = host
	return n
}

// flushFor sends heartbeats from the first node.
func (s *simulation) flushFor(duration time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		s.first.Flush(2)
	}
}

func runSimulation(t *testing.T, test func(*testing.T, *simulation)) {
	synctest.Test(t, func(t *testing.T) {
		s := &simulation{Network: simnet.New(1)}
		s.SetConditions(simnet.Conditions{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
		s.first, s.second = s.startNode(t, 1), s.startNode(t, 2)
		test(t, s)
	})
}

func newAppend(partitionID, index uint64, size int) transport.Envelope {
	entry := &raftpb.Entry{Index: &index, Data: bytes.Repeat([]byte{byte(index)}, size)}
	return transport.Envelope{PartitionID: partitionID, Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Entries: []*raftpb.Entry{entry}}}
}

func TestEnvelopesOfAPartitionKeepTheirOrderOverTCP(t *testing.T) {
	var addresses sync.Map
	nodes := []*testNode{startNode(t, wire.TCP{}, "127.0.0.1:0", 1, &addresses), startNode(t, wire.TCP{}, "127.0.0.1:0", 2, &addresses)}
	random := rand.New(rand.NewPCG(1, 1))
	for range 20 {
		expected := [2]map[uint64][]transport.Envelope{{}, {}}
		const envelopeCount = 100
		for index := range uint64(envelopeCount) {
			for from, n := range nodes {
				e := newAppend(random.Uint64N(5), index, random.IntN(1<<random.IntN(21)))
				expected[1-from][e.PartitionID] = append(expected[1-from][e.PartitionID], e)
				require.True(t, n.Send(uint64(2-from), e))
				if index%3 == 0 {
					n.Flush(uint64(2 - from))
				}
			}
		}
		for to, n := range nodes {
			for range envelopeCount {
				actual := <-n.envelopes
				entry := expected[to][actual.PartitionID][0].Raft.Entries[0]
				expected[to][actual.PartitionID] = expected[to][actual.PartitionID][1:]
				require.Equal(t, entry.GetIndex(), actual.Raft.Entries[0].GetIndex())
				require.True(t, bytes.Equal(entry.Data, actual.Raft.Entries[0].Data))
			}
		}
	}
	require.Zero(t, nodes[0].disconnectCount.Load()+nodes[1].disconnectCount.Load())
}

func TestSmallEnvelopePassesLargeOnesOfAnotherPartition(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.flushFor(time.Second)
		require.True(t, s.first.Send(2, newAppend(1, 1, 1<<20)))
		require.True(t, s.first.Send(2, newAppend(1, 2, 10)))
		s.first.Flush(2)
		synctest.Wait()
		require.True(t, s.first.Send(2, newAppend(2, 3, 10)))
		s.first.Flush(2)
		for _, expected := range []uint64{3, 1, 2} {
			require.Equal(t, expected, (<-s.second.envelopes).Raft.Entries[0].GetIndex())
		}
	})
}

func TestBacklogOfSmallEnvelopesCrossesASlowLinkInOrder(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.flushFor(time.Second)
		s.LimitLink("n1", "n2", simnet.LinkLimits{BytesPerSecond: 250_000})
		const smallCount = 200
		for index := range uint64(smallCount) {
			require.True(t, s.first.Send(2, newAppend(index, index, 20_000)))
		}
		require.True(t, s.first.Send(2, newAppend(smallCount-1, smallCount, 40_000)))
		for range 20 {
			s.second.Flush(1)
			s.flushFor(time.Second)
			require.NotEmpty(t, s.second.envelopes, "the first envelopes do not wait for the last")
		}
		require.Zero(t, s.first.disconnectCount.Load()+s.second.disconnectCount.Load())
		require.Len(t, s.second.envelopes, smallCount+1)
		for index := range uint64(smallCount + 1) {
			require.Equal(t, index, (<-s.second.envelopes).Raft.Entries[0].GetIndex())
		}
	})
}

// sendBacklog queues envelopeCount large envelopes on a link of bytesPerSecond, and returns the disconnects of the next 30 s.
func (s *simulation) sendBacklog(t *testing.T, envelopeCount uint64, bytesPerSecond int) (disconnectCount int64) {
	s.flushFor(time.Second)
	s.LimitLink("n1", "n2", simnet.LinkLimits{BytesPerSecond: bytesPerSecond})
	for index := range envelopeCount {
		require.True(t, s.first.Send(2, newAppend(index, index, 20_000)))
	}
	for range 100 {
		s.second.Flush(1)
		s.flushFor(300 * time.Millisecond)
	}
	return s.first.disconnectCount.Load() + s.second.disconnectCount.Load()
}

func TestConnectionSurvivesALinkThatNeedsSecondsForItsSocketBuffer(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		require.Zero(t, s.sendBacklog(t, 50, 50_000))
		require.Len(t, s.second.envelopes, 50)
	})
}

func TestConnectionSurvivesASmallShareOfASlowLink(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		var violation error
		if disconnectCount := s.sendBacklog(t, 5, 4000); disconnectCount > 0 {
			violation = fmt.Errorf("%d disconnects while bytes arrive", disconnectCount)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestConnectionThatCarriesBytesInOneDirectionOnlyEnds(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.flushFor(time.Second)
		s.Block("n2", "n1")
		// A ping leaves within 1 s, and times out after 3 s.
		for index := range uint64(42) {
			s.first.Send(2, newAppend(index, index, 20_000))
			s.second.Flush(1)
			s.flushFor(100 * time.Millisecond)
		}
		require.Positive(t, s.first.disconnectCount.Load())
		require.Positive(t, s.second.disconnectCount.Load())
	})
}

func TestBothDirectionsShareAConnectionThatClosesWhenIdle(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.addresses.Delete(uint64(1))
		s.flushFor(5 * time.Second)
		require.InDelta(t, 500, s.second.callCount.Load(), 2, "heartbeats")
		require.True(t, s.second.Send(1, transport.Envelope{Control: []byte("answer")}))
		s.second.Flush(1)
		require.Equal(t, "answer", string((<-s.first.envelopes).Control))
		require.Equal(t, 1, s.CountConnections("n1"))
		require.Zero(t, s.first.disconnectCount.Load())

		time.Sleep(2 * time.Minute)
		require.Zero(t, s.CountConnections("n1")+s.CountConnections("n2"))
	})
}

// If two dials overlap, both nodes can choose the same connection, and the other one times out.
func TestEndOfAnUnusedConnectionIsNotADisconnect(t *testing.T) {
	for offset := time.Duration(0); offset < 4*time.Millisecond; offset += time.Millisecond / 2 {
		runSimulation(t, func(t *testing.T, s *simulation) {
			for range 90 {
				s.first.Flush(2)
				time.Sleep(offset)
				s.second.Flush(1)
				time.Sleep(time.Second)
			}
			require.Zero(t, s.first.disconnectCount.Load()+s.second.disconnectCount.Load(), "offset %v", offset)
		})
	}
}

func TestCrashIsReportedAtOnceAndRedialsBackOff(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		s.flushFor(time.Second)
		s.second.host.Kill()
		time.Sleep(3 * time.Millisecond)
		require.EqualValues(t, 1, s.first.disconnectCount.Load())

		s.flushFor(10 * time.Second)
		require.InDelta(t, 40, s.first.disconnectCount.Load(), 15, "failed dials")
		s.second = s.startNode(t, 2)
		s.flushFor(500 * time.Millisecond)
		require.Positive(t, s.second.callCount.Load())
	})
}

func TestHalfDeadConnectionIsReplaced(t *testing.T) {
	for _, link := range [][2]string{{"n1", "n2"}, {"n2", "n1"}} {
		runSimulation(t, func(t *testing.T, s *simulation) {
			s.flushFor(time.Second)
			s.Block(link[0], link[1])
			s.flushFor(4100 * time.Millisecond)
			require.EqualValues(t, 1, s.first.disconnectCount.Load())
			s.Heal()
			s.flushFor(time.Second)
			require.True(t, s.first.Send(2, newAppend(1, 1, 1)))
			s.flushFor(20 * time.Millisecond)
			require.Len(t, s.second.envelopes, 1)
		})
	}
}

// Nodes that dial each other at once may send on different connections. If one of these is cut, only one node falls silent.
func TestDeadConnectionBesideAWorkingOneIsReplacedEarly(t *testing.T) {
	for _, blockedAddress := range []string{"n1:1", "n2:1"} {
		runSimulation(t, func(t *testing.T, s *simulation) {
			flushBoth := func(duration time.Duration) {
				for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
					s.first.Flush(2)
					s.second.Flush(1)
				}
			}
			flushBoth(time.Second)
			s.BlockPort(blockedAddress)
			defer s.Heal()
			flushBoth(2500 * time.Millisecond)
			require.True(t, s.first.Send(2, newAppend(1, 1, 10)))
			require.True(t, s.second.Send(1, newAppend(1, 1, 10)))
			flushBoth(100 * time.Millisecond)
			require.Len(t, s.first.envelopes, 1)
			require.Len(t, s.second.envelopes, 1)
		})
	}
}

func TestQueueIsBounded(t *testing.T) {
	runSimulation(t, func(t *testing.T, s *simulation) {
		fill := func(partitionID uint64, size int) (total int) {
			for s.first.Send(2, newAppend(partitionID, 1, size)) {
				total += size
			}
			return total
		}
		require.InDelta(t, 24<<20, fill(1, 1<<20), 1<<20)
		require.InDelta(t, 8<<20, fill(2, 1<<10), 1<<20, "large envelopes leave room for small ones")
	})
}

// BenchmarkRoundTrip times a 1 KB append and its response, both nodes in this process.
func BenchmarkRoundTrip(b *testing.B) {
	var addresses sync.Map
	leader, follower := startNode(b, wire.TCP{}, "127.0.0.1:0", 1, &addresses), startNode(b, wire.TCP{}, "127.0.0.1:0", 2, &addresses)
	request, response := newAppend(1, 1, 1000), transport.Envelope{Raft: &raftpb.Message{Type: raftpb.MsgAppResp.Enum()}}
	b.ReportAllocs()
	for b.Loop() {
		leader.Send(2, request)
		leader.Flush(2)
		<-follower.envelopes
		follower.Send(1, response)
		follower.Flush(1)
		<-leader.envelopes
	}
}
