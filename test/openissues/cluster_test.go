package openissues

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

type cluster struct{ *recoverytest.Cluster }

func TestValueOfADeletedCounterLeavesEveryDiskWithinPurgeAfter(t *testing.T) {
	recoverytest.Run(t, 3, func(c *cluster) {
		const purgeAfter, counterCount = 30 * time.Second, 20
		c.ApplySetting("purge-after", purgeAfter.String())
		var encodedValues [][]byte
		for index := range int64(counterCount) {
			key, value := fmt.Append(nil, "counter", index), (index+1)*0x1e3779b97f4a7c15
			_, err := c.Store.Commit(c.Context(), []kvclient.Mutation{{Key: key, Add: &value}})
			require.NoError(c, err)
			require.NoError(c, c.Store.Delete(c.Context(), key))
			encodedValues = append(encodedValues, binary.AppendVarint(nil, value))
		}
		time.Sleep(3 * purgeAfter)
		synctest.Wait()
		var violation error
		for _, value := range encodedValues {
			if paths := virtualcluster.FindFilesWith(t, c.Nodes[0].Disk, "/data", value); len(paths) > 0 {
				violation = fmt.Errorf("%v has a deleted value after 3 times purge-after", paths)
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestCutOutlastsTheDecommissionOfItsNodes(t *testing.T) {
	recoverytest.Run(t, 6, func(c *cluster) {
		cut, err := c.Store.CreateCut(c.Context(), kvclient.CutOptions{TTL: time.Hour})
		require.NoError(c, err)
		for _, nodeID := range c.VoterIDs {
			require.NoError(c, c.Admin.Decommission(c.NewTimeoutContext(5*time.Minute), nodeID, func(int) {}))
		}
		time.Sleep(10 * time.Second)
		require.Equal(c, virtualcluster.RecordCount, c.CountScannedRecords())
		var violation error
		for _, violation = range c.Store.ScanPages(c.Context(), kvclient.ScanOptions{Cut: cut.ID}) { //nolint:revive // The last element has the error.
		}
		if violation != nil {
			require.ErrorIs(c, violation, kvclient.ErrCutLost)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestNodeOnAnOldDiskLearnsPeersThatItsJoinListLacks(t *testing.T) {
	recoverytest.Run(t, 3, func(c *cluster) {
		oldDisk, _ := c.CaptureImage(1)
		c.AddNode()
		c.AddNode()
		for _, nodeID := range []uint64{2, 3} {
			require.NoError(c, c.Admin.Decommission(c.NewTimeoutContext(5*time.Minute), nodeID, func(int) {}))
			c.StopNodes(nodeID)
		}
		c.WaitForHealthyPartitions()
		c.TransferLeadership(c.PartitionID, 4)
		c.Nodes[0].Config.Markers = nil
		c.RestartOnDisks([]uint64{1}, oldDisk)
		time.Sleep(time.Minute)
		status, body := c.Send(c.Nodes[3], http.MethodPut, "/v1/kv/key")
		require.Equal(c, http.StatusOK, status, body)
		knownissue.ExpectFailure(t, checkStatus(c.Send(c.Nodes[0], http.MethodPut, "/v1/kv/key")))
	})
}

func checkStatus(status int, body string) error {
	if status == http.StatusOK {
		return nil
	}
	return fmt.Errorf("status %d: %.300s", status, body)
}
