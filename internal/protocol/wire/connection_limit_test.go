package wire_test

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/pb"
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
