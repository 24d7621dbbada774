package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestLevelRisesOnEveryMemberAndOutlastsTheController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 30)
		time.Sleep(5 * time.Second)
		members[0].host.Kill()
		for _, member := range members {
			restarted, err := Open(member.config)
			require.NoError(t, err)
			assert.Equal(t, feature.Newest, restarted.GetFeatureLevel(), "node %d", member.Identity().NodeId)
		}

		const refusal = "supports feature level 1, and the cluster requires level 3"
		outdated := members[2].Identity()
		outdated.SupportedFeatureLevel, outdated.FeatureLevels = 1, &pb.FeatureLevels{Required: 1, Active: 1}
		_, err := members[1].AdmitPeer(outdated, pb.Channel_CHANNEL_RAFT, nil)
		assert.ErrorContains(t, err, refusal)
		_, err = members[1].joiner.handleJoin(t.Context(), &pb.NodeRecord{Address: "new:7400", StoreId: 77, SupportedFeatureLevel: 1})
		assert.ErrorContains(t, err, refusal)
	})
}

func TestRestoredDiskStoresTheLevelBeforeItAdmitsAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 3)
		time.Sleep(5 * time.Second)
		members[2].host.Kill()
		require.NoError(t, members[2].identity.Update(func(state *pb.MemberState) error {
			state.FeatureLevels = nil
			return nil
		}))
		restored, err := Open(members[2].config)
		require.NoError(t, err)
		require.Zero(t, restored.GetFeatureLevel())

		_, err = restored.AdmitPeer(members[1].Identity(), pb.Channel_CHANNEL_RAFT, nil)
		require.NoError(t, err)
		assert.Equal(t, feature.Newest, restored.GetFeatureLevel())
	})
}
