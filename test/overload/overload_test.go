package overload

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

const (
	valueSize = 4000
	// nodeCapacity is the puts a second that one node can lead.
	nodeCapacity = 100
)

func startWithSlowStores(t *testing.T) *virtualcluster.Cluster {
	return virtualcluster.StartOfSize(t, 3, 6, func(config *server.Config) {
		config.Hooks = &testhook.Hooks{WriteRateLimit: func() float64 { return nodeCapacity * valueSize }}
	})
}

// startWithSlowLinks limits what the followers take, so that a leader learns of it only from their acknowledgements.
func startWithSlowLinks(t *testing.T) *virtualcluster.Cluster {
	c := virtualcluster.StartOfSize(t, 3, 6)
	for _, from := range []string{"n0", "n1", "n2"} {
		for _, to := range []string{"n0", "n1", "n2"} {
			if from != to {
				c.Network.LimitLink(from, to, simnet.LinkLimits{BytesPerSecond: nodeCapacity * valueSize})
			}
		}
	}
	return c
}

func TestOverloadIsRefusedEarlyAndTheCapacitySucceeds(t *testing.T) {
	connectWithoutTimeout := func(c *virtualcluster.Cluster, index int) putFunc { return connectHTTP(c, index, http.Header{}) }
	connectWithTimeout := func(c *virtualcluster.Cluster, index int) putFunc {
		return connectHTTP(c, index, http.Header{"Telwick-Timeout-Ms": {"600"}})
	}
	for name, test := range map[string]struct {
		start       func(*testing.T) *virtualcluster.Cluster
		connect     func(*virtualcluster.Cluster, int) putFunc
		clientCount int
		timeout     time.Duration
		isHot       bool
	}{
		"stores, one client":         {startWithSlowStores, connectGo, 1, 2 * time.Second, false},
		"stores, 200 clients":        {startWithSlowStores, connectGo, 200, 2 * time.Second, false},
		"links, one client":          {startWithSlowLinks, connectGo, 1, 2 * time.Second, false},
		"links, 200 clients":         {startWithSlowLinks, connectGo, 200, 2 * time.Second, false},
		"hot partition, one client":  {startWithSlowStores, connectGo, 1, 2 * time.Second, true},
		"hot partition, 200 clients": {startWithSlowLinks, connectGo, 200, 2 * time.Second, true},
		"gRPC":                       {startWithSlowStores, connectGRPC, 3, time.Second, true},
		"HTTP":                       {startWithSlowLinks, connectWithoutTimeout, 3, 2 * time.Second, true},
		"HTTP with a short timeout":  {startWithSlowStores, connectWithTimeout, 3, 600 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const warmUpSeconds, measuredSeconds = 3, 6
				c := test.start(t)
				l, capacity := &load{t: t, valueSize: valueSize, timeout: test.timeout}, len(c.Nodes)*nodeCapacity
				if test.isHot {
					l.keyPrefix, capacity = "{hot}", nodeCapacity
				}
				for index := range test.clientCount {
					l.clients = append(l.clients, test.connect(c, index))
				}
				startTime := time.Now()
				l.run(3*capacity, (warmUpSeconds+measuredSeconds)*time.Second)
				endTime := time.Now()
				l.run(capacity/3, 3*time.Second)

				results := l.listResults(startTime.Add(warmUpSeconds*time.Second), measuredSeconds*time.Second)
				successes, refusals := selectResults(results, nil), selectResults(results, errRefused)
				t.Logf("of %d puts, %d succeeded and %d were refused; the capacity is %d", len(results), len(successes), len(refusals), measuredSeconds*capacity)
				t.Log("the longest success took", computePercentile(selectResults(l.results, nil), 100).Milliseconds(), "ms")
				require.GreaterOrEqual(t, len(successes), measuredSeconds*capacity*8/10)
				require.Greater(t, len(refusals), len(results)/3, "the load must exceed the capacity")
				requireAllSucceeded(t, selectOthers(l.listResults(startTime, time.Minute), errRefused))
				require.LessOrEqual(t, computePercentile(refusals, 50), test.timeout*6/10)
				for i := 0; i < len(refusals); i += 20 {
					_, err := c.Store.Get(t.Context(), []byte(refusals[i].key))
					require.ErrorIs(t, err, kvclient.ErrNotFound, "the refused put of %s", refusals[i].key)
				}
				recovered := l.listResults(endTime.Add(1500*time.Millisecond), time.Minute)
				requireAllSucceeded(t, recovered)
				require.Less(t, computePercentile(recovered, 90), 200*time.Millisecond)
			})
		})
	}
}

