package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/bench/workload"
)

const (
	probeDuration  = 2 * time.Second
	probePause     = time.Millisecond
	probeWriteSize = 4 << 10
)

// probeHost runs the latency probe between phases. It raises report.ForeignCPUShare to the share of
// the servers' CPUs that other processes used meanwhile.
func (r *run) probeHost(ctx context.Context, report *Report) (Latency, error) {
	start, startErr := r.takeSnapshot(ctx)
	latency, probeErr := measureProbe(ctx, r.workers.writers[0], r.target.Directory)
	end, endErr := r.takeSnapshot(ctx)
	if err := cmp.Or(startErr, probeErr, endErr); err != nil {
		return latency, fmt.Errorf("latency probe: %w", err)
	}
	end.subtract(start)
	capacity := end.time.Sub(start.time).Seconds() * float64(r.NodeCount*r.CoresPerNode)
	report.ForeignCPUShare = max(report.ForeignCPUShare, divide(end.hosts.busySeconds-end.servers.CPUSeconds, capacity))
	return latency, nil
}

// measureProbe times the least that any replicated write needs, on an idle system: two round trips,
// here to worker, and one sync of an allocated block in directory.
func measureProbe(ctx context.Context, worker *workload.Remote, directory string) (Latency, error) {
	path := filepath.Join(directory, "probe")
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return Latency{}, err
	}
	defer os.Remove(path)
	defer file.Close()
	block := make([]byte, probeWriteSize)
	var latency workload.Histogram
	for deadline := time.Now().Add(probeDuration); time.Now().Before(deadline); time.Sleep(probePause) {
		start := time.Now()
		if _, err := worker.ReadClock(ctx); err != nil {
			return Latency{}, err
		}
		if _, err := file.WriteAt(block, 0); err != nil {
			return Latency{}, err
		}
		if err := file.SyncData(); err != nil {
			return Latency{}, err
		}
		if _, err := worker.ReadClock(ctx); err != nil {
			return Latency{}, err
		}
		latency.Record(time.Since(start))
	}
	return summarizeLatency(latency), nil
}
