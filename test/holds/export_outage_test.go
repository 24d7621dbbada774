package holds

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// An export reads the other partitions during an outage of one, which must not end it through the holds.
func TestExportOutlastsAnOutageOfOnePartitionsHolds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, location := virtualCluster{virtualcluster.StartOfSize(t, 7, 7)}, t.TempDir()
		require.NoError(c, c.Admin.SetSetting(c.Context(), "balancer", "off"))
		var keys []string
		for i := range 100 {
			keys = append(keys, fmt.Sprint("key", i))
		}
		c.putKeys(keys...)
		c.addHolds(newKeyHold("case", "key1"))
		cut, err := c.Store.CreateCut(c.Context(), kvclient.CutOptions{})
		require.NoError(c, err)
		status := c.GetStatusAfter(time.Second)
		// The export's own start asks the controller, so that must keep its quorum.
		isolatedIndex := slices.IndexFunc(status.Partitions, func(p admin.Partition) bool {
			return !slices.Contains(p.Replicas, status.SystemPartition.Leader)
		})
		for _, node := range status.Nodes {
			if slices.Contains(status.Partitions[isolatedIndex].Replicas, node.ID) {
				host, _, _ := net.SplitHostPort(node.Address)
				c.BlockLinks(host, "operator", "n0", "n1", "n2", "n3", "n4", "n5", "n6")
			}
		}
		time.AfterFunc(2*kvclient.DefaultTimeout, c.Network.Heal)

		output, err := blob.Open(c.Context(), location, time.Minute)
		require.NoError(c, err)
		options := exportjob.ExportOptions{Format: archive.FormatNative, CutID: cut.ID, Process: job.Process{Limiter: ratelimit.New(1)}}
		_, err = exportjob.Export(c.Context(), c.Store, output, options)
		require.NoError(c, err)
		require.Equal(c, []string{`{"case":"case","key":"key1"}`}, listExportedHolds(t, jobtest.OpenExport(t, location)))
	})
}
