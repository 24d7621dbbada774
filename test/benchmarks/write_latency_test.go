package benchmarks

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/testcluster"
)

// BenchmarkWriteLatencyBesideScans shows that small writes miss their p99 beside unpaced scans, values of 1 MiB and moves.
// It is no test, because the result depends on the machine's CPUs, which virtual time does not model.
func BenchmarkWriteLatencyBesideScans(b *testing.B) {
	const maxP99Ms = 10
	arguments := strings.Fields(`bench nightly --json --profile production --nodes 3 --keys 400000 --memory-limit 0 --link-mbit 0
		--rest-duration 0 --partial-passes --duration 15s --stagger 1s --large-value-share 0.01 --max-write-p99 0 --directory`)
	var report struct {
		Write bench.Latency `json:"worst_node_write_latency"`
		Probe bench.Latency `json:"probe_latency"`
	}
	for b.Loop() {
		var stderr bytes.Buffer
		command := exec.CommandContext(b.Context(), testcluster.GetBinary(b), append(arguments, b.TempDir())...)
		command.Stderr = &stderr
		output, err := command.Output()
		require.NoError(b, err, &stderr)
		require.NoError(b, json.Unmarshal(output, &report))
	}
	b.ReportMetric(report.Write.P99, "write-p99-ms")
	b.ReportMetric(report.Probe.P99, "probe-p99-ms")
	var violation error
	if report.Write.P99 > maxP99Ms {
		violation = fmt.Errorf("the worst node's write p99 is %.1f ms; expected at most %d", report.Write.P99, maxP99Ms)
	}
	knownissue.ExpectFailure(b, violation)
}
