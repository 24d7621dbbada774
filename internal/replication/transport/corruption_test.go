package transport_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/protocol/wire/wiretest"
	"github.com/telwick/telwick/internal/replication/transport"
)

// splitNetwork listens on one network and dials through another.
type splitNetwork struct {
	wire.Network
	dialer wire.DialNetwork
}

func (n splitNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.dialer.Dial(ctx, address)
}

func TestCorruptEnvelopeIsReportedAsLost(t *testing.T) {
	expected := transport.Envelope{PartitionID: 7, FromReplicaID: 1, ToReplicaID: 2, Control: []byte("must arrive unchanged")}
	for byteIndex, isDone := 0, false; !isDone; byteIndex++ {
		runSimulation(t, func(t *testing.T, s *simulation) {
			host := s.StartHost("n3")
			network := &wiretest.FlippingNetwork{Network: host, Direction: wiretest.Sent, BitIndex: 8*byteIndex + byteIndex%8}
			sender := startNode(t, splitNetwork{host, network}, "n3:1", 3, &s.addresses)
			send := func() {
				require.True(t, sender.Send(2, expected))
				sender.Flush(2)
				time.Sleep(100 * time.Millisecond)
			}
			send()
			isDone = !network.HasFlipped()
			if isDone {
				require.Greater(t, byteIndex, len(expected.Control))
			} else {
				require.EqualValues(t, 1, sender.disconnectCount.Load(), "byte %d", byteIndex)
			}
			if len(s.second.envelopes) == 0 {
				send()
			}
			require.Equal(t, expected, <-s.second.envelopes, "byte %d", byteIndex)
		})
	}
}