// Callers that wait for their last put are no overload, however many they are.
func TestCallersWithoutADeadlineAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startWithSlowStores(t)
		l, startTime := &load{t: t, valueSize: valueSize, keyPrefix: "{hot}", timeout: time.Hour}, time.Now()
		for index := range 10 {
			l.clients = append(l.clients, connectGo(c, index))
		}
		const burstSeconds = 10
		l.run(100*burstSeconds*nodeCapacity, 10*time.Millisecond)
		results := l.listResults(startTime, time.Second)
		requireAllSucceeded(t, results)
		require.Less(t, computePercentile(results, 100), burstSeconds*time.Second*5/4)
	})
}

// A long latency without a queue is no overload.
func TestSlowSyncsOnEveryNodeLimitNoRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 3, 1)
		l := &load{t: t, valueSize: 1000, timeout: 10 * time.Second, clients: []putFunc{connectGo(c, 0)}}
		startTime := time.Now()
		l.run(500, time.Second)
		for _, node := range c.Nodes {
			node.Disk.SyncDelay.Store(int64(200 * time.Millisecond))
		}
		l.run(500, 15*time.Second)
		requireAllSucceeded(t, l.listResults(startTime, time.Minute))
		require.Less(t, computePercentile(l.listResults(startTime.Add(12*time.Second), time.Minute), 99), time.Second)
	})
}

func TestFailoverRefusesNoCallWithADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 3, 3)
		l, startTime := &load{t: t, valueSize: valueSize, timeout: 2 * time.Second, clients: []putFunc{connectGo(c, 0)}}, time.Now()
		l.run(1500, time.Second)
		c.Nodes[0].Config.Network.(*simnet.Host).PowerOff()
		l.run(1500, 2*time.Second)
		requireAllSucceeded(t, l.listResults(startTime, time.Minute))
	})
}

func TestInvalidTimeoutHeaderIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.Start(t)
		for index, text := range []string{"2s", "0", "-5", "1.5", "99999999999999999999"} {
			err := connectHTTP(c, index, http.Header{"Telwick-Timeout-Ms": {text}})(t.Context(), "new", nil)
			require.ErrorContains(t, err, "expected a positive number of milliseconds", "header %q", text)
		}
		_, err := c.Store.Get(t.Context(), []byte("new"))
		require.ErrorIs(t, err, kvclient.ErrNotFound)
	})
}

func TestStallOfEveryDiskRefusesNoCallThatCanWait(t *testing.T) {
	for _, stallDuration := range []time.Duration{700 * time.Millisecond, 3 * time.Second} {
		t.Run(stallDuration.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := virtualcluster.StartOfSize(t, 3, 3)
				l, startTime := &load{t: t, valueSize: 1000, timeout: 30 * time.Second}, time.Now()
				for index := range 16 {
					l.clients = append(l.clients, connectGo(c, index))
				}
				for _, isStalled := range []bool{false, true, false} {
					for _, node := range c.Nodes {
						node.Disk.IsStalled.Store(isStalled)
					}
					l.run(1000, stallDuration)
				}
				results := l.listResults(startTime, time.Minute)
				requireAllSucceeded(t, results)
				t.Logf("the longest put took %v", computePercentile(results, 100))
				require.Less(t, computePercentile(results, 100), stallDuration+1500*time.Millisecond)
			})
		})
	}
}
