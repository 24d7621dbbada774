package progress

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLogLineEstimatesTimeLeftFromThisRunAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		meter := Start(&output, "export", 0.5)
		meter.Add(0.1, 10_000)
		time.Sleep(logInterval + time.Second)
		meter.Stop()
		assert.Equal(t, "2000-01-01T00:00:05Z export: 60.0%, 2,000 records/s, 20s left\n", output.String())
	})
}
