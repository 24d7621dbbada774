package gateway

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/admission"
)

// rateLimitedConn reads and writes rate bytes per second.
type rateLimitedConn struct {
	net.Conn
	rate int
}

func (c rateLimitedConn) Read(data []byte) (int, error) { return c.Write(data) }

func (c rateLimitedConn) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(c.rate))
	return len(data), nil
}

// isAbortedForWaiter reports whether a transfer on conn loses its memory to a request that waits for memoryWaitTimeout.
func isAbortedForWaiter(t *testing.T, conn *countedConn, transfer func([]byte) (int, error)) bool {
	b, _, abortCount := holdBudget(t, conn)
	var transfers sync.WaitGroup
	defer transfers.Wait()
	deadline := time.Now().Add(memoryWaitTimeout)
	transfers.Go(func() {
		for buffer := make([]byte, minTransferRate/16); time.Now().Before(deadline); {
			_, _ = transfer(buffer)
		}
	})
	_, err := b.acquire(t.Context(), "other", 1)
	require.Equal(t, err == nil, abortCount.Load() == 1, err)
	return err == nil
}

// The bytes belong to other calls on the connection, so the watched transfer never ends.
func TestTransferIsJudgedByTheRateOfItsConnection(t *testing.T) {
	for rate, isAborted := range map[int]bool{minTransferRate / 2: true, minTransferRate * 5 / 4: false, 100 << 10: false} {
		synctest.Test(t, func(t *testing.T) {
			conn := &countedConn{Conn: rateLimitedConn{rate: rate}}
			require.Equal(t, isAborted, isAbortedForWaiter(t, conn, conn.Read), "reads at %d bytes/s", rate)
			require.Equal(t, isAborted, isAbortedForWaiter(t, conn, conn.Write), "writes at %d bytes/s", rate)
		})
	}
}

func TestWaitForTheSendWindowIsNotChargedToThePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := admission.New(admission.Config{})
		defer scheduler.Close()
		// No peer answers, and the requests of other connections use the minimum share for longer than the waiter waits.
		scheduler.SetPinger(func() (isSent, hasPeer bool) { return false, true })
		for range 2 * memoryWaitTimeout / time.Millisecond {
			go func() { _ = scheduler.WaitToSend(t.Context(), admission.ClassPage, 4<<10) }()
		}
		synctest.Wait()
		conn := &countedConn{Conn: &recordingConn{remoteIP: net.IPv4(192, 0, 2, 2)}}
		conn.paceNextBytes(scheduler, admission.ClassPage, testCapacity)
		require.False(t, isAbortedForWaiter(t, conn, conn.Write))
	})
}

func TestEarlierProgressDoesNotProtectAStalledPeer(t *testing.T) {
	conn := new(countedConn)
	meter := newTransferMeter(conn, testCapacity)
	conn.transferredSize.Add(100 * minTransferRate)
	for range 1 + time.Second/transferSampleInterval {
		require.False(t, meter.isTooSlow())
		meter.recordSample()
	}
	require.True(t, meter.isTooSlow())
}
