package photos

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/test/jobtest"
)

// reportLatency reports the actions that are one Commit unless they conflict.
func reportLatency(b *testing.B, phase string, actions []action) {
	var latencies []time.Duration
	for _, a := range actions {
		if a.name != "register" {
			latencies = append(latencies, a.latency)
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, phase+"-p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1e3, phase+"-p99-ms")
}

// BenchmarkBackfill measures users' changes without and beside unpaced backfills of 200,000 photos. Run it with -benchtime 1x.
func BenchmarkBackfill(b *testing.B) {
	const actionRate, phaseDuration = 300, 12 * time.Second
	s, actions := startService(b, 3, 18, 4000, 50), new(actionLog)
	workload := s.startWorkload(b, actions, actionRate)
	time.Sleep(3 * time.Second)
	firstIndex := len(actions.listActions())
	time.Sleep(phaseDuration)
	reportLatency(b, "alone", actions.listActions()[firstIndex:])

	firstIndex, startTime, totalWrittenCount := len(actions.listActions()), time.Now(), 0
	for schema := 1; time.Since(startTime) < phaseDuration; schema++ {
		writtenCount, _ := s.runBackfill(b, schema)
		totalWrittenCount += writtenCount
	}
	b.ReportMetric(float64(totalWrittenCount)/time.Since(startTime).Seconds(), "backfill-photos/s")
	require.NoError(b, workload.Process.Signal(syscall.SIGTERM))
	workload.WaitForExit(b, 0)
	reportLatency(b, "beside", actions.listActions()[firstIndex:])
	s.runProgram(b, 0, "check")
}

// BenchmarkDeleteUser runs `delete --prefix` on 600,001 keys, alone and beside other users' changes. Run it with -benchtime 1x.
func BenchmarkDeleteUser(b *testing.B) {
	const photoCount = 200_000
	s, actions := startService(b, 3, 18, 1000, 10), new(actionLog)
	deleteUser := func(phase string) {
		for first := 0; first < photoCount; first += 2000 {
			s.PutRecords(b, generateUserRecords(phase, first, 2000))
		}
		firstIndex, startTime := len(actions.listActions()), time.Now()
		require.Equal(b, fmt.Sprintln(3*photoCount+1), s.Run(b, 0, "delete", "--prefix", "{"+phase+"}/").Stdout)
		b.ReportMetric(time.Since(startTime).Seconds(), phase+"-s")
		if firstIndex > 0 {
			reportLatency(b, phase, actions.listActions()[firstIndex:])
		}
	}
	deleteUser("alone")
	s.startWorkload(b, actions, 300)
	deleteUser("beside")
}

// generateUserRecords returns count photos in the sizes of the example, with their index entries and the quota.
func generateUserRecords(user string, first, count int) jobtest.RecordMap {
	records := jobtest.RecordMap{"{" + user + "}/quota": "0"}
	for i := first; i < first+count; i++ {
		id := cryptorand.Text()[:16]
		records[fmt.Sprintf("{%s}/photo/%s", user, id)] = string(photo.AppendValue(nil, uint64(i), 1))
		records[fmt.Sprintf("{%s}/time/%013d/%s", user, rand.N(int64(1e13)), id)] = ""
		records[fmt.Sprintf("{%s}/album/a%d/%s", user, i%5, id)] = ""
	}
	return records
}
