package kvclient_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

// The mock ignores GetRequest.MaxTotalSize, as a node of release 0.3.0 does.
func TestGetManyRefusesANodeThatReadsEachKeyOnItsOwn(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		_, err := m.newClient(t).GetMany(t.Context(), [][]byte{[]byte("{u}/a"), []byte("{u}/b")})
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
		require.ErrorContains(t, err, "upgrade every node")
	})
}
