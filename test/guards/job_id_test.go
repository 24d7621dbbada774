package guards

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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
		assert.Equal(t, 1, strings.Count(run(0, arguments, "--segment", "1/2", "--dry-run"), `would be refused: the job "job" has finished`))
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

func TestSegmentsOfAJobMustReadTheSameRecords(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, 1), startCluster(t, 1)
	// checkSegments runs segment 0 with the arguments first, and then segment 1 with the results of listOthers.
	checkSegments := func(t *testing.T, first []string, listOthers func() (refused [][]string, accepted []string)) {
		run := func(expectedCode int, arguments []string, segment string) string {
			flags := []string{"--overwrite", "--job-id", t.Name(), "--segment", segment}
			return destination.runCommand(t, expectedCode, slices.Concat([]string{"import"}, arguments, flags)...)
		}
		run(0, first, "0/2")
		refused, accepted := listOthers()
		for _, other := range refused {
			assert.Contains(t, run(2, other, "1/2"), "has other parameters")
		}
		run(0, accepted, "1/2")
	}
	source.putValue(t, []string{"a/1", "b/1"}, "first")

	t.Run("text", func(t *testing.T) {
		rows := []string{filepath.Join(t.TempDir(), "rows.csv"), "--key-field", "a", "--key-field", "b"}
		require.NoError(t, os.WriteFile(rows[0], []byte("a,b\n1,2\n"), 0o600))
		checkSegments(t, rows, func() ([][]string, []string) {
			return [][]string{append(slices.Clone(rows), "--key-separator", ":"), append(slices.Clone(rows), "--quoting", "none")}, rows
		})
	})
	t.Run("exports of one cut", func(t *testing.T) {
		cutID, _, err := source.RunCommand(t.Context(), nil, "cut", "create")
		require.NoError(t, err)
		first, second := t.TempDir(), t.TempDir()
		source.runCommand(t, 0, "export", "--cut", strings.TrimSpace(string(cutID)), "--prefix", "a/", "--output", first)
		source.runCommand(t, 0, "export", "--cut", strings.TrimSpace(string(cutID)), "--prefix", "b/", "--output", second)
		checkSegments(t, []string{first}, func() ([][]string, []string) { return [][]string{{second}}, []string{first} })
	})
	t.Run("continuous backup", func(t *testing.T) {
		base, changes := t.TempDir(), t.TempDir()
		source.runCommand(t, 0, "export", "--output", base)
		// recordValue extends the backup to a state with value, and returns the time of its last state.
		recordValue := func(value string) string {
			source.putValue(t, []string{"a/1"}, value)
			follower := source.startCommand(t, "export", "--follow", "--base", base, "--output", changes)
			testcluster.WaitUntil(t, "the backup has the value", func() bool {
				return source.newCommand(t, "diff", changes, "telwick://"+source.getEndpoints()).Run() == nil
			})
			killCommand(follower)
			return regexp.MustCompile(`is the cut of ([^\s;]+)`).FindStringSubmatch(source.runCommand(t, 0, "verify", changes))[1]
		}
		firstTime := recordValue("second")
		checkSegments(t, []string{changes}, func() ([][]string, []string) {
			recordValue("third")
			return [][]string{{changes}}, []string{changes, "--at", firstTime}
		})
	})
}
