package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The partition continues from a replica with a damaged block, which only the replaced replica of the other present node can read.
func TestRebuiltPartitionIsPatchedFromAReplacedReplica(t *testing.T) {
	for _, isPeerBehind := range []bool{false, true} {
		t.Run(fmt.Sprint("the peer is behind: ", isPeerBehind), func(t *testing.T) {
			runCluster(t, 3, func(t *testing.T, c *testCluster) {
				value := c.putBlock("damaged")
				c.putBlock("other")
				c.rewriteStores(1, 2, 3)
				if isPeerBehind {
					c.isolateNode(2)
					c.putKeys("late", 1) // Node 1 has it only in its log after the reboot.
				}
				c.crashNode(3)
				c.rebootNode(1)
				c.rebootNode(2)
				c.plan = c.sealWithout(nil)
				rebuilt := c.plan.Intervals[0]
				c.crashNode(1)
				c.crashNode(2)
				c.damageValue(getSourceID(rebuilt), value)
				c.network.Heal()
				c.startNode(1)
				c.startNode(2)
				time.Sleep(time.Second)

				require.Equal(t, string(value), c.getValue(getSourceID(rebuilt), "damaged"))
				c.addReplicas(rebuilt, 1, 2)
				require.Equal(t, string(value), c.getValue(3-getSourceID(rebuilt), "damaged"))
			})
		})
	}
}
