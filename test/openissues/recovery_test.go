package openissues

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestRecoveryWithoutALossQuarantinesNoRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[cluster](t, 5, 20)
		c.PutTraceableValues()
		time.Sleep(10 * time.Second)
		c.StopNodes(1, 2, 3, 4, 5)
		c.StartNodes(1, 2, 3, 4)
		require.Subset(c, []string{"present"}, recoverytest.ListQuorums(c.RecoverCluster()))
		c.AddNode()
		c.WaitForHealthyPartitions()
		time.Sleep(time.Minute)
		synctest.Wait()
		var violation error
		for _, node := range c.Nodes[:4] {
			if paths := virtualcluster.FindFilesWith(t, node.Disk, "/data/v1/store", []byte(`{"key":"`)); len(paths) > 0 {
				violation = fmt.Errorf("%s has copied records to %v", node.Config.Listen, paths)
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}
