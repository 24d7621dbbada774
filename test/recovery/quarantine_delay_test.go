package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestQuarantinedDataStaysForThreeQuartersOfPurgeAfter(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		const purgeAfter = 10 * time.Minute
		c.ApplySetting("purge-after", purgeAfter.String())
		c.ApplySetting("dead-after", "10s")
		c.PutTraceableValues()
		c.StopNodes(3)
		virtualcluster.StateCorruptions["missing identity"](c.T, c.Nodes[2].Disk)
		c.StartNodes(3)
		time.Sleep(purgeAfter*3/4 - 5*time.Second)
		require.Len(c, c.Nodes[2].ListQuarantined(c.T), 1)
		time.Sleep(purgeAfter / 4)
		require.Empty(c, c.Nodes[2].ListQuarantined(c.T))
	})
}
