package guards

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

func makeFollowArguments(t *testing.T, destination testCluster, flags ...string) []string {
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	return append([]string{"copy", "--follow", "--delete", "--to", destination.getEndpoints(), "--checkpoint", checkpointPath, "--timeout", "2m"}, flags...)
}

func (c testCluster) setReadOnly(t *testing.T, mode string) {
	require.NoError(t, c.Admin.SetSetting(t.Context(), "read-only", mode))
}

// repeatCutOver aborts a cut-over, puts 100 keys with the value "new", and starts the next.
func (c testCluster) repeatCutOver(t *testing.T) {
	c.setReadOnly(t, "off")
	c.putValue(t, testcluster.MakeKeys("new/", 100), "new")
	c.setReadOnly(t, "on")
}

func TestCopyThatStallsAcrossAnAbortedCutOverGetsTheLaterWrites(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, 4), startCluster(t, 2)
	source.putValue(t, []string{"old"}, "old")
	command := source.startCommand(t, makeFollowArguments(t, destination)...)
	testcluster.WaitUntil(t, "the pass has copied the key", func() bool { return destination.countValues(t)["old"] == 1 })
	for _, node := range destination.Nodes() {
		require.NoError(t, node.Pause())
	}
	source.setReadOnly(t, "on")
	time.Sleep(time.Second) // Two rounds. The assertions also hold if the copy has not seen the mode by then.
	source.repeatCutOver(t)
	for _, node := range destination.Nodes() {
		require.NoError(t, node.Resume())
	}
	require.NoError(t, command.Wait())
	require.Equal(t, map[string]int{"old": 1, "new": 100}, destination.countValues(t))
}

func TestLastSegmentNoticesThatAnotherFinishedInAnAbortedCutOver(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, 3), startCluster(t, 2)
	source.putValue(t, []string{"old"}, "old")
	source.setReadOnly(t, "on")
	source.runCommand(t, 0, makeFollowArguments(t, destination, "--job-id", "job", "--segment", "0/2")...)
	source.repeatCutOver(t)
	lastSegment := makeFollowArguments(t, destination, "--job-id", "job", "--segment", "1/2")
	require.Contains(t, source.runCommand(t, 3, lastSegment...), "since another segment finished")
	require.ErrorIs(t, destination.Client.Delete(t.Context(), []byte(makeKeysIn(position.Segment(1, 2), "key", 1)[0])), client.ErrPermissionDenied)

	source.runCommand(t, 0, makeFollowArguments(t, destination, "--job-id", "job", "--segment", "0/2")...)
	for _, cluster := range []testCluster{source, destination} {
		partitions, err := cluster.Admin.ListPartitions(t.Context())
		require.NoError(t, err)
		cluster.runCommand(t, 0, "partition", "split", fmt.Sprint(partitions[0].ID))
	}
	source.runCommand(t, 3, "put", "refused", "value")
	source.runCommand(t, 0, lastSegment...)
	require.Equal(t, map[string]int{"old": 1, "new": 100}, destination.countValues(t))
}
