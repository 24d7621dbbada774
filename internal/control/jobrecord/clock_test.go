package jobrecord

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestRecordOutlastsAControllerWithAFastClock(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		running, startTime := s.startProcess("running", 0), time.Now()
		require.NoError(s, running.reserve(0))
		time.Sleep(maxRecordAge) // Only the local clock advances.
		clock := &clusterclock.Estimate{}
		clock.Set(new(clusterclock.StartAt(startTime)))
		s.config.Clock = clock
		running.requireVerdict(accepted, nil, &pb.SegmentState{})
	})
}
