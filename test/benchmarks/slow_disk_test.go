package benchmarks

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

// BenchmarkOneSlowDisk sends 1,500 puts a second from 16 clients to three nodes. It then delays each sync of one node, and reports
// the latency of all puts of the next 30 s. It needs strace, and a TMPDIR on a tmpfs, where the log is synced by a system call.
func BenchmarkOneSlowDisk(b *testing.B) {
	const clientCount, putsPerSecond, valueSize = 16, 1500, 1000
	testcluster.RequireTools(b, "strace")
	for _, delay := range []time.Duration{0, 20 * time.Millisecond, 200 * time.Millisecond} {
		b.Run(delay.String(), func(b *testing.B) {
			cluster := testcluster.Start(b, localcluster.Config{NodeCount: 3, PartitionCount: 12, ExtraArguments: []string{"--memory", *nodeMemory}})
			load := &putLoad{randomBytes: photo.AppendRandomValue(nil, 0, 1, 32<<20), valueSize: valueSize}
			for range clientCount {
				load.stores = append(load.stores, cluster.Connect(b, testcluster.InterfaceGo, cluster.Nodes()[0], wire.TCP{}))
			}
			for b.Loop() {
				load.runOpenLoop(putsPerSecond, newPutResults(0, 5*time.Second))
				tracer := exec.CommandContext(b.Context(), "strace", "-f", "-qq", "-o", os.DevNull, "--trace=fdatasync,fsync",
					fmt.Sprint("--inject=fdatasync,fsync:delay_exit=", max(delay.Microseconds(), 1)), "-p", strconv.Itoa(cluster.Nodes()[2].PID()))
				require.NoError(b, tracer.Start())
				results := newPutResults(0, 30*time.Second)
				load.runOpenLoop(putsPerSecond, results)
				load.calls.Wait()
				status, err := cluster.Admin.GetStatus(b.Context())
				require.NoError(b, err)
				require.NoError(b, tracer.Process.Signal(os.Interrupt))
				_ = tracer.Wait() // The signal is its exit status.

				b.Log("problems:", status.Problems)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(results.successLatency.GetPercentile(99), "p99-ms")
				b.ReportMetric(results.successLatency.GetPercentile(99.9), "p99.9-ms")
				b.ReportMetric(float64(results.failureLatency.Count()), "failures")
			}
		})
	}
}
