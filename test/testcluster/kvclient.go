package testcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

// NewInternalClient returns the kind of client that the jobs and the benchmark use.
func (c *Cluster) NewInternalClient(t testing.TB) *kvclient.Client {
	t.Helper()
	created, err := kvclient.New(kvclient.Config{Endpoints: c.Endpoints(), Timeout: Timeout})
	require.NoError(t, err)
	t.Cleanup(func() { _ = created.Close() })
	return created
}
