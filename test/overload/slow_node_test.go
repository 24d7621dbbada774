package overload

import (
	"fmt"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// startBalanced returns three nodes that each lead two partitions, and a load of small puts.
func startBalanced(t *testing.T) (*virtualcluster.Cluster, *load) {
	c := virtualcluster.StartOfSize(t, 3, 6)
	c.Network.SetConditions(simnet.Conditions{MinDelay: 100 * time.Microsecond, MaxDelay: 200 * time.Microsecond})
	for _, node := range c.Nodes {
		node.Disk.SyncDelay.Store(int64(time.Millisecond))
	}
	c.WaitUntil("each node leads two partitions", func() bool { return countLeaderships(c) == [3]int{2, 2, 2} })
	l := &load{t: t, valueSize: 100, timeout: 2 * time.Second, clients: []putFunc{connectGo(c, 0)}}
	l.run(300, 3*time.Second)
	return c, l
}

func countLeaderships(c *virtualcluster.Cluster) (counts [3]int) {
	for _, partition := range c.ListDataPartitions() {
		if partition.Leader != 0 {
			counts[partition.Leader-1]++
		}
	}
	return counts
}

var electionsPattern = regexp.MustCompile(`(?m)^telwick_elections_won_total \d+$`)

// listElectionCounts returns the line of each node's metric, which also counts transfers.
func listElectionCounts(c *virtualcluster.Cluster) (lines []string) {
	for _, node := range c.Nodes {
		_, metrics := c.Send(node, http.MethodGet, "/metrics")
		require.Regexp(c, electionsPattern, metrics)
		lines = append(lines, electionsPattern.FindString(metrics))
	}
	return lines
}

func TestOneSlowDiskDoesNotSetTheTail(t *testing.T) {
	for syncDelay, maxP99 := range map[time.Duration]time.Duration{20 * time.Millisecond: 12 * time.Millisecond, 200 * time.Millisecond: 50 * time.Millisecond} {
		t.Run(syncDelay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, l := startBalanced(t)
				startTime := time.Now()
				c.Nodes[1].Disk.SyncDelay.Store(int64(syncDelay))
				l.run(300, 30*time.Second)
				results := l.listResults(startTime, time.Minute)
				requireAllSucceeded(t, results)
				t.Logf("the p99 is %v", computePercentile(results, 99))
				require.LessOrEqual(t, computePercentile(results, 99), maxP99)
				require.Equal(t, []string{"2 disk_slow"}, virtualcluster.ListProblems(c.GetStatusAfter(0)))
				require.Zero(t, countLeaderships(c)[1])

				c.Nodes[1].Disk.SyncDelay.Store(int64(time.Millisecond))
				c.WaitUntil("the node leads again", func() bool { return countLeaderships(c)[1] > 0 })
				require.Empty(t, c.GetStatusAfter(0).Problems)
			})
		})
	}
}

func TestLeadershipsStayUnlessOneDiskIsSlowForHalfASecond(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		syncDelays [3]time.Duration
		duration   time.Duration
	}{
		"brief stalls of one disk": {[3]time.Duration{50 * millisecond, millisecond, millisecond}, 150 * millisecond},
		"every disk at 20 ms":      {[3]time.Duration{20 * millisecond, 20 * millisecond, 20 * millisecond}, 2 * time.Second},
		"every disk at 200 ms":     {[3]time.Duration{200 * millisecond, 200 * millisecond, 200 * millisecond}, 2 * time.Second},
		"two disks at 20 ms":       {[3]time.Duration{20 * millisecond, 20 * millisecond, millisecond}, 2 * time.Second},
		"every disk near 10 ms":    {[3]time.Duration{12 * millisecond, 8 * millisecond, 7 * millisecond}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, l := startBalanced(t)
				expectedCounts := listElectionCounts(c)
				// The pauses vary the phase of the ticks, and the longer ones outlast each node's memory of the slowdown.
				for _, pause := range []time.Duration{1030 * millisecond, 6030 * millisecond, 11030 * millisecond} {
					for index, node := range c.Nodes {
						node.Disk.SyncDelay.Store(int64(test.syncDelays[index]))
					}
					l.run(100, test.duration)
					for _, node := range c.Nodes {
						node.Disk.SyncDelay.Store(int64(millisecond))
					}
					l.run(100, pause)
				}
				requireAllSucceeded(t, l.listResults(time.Now().Add(-time.Hour), time.Hour))
				require.Equal(t, expectedCounts, listElectionCounts(c))
			})
		})
	}
}

