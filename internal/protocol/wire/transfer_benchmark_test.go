package wire_test

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

func readThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// BenchmarkEncryptedPage reports the sender's CPU time for pages of spliced blocks that are not in the processor's cache.
func BenchmarkEncryptedPage(b *testing.B) {
	const blockSize, pageSize = 18 << 10, 1 << 20
	data := make([]byte, 256*pageSize)
	_, _ = rand.Read(data)
	serverTLS, clientTLS := createTLS(b, wire.RoleNode)
	f, result := startLoopback(b, serverTLS, clientTLS), make(chan error, 1)
	f.server.HandleChannel(pb.Channel_CHANNEL_PAGE, wire.RoleRead, func(_ context.Context, conn *wire.Conn) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		var err error
		transfer, startTime := conn.NewTransfer(), readThreadTime()
		for i := 0; i < b.N && err == nil; i++ {
			blocks := net.Buffers(slices.Collect(slices.Chunk(data[i*pageSize%len(data):][:pageSize], blockSize)))
			err = errors.Join(transfer.WriteBuffers(blocks), finishTransfer(conn, transfer, func() {}))
			transfer.Reset()
		}
		b.ReportMetric(float64((readThreadTime()-startTime).Microseconds())/float64(b.N), "sender-µs/MiB")
		result <- err
	})
	conn, err := f.dialer.Dial(b.Context(), f.target, pb.Channel_CHANNEL_PAGE)
	require.NoError(b, err)
	defer conn.Close()
	_, err = io.Copy(io.Discard, conn)
	require.NoError(b, errors.Join(err, <-result))
}
