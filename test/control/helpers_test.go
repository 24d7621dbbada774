package control

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// cluster adds the command line, and a set of keys whose values are the keys repeated.
type cluster struct {
	*testcluster.Cluster
	t    *testing.T
	keys []string
}

const valueRepeatCount = 100

var smallMemory = []string{"--memory", "256MiB"}

// startCluster starts a cluster whose balancer is off, with keyCount keys.
func startCluster(t *testing.T, config localcluster.Config, keyCount int) *cluster {
	t.Helper()
	t.Parallel()
	config.ExtraArguments = smallMemory
	c := &cluster{Cluster: testcluster.Start(t, config), t: t}
	c.putKeys("key", keyCount)
	return c
}

func (c *cluster) putKeys(prefix string, count int) {
	c.t.Helper()
	keys := testcluster.MakeKeys(prefix, count)
	c.PutKeys(c.t, keys, func(index int) []byte { return []byte(strings.Repeat(keys[index], valueRepeatCount)) })
	c.keys = testcluster.SortKeys(c.keys, keys)
}

// scanKeys returns an error unless a scan returns exactly the keys, with their values.
func (c *cluster) scanKeys(scanner *client.Client) error {
	var keys []string
	for record, err := range scanner.Scan(c.t.Context(), client.ScanOptions{}) {
		if err != nil {
			return err
		}
		if !bytes.Equal(record.Value, bytes.Repeat(record.Key, valueRepeatCount)) {
			return fmt.Errorf("key %q has a wrong value of %d bytes", record.Key, len(record.Value))
		}
		keys = append(keys, string(record.Key))
	}
	if !slices.Equal(c.keys, keys) {
		return fmt.Errorf("the scan returned %d keys that differ from the expected %d", len(keys), len(c.keys))
	}
	return nil
}

// requireKeys scans with a new client.
func (c *cluster) requireKeys() {
	c.t.Helper()
	require.NoError(c.t, c.scanKeys(c.NewClient(c.t, client.Config{})))
}

type commandResult struct {
	exitCode       int
	stdout, stderr string
}

// runCommand splits the formatted command line at spaces.
func runCommand(t *testing.T, processes *localcluster.Cluster, format string, arguments ...any) commandResult {
	command := processes.NewCommand(t.Context(), strings.Fields(fmt.Sprintf(format, arguments...))...)
	var stdout, stderr strings.Builder
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); err != nil {
		stderr.WriteString(err.Error())
	}
	return commandResult{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
}

// run requires success, and returns stdout.
func (c *cluster) run(format string, arguments ...any) string {
	c.t.Helper()
	result := runCommand(c.t, c.Cluster.Cluster, format, arguments...)
	require.Zero(c.t, result.exitCode, "%s: %s%s", fmt.Sprintf(format, arguments...), result.stdout, result.stderr)
	return result.stdout
}

func (c *cluster) requireFailure(expectedExitCode int, expectedMessage, format string, arguments ...any) {
	c.t.Helper()
	result := runCommand(c.t, c.Cluster.Cluster, format, arguments...)
	require.Contains(c.t, result.stderr, expectedMessage)
	require.Equal(c.t, expectedExitCode, result.exitCode, result.stderr)
}

func runJSON[Result any](c *cluster, format string, arguments ...any) (result Result) {
	c.t.Helper()
	require.NoError(c.t, json.Unmarshal([]byte(c.run(format+" --json", arguments...)), &result))
	return result
}

// recoverAsNewCluster also replaces the clients, which are pinned to the former cluster.
func (c *cluster) recoverAsNewCluster() admin.RecoveryResult {
	c.t.Helper()
	result := runJSON[admin.RecoveryResult](c, "cluster recover --yes --new-cluster-id")
	c.Admin = admin.New(admin.Config{Endpoints: c.Endpoints(), ClusterID: result.ClusterID, Timeout: testcluster.Timeout})
	c.t.Cleanup(c.Admin.Close)
	c.Client = c.NewClient(c.t, client.Config{ClusterID: result.ClusterID})
	for _, node := range c.Nodes() {
		node.ExtraArguments = []string{"--cluster-name", result.ClusterID}
	}
	return result
}

func (c *cluster) getStatus() *admin.Status {
	c.t.Helper()
	status, err := c.Admin.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	return status
}

// waitForStatus returns the first status that satisfies condition.
func (c *cluster) waitForStatus(description string, condition func(*admin.Status) bool) (status *admin.Status) {
	c.t.Helper()
	defer func() {
		if c.t.Failed() {
			c.t.Logf("last status: %+v", status)
			for _, node := range c.Nodes() {
				if node.PID() == 0 {
					c.t.Log(node.WaitUntilReady(c.t.Context())) // The error gives the exit status.
				}
			}
		}
	}()
	testcluster.WaitUntil(c.t, description, func() bool {
		status = c.getStatus()
		return condition(status)
	})
	return status
}

func isHealthy(status *admin.Status) bool {
	system := status.SystemPartition
	return status.UnavailablePartitionCount+status.UnderReplicatedPartitionCount+status.MovingPartitionCount == 0 &&
		system.IsAvailable && !system.IsUnderReplicated && system.Move == nil
}

// waitUntilHealthy waits until the cluster has nodeCount identities, and every replica is on a node that is up.
func (c *cluster) waitUntilHealthy(nodeCount int) *admin.Status {
	c.t.Helper()
	return c.waitForStatus("the cluster is healthy", func(status *admin.Status) bool { return len(status.Nodes) == nodeCount && isHealthy(status) })
}

// getNode returns the process of an initial member or of an added node, since IDs follow the order of creation.
func (c *cluster) getNode(nodeID uint64) *localcluster.Node { return c.Nodes()[nodeID-1] }

func (c *cluster) kill(nodeIDs ...uint64) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.getNode(nodeID).Kill())
	}
}

func (c *cluster) start(nodeIDs ...uint64) {
	c.t.Helper()
	for _, nodeID := range nodeIDs {
		require.NoError(c.t, c.getNode(nodeID).Start(c.t.Context()))
	}
}

func (c *cluster) startWithEmptyDisk(nodeID uint64) {
	c.t.Helper()
	require.NoError(c.t, os.RemoveAll(c.getNode(nodeID).DataDirectory))
	c.start(nodeID)
}

func (c *cluster) addNodes(count int) {
	c.t.Helper()
	for range count {
		_, err := c.AddNode(c.t.Context())
		require.NoError(c.t, err)
	}
}

func listStates(status *admin.Status) (states []string) {
	for _, node := range status.Nodes {
		states = append(states, node.State)
	}
	return states
}

// findOtherNodeID returns the lowest node ID that is not in excluded.
func findOtherNodeID(excluded ...uint64) uint64 {
	nodeID := uint64(1)
	for slices.Contains(excluded, nodeID) {
		nodeID++
	}
	return nodeID
}
