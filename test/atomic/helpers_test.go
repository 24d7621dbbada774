package atomic

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

type testCluster struct{ *virtualcluster.Cluster }

// runCluster runs test on three nodes with two partitions.
func runCluster(t *testing.T, test func(testCluster), options ...func(*server.Config)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(testCluster{virtualcluster.StartOfSize(t, 3, 2, options...)}) })
}

func newPut(key, value string) kvclient.Mutation {
	return kvclient.Mutation{Key: []byte(key), Value: []byte(value)}
}

func newAdd(key string, addend int64) kvclient.Mutation {
	return kvclient.Mutation{Key: []byte(key), Add: &addend}
}

func withVersion(mutation kvclient.Mutation, version uint64) kvclient.Mutation {
	mutation.IfVersion = version
	return mutation
}

func (c testCluster) put(key, value string) (version uint64) {
	version, err := c.Store.Put(c.Context(), []byte(key), []byte(value))
	require.NoError(c, err)
	return version
}

// requireRecord expects an absent key if version is 0.
func (c testCluster) requireRecord(key, value string, version uint64) {
	c.Helper()
	record, err := c.Store.Get(c.Context(), []byte(key))
	if !errors.Is(err, kvclient.ErrNotFound) {
		require.NoError(c, err)
	}
	require.Equal(c, value, string(record.Value), key)
	require.Equal(c, version, record.Version, key)
}
