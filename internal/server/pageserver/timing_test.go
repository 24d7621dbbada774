package pageserver_test

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/simnet"
)

func TestOnlyAClientThatAsksGetsNotices(t *testing.T) {
	for intervalMs, expectedCount := range map[uint32]int{0: 0, 1: 10, 250: 4} {
		synctest.Test(t, func(t *testing.T) {
			const blockedTime = 1050 * time.Millisecond
			f, request := startSimulatedServer(t, &mockReplica{}), newRequest(1)
			conn := f.dial()
			grant, err := f.scheduler.AcquirePage(t.Context(), 0, admission.DefaultMemoryBudget)
			require.NoError(t, err)
			time.AfterFunc(blockedTime, grant.Release)
			request.NoticeIntervalMs = intervalMs
			header, err := fetchPage(conn, request, &bytes.Buffer{})
			noticeCount := 0
			for ; err == nil && header.IsQueued; noticeCount++ {
				header, err = readReply(conn, &bytes.Buffer{})
			}
			require.NoError(t, err)
			require.Equal(t, expectedCount, noticeCount)
			require.InDelta(t, blockedTime, header.QueueTime, float64(10*time.Millisecond))
			require.Positive(t, header.ServiceTime)
		})
	}
}

// A job lowers its readers for whatever exceeds the service time, so a slow client must not raise that.
func TestServiceTimeExcludesTheWaitForTheClient(t *testing.T) {
	for name, test := range map[string]struct {
		limits    simnet.LinkLimits
		readDelay time.Duration
	}{"slow link": {limits: simnet.LinkLimits{BytesPerSecond: 1 << 20}}, "slow reader": {readDelay: time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			network := simnet.New(1)
			network.LimitLink("node", "client", test.limits)
			conn := startServer(t, network.StartHost("node"), network.StartHost("client"), "node:1", admission.Config{}, &mockReplica{}).dial()
			for range 10 {
				startTime := time.Now()
				require.NoError(t, conn.WriteMessage(newRequest(1)))
				time.Sleep(test.readDelay)
				header, err := readReply(conn, io.Discard)
				require.NoError(t, err)
				require.Less(t, time.Duration(header.ServiceTime), time.Since(startTime)/10, name)
			}
		})
	}
}
