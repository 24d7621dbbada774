package openissues

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestStatusCountsTheHoldsOfAnUnavailablePartition(t *testing.T) {
	recoverytest.Run(t, 7, func(c *cluster) {
		require.NoError(c, c.Store.AddHolds(c.Context(), []hold.Hold{{Key: []byte("key0"), Case: "case"}}))
		require.EqualValues(c, 1, c.GetStatusAfter(5*time.Second).HoldCount)
		c.StopNodes(c.VoterIDs...)
		var violation error
		if c.GetStatusAfter(10*time.Second).HoldCount == 0 {
			violation = errors.New("hold_count is 0, as after a removal")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestStatusDoesNotListALostCutAsUsable(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *cluster) {
		c.TransferLeadership(pb.SystemPartitionID, 5)
		cut, err := c.Store.CreateCut(c.Context(), kvclient.CutOptions{TTL: time.Hour})
		require.NoError(c, err)
		listCuts := func() []admin.CutStatus {
			cuts := c.GetStatusAfter(10 * time.Second).Cuts
			for index := range cuts {
				cuts[index].Time, cuts[index].Expires = time.Time{}, time.Time{} // A new controller can shift them.
			}
			return cuts
		}
		usableCuts := listCuts()
		require.Len(c, usableCuts, 1)
		for _, nodeID := range c.VoterIDs {
			c.RestartNode(nodeID, func(*virtualcluster.Node) {})
		}
		_, err = c.Store.ReadPage(c.Context(), position.All().Start, kvclient.ScanOptions{Cut: cut.ID})
		require.ErrorIs(c, err, kvclient.ErrCutLost)
		var violation error
		if slices.Equal(usableCuts, listCuts()) {
			violation = fmt.Errorf("the status lists the lost cut %s as before", cut.ID)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestStatusAwaitsOnlyTheNodesThatAreDown(t *testing.T) {
	recoverytest.Run(t, 5, func(c *cluster) {
		c.StopNodes(1, 2, 3, 4, 5)
		c.StartNodes(1, 2)
		var violation error
		if nodeIDs := c.GetStatusAfter(30 * time.Second).AwaitedNodeIDs; slices.Contains(nodeIDs, 1) || slices.Contains(nodeIDs, 2) {
			violation = fmt.Errorf("the status awaits nodes %v, of which 1 and 2 run", nodeIDs)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
