package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTextReportOmitsUnmeasuredFigures(t *testing.T) {
	report := Report{WriteWithoutScans: Latency{Count: 1}, WriteCost: WriteCost{Operation: "write", CPUMicros: 500}}
	formatReport := func() string {
		var text strings.Builder
		require.NoError(t, report.WriteText(&text))
		return text.String()
	}
	assert.NotRegexp(t, `of core time|packets|worst node's p99`, formatReport())

	report.WriteCost.CoreMicros, report.WriteCost.Packets = 600, 4
	report.WorstNodeWriteWithoutScans = Latency{Count: 1, P99: 7}
	assert.Regexp(t, `(?s)600 µs of core time.*4\.00 packets.*worst node's p99 7\.00 ms`, formatReport())
}
