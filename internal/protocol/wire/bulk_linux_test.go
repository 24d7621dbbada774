package wire_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/protocol/wire"
)

func TestSetBulkChangesSocketPriority(t *testing.T) {
	conn, err := wire.TCP{}.Dial(t.Context(), startLoopback(t, nil, nil).target.Address)
	require.NoError(t, err)
	defer conn.Close()
	raw, err := conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	for _, expected := range []int{2, 0} {
		wire.SetBulk(conn, expected != 0)
		var actual int
		require.NoError(t, raw.Control(func(fd uintptr) { actual, err = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY) }))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
