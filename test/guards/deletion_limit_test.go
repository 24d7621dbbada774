package guards

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/testcluster"
)

const sourceKeyCount = 1000

// runForCopyAndImport passes arguments that make destination hold the source's keys, with the value "source".
// The destination starts with those keys and the value "destination".
func runForCopyAndImport(t *testing.T, test func(t *testing.T, source, destination testCluster, arguments []string)) {
	source, keys, export := startCluster(t, 4), testcluster.MakeKeys("photo/", sourceKeyCount), t.TempDir()
	source.putValue(t, keys, "source")
	source.runCommand(t, 0, "export", "--output", export)
	for _, name := range []string{"copy", "import"} {
		t.Run(name, func(t *testing.T) {
			destination := startCluster(t, 4)
			destination.putValue(t, keys, "destination")
			test(t, source, destination, map[string][]string{
				"copy":   {"copy", "--to", destination.getEndpoints(), "--delete", "--overwrite", "--job-id", "job"},
				"import": {"import", export, "--endpoints", destination.getEndpoints(), "--delete", "--job-id", "job"},
			}[name])
		})
	}
}

// removeJobID takes the arguments of runForCopyAndImport.
func removeJobID(arguments []string) []string { return slices.Clone(arguments[:len(arguments)-2]) }

func addSegmentFlags(t *testing.T, arguments []string, index, maxDeletes int) []string {
	return slices.Concat(arguments, []string{
		"--segment", fmt.Sprintf("%d/2", index), "--max-deletes", fmt.Sprint(maxDeletes), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"),
	})
}

func TestEverySegmentRefusesAPassAboveTheDeletionLimit(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		destination.putValue(t, makeKeysIn(position.Segment(0, 2), "extra/", 30), "extra")
		destination.putValue(t, makeKeysIn(position.Segment(1, 2), "extra/", 90), "extra")
		for index := range 2 {
			refused := addSegmentFlags(t, arguments, index, 100)
			assert.Contains(t, source.runCommand(t, 0, append(refused, "--dry-run")...), "would remove 120 of")
			assert.Contains(t, source.runCommand(t, 2, refused...), "would remove 120 of")
		}
		require.Equal(t, map[string]int{"destination": sourceKeyCount, "extra": 120}, destination.countValues(t))
		for index := range 2 {
			source.runCommand(t, 0, addSegmentFlags(t, arguments, index, 120)...)
		}
		require.Equal(t, map[string]int{"source": sourceKeyCount}, destination.countValues(t))
	})
}

func TestSegmentsInTurnShareTheLimitForKeysThatBecomeExtraBetweenThem(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		for index, expectedCode := range []int{0, 2} {
			destination.putExtraKeys(t, index, 90)
			source.runCommand(t, expectedCode, addSegmentFlags(t, arguments, index, 100)...)
		}
		// A scheduler repeats the whole job.
		source.runCommand(t, 0, addSegmentFlags(t, arguments, 0, 100)...)
		assert.Contains(t, source.runCommand(t, 0, append(addSegmentFlags(t, arguments, 1, 100), "--dry-run")...), "have used or reserved 90")
		assert.Contains(t, source.runCommand(t, 2, addSegmentFlags(t, arguments, 1, 179)...), "have used or reserved 90")
		require.Equal(t, 90, destination.countValues(t)["extra"])
		source.runCommand(t, 0, addSegmentFlags(t, arguments, 1, 180)...)

		// The next job has the whole limit.
		assert.Contains(t, source.runCommand(t, 2, addSegmentFlags(t, arguments, 1, 100)...), `the job "job" has finished`)
		arguments = append(removeJobID(arguments), "--job-id", "next")
		destination.putExtraKeys(t, 1, 100)
		source.runCommand(t, 0, addSegmentFlags(t, arguments, 1, 100)...)
		source.runCommand(t, 0, addSegmentFlags(t, arguments, 0, 100)...)
		require.Equal(t, map[string]int{"source": sourceKeyCount}, destination.countValues(t))
	})
}

func (c testCluster) putExtraKeys(t *testing.T, segmentIndex, count int) {
	c.putValue(t, makeKeysIn(position.Segment(uint64(segmentIndex), 2), "extra/", count), "extra")
}