func limitLinks(c *virtualcluster.Cluster, fromIndex int, toIndexes ...int) {
	for _, toIndex := range toIndexes {
		c.Network.LimitLink(fmt.Sprint("n", fromIndex), fmt.Sprint("n", toIndex), simnet.LinkLimits{BytesPerSecond: 128 << 10})
	}
}

func TestOnlyANodeWhoseOwnNetworkIsSlowIsNamed(t *testing.T) {
	for name, test := range map[string]struct {
		slowDown         func(*virtualcluster.Cluster)
		expectedProblems []string
	}{
		"outbound": {func(c *virtualcluster.Cluster) { limitLinks(c, 1, 0, 2) }, []string{"2 network_slow"}},
		"inbound":  {func(c *virtualcluster.Cluster) { limitLinks(c, 0, 1); limitLinks(c, 2, 1) }, []string{"2 network_slow"}},
		"one link": {func(c *virtualcluster.Cluster) { limitLinks(c, 0, 1); limitLinks(c, 1, 0) }, nil},
		"every link": {func(c *virtualcluster.Cluster) {
			limitLinks(c, 0, 1, 2)
			limitLinks(c, 1, 0, 2)
			limitLinks(c, 2, 0, 1)
		}, nil},
		"every delay": {func(c *virtualcluster.Cluster) {
			c.Network.SetConditions(simnet.Conditions{MinDelay: 10 * time.Millisecond, MaxDelay: 40 * time.Millisecond})
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, l := startBalanced(t)
				initialCounts := listElectionCounts(c)
				test.slowDown(c)
				l.run(20, 12*time.Second)
				require.Equal(t, test.expectedProblems, virtualcluster.ListProblems(c.GetStatusAfter(0)))
				countsAfterFault := listElectionCounts(c)
				if test.expectedProblems == nil {
					require.Equal(t, initialCounts, countsAfterFault)
				} else {
					require.Zero(t, countLeaderships(c)[1])
				}
				l.run(20, time.Minute)
				require.Equal(t, test.expectedProblems, virtualcluster.ListProblems(c.GetStatusAfter(0)))
				require.Equal(t, countsAfterFault, listElectionCounts(c))

				c.Network.Heal()
				require.Empty(t, c.GetStatusAfter(40*time.Second).Problems)
			})
		})
	}
}

// lateNetwork accepts each connection only after acceptDelay, as a process without CPU time does.
type lateNetwork struct {
	wire.Network
	acceptDelay *atomic.Int64
}

func (n lateNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return lateListener{listener, n.acceptDelay}, err
}

type lateListener struct {
	net.Listener
	acceptDelay *atomic.Int64
}

func (l lateListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	time.Sleep(time.Duration(l.acceptDelay.Load()))
	return conn, err
}

func TestLateHandshakesOfABusyNodeAreNoBlockedPort(t *testing.T) {
	for _, isBusy := range []bool{true, false} {
		t.Run(fmt.Sprint("isBusy=", isBusy), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var acceptDelay atomic.Int64
				c := virtualcluster.StartOfSize(t, 3, 1, func(config *server.Config) {
					if config.Listen == "n1:7400" {
						config.Network = lateNetwork{config.Network, &acceptDelay}
					}
				})
				defer acceptDelay.Store(0)
				c.Nodes[1].Disk.IsSlow.Store(isBusy)
				c.WriteRecords()
				c.GetStatusAfter(5 * time.Second)
				acceptDelay.Store(int64(2 * time.Second))
				require.Equal(t, !isBusy, slices.Contains(virtualcluster.ListProblems(c.GetStatusAfter(15*time.Second)), "2 inbound_blocked"))
			})
		})
	}
}
