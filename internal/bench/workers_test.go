package bench

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/workload"
)

func TestWriterP99sHaveTheOrderOfTheWriters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writers := []*workload.Remote{{Address: "slow"}, {Address: "fast"}, {Address: "medium"}}
		p99ByAddress := map[string]float64{"slow": 900, "fast": 5, "medium": 40}
		result, err := mergeResults(t.Context(), writers, func(writer *workload.Remote, _ context.Context) (workload.Result, error) {
			p99 := p99ByAddress[writer.Address]
			time.Sleep(time.Duration(p99) * time.Millisecond)
			return workload.Result{WriterP99s: []float64{p99}}, nil
		})
		require.NoError(t, err)
		report := &Report{Parameters: *parseConfig(t, "")}
		report.fill(&measurements{nightly: measurement{Result: result, duration: time.Minute}})
		require.Equal(t, []float64{900, 5, 40}, report.WriterP99s)
	})
}