func TestSegmentsInTurnShareTheLimitForKeysThatBecomeExtraAfterTheirCount(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		destination.putExtraKeys(t, 0, 90)
		source.runCommand(t, 0, addSegmentFlags(t, arguments, 0, 100)...)
		arguments = addSegmentFlags(t, arguments, 1, 100)
		previousCount := destination.countValues(t)["source"]
		command := source.startCommand(t, append(arguments, "--max-rate", "10")...)
		testcluster.WaitUntil(t, "a record is written", func() bool { return destination.countValues(t)["source"] > previousCount })
		killCommand(command)
		if arguments[0] == "copy" { // Its destination is locked.
			keys := slices.DeleteFunc(testcluster.MakeKeys("photo/", sourceKeyCount), func(key string) bool {
				return position.Segment(0, 2).Contains(position.OfKey([]byte(key)))
			})
			slices.Sort(keys)
			source.DeleteKeys(t, keys[:45])
		} else {
			destination.putExtraKeys(t, 1, 45)
		}
		countKeys := func() int {
			counts := destination.countValues(t)
			return counts["source"] + counts["destination"] + counts["extra"]
		}
		previousCount = countKeys()
		for range 3 {
			assert.Contains(t, source.runCommand(t, 2, arguments...), "have used or reserved 90")
		}
		require.LessOrEqual(t, previousCount-countKeys(), 10)
		source.runCommand(t, 0, append(arguments, "--max-deletes", "135")...)
	})
}

func TestSegmentsInTurnShareTheDefaultLimit(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		for index, expectedCode := range []int{0, 2} {
			destination.putExtraKeys(t, index, 600)
			flags := []string{"--segment", fmt.Sprintf("%d/2", index), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
			source.runCommand(t, expectedCode, slices.Concat(arguments, flags)...)
		}
		require.Equal(t, 600, destination.countValues(t)["extra"])
	})
}

func TestKilledPassCountsEachDeletionExactlyOnce(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		const extraCount = 1000
		destination.putValue(t, testcluster.MakeKeys("extra/", extraCount), "extra")
		arguments = append(removeJobID(arguments), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"), "--max-deletes", fmt.Sprint(extraCount))
		for range 3 {
			previousCount := destination.countValues(t)["extra"]
			command := source.startCommand(t, append(arguments, "--max-rate", "20")...)
			testcluster.WaitUntil(t, "a key is deleted", func() bool { return destination.countValues(t)["extra"] < previousCount })
			killCommand(command)
		}
		assert.Contains(t, source.runCommand(t, 2, append(arguments, "--max-deletes", fmt.Sprint(extraCount-1))...), "would exceed its limit")
		assert.Positive(t, destination.countValues(t)["extra"])
		source.runCommand(t, 0, arguments...)
		require.Equal(t, map[string]int{"source": sourceKeyCount}, destination.countValues(t))
	})
}

func TestResumeWithoutMaxDeletesAppliesTheDefaultLimit(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		const extraCount = 3000
		destination.putValue(t, testcluster.MakeKeys("extra/", extraCount), "extra")
		arguments = append(removeJobID(arguments), "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
		command := source.startCommand(t, append(arguments, "--max-deletes", "1000000", "--max-rate", "20")...)
		testcluster.WaitUntil(t, "a key is deleted", func() bool { return destination.countValues(t)["extra"] < extraCount })
		killCommand(command)
		assert.Contains(t, source.runCommand(t, 2, arguments...), "its limit of 1000 deletions")
		source.runCommand(t, 0, append(arguments, "--max-deletes", fmt.Sprint(extraCount))...)
		require.Equal(t, map[string]int{"source": sourceKeyCount}, destination.countValues(t))
	})
}

func TestSegmentWithANewCheckpointIsChargedForTheDeletionsOfKilledRuns(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		const extraCount = 600 // Two whole reservations would exceed the limit.
		destination.putExtraKeys(t, 0, extraCount)
		command := source.startCommand(t, append(addSegmentFlags(t, arguments, 0, 1000), "--max-rate", "20")...)
		testcluster.WaitUntil(t, "a key is deleted", func() bool { return destination.countValues(t)["extra"] < extraCount })
		killCommand(command)
		if arguments[0] == "copy" {
			destination.runCommand(t, 0, "cluster", "unlock")
		}
		source.runCommand(t, 0, addSegmentFlags(t, arguments, 0, 1000)...)
		destination.putExtraKeys(t, 1, 401)
		assert.Contains(t, source.runCommand(t, 2, addSegmentFlags(t, arguments, 1, 1000)...), "would exceed its limit")
	})
}

// Only its ID tells a job from the lone segment before it: their requests are otherwise those of one job.
func TestJobIsSeparatedFromAnIncompleteOneBeforeIt(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		runSegment := func(jobID string, index, extraCount, expectedCode int) string {
			destination.putExtraKeys(t, index, extraCount)
			return source.runCommand(t, expectedCode, addSegmentFlags(t, append(removeJobID(arguments), "--job-id", jobID), index, 100)...)
		}
		// The job is not charged for the trial.
		runSegment("first trial", 1, 60, 0)
		runSegment("ascending", 0, 60, 0)
		runSegment("ascending", 1, 0, 0)
		// The trial does not make the job's first segment end it.
		runSegment("second trial", 0, 0, 0)
		runSegment("descending", 1, 90, 0)
		assert.Contains(t, runSegment("descending", 0, 11, 2), "have used or reserved 90")
		require.Equal(t, 11, destination.countValues(t)["extra"])
	})
}
