package placement

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/server"
)

// countActiveLinks counts the distinct pairs of a leader and the voter whose ID follows its own.
func countActiveLinks(status *admin.Status) int {
	links := map[[2]uint64]bool{}
	for _, p := range status.Partitions {
		links[[2]uint64{p.Leader, p.Replicas[(slices.Index(p.Replicas, p.Leader)+1)%len(p.Replicas)]}] = true
	}
	return len(links)
}

func TestEachLeaderOfANewClusterHasOneActiveFollower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 12, countActiveLinks(startCluster(t, 12, 48).GetStatusAfter(0)))
	})
}

func TestClusterOfLevel1GroupsItsFollowersWithoutAFailedCallOrAMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 12, 72, func(config *server.Config) {
			config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return uint32(feature.Level1) }}
		})
		before := c.GetStatusAfter(40 * time.Second)
		stopLoad := c.startLoad(500 * time.Millisecond)
		after := c.GetStatusAfter(time.Minute)
		stopLoad()
		t.Logf("pairs of a leader and an active follower: %d before, %d after", countActiveLinks(before), countActiveLinks(after))
		require.Less(t, countActiveLinks(after), countActiveLinks(before)*2/3)
		require.Equal(t, mapEpochs(before), mapEpochs(after))
		for i, partition := range c.GetStatusAfter(70 * time.Second).Partitions {
			require.Equal(t, after.Partitions[i].Leader, partition.Leader, "partition %d", partition.ID)
		}
	})
}
