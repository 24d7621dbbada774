package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/replication/writestage"
)

func TestMissedGateNamesTheStageOfTheSlowWrites(t *testing.T) {
	for expectedStage, followerCount := range map[string]int64{"follower": 7, stageOutsideLeader: 2} {
		var m measurement
		for i := range 100 {
			m.WriteLatency.Record(time.Duration(i/90*20+1) * time.Millisecond)
		}
		m.servers.SlowWriteCounts[writestage.Follower], m.servers.SlowWriteCounts[writestage.Sync] = followerCount, 1
		report := Report{IsHostQuiet: true, Parameters: Config{MaxWriteP99: 10 * time.Millisecond}}
		report.fillLatency(&m)
		report.applyGates()

		assert.Equal(t, expectedStage, report.SlowWrites.LongestStage)
		assert.InDelta(t, float64(9-followerCount)/100, report.SlowWrites.Shares[stageOutsideLeader], 1e-9)
		assert.Len(t, report.SlowWrites.Shares, int(writestage.Count)+1)
		if assert.Len(t, report.FailedGates, 1) {
			assert.Contains(t, report.FailedGates[0], "the stage with the most slow writes is "+expectedStage)
		}
	}
}
