package guards

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailBackErasesNoWriteThatTheOldClusterHasAcknowledged(t *testing.T) {
	t.Parallel()
	oldCluster, newCluster := startCluster(t, 2), startCluster(t, 2)
	oldCluster.putValue(t, []string{"key"}, "old")
	oldCluster.setReadOnly(t, "on")
	oldCluster.runCommand(t, 0, makeFollowArguments(t, newCluster)...)
	newCluster.putValue(t, []string{"key"}, "new")
	newCluster.setReadOnly(t, "on")
	arguments := makeFollowArguments(t, oldCluster, "--overwrite")

	oldCluster.setReadOnly(t, "off")
	oldCluster.putValue(t, []string{"overlooked"}, "acknowledged")
	require.Contains(t, newCluster.runCommand(t, 2, arguments...), "accepts writes that this copy would erase")
	require.Contains(t, newCluster.runCommand(t, 2, append(arguments, "--lock-only")...), "accepts writes that this copy would erase")
	require.Equal(t, map[string]int{"old": 1, "acknowledged": 1}, oldCluster.countValues(t))

	oldCluster.setReadOnly(t, "on")
	require.Contains(t, newCluster.runCommand(t, 2, arguments...), "the destination is read-only")
	newCluster.runCommand(t, 0, append(arguments, "--lock-only")...)
	oldCluster.setReadOnly(t, "off")
	require.Contains(t, oldCluster.runCommand(t, 3, "put", "overlooked", "refused"), "locked")
	newCluster.runCommand(t, 0, arguments...)
	require.Equal(t, map[string]int{"new": 1}, oldCluster.countValues(t))
}
