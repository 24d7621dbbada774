package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func TestThirdReleaseAppliesNoAtomicBatchOrAddAsAPlainOne(t *testing.T) {
	t.Parallel()
	released := getRelease(t, release.Third)
	cluster, key := startCluster(t, released), []byte("{u}/key")
	put, add := []client.Mutation{{Key: key, Value: []byte("value")}}, []client.Mutation{{Key: key, Add: new(int64(1))}}
	for name, refusal := range map[string]string{
		testcluster.InterfaceGo: "needs feature level 2", testcluster.InterfaceGRPC: "InvalidArgument", testcluster.InterfaceHTTP: "status 400",
	} {
		store := cluster.Connect(t, name, cluster.Nodes()[0], wire.TCP{}).(testcluster.Committer)
		require.ErrorContains(t, store.Commit(t.Context(), put), refusal)
	}
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints()})
	require.NoError(t, err)
	defer store.Close()
	_, err = store.Batch(t.Context(), add)
	require.ErrorIs(t, err, client.ErrInvalidArgument)
	put[0].IfVersion = 1
	result, err := store.Batch(t.Context(), put)
	require.NoError(t, err)
	require.Equal(t, []client.Failure{{Index: 0, Err: client.ErrConditionFailed}}, result.Failures)
	_, err = store.Get(t.Context(), key)
	require.ErrorIs(t, err, client.ErrNotFound)
}
