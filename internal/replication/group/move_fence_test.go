package group

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/replication/statemachine"
)

func TestMoveRollsBackEarlyOnlyIfItsLearnerAwaitsADownVoter(t *testing.T) {
	var driver moveDriver
	status := moveStatus{stage: statemachine.StageCatchingUp}
	require.Equal(t, stepWait, driver.chooseStep(learnerFenceTimeoutTicks, status))
	status.isAwaitingDownVoter = true
	require.Equal(t, stepWait, driver.chooseStep(learnerFenceTimeoutTicks-1, status))
	require.Equal(t, stepRollBack, driver.chooseStep(learnerFenceTimeoutTicks, status))
}
