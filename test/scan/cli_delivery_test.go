package scan

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

// proxiedCluster advertises a proxy for each node, so that a fault can reach another process.
type proxiedCluster struct {
	*testcluster.Cluster
	// network, if not nil, carries the new connections of the proxies.
	network atomic.Pointer[faultyNetwork]
}

func startProxiedCluster(t *testing.T) *proxiedCluster {
	listeners := make([]net.Listener, 3)
	for i := range listeners {
		var err error
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listeners[i].Close() })
	}
	c := &proxiedCluster{Cluster: testcluster.Start(t, localcluster.Config{
		NodeCount: len(listeners), PartitionCount: 1, SkipInit: true,
		WrapCommand: func(index int) []string {
			return []string{"sh", "-c", `exec "$@" --advertise ` + listeners[index].Addr().String(), "sh"}
		},
	})}
	for i, node := range c.Nodes() {
		go func() {
			for conn, err := listeners[i].Accept(); err == nil; conn, err = listeners[i].Accept() {
				go c.forward(t.Context(), conn, node.Address)
			}
		}()
	}
	require.NoError(t, c.Init(t.Context()))
	c.Client = c.NewClient(t, client.Config{})
	return c
}

func (c *proxiedCluster) forward(ctx context.Context, downstream net.Conn, address string) {
	defer downstream.Close()
	var network wire.Network = wire.TCP{}
	if faulty := c.network.Load(); faulty != nil {
		network = faulty
	}
	upstream, err := network.Dial(ctx, address)
	if err != nil {
		return
	}
	go func() {
		defer upstream.Close()
		_, _ = io.Copy(upstream, downstream)
	}()
	_, _ = io.Copy(downstream, upstream)
}

// A command that prints part of a page and then retries it repeats keys here.
func TestCommandRetriesAfterPartOfPageArrived(t *testing.T) {
	t.Parallel()
	cluster := startProxiedCluster(t)
	expected := testcluster.MakeKeys("key", 3000)
	cluster.PutKeys(t, expected, makeRandomValues(1000))
	// A run with --limit is followed by one that resumes from its token.
	for _, arguments := range []string{"--workers=1", "--workers=2", "--limit=2000"} {
		for fault, finishFault := range deliveryFaults {
			t.Run(fault+"/"+arguments, func(t *testing.T) {
				network := &faultyNetwork{faultOffset: 500_000, injectFault: insertKeysBefore(t, cluster.Cluster, finishFault)}
				cluster.network.Store(network)
				output, token, err := cluster.RunCommand(t.Context(), nil, "scan", arguments)
				require.NoError(t, err)
				require.True(t, network.hasInjected.Load())
				if token != "" {
					rest, _, err := cluster.RunCommand(t.Context(), nil, "scan", "--token", strings.TrimSpace(token))
					require.NoError(t, err)
					output = append(output, rest...)
				}
				records, err := testcluster.ParseRecords(output)
				require.NoError(t, err)
				keys := testcluster.ListKeys(records)
				if arguments == "--workers=2" {
					keys = testcluster.SortKeys(keys)
				}
				requireStableKeysOnce(t, expected, keys)
			})
		}
	}
}
