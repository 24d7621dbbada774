package wire_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// version1Peer speaks protocol version 1 without the code under test.
type version1Peer struct {
	t *testing.T
	net.Conn
}

const (
	preamble          = "\x89TWK"
	getRequestPrefix  = "\x02\x01\x00\x00\x00\x00\x00\x00\x00"
	getResponsePrefix = "\xfe\x01\x00\x00\x00\x00\x00\x00\x00"
)

func (p version1Peer) writeBytes(data string) {
	_, err := io.WriteString(p, data)
	require.NoError(p.t, err)
}

func (p version1Peer) readBytes(size int) []byte {
	data := make([]byte, size)
	_, err := io.ReadFull(p, data)
	require.NoError(p.t, err)
	return data
}

func (p version1Peer) writeFrame(prefix string, message proto.Message) {
	body, err := proto.MarshalOptions{}.MarshalAppend([]byte(prefix), message)
	require.NoError(p.t, err)
	p.writeBytes(string(slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body)))
}

func (p version1Peer) readFrame(expectedPrefix string, message proto.Message) {
	body := p.readBytes(int(binary.LittleEndian.Uint32(p.readBytes(4))))
	require.Equal(p.t, expectedPrefix, string(body[:len(expectedPrefix)]))
	require.NoError(p.t, proto.Unmarshal(body[len(expectedPrefix):], message))
}

// exchangeHandshakes returns the version in the other end's handshake.
func (p version1Peer) exchangeHandshakes(channel pb.Channel) uint32 {
	p.writeBytes(preamble)
	p.writeFrame("", &pb.Handshake{Version: 1, Channel: channel})
	require.Equal(p.t, preamble, string(p.readBytes(len(preamble))))
	var handshake pb.Handshake
	p.readFrame("", &handshake)
	require.Nil(p.t, handshake.Error)
	return handshake.Version
}

func (f *fixture) dialStream(t *testing.T) net.Conn {
	stream, err := f.dialer.Network.Dial(t.Context(), f.target.Address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Close() })
	return stream
}

func TestServerSpeaksVersion1(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, _ *simnet.Network) {
		peer := version1Peer{t, f.dialStream(t)}
		require.EqualValues(t, 1, peer.exchangeHandshakes(pb.Channel_CHANNEL_CALL))
		peer.writeFrame(getRequestPrefix, &pb.GetRequest{Keys: [][]byte{[]byte("key")}})
		var response pb.GetResponse
		peer.readFrame(getResponsePrefix, &response)
		require.Equal(t, "key", string(response.Results[0].Value))

		f.server.HandleChannel(pb.Channel_CHANNEL_SNAPSHOT, wire.RoleNode, func(_ context.Context, conn *wire.Conn) {
			assert.NoError(t, conn.QueueMessage(&pb.PageHeader{BodySize: 4}))
			_, _ = io.Copy(conn, conn)
		})
		peer = version1Peer{t, f.dialStream(t)}
		peer.exchangeHandshakes(pb.Channel_CHANNEL_SNAPSHOT)
		peer.writeBytes("body")
		var header pb.PageHeader
		peer.readFrame("", &header)
		require.Equal(t, "body", string(peer.readBytes(int(header.BodySize))))
	})
}

func TestDialerSpeaksVersion1(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, network *simnet.Network) {
		listener, err := network.StartHost("old").Listen("old:1")
		require.NoError(t, err)
		defer listener.Close()
		responses := make(chan *pb.GetResponse, 1)
		wire.MethodGet.Start(f.pool, wire.Target{Address: "old:1"}, &pb.GetRequest{Keys: [][]byte{[]byte("key")}}, 0, func(response *pb.GetResponse, err error) {
			assert.NoError(t, err)
			responses <- response
		})
		stream, err := listener.Accept()
		require.NoError(t, err)
		defer stream.Close()
		peer := version1Peer{t, stream}
		require.EqualValues(t, 2, peer.exchangeHandshakes(pb.Channel_CHANNEL_CALL))
		var request pb.GetRequest
		peer.readFrame(getRequestPrefix, &request)
		peer.writeFrame(getResponsePrefix, &pb.GetResponse{Results: []*pb.GetResult{{Value: request.Keys[0]}}})
		require.Equal(t, "key", string((<-responses).Results[0].Value))
	})
}

func TestHandshakeNegotiatesTheVersion(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, _ *simnet.Network) {
		exchangeVersion := func(version uint32) *pb.Handshake {
			response, err := wire.ExchangeHandshakes(f.dialStream(t), &pb.Handshake{Version: version})
			require.NoError(t, err)
			return response
		}
		require.EqualValues(t, 2, exchangeVersion(1000).Version)
		require.Nil(t, exchangeVersion(1000).Error)
		require.Contains(t, exchangeVersion(0).Error.Message, "protocol version 0")
	})
}
