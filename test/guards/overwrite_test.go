package guards

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

func (c testCluster) copySegment(t *testing.T, expectedCode int, destination testCluster, jobID, segment string) string {
	t.Helper()
	return c.runCommand(t, expectedCode, "copy", "--to", destination.getEndpoints(), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"),
		"--job-id", jobID, "--segment", segment)
}

func TestEverySegmentRefusesADestinationThatOthersHaveWritten(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, 3), startCluster(t, 3)
	keys, foreignKeys := testcluster.MakeKeys("photo/", 100), makeKeysIn(position.Segment(1, 2), "foreign", 1)
	source.putValue(t, keys, "copied")
	destination.putValue(t, foreignKeys, "foreign")
	require.Contains(t, source.copySegment(t, 2, destination, "first", "0/2"), "no finished copy from this source")
	destination.DeleteKeys(t, foreignKeys)
	for index, segment := range []string{"0/2", "1/2", "1/2", "0/2"} {
		source.copySegment(t, 0, destination, []string{"first", "second"}[index/2], segment)
	}
	require.Contains(t, destination.copySegment(t, 2, source, "swapped", "0/1"), "no finished copy from this source", "the clusters are swapped")

	destination.putValue(t, foreignKeys, "foreign")
	source.putValue(t, keys, "retired")
	require.Contains(t, source.copySegment(t, 2, destination, "third", "0/2"), "others have written")
	require.Equal(t, map[string]int{"copied": 100, "foreign": 1}, destination.countValues(t))
}

func TestDryRunReportsACopyInTheOtherDirection(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, 1), startCluster(t, 1)
	source.putValue(t, []string{"key"}, "value")
	source.startCommand(t, makeFollowArguments(t, destination)...)
	testcluster.WaitUntil(t, "the pass has copied the key", func() bool { return destination.countValues(t)["value"] == 1 })
	require.Contains(t, destination.runCommand(t, 0, "copy", "--to", source.getEndpoints(), "--dry-run", "--overwrite"), "is copying the destination to the source")
}

func TestEverySegmentRefusesAConflictingLockInAnotherSegment(t *testing.T) {
	t.Parallel()
	source, destination, other := startCluster(t, 2), startCluster(t, 2), startCluster(t, 1)
	keys := makeKeysIn(position.Segment(1, 2), "photo/", 10)
	source.putValue(t, append(makeKeysIn(position.Segment(0, 2), "photo/", 1), keys...), "source")
	other.putValue(t, keys, "other")
	follower := source.startCommand(t, makeFollowArguments(t, destination, "--job-id", "follow", "--segment", "0/2")...)
	testcluster.WaitUntil(t, "segment 0 has copied its key", func() bool { return destination.countValues(t)["source"] == 1 })
	killCommand(follower)
	makeArguments := func(target testCluster) []string {
		return []string{"copy", "--to", target.getEndpoints(), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"), "--overwrite",
			"--job-id", "other", "--segment", "1/2"}
	}

	t.Run("other source", func(t *testing.T) {
		require.Contains(t, other.copySegment(t, 2, destination, "other", "1/2"), "the destination is locked")
		require.Contains(t, other.runCommand(t, 2, makeArguments(destination)...), "the destination is locked")
		require.Equal(t, map[string]int{"source": 1}, destination.countValues(t))
	})
	t.Run("reverse direction", func(t *testing.T) {
		require.Contains(t, destination.runCommand(t, 2, makeArguments(source)...), "is copying the destination to the source")
		require.Contains(t, destination.runCommand(t, 0, append(makeArguments(source), "--dry-run")...), "is copying the destination to the source")
	})
}
