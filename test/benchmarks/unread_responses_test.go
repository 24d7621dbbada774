package benchmarks

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

// stallingNetwork opens connections that read the handshake, then nothing for stallDuration, and fail.
type stallingNetwork struct{}

const stallDuration = 10 * time.Second

type stallingConn struct {
	net.Conn
	hasHandshake bool
}

func (stallingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := testcluster.SmallWindowNetwork{}.Dial(ctx, address)
	return &stallingConn{Conn: conn}, err
}

func (c *stallingConn) Read(buffer []byte) (int, error) {
	if c.hasHandshake {
		time.Sleep(stallDuration)
		return 0, net.ErrClosed
	}
	c.hasHandshake = true
	return c.Conn.Read(buffer)
}

// BenchmarkMemoryWithUnreadResponses has 200 connections to one node each request 12 MB in small
// responses, and never read them.
func BenchmarkMemoryWithUnreadResponses(b *testing.B) {
	const connectionCount, callCount, valueSize = 200, 200, 60_000
	cluster := startMeasuredCluster(b)
	cluster.PutKeys(b, []string{"key"}, func(int) []byte { return makeValue(0, valueSize) })
	request := &pb.GetRequest{PartitionId: cluster.LocatePartition(b, "key").ID, Keys: [][]byte{[]byte("key")}}
	for b.Loop() {
		var calls sync.WaitGroup
		for range connectionCount {
			pool := wire.NewPool(&wire.Dialer{Network: stallingNetwork{}})
			b.Cleanup(pool.Close)
			calls.Add(callCount)
			for range callCount {
				wire.MethodGet.Start(pool, wire.Target{Address: cluster.Endpoints()[0]}, request, 0, func(*pb.GetResponse, error) { calls.Done() })
			}
			time.Sleep(stallDuration / 2 / connectionCount)
		}
		_, err := cluster.Client.Get(b.Context(), request.Keys[0])
		require.NoError(b, err)
		calls.Wait()
	}
	reportPeakMemory(b, cluster.Cluster)
}
