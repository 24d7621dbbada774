package guards

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/testcluster"
)

func TestJobIDNamesExactlyOneJob(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		run := func(expectedCode int, arguments []string, flags ...string) string {
			t.Helper()
			return source.runCommand(t, expectedCode, slices.Concat(arguments, []string{"--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}, flags)...)
		}
		for _, segment := range []string{"0/1", "0/2"} {
			assert.Contains(t, run(2, removeJobID(arguments), "--segment", segment), "--segment requires --job-id")
		}
		run(2, removeJobID(arguments), "--job-id", "")
		require.Equal(t, map[string]int{"destination": sourceKeyCount}, destination.countValues(t))

		run(0, arguments, "--segment", "0/2")
		expected := destination.countValues(t)
		withoutDelete := slices.DeleteFunc(slices.Clone(arguments), func(argument string) bool { return argument == "--delete" })
		assert.Contains(t, run(2, withoutDelete, "--segment", "1/2"), "has other parameters")
		assert.Contains(t, run(2, arguments, "--segment", "2/3"), "has other parameters")
		assert.Contains(t, run(2, arguments), "has other parameters")
		require.Equal(t, expected, destination.countValues(t))

		run(0, arguments, "--segment", "1/2", "--max-deletes", "5")
		destination.putValue(t, []string{"later"}, "later")
		assert.Contains(t, run(2, arguments, "--segment", "1/2"), "has finished")
		assert.Contains(t, run(0, arguments, "--segment", "1/2", "--dry-run"), `would be refused: the job "job" has finished`)
		require.Equal(t, map[string]int{"source": sourceKeyCount, "later": 1}, destination.countValues(t))

		for range 2 {
			run(0, removeJobID(arguments))
		}
	})
}

func TestJobIDTakesOverWithoutTheCheckpoint(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		checkpoint := []string{"--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
		first := source.startCommand(t, slices.Concat(arguments, checkpoint, []string{"--max-rate", "10"})...)
		testcluster.WaitUntil(t, "a record is written", func() bool { return destination.countValues(t)["source"] > 0 })
		assert.Contains(t, source.runCommand(t, 2, slices.Concat(removeJobID(arguments), checkpoint)...), `it belongs to the job with --job-id "job"`)
		source.runCommand(t, 0, append(arguments, "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))...)
		require.Equal(t, map[string]int{"source": sourceKeyCount}, destination.countValues(t))
		destination.putValue(t, testcluster.MakeKeys("photo/", sourceKeyCount), "newest")
		require.EqualError(t, first.Wait(), "exit status 3")
		require.Equal(t, map[string]int{"newest": sourceKeyCount}, destination.countValues(t))
	})
}
