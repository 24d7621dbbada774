package wire_test

import (
	"crypto/tls"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// runWithOneClientSlot runs test against a server that admits one client and two operators.
func runWithOneClientSlot(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, startLimitedFixture(t, wire.ServerConfig{Connections: connlimit.NewSet(128, 1)}))
	})
}

// withDialer returns the same server as another caller sees it.
func (f *fixture) withDialer(dialer *wire.Dialer) *fixture {
	dialer.Network = f.dialer.Network
	return &fixture{server: f.server, target: f.target, dialer: dialer}
}

func (f *fixture) requireRefusal(t *testing.T) {
	t.Helper()
	_, err := f.dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_CALL)
	requireCode(t, pb.Code_CODE_OVERLOADED, err)
}

func isOpen(conn *wire.Conn) bool {
	_ = conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	_, err := conn.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func TestConnectionLimitRefusesClientsAndAdmitsNodesAndOperators(t *testing.T) {
	runWithOneClientSlot(t, func(t *testing.T, f *fixture) {
		first := f.dialCalls(t)
		f.requireRefusal(t)
		for _, identity := range []*pb.Identity{{NodeId: 2}, {Address: "joining:1"}} {
			f.withDialer(&wire.Dialer{Identity: func() *pb.Identity { return identity }}).dialCalls(t)
		}
		for range 10 {
			require.True(t, isOpen(f.withDialer(&wire.Dialer{Priority: wire.PriorityOperator}).dialCalls(t)))
		}
		require.True(t, isOpen(first))
		require.NoError(t, first.Close())
		waitForDelivery()
		f.dialCalls(t)
	})
}

func TestFullNodeKeepsTheClientThatStartedFirst(t *testing.T) {
	runWithOneClientSlot(t, func(t *testing.T, earlier *fixture) {
		require.NoError(t, earlier.dialCalls(t).Close())
		waitForDelivery()
		later := earlier.withDialer(&wire.Dialer{})
		laterConn, earlierConn := later.dialCalls(t), earlier.dialCalls(t)
		require.False(t, isOpen(laterConn))
		later.requireRefusal(t)
		require.True(t, isOpen(earlierConn))

		earlier.withDialer(&wire.Dialer{Priority: wire.PriorityGateway}).dialCalls(t)
		require.False(t, isOpen(earlierConn))
	})
}

func TestOnlyAnIdleConnectionYieldsToALaterClient(t *testing.T) {
	runWithOneClientSlot(t, func(t *testing.T, f *fixture) {
		later := f.withDialer(&wire.Dialer{})
		for range 5 {
			_, err := f.echo(t.Context(), nil)
			require.NoError(t, err)
			time.Sleep(10 * time.Second)
			later.requireRefusal(t)
		}
		time.Sleep(10 * time.Second)
		later.dialCalls(t)
	})
}

func TestRefusedClientsRedialAtABoundedRate(t *testing.T) {
	runWithOneClientSlot(t, func(t *testing.T, f *fixture) {
		const clientCount, seconds, expectedRate = 200, 5, 100
		f.dialCalls(t)
		handshakeCount := 0
		clients := make([]*fixture, clientCount)
		for i := range clients {
			clients[i] = f.withDialer(&wire.Dialer{OnRefusal: func(*pb.Error) { handshakeCount++ }})
		}
		for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			for _, client := range clients {
				client.requireRefusal(t)
			}
		}
		require.InDelta(t, clientCount+seconds*expectedRate, handshakeCount, 20)
	})
}

func TestSilentConnectionsDoNotKeepCallersOut(t *testing.T) {
	runWithOneClientSlot(t, func(t *testing.T, f *fixture) {
		first := f.dialStream(t)
		for range 10 {
			f.dialStream(t)
		}
		f.dialCalls(t)
		require.NoError(t, first.SetReadDeadline(time.Now().Add(time.Second)))
		_, err := first.Read(make([]byte, 1))
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestFullNodeRefusesAClientBeforeItsTLSHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serverTLS, clientTLS := createTLS(t, wire.RoleRead)
		handshakeCount, getConfig := 0, serverTLS.GetConfigForClient
		serverTLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			handshakeCount++
			return getConfig(hello)
		}
		f := startLimitedFixture(t, wire.ServerConfig{TLS: serverTLS, Connections: connlimit.NewSet(128, 1)})
		f.withDialer(&wire.Dialer{TLS: clientTLS}).dialCalls(t)
		f.withDialer(&wire.Dialer{TLS: clientTLS}).requireRefusal(t)
		require.Equal(t, 1, handshakeCount)
		f.withDialer(&wire.Dialer{TLS: clientTLS, Priority: wire.PriorityOperator}).dialCalls(t)
	})
}

func TestClientsOfOneProcessShareALimitOnTLSHandshakes(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, network *simnet.Network) {
		_, clientTLS := createTLS(t, wire.RoleRead)
		listener, err := network.StartHost("paused").Listen("paused:1")
		require.NoError(t, err)
		defer listener.Close()
		results := make(chan error, 100)
		for range cap(results) {
			go func() {
				_, err := (&wire.Dialer{Network: f.dialer.Network, TLS: clientTLS}).Dial(t.Context(), wire.Target{Address: "paused:1"}, pb.Channel_CHANNEL_CALL)
				results <- err
			}()
		}
		waitForDelivery()
		require.Equal(t, 32, network.CountConnections("client"))
		for range cap(results) {
			require.True(t, pb.ToError(<-results).IsRetryable())
		}
	})
}
