package recovery

import (
	"testing"

	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// testCluster carries the helpers that only this package uses.
type testCluster struct{ *virtualcluster.Cluster }

func startCluster(t *testing.T) *testCluster { return &testCluster{virtualcluster.Start(t)} }

func startClusterOfSize(t *testing.T, nodeCount, partitionCount int, options ...func(*server.Config)) *testCluster {
	return &testCluster{virtualcluster.StartOfSize(t, nodeCount, partitionCount, options...)}
}
