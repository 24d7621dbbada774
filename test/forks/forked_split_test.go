package forks

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/recoverytest"
)

// splitLaterHistoryAndReturn forks the first partition, splits it in the later history, and starts the voter with the lost history.
// It returns an error if a key that the later history has written is still served.
func (c *recoveryCluster) splitLaterHistoryAndReturn(changeLostHistory func()) error {
	c.loseHistory(changeLostHistory)
	c.SplitFirstPartition()
	c.PutHistoryKeys("after-restore")
	time.Sleep(time.Second)
	c.StartNodes(c.VoterIDs[0])
	time.Sleep(30 * time.Second)
	store := c.NewJobClient()
	defer store.Close()
	for index := range recoverytest.HistoryKeyCount {
		key := fmt.Appendf(nil, "after-restore-%02d", index)
		if _, err := store.Get(c.NewTimeoutContext(time.Second), key); err == nil {
			return fmt.Errorf("the key %q is served although its interval has two histories", key)
		}
	}
	return nil
}

// Both splits see the same records, so they choose the same position.
func TestRightSidesStopIfBothHistoriesSplitAtOnePosition(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.splitLaterHistoryAndReturn(c.SplitFirstPartition))
		c.requireStopAndRecovery()
	})
}

func TestRightSideStopsIfOnlyTheLaterHistorySplits(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.splitLaterHistoryAndReturn(func() {}))
		c.requireStopAndRecovery()
	})
}
