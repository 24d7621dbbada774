package raftlog

import (
	"crypto/rand"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const benchmarkGroupCount = 32

// BenchmarkAppend measures one sync for each write at 1,500 writes/s, and one for every 64 writes
// at full speed. The log is full before the measurement, so that it includes reclamation.
func BenchmarkAppend(b *testing.B) {
	for _, shape := range []struct {
		name       string
		writeCount int
		interval   time.Duration
	}{{"rate=1500", 1, time.Second / 1500}, {"peak", 64, 0}} {
		b.Run(shape.name, func(b *testing.B) {
			log, err := Open(Options{Directory: b.TempDir()})
			require.NoError(b, err)
			defer log.Close()
			write := newBenchmarkWriter(b, log)
			for range 2 * DefaultRetainedSize >> 20 {
				write(1000)
			}
			var latencies []time.Duration
			startCPU, due := getCPUTime(b), time.Now()
			for b.Loop() {
				due = due.Add(shape.interval)
				time.Sleep(time.Until(due))
				start := time.Now()
				write(shape.writeCount)
				latencies = append(latencies, time.Since(start))
			}
			writeCount := float64(b.N * shape.writeCount)
			slices.Sort(latencies)
			b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/writeCount, "cpu-µs/write")
			b.ReportMetric(writeCount/b.Elapsed().Seconds(), "writes/s")
			b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
			b.ReportMetric(float64(latencies[b.N-1].Microseconds()), "max-µs")
		})
	}
}

// newBenchmarkWriter returns a function that appends count entries of 1 KB and syncs.
func newBenchmarkWriter(b *testing.B, log *Log) func(count int) {
	data := make([]byte, 1000)
	_, _ = rand.Read(data)
	writeCount := uint64(0)
	return func(count int) {
		for range count {
			group, index := log.OpenGroup(GroupID{PartitionID: writeCount % benchmarkGroupCount}), writeCount/benchmarkGroupCount+1
			group.Append(newHardState(hardState{term: 1, commit: index - 1}), []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: data}})
			group.SetDurableApplied(index - 1)
			if writeCount++; writeCount%5000 == 0 {
				reclaimWithRewrites(b, log)
			}
		}
		require.NoError(b, log.Sync())
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
