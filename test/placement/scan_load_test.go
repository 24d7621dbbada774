package placement

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

func TestScansOfACutSpreadTheLeadersOfHotPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tagCount, recordCount = 3, 5000
		c := startCluster(t, 3, 18)
		locate := func(status *admin.Status, tag []byte) admin.Partition {
			return status.Partitions[slices.IndexFunc(status.Partitions, func(p admin.Partition) bool { return position.OfKey(tag).Less(p.End) })]
		}
		status, tags := c.GetStatusAfter(0), map[uint64][]byte{}
		for i := 0; len(tags) < tagCount; i++ {
			if tag := fmt.Appendf(nil, "{%d}", i); locate(status, tag).Leader == 1 {
				tags[locate(status, tag).ID] = tag
			}
		}
		// The leaderships also follow the sizes, so every partition gets as many records.
		for _, partition := range status.Partitions {
			tag := tags[partition.ID]
			for i := 0; tag == nil || locate(status, tag).ID != partition.ID; i++ {
				tag = fmt.Appendf(nil, "{%d}", i)
			}
			var puts []kvclient.Mutation
			for i := range recordCount {
				puts = append(puts, kvclient.Mutation{Key: fmt.Appendf(nil, "%s%d", tag, i)})
			}
			_, err := c.Store.Batch(t.Context(), puts)
			require.NoError(t, err)
		}
		countHotLeaderships := func(delay time.Duration) (count int) {
			status := c.GetStatusAfter(delay)
			for _, tag := range tags {
				if locate(status, tag).Leader == 1 {
					count++
				}
			}
			return count
		}
		require.Equal(t, tagCount, countHotLeaderships(30*time.Second))

		cut, err := c.Store.CreateCut(t.Context(), kvclient.CutOptions{TTL: time.Hour})
		require.NoError(t, err)
		for deadline := time.Now().Add(2 * time.Minute); countHotLeaderships(time.Second/2) == tagCount; {
			require.True(t, time.Now().Before(deadline), "node 1 still leads every scanned partition")
			for _, tag := range tags {
				for _, err := range c.Store.ScanPages(t.Context(), kvclient.ScanOptions{Prefix: tag, Cut: cut.ID}) {
					require.NoError(t, err)
				}
			}
		}
	})
}
