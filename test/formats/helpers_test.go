package formats

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/testcluster"
)

// The files of a set of fixtures. Each export is in a directory named after its format.
const (
	dataArchive    = "data.tar.gz"
	checkpointFile = "checkpoint.json"
	// tokenFile holds the token that follows the first tokenRecordCount records of taggedPrefix.
	tokenFile        = "token"
	tokenRecordCount = 10
	taggedPrefix     = "{u42}/"
)

var exportFormats = []string{"native", "jsonl"}

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// buildRecords returns the content of every fixture. Committed fixtures depend on it.
func buildRecords() map[string]string {
	records := map[string]string{"empty": "", "binary\x00\xff": "\xfe\x00"}
	for i := range 30 {
		records[fmt.Sprintf("%sphoto/%02d", taggedPrefix, i)] = fmt.Sprintf(`{"width": %d}`, i)
		records[fmt.Sprint("key", i)] = strings.Repeat("value ", i)
	}
	return records
}

func scanRecords(t *testing.T, store *kvclient.Client, options kvclient.ScanOptions) map[string]string {
	t.Helper()
	records := map[string]string{}
	for record, err := range store.Scan(t.Context(), options) {
		require.NoError(t, err)
		records[string(record.Key)] = string(record.Value)
	}
	return records
}

// storedCluster is three nodes with real directories and a simulated network, whose addresses are
// the same on every machine.
type storedCluster struct {
	store     *kvclient.Client
	admin     *admin.Client
	startNode func(address string)
	stop      func()
}

func startStoredCluster(t *testing.T, directory string, hooks *testhook.Hooks) *storedCluster {
	return startStoredNodes(t, directory, "test", hooks, "db1:7400", "db2:7400", "db3:7400")
}

func startStoredNodes(t *testing.T, directory, clusterName string, hooks *testhook.Hooks, endpoints ...string) *storedCluster {
	network := simnet.New(1)
	ctx, cancel := context.WithCancel(t.Context())
	var servers sync.WaitGroup
	startNode := func(address string) {
		host, _, _ := strings.Cut(address, ":")
		config := server.Config{DataDirectory: filepath.Join(directory, host), Listen: address, Join: endpoints, ClusterName: clusterName,
			Insecure: true, Network: network.StartHost(host), Hooks: hooks}
		servers.Go(func() { assert.NoError(t, server.Run(ctx, config)) })
	}
	for _, address := range endpoints {
		startNode(address)
	}
	operator := network.StartHost("operator")
	store, err := kvclient.New(kvclient.Config{Endpoints: endpoints, Network: operator})
	require.NoError(t, err)
	cluster := &storedCluster{store: store, admin: admin.New(admin.Config{Endpoints: endpoints, Network: operator}), startNode: startNode}
	cluster.stop = sync.OnceFunc(func() {
		_ = store.Close()
		cluster.admin.Close()
		cancel()
		servers.Wait()
	})
	t.Cleanup(cluster.stop)
	return cluster
}

func runTar(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := exec.Command("tar", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func listFiles(t *testing.T, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	return paths
}
