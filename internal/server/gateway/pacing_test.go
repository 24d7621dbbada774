package gateway

import (
	"bytes"
	"crypto/rand"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/admission"
)

// recordingConn accepts every write at once.
type recordingConn struct {
	net.Conn
	remoteIP net.IP
	written  bytes.Buffer
}

func (c *recordingConn) LocalAddr() net.Addr            { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }
func (c *recordingConn) RemoteAddr() net.Addr           { return &net.TCPAddr{IP: c.remoteIP} }
func (c *recordingConn) Write(data []byte) (int, error) { return c.written.Write(data) }

func TestOnlyPagesToOtherHostsWaitForTheLink(t *testing.T) {
	for remoteIP, isPaced := range map[string]bool{"192.0.2.2": true, "127.0.0.1": false} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := admission.New(admission.Config{})
			defer scheduler.Close()
			socket, page := &recordingConn{remoteIP: net.ParseIP(remoteIP)}, make([]byte, 300_001)
			_, _ = rand.Read(page)
			conn := &countedConn{Conn: socket}
			measureWrite := func() time.Duration {
				startTime := time.Now()
				size, err := conn.writePaced(page)
				require.NoError(t, err)
				require.Len(t, page, size)
				return time.Since(startTime)
			}
			// No peer answers, so the page gets only the minimum share.
			scheduler.SetPinger(func() (isSent, hasPeer bool) { return false, true })
			conn.paceNextBytes(scheduler, admission.ClassPage, len(page))
			require.Equal(t, isPaced, measureWrite() > 0, "page to %s", remoteIP)
			require.Zero(t, measureWrite(), "a value after the page")
			require.True(t, bytes.Equal(bytes.Repeat(page, 2), socket.written.Bytes()))
		})
	}
}
