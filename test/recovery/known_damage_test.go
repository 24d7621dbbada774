package recovery

import (
	"testing"
	"time"

	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
)

// The repair of a lost replica is such a move too.
func TestPartitionWithABlockThatIsDamagedOnEveryReplicaMoves(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.damageDifferentBlocks(damageOptions{damagesSameBlock: true})
		_, err := c.Admin.MovePartition(c.NewTimeoutContext(time.Minute), c.PartitionID, c.VoterIDs[0], c.AddNode())
		knownissue.ExpectFailure(t, err)
	})
}
