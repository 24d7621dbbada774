package consistency

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestMain(m *testing.M) { jobtest.Main(m) }

// fixture is a cluster with records that never change, and with records that keep moving.
type fixture struct {
	*jobtest.TestCluster
	stable jobtest.RecordMap
	moving *testcluster.MovingRecords
	key    testcluster.KeyPair
}

func startFixture(t *testing.T, nodeCount int) *fixture {
	f := &fixture{TestCluster: jobtest.StartCluster(t, nodeCount, 6), key: testcluster.GenerateKeyPair(t)}
	f.stable = f.PutPrefixedRecords(t, "mostly/", 1200)
	f.moving = testcluster.StartMovingRecords(t, f.Client)
	return f
}

// assertCut requires that the export at location is a state of the cluster after minCounts, and that it says so.
func (f *fixture) assertCut(t *testing.T, location string, minCounts testcluster.MoveCounts) *archive.Export {
	t.Helper()
	export, err := jobtest.OpenEncryptedExport(t, f.key, location)
	require.NoError(t, err)
	assert.NotContains(t, f.Run(t, 0, "verify", location, "--identity", f.key.Path).Stderr, "not a cut")
	assert.True(t, export.IsConsistent)
	assert.True(t, isListedAsConsistent(t, f.TestCluster, location))
	records := jobtest.ReadExport(t, export, export.Files)
	assert.NoError(t, testcluster.CheckMovingRecords(slices.Collect(maps.Keys(records)), minCounts))
	maps.DeleteFunc(records, func(key, _ string) bool { return strings.HasPrefix(key, testcluster.MovingPrefix) })
	jobtest.AssertSameRecords(t, f.stable, records)
	return export
}

// newLocation returns a path whose parent holds no other export.
func newLocation(t *testing.T) string { return filepath.Join(t.TempDir(), "export") }

// isListedAsConsistent gives `backup list` no identity. location is from newLocation.
func isListedAsConsistent(t *testing.T, cluster *jobtest.TestCluster, location string) bool {
	var exports []struct {
		IsConsistent *bool `json:"is_consistent"`
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.Run(t, 0, "backup", "list", filepath.Dir(location), "--json").Stdout), &exports))
	require.Len(t, exports, 1)
	require.NotNil(t, exports[0].IsConsistent)
	return *exports[0].IsConsistent
}

func listCuts(t *testing.T, cluster *jobtest.TestCluster) []kvclient.Cut {
	cuts, err := cluster.Client.ListCuts(t.Context())
	require.NoError(t, err)
	return cuts
}

// restartEveryNode drops every pin.
func restartEveryNode(t *testing.T, cluster *jobtest.TestCluster) {
	for _, node := range cluster.Nodes() {
		require.NoError(t, node.Kill())
		require.NoError(t, node.Start(t.Context()))
		testcluster.WaitUntilReady(t, node)
	}
}
