package jobrecovery

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

// The parts of a divided request share its ID. If the recovered parent applied one, both sides of its next split would
// take the other for a duplicate.
func TestDividedBatchIsNotAcknowledgedInPartAfterALostSplit(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		c.TransferLeaderToNode1()
		writer := c.NewJobClient()
		defer func() { require.NoError(c, writer.Close()) }()
		_, err := writer.Put(c.Context(), []byte("route"), nil)
		require.NoError(c, err)

		c.StopNodes(3)
		_, err = c.Admin.SplitPartition(c.Context(), c.PartitionID)
		require.NoError(c, err)
		c.StopNodes(2)
		mutations, batchErr := make([]kvclient.Mutation, 100), make(chan error, 1)
		for index := range mutations {
			mutations[index].Key = fmt.Append(nil, "batch/", index)
		}
		go func() {
			_, err := writer.Batch(c.NewTimeoutContext(2*time.Minute), mutations)
			batchErr <- err
		}()
		time.Sleep(time.Second)
		c.StopNodes(1)
		c.StartNodes(3)
		c.ConnectOperator("new-operator", c.Nodes[2].Config.Listen) // The first one would report the split.
		c.RecoverCluster()
		c.AddNode()
		c.AddNode()
		time.Sleep(30 * time.Second) // The partition takes writes again.
		for index := range 200 {     // The second split is then to the right of the first.
			if key := fmt.Append(nil, "late/", index); position.HashKey(key) > 3<<62 {
				_, err = c.Store.Put(c.Context(), key, make([]byte, 1000))
				require.NoError(c, err)
			}
		}
		_, err = c.Admin.SplitPartition(c.Context(), c.PartitionID)
		require.NoError(c, err)

		if err := <-batchErr; err != nil {
			require.ErrorIs(c, err, kvclient.ErrOutcomeUnknown)
			return
		}
		for _, mutation := range mutations {
			_, err := c.Store.Get(c.Context(), mutation.Key)
			require.NoError(c, err, "acknowledged key %s", mutation.Key)
		}
	})
}
