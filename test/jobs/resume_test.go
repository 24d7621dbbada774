package jobs

import (
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/test/jobtest"
)

// listWritingJobs loads records into source, and returns the command line of each job that stores
// them in another cluster without locking it.
func listWritingJobs(t *testing.T, source *jobtest.TestCluster, records jobtest.RecordMap) map[string][]string {
	source.PutRecords(t, records)
	export := t.TempDir()
	source.Run(t, 0, "export", "--output", export)
	return map[string][]string{
		"import export": {"import", export, "--overwrite"},
		"import text":   {"import", jobtest.WriteTemporaryFile(t, "records.jsonl", records.FormatLines())},
	}
}

func TestResumeRestoresWhatItsCheckpointSkips(t *testing.T) {
	t.Parallel()
	records, source, destination := jobtest.MakeSmallRecords(3000, "value"), jobtest.StartCluster(t, 3, 3), jobtest.StartCluster(t, 3, 2)
	changes := map[string]func(){
		"deleted":     func() { destination.DeleteKeys(t, slices.Collect(maps.Keys(records))...) },
		"overwritten": func() { destination.PutRecords(t, jobtest.MakeSmallRecords(len(records), "other")) },
	}
	for jobName, arguments := range listWritingJobs(t, source, records) {
		for changeName, changeDestination := range changes {
			t.Run(jobName+" "+changeName, func(t *testing.T) {
				checkpoint := filepath.Join(t.TempDir(), "checkpoint")
				arguments := slices.Concat(arguments, []string{"--checkpoint", checkpoint})
				destination.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) }, slices.Concat(arguments, []string{"--max-rate", "100"})...).Kill(t)
				changeDestination()
				destination.Run(t, 0, arguments...)
				jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
			})
		}
	}
}

func TestResumedCopyDoesNotRepeatIntervalsThatOnlyChangedInTheSource(t *testing.T) {
	t.Parallel()
	source, destination, checkpoint := jobtest.StartCluster(t, 3, 3), jobtest.StartCluster(t, 3, 1), filepath.Join(t.TempDir(), "checkpoint")
	source.PutRecords(t, jobtest.MakeSmallRecords(3000, "old"))
	arguments := []string{"copy", "--to", destination.GetEndpoints(), "--checkpoint", checkpoint}
	source.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) }, append(arguments, "--max-rate", "100")...).Kill(t)
	source.PutRecords(t, jobtest.MakeSmallRecords(3000, "new"))
	source.Run(t, 0, arguments...)
	assert.Equal(t, []string{"new", "old"}, slices.Compact(slices.Sorted(maps.Values(destination.ReadRecords(t)))))
}
