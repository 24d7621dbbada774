package scan

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

// faultyNetwork injects one fault, on the first connection that has received faultOffset bytes.
type faultyNetwork struct {
	wire.TCP
	faultOffset int
	injectFault func() error
	hasInjected atomic.Bool
}

type faultyConn struct {
	net.Conn
	network      *faultyNetwork
	receivedSize int
}

func (n *faultyNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &faultyConn{Conn: conn, network: n}, nil
}

func (c *faultyConn) Read(buffer []byte) (int, error) {
	if remaining := c.network.faultOffset - c.receivedSize; remaining > 0 {
		buffer = buffer[:min(len(buffer), remaining)]
	} else if !c.network.hasInjected.Swap(true) {
		if err := c.network.injectFault(); err != nil {
			_ = c.Close()
			return 0, err
		}
	}
	size, err := c.Conn.Read(buffer)
	c.receivedSize += size
	return size, err
}

var deliveryFaults = map[string]func() error{
	"cut":     func() error { return io.EOF },
	"delayed": func() error { time.Sleep(2 * time.Second); return nil },
}

// insertKeysBefore returns a fault that first changes the page which is in transit.
func insertKeysBefore(t *testing.T, cluster *testcluster.Cluster, finishFault func() error) func() error {
	return func() error {
		var inserts []client.Mutation
		for _, key := range testcluster.MakeKeys("unstable/"+t.Name(), 50) {
			inserts = append(inserts, client.Mutation{Key: []byte(key)})
		}
		_, err := cluster.Client.Batch(context.Background(), inserts)
		assert.NoError(t, err)
		return finishFault()
	}
}

// A client that delivers part of a page and then retries it repeats keys here.
func TestRetryAfterPartOfPageArrived(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 1)
	expected := testcluster.MakeKeys("key", 500)
	cluster.PutKeys(t, expected, makeRandomValues(1000))
	for fault, finishFault := range deliveryFaults {
		for _, name := range []string{testcluster.InterfaceGo, testcluster.InterfaceGRPC, testcluster.InterfaceHTTP} {
			t.Run(fault+"/"+name, func(t *testing.T) {
				// Pages have about 100 KB, so the fault falls inside the second or third.
				network := &faultyNetwork{faultOffset: 180_000, injectFault: insertKeysBefore(t, cluster, finishFault)}
				reader := cluster.Connect(t, name, cluster.Nodes()[0], network)
				var scan cursor
				for deadline := time.Now().Add(testcluster.Timeout); !scan.isDone; {
					// The Go client retries by itself. With the others, the application sends its token again.
					if name == testcluster.InterfaceGo {
						scan.readPage(t, reader, 100)
						continue
					}
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					page, err := reader.ReadPage(ctx, scan.token, 100)
					if cancel(); err == nil {
						scan.addPage(t, page, 100)
					} else {
						require.True(t, time.Now().Before(deadline), "last error: %v", err)
					}
				}
				require.True(t, network.hasInjected.Load())
				requireStableKeysOnce(t, expected, scan.keys)
			})
		}
	}
}

// A scan that treats a lost quorum as the end, or retries without backoff, fails here.
func TestRequestRateWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 6)
	expected := testcluster.MakeKeys("key", 1000)
	cluster.PutKeys(t, expected, makeSmallValue)
	calls := map[string]func(*client.Client){
		"parallel scan": func(store *client.Client) {
			assert.Equal(t, expected, scanInParallel(t, store, client.ParallelOptions{Workers: 1}))
		},
		"page": func(store *client.Client) {
			_, err := store.ReadPage(t.Context(), position.Start(), client.ScanOptions{})
			assert.NoError(t, err)
		},
		"put": func(store *client.Client) {
			_, err := store.Put(t.Context(), []byte(expected[0]), nil)
			assert.NoError(t, err)
		},
		"get": func(store *client.Client) {
			_, err := store.Get(t.Context(), []byte(expected[0]))
			assert.NoError(t, err)
		},
	}
	stores := map[string]*client.Client{}
	for name := range calls {
		stores[name] = cluster.NewClient(t, client.Config{})
	}
	for _, node := range cluster.Nodes()[1:] {
		require.NoError(t, node.Kill())
	}
	var finishedCount atomic.Int32
	for name, call := range calls {
		go func() {
			call(stores[name])
			finishedCount.Add(1)
		}()
	}
	countRequests := func(store *client.Client) float64 {
		return float64(store.Stats().Requests + store.Stats().DirectoryLookups)
	}

	time.Sleep(3 * time.Second)
	startTime, startCounts := time.Now(), map[string]float64{}
	for name, store := range stores {
		startCounts[name] = countRequests(store)
	}
	time.Sleep(5 * time.Second)
	for name, store := range stores {
		rate := (countRequests(store) - startCounts[name]) / time.Since(startTime).Seconds()
		t.Logf("%s: %.1f requests a second", name, rate)
		assert.LessOrEqual(t, rate, 5.0, name)
	}
	assert.Zero(t, finishedCount.Load(), "calls ended without a quorum")

	for _, node := range cluster.Nodes()[1:] {
		assert.NoError(t, node.Start(t.Context()))
	}
	testcluster.WaitUntil(t, "every call has ended", func() bool { return int(finishedCount.Load()) == len(calls) })
}

func TestRollingRestartFailsNoWriteAndNoScan(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, 6)
	const writerCount = 8
	expected := testcluster.MakeKeys("key", 2000)
	cluster.PutKeys(t, expected, makeSmallValue)
	// Each write is conditional on the one before, so a lost or repeated write fails the next.
	conditions := make([]client.WriteOption, writerCount)
	stopWriters := repeatInBackground(t, writerCount, func(writer, iteration int) error {
		if iteration == 0 {
			conditions[writer] = client.IfAbsent()
		}
		version, err := cluster.Client.Put(context.Background(), fmt.Append(nil, "unstable", writer), nil, conditions[writer])
		conditions[writer] = client.IfVersion(version)
		time.Sleep(2 * time.Millisecond)
		return err
	})
	stopScanner := repeatInBackground(t, 1, func(int, int) error {
		options := client.ParallelOptions{Workers: 2, MaxRate: 10_000, ScanOptions: client.ScanOptions{Prefix: []byte("key"), PageRecords: 50}}
		if actual := scanInParallel(t, cluster.Client, options); strings.Join(expected, ",") != strings.Join(actual, ",") {
			return fmt.Errorf("the scan returned %d keys that are not the %d expected", len(actual), len(expected))
		}
		return nil
	})
	for _, node := range cluster.Nodes() {
		require.NoError(t, node.Terminate())
		require.NoError(t, node.Start(t.Context()))
		testcluster.WaitUntilReady(t, node)
	}
	stopWriters()
	stopScanner()
}
