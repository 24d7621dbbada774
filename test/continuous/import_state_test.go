package continuous

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/release"
)

// backupFixture is a cluster with a continuous backup whose latest state is a cut with records.
type backupFixture struct {
	*jobtest.TestCluster
	records                 jobtest.RecordMap
	base, location, cutTime string
}

func startBackupFixture(t *testing.T) backupFixture {
	f := backupFixture{TestCluster: jobtest.StartCluster(t, 3, 2), records: jobtest.MakeSmallRecords(2000, "value"), base: t.TempDir(), location: t.TempDir()}
	f.PutRecords(t, f.records)
	f.Run(t, 0, "export", "--output", f.base)
	f.RecordState(t, f.location, f.base)
	f.cutTime = archive.FormatTime(jobtest.OpenExport(t, f.location).EndTime)
	return f
}

func (f backupFixture) recordUncutState(t *testing.T) {
	f.PutRecords(t, jobtest.RecordMap{"later": "value"})
	f.RecordState(t, f.location, f.base, "--allow-inconsistent")
}

func listImportArguments(t *testing.T, input ...string) []string {
	return slices.Concat([]string{"import", "--overwrite", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}, input)
}

// checkTakeover pauses the import first of binary, and requires that it writes nothing after the import second.
func (f backupFixture) checkTakeover(t *testing.T, binary string, first, second []string) (secondResult jobtest.CommandResult) {
	newer := jobtest.MakeSmallRecords(len(f.records), "newer")
	f.PutRecords(t, newer)
	paused := jobtest.StartCommand(t, exec.CommandContext(t.Context(), binary, slices.Concat(first, []string{"--max-rate", "50", "--endpoints", f.GetEndpoints()})...))
	jobtest.WaitUntil(t, "a record is imported", func() bool { return !assert.ObjectsAreEqual(newer, f.ReadRecords(t)) })
	require.NoError(t, paused.Process.Signal(syscall.SIGSTOP))
	secondResult = f.Run(t, 0, second...)
	f.PutRecords(t, newer)
	require.NoError(t, paused.Process.Signal(syscall.SIGCONT))
	assert.Contains(t, paused.WaitForExit(t, 3).Stderr, "taken it over")
	jobtest.AssertSameRecords(t, newer, f.ReadRecords(t))
	return secondResult
}

func TestAllImportsOfOneBackupAreOneJob(t *testing.T) {
	t.Parallel()
	f, merged, binary := startBackupFixture(t), t.TempDir(), jobtest.GetBinary()
	f.checkTakeover(t, binary, listImportArguments(t, f.location), listImportArguments(t, f.location, "--at", f.cutTime))
	f.checkTakeover(t, binary, listImportArguments(t, f.location, "--at", f.cutTime), listImportArguments(t, f.location))
	f.Run(t, 0, "backup", "merge", f.base, "--output", merged)
	f.checkTakeover(t, binary, listImportArguments(t, f.base), listImportArguments(t, merged))
}

func TestImportTakesOverFromOneWithATimeOfTheLastRelease(t *testing.T) {
	t.Parallel()
	released := release.Last.GetBinary(t)
	f := startBackupFixture(t)
	arguments := listImportArguments(t, f.location, "--at", f.cutTime)
	assert.Contains(t, f.checkTakeover(t, released, arguments, arguments).Stdout, "after resuming")
	f.checkTakeover(t, released, arguments, listImportArguments(t, f.location, "--at", f.cutTime))
	assert.NotContains(t, f.Run(t, 0, arguments...).Stdout, "after resuming", "the checkpoint is outdated")
}

func TestResumedImportChecksOnlyTheStateThatItReads(t *testing.T) {
	t.Parallel()
	f := startBackupFixture(t)
	// interruptImport returns the command that resumes it.
	interruptImport := func(restored *jobtest.TestCluster, flags ...string) []string {
		checkpoint := filepath.Join(t.TempDir(), "checkpoint")
		arguments := []string{"import", f.location, "--checkpoint", checkpoint}
		restored.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) }, slices.Concat(arguments, flags, []string{"--max-rate", "100"})...).Kill(t)
		return arguments
	}
	first, second, third := jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 3, 1)
	firstArguments, secondArguments := interruptImport(first), interruptImport(second)
	f.recordUncutState(t)
	assert.NotContains(t, first.Run(t, 0, firstArguments...).Stderr, "not a cut")
	jobtest.AssertSameRecords(t, f.records, first.ReadRecords(t))

	thirdArguments := interruptImport(third, "--allow-inconsistent")
	f.RecordState(t, f.location, f.base)
	assert.Contains(t, third.Run(t, 2, thirdArguments...).Stderr, "without a cut")

	lastRound := filepath.Join(f.location, fmt.Sprintf("round-0000-%010d.json", jobtest.OpenExport(t, f.location).ListSequences()[0]))
	require.NoError(t, os.Truncate(lastRound, 50))
	second.Run(t, 0, secondArguments...)
	jobtest.AssertSameRecords(t, f.records, second.ReadRecords(t))
	assert.Contains(t, second.Run(t, 2, secondArguments...).Stderr, lastRound)
}

func TestResumedMergeChecksOnlyTheStateThatItReads(t *testing.T) {
	t.Parallel()
	f, merged := startBackupFixture(t), t.TempDir()
	store, err := blob.Open(t.Context(), merged, jobtest.Timeout)
	require.NoError(t, err)
	session, _, err := jobtest.OpenExport(t, f.location).StartMerge(t.Context(), store, fmt.Sprintf("%x", sha256.Sum256(nil)))
	require.NoError(t, err)
	session.Close()
	f.recordUncutState(t)
	f.Run(t, 0, "backup", "merge", f.location, "--output", merged)
	jobtest.AssertSameRecords(t, f.records, jobtest.ReadState(t, merged))
}

func TestCheckpointLetsNoOtherImportUndoWritesWithAnOldState(t *testing.T) {
	t.Parallel()
	f := startBackupFixture(t)
	listArguments := func(checkpoint string, flags ...string) []string {
		return append([]string{"import", f.location, "--checkpoint", checkpoint}, flags...)
	}
	refused, interrupted := filepath.Join(t.TempDir(), "checkpoint"), filepath.Join(t.TempDir(), "checkpoint")
	other := jobtest.StartCluster(t, 3, 1)
	other.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, interrupted) }, listArguments(interrupted, "--overwrite", "--max-rate", "100")...).Kill(t)
	f.SetReadOnly(t)
	f.Run(t, 3, listArguments(refused, "--overwrite")...)
	f.Run(t, 0, "cluster", "set", "read-only", "off")
	time.Sleep(16 * time.Second) // A state is stale after 15 s.
	newer := jobtest.MakeSmallRecords(len(f.records)+50, "newer")
	f.PutRecords(t, newer)
	f.RecordState(t, f.location, f.base)

	forecast := f.Run(t, 0, listArguments(refused, "--delete", "--dry-run")...)
	assert.Contains(t, forecast.Stdout, "overwrite 2000, leave 0 unchanged, delete 50")
	assert.Contains(t, forecast.Stderr, "would be refused")
	for _, mode := range []string{"--delete", "--overwrite"} {
		assert.Contains(t, f.Run(t, 2, listArguments(refused, mode)...).Stderr, "--allow-stale")
	}
	jobtest.AssertSameRecords(t, newer, f.ReadRecords(t))

	other.Run(t, 2, listArguments(interrupted, "--delete")...)
	other.Run(t, 0, listArguments(interrupted, "--overwrite")...)
	jobtest.AssertSameRecords(t, f.records, other.ReadRecords(t))
}
