package wire_test

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// deafConn never delivers the server's answer.
type deafConn struct {
	net.Conn
	closed <-chan struct{}
}

func (c deafConn) Read([]byte) (int, error) {
	<-c.closed
	return 0, net.ErrClosed
}

func TestHandshakesOfClientsYieldOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, yieldTime = 20, 10 * time.Millisecond
		var yieldCount, yieldingCount atomic.Int64
		gate := wire.NewHandshakeGate(func() {
			yieldCount.Add(1)
			assert.EqualValues(t, 1, yieldingCount.Add(1))
			time.Sleep(yieldTime)
			yieldingCount.Add(-1)
		})
		serverTLS, clientTLS := createTLS(t, wire.RoleRead)
		f := startLimitedFixture(t, wire.ServerConfig{TLS: serverTLS, HandshakeGate: gate})

		// This client stops between the two phases, and offers no protocol, as one of gRPC may.
		stalled := tls.Client(deafConn{f.dialStream(t), t.Context().Done()}, clientTLS)
		go func() { _ = stalled.Handshake() }()
		time.Sleep(time.Second)
		require.EqualValues(t, 1, yieldCount.Swap(0))

		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				conn, err := f.withDialer(&wire.Dialer{TLS: clientTLS}).dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_CALL)
				if assert.NoError(t, err) {
					_ = conn.Close()
				}
			})
		}
		time.Sleep(yieldTime)
		start := time.Now()
		operator := f.withDialer(&wire.Dialer{TLS: clientTLS, Priority: wire.PriorityOperator})
		operator.dialCalls(t)
		require.Less(t, time.Since(start), clientCount*yieldTime/2, "an operator's handshake")
		clients.Wait()
		require.GreaterOrEqual(t, yieldCount.Swap(0), int64(2*clientCount))

		client := f.withDialer(&wire.Dialer{TLS: clientTLS})
		client.pool = wire.NewPool(client.dialer)
		defer client.pool.Close()
		for range 2 {
			yieldCount.Store(0)
			_, err := client.echo(t.Context(), []byte("value"))
			require.NoError(t, err)
		}
		require.Zero(t, yieldCount.Load(), "yields after the handshake")
	})
}
