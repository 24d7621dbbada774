package wire_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Fd() uintptr { return ^uintptr(0) }

func createRandomFile(t *testing.T, size int) (*os.File, []byte) {
	data, path := make([]byte, size), filepath.Join(t.TempDir(), "data")
	_, _ = rand.Read(data)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file, data
}

// finishTransfer calls onTimeout whenever the peer has accepted nothing for 20 ms.
func finishTransfer(conn *wire.Conn, transfer *wire.Transfer, onTimeout func()) error {
	for !transfer.IsDone() {
		_, isBlocked, err := transfer.Advance(100_000)
		if isBlocked {
			err = errors.Join(conn.SetWriteDeadline(time.Now().Add(20*time.Millisecond)), transfer.Wait())
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			onTimeout()
		} else if err != nil {
			return err
		}
	}
	return nil
}

func TestTransferResumesAfterWriteDeadline(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		file, data := createRandomFile(t, 8<<20)
		hasTimedOut, markTimedOut := context.WithCancel(t.Context())
		defer markTimedOut()
		result := make(chan error, 1)
		f.server.HandleChannel(pb.Channel_CHANNEL_PAGE, wire.RoleRead, func(_ context.Context, conn *wire.Conn) {
			conn.LimitUnsentBytes(64 << 10)
			transfer := conn.NewTransfer()
			result <- errors.Join(
				conn.QueueMessage(&pb.PageHeader{BodySize: 7}),
				transfer.WriteFile(file, 0, 10),
				transfer.WriteBuffers(net.Buffers{data[10:20], nil, data[20 : 1<<20]}),
				transfer.WriteFile(memoryFile{bytes.NewReader(data)}, 1<<20, 1<<20),
				transfer.WriteFile(file, 2<<20, 6<<20),
				finishTransfer(conn, transfer, markTimedOut),
			)
		})
		conn, err := f.dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_PAGE)
		require.NoError(t, err)
		defer conn.Close()
		<-hasTimedOut.Done()
		var header pb.PageHeader
		require.NoError(t, conn.ReadMessage(&header))
		require.EqualValues(t, 7, header.BodySize)
		actual, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.NoError(t, <-result)
		require.True(t, bytes.Equal(data, actual))
	})
}

func TestTransferFailsWhenFileEndsEarly(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, f *fixture) {
		file, _ := createRandomFile(t, 100)
		result := make(chan error, 1)
		f.server.HandleChannel(pb.Channel_CHANNEL_PAGE, wire.RoleRead, func(_ context.Context, conn *wire.Conn) {
			transfer := conn.NewTransfer()
			result <- errors.Join(transfer.WriteFile(file, 0, 200), finishTransfer(conn, transfer, func() {}))
		})
		conn, err := f.dialer.Dial(t.Context(), f.target, pb.Channel_CHANNEL_PAGE)
		require.NoError(t, err)
		defer conn.Close()
		require.ErrorContains(t, <-result, "EOF")
	})
}
