package wire_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/protocol/wire/wiretest"
)

var testPayload = []byte("a payload that must arrive unchanged")

// requireEveryFlipFails runs exchange once for each bit that it sends or receives. Each run must fail
// with a retryable error, and before any timeout.
func requireEveryFlipFails(t *testing.T, f *fixture, exchange func(*wire.Dialer) error) {
	for _, direction := range []wiretest.Direction{wiretest.Sent, wiretest.Received} {
		for bitIndex := 0; ; bitIndex++ {
			network := &wiretest.FlippingNetwork{Network: f.dialer.Network, Direction: direction, BitIndex: bitIndex}
			startTime := time.Now()
			err := exchange(&wire.Dialer{Network: network, Identity: func() *pb.Identity { return &pb.Identity{ClusterId: "a", NodeId: 2} }})
			if !network.HasFlipped() {
				require.NoError(t, err)
				require.Greater(t, bitIndex, 8*len(testPayload))
				break
			}
			description := fmt.Sprintf("direction %d, bit %d: %v", direction, bitIndex, err)
			require.Error(t, err, description)
			if coded, ok := errors.AsType[*pb.Error](err); ok {
				require.Equal(t, pb.Code_CODE_UNAVAILABLE, coded.Code, description)
			}
			require.Less(t, time.Since(startTime), 100*time.Millisecond, description)
		}
	}
}

func TestEveryFlippedBitFailsTheCall(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, _ *simnet.Network) {
		wire.MethodGet.Handle(f.server, func(_ context.Context, request *pb.GetRequest) (*pb.GetResponse, error) {
			assert.Equal(t, [][]byte{testPayload}, request.Keys)
			return &pb.GetResponse{Results: []*pb.GetResult{{Value: testPayload}}}, nil
		})
		requireEveryFlipFails(t, f, func(dialer *wire.Dialer) error {
			pool := wire.NewPool(dialer)
			defer pool.Close()
			_, err := wire.MethodGet.Call(t.Context(), pool, f.target, &pb.GetRequest{Keys: [][]byte{testPayload}})
			return err
		})
	})
}

// writeTestSnapshot writes a message, and then bytes that start with their own size.
func writeTestSnapshot(conn *wire.Conn) error {
	if err := conn.QueueMessage(&pb.PageHeader{Next: testPayload}); err != nil {
		return err
	}
	_, err := conn.Write(append(binary.LittleEndian.AppendUint16(nil, uint16(len(testPayload))), testPayload...))
	return err
}

func readTestSnapshot(t *testing.T, conn *wire.Conn) error {
	var header pb.PageHeader
	if err := conn.ReadMessage(&header); err != nil {
		return err
	}
	assert.Equal(t, testPayload, header.Next)
	var size uint16
	if err := binary.Read(conn, binary.LittleEndian, &size); err != nil {
		return err
	}
	// A real snapshot's own checksum catches a size that is too small.
	_, err := io.CopyN(io.Discard, conn, max(int64(size), int64(len(testPayload))))
	return err
}

func TestEveryFlippedBitFailsMessagesAndStreams(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, _ *simnet.Network) {
		f.server.HandleChannel(pb.Channel_CHANNEL_SNAPSHOT, wire.RoleNode, func(_ context.Context, conn *wire.Conn) {
			if readTestSnapshot(t, conn) == nil {
				_ = writeTestSnapshot(conn)
			}
		})
		requireEveryFlipFails(t, f, func(dialer *wire.Dialer) error {
			conn, err := dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_SNAPSHOT)
			if err != nil {
				return err
			}
			defer conn.Close()
			return errors.Join(writeTestSnapshot(conn), readTestSnapshot(t, conn))
		})
	})
}

func TestFlippedBitUnderTLSIsRetryable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serverTLS, clientTLS := createTLS(t, wire.RoleRead)
		f := startLimitedFixture(t, wire.ServerConfig{TLS: serverTLS})
		failureCount := 0
		for bitIndex := 0; ; bitIndex += 401 {
			network := &wiretest.FlippingNetwork{Network: f.dialer.Network, Direction: wiretest.Sent, BitIndex: bitIndex}
			conn, err := (&wire.Dialer{Network: network, TLS: clientTLS}).Dial(t.Context(), f.target, pb.Channel_CHANNEL_CALL)
			if err == nil {
				require.NoError(t, conn.Close())
			} else {
				requireCode(t, pb.Code_CODE_UNAVAILABLE, err)
				failureCount++
			}
			if !network.HasFlipped() {
				break
			}
		}
		require.Greater(t, failureCount, 10)
	})
}

func TestCorruptSkippedFrameRefusesNoCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		f := startLimitedFixture(t, wire.ServerConfig{CallMemory: size})
		frame := append(wire.BeginFrame(nil), bytes.Repeat([]byte{1}, size)...)
		wire.FinishFrame(frame)
		require.NoError(t, f.dialCalls(t).WriteBuffers(net.Buffers{frame[:100]}))
		waitForDelivery()

		frame[wire.FrameHeaderSize+1] ^= 2 // This is in the call ID.
		conn := f.dialCalls(t)
		require.NoError(t, conn.WriteBuffers(net.Buffers{frame}))
		response, _ := io.ReadAll(conn)
		require.NotContains(t, string(response), "no memory")
	})
}
