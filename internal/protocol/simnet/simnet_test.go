package simnet_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"math/bits"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/simnet"
)

type fixture struct {
	network      *simnet.Network
	hostA, hostB *simnet.Host
	connA, connB net.Conn
}

func runWithConnection(t *testing.T, test func(*testing.T, fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := fixture{network: simnet.New(1)}
		f.hostA, f.hostB = f.network.StartHost("a"), f.network.StartHost("b")
		listener, err := f.hostB.Listen("b:1")
		require.NoError(t, err)
		f.connA, err = f.hostA.Dial(t.Context(), "b:1")
		require.NoError(t, err)
		f.connB, err = listener.Accept()
		require.NoError(t, err)
		test(t, f)
	})
}

func writeByte(t *testing.T, conn net.Conn) {
	_, err := conn.Write([]byte{1})
	require.NoError(t, err)
}

func readByte(conn net.Conn) error {
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func dialB(t *testing.T, host *simnet.Host) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := host.Dial(ctx, "b:1")
	return err
}

func TestStreamKeepsOrderUnderDelays(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.network.SetConditions(simnet.Conditions{MinDelay: time.Second, MaxDelay: 2 * time.Second, StallProbability: 0.1, MaxStall: time.Minute})
		expected := make([]byte, 1<<20)
		_, _ = rand.Read(expected)
		go func() {
			_, _ = io.CopyBuffer(f.connA, struct{ io.Reader }{bytes.NewReader(expected)}, make([]byte, 1000))
			_ = f.connA.Close()
		}()
		start := time.Now()
		actual, err := io.ReadAll(f.connB)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		require.Greater(t, time.Since(start), 4*time.Second, "1 MiB takes four buffers")
	})
}

func TestBlockIsOneWay(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.network.Block("a", "b")
		writeByte(t, f.connA)
		writeByte(t, f.connB)
		require.NoError(t, readByte(f.connA))
		require.ErrorIs(t, readByte(f.connB), os.ErrDeadlineExceeded)
		require.ErrorIs(t, dialB(t, f.hostA), context.DeadlineExceeded)
		f.network.Heal()
		require.NoError(t, readByte(f.connB))
	})
}

func TestKillClosesConnections(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.hostB.Kill()
		writeByte(t, f.connB)
		require.ErrorIs(t, readByte(f.connA), io.EOF)
		require.ErrorIs(t, dialB(t, f.hostA), syscall.ECONNREFUSED)
	})
}

func TestPowerOffIsSilentUntilRestart(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.hostB.PowerOff()
		require.NoError(t, f.connB.Close())
		writeByte(t, f.connA)
		require.ErrorIs(t, readByte(f.connA), os.ErrDeadlineExceeded)
		require.ErrorIs(t, dialB(t, f.hostA), context.DeadlineExceeded)
		f.network.StartHost("b")
		writeByte(t, f.connA)
		require.ErrorIs(t, readByte(f.connA), syscall.ECONNRESET)
	})
}

func TestPauseDelaysInput(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.hostB.SetPaused(true)
		writeByte(t, f.connA)
		require.ErrorIs(t, readByte(f.connB), os.ErrDeadlineExceeded)
		f.hostB.SetPaused(false)
		require.NoError(t, readByte(f.connB))
	})
}

func TestResetDiscardsBytesInTransit(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		writeByte(t, f.connA)
		f.network.ResetConnections("a")
		require.ErrorIs(t, readByte(f.connB), syscall.ECONNRESET)
	})
}

func TestBlockedPortLeavesOutgoingConnections(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.network.BlockPort("b:1")
		writeByte(t, f.connA)
		require.ErrorIs(t, readByte(f.connB), os.ErrDeadlineExceeded)
		require.ErrorIs(t, dialB(t, f.hostA), context.DeadlineExceeded)
		_, err := f.hostA.Listen("a:1")
		require.NoError(t, err)
		_, err = f.hostB.Dial(t.Context(), "a:1")
		require.NoError(t, err)
		f.network.Heal()
		require.NoError(t, readByte(f.connB))
	})
}

func TestBitFlipChangesOneBit(t *testing.T) {
	runWithConnection(t, func(t *testing.T, f fixture) {
		f.network.SetConditions(simnet.Conditions{BitFlipProbability: 1})
		writeByte(t, f.connA)
		actual := make([]byte, 1)
		_, err := f.connB.Read(actual)
		require.NoError(t, err)
		require.Equal(t, 1, bits.OnesCount8(actual[0]^1))
	})
}
