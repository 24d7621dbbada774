package copyjob

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

func TestLateWriteOfAnEarlierProcessHasNoEffect(t *testing.T) {
	t.Parallel()
	for _, isAfterFinish := range []bool{false, true} {
		t.Run(fmt.Sprint("after the finish: ", isAfterFinish), func(t *testing.T) {
			t.Parallel()
			source := jobtest.StartCluster(t, 3, 1)
			destination, proxy := startProxiedCluster(t, 2)
			source.PutRecords(t, jobtest.MakeSmallRecords(100, "initial"))
			job := jobtest.NewCopyJob(t, source, destination, "--follow")
			first := job.Start(t)
			job.WaitUntilCurrent(t)
			var held *connectionGroup
			// The copy's periodic check of the destination may be the first request that is held.
			jobtest.WaitUntil(t, "a write is held", func() bool {
				held = proxy.holdAfterLockChanges()
				source.PutRecords(t, jobtest.MakeSmallRecords(100, "outdated"))
				time.Sleep(time.Second)
				if held.isHolding("outdated") {
					return true
				}
				held.release()
				return false
			})
			records := jobtest.MakeSmallRecords(100, "newest")
			source.PutRecords(t, records)
			source.DeleteKeys(t, "key0")
			delete(records, "key0")
			first.Kill(t)
			proxy.admitNewConnections()

			second := job.Start(t)
			job.WaitUntilCurrent(t)
			if !isAfterFinish {
				held.deliver(t)
			}
			source.SetReadOnly(t)
			second.WaitForExit(t, 0)
			if isAfterFinish {
				held.deliver(t)
			}
			jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
		})
	}
}

func TestSuspendedProcessWritesNothingAfterATakeover(t *testing.T) {
	t.Parallel()
	for _, isShared := range []bool{true, false} {
		t.Run(fmt.Sprint("shared checkpoint file: ", isShared), func(t *testing.T) {
			t.Parallel()
			source, destination, records := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 3), jobtest.MakeSmallRecords(3000, "value")
			source.PutRecords(t, records)
			job := jobtest.NewCopyJob(t, source, destination, "--follow", "--delete")
			first := job.StartSlowPass(t)
			require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
			var takeoverFlags []string
			if !isShared {
				takeoverFlags = []string{"--checkpoint", jobtest.WriteTemporaryFile(t, "checkpoint", job.ReadCheckpoint(t))}
			}
			source.SetReadOnly(t)
			job.Run(t, 0, takeoverFlags...)
			maps.Copy(records, destination.PutPrefixedRecords(t, "after the cut-over/", 900))
			checkpoint := job.ReadCheckpoint(t)

			require.NoError(t, first.Process.Signal(syscall.SIGCONT))
			assert.Contains(t, first.WaitForExit(t, 3).Stderr, "another process has taken")
			jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
			if isShared {
				assert.Equal(t, checkpoint, job.ReadCheckpoint(t))
			}
			// The checkpoint is finished, or outdated.
			job.Run(t, 2, "--overwrite")
			jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
			entries, err := os.ReadDir(filepath.Dir(job.CheckpointPath))
			require.NoError(t, err)
			assert.Len(t, entries, 1, "only the checkpoint remains")
		})
	}
}

func TestSecondProcessTakesOverOnlyWithTheSameCommand(t *testing.T) {
	t.Parallel()
	source, destination := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 2)
	records := source.PutPrefixedRecords(t, "key", 100)
	job := jobtest.NewCopyJob(t, source, destination, "--follow", "--job-name", "migration")
	first := job.Start(t)
	job.WaitUntilCurrent(t)
	assert.Contains(t, job.Run(t, 2, "--delete").Stderr, "belongs to the job")
	assert.Contains(t, jobtest.NewCopyJob(t, source, destination, "--overwrite").Run(t, 2).Stderr, `locked by the job "migration"`)
	assert.Contains(t, jobtest.NewCopyJob(t, destination, source, "--overwrite", "--delete").Run(t, 2).Stderr, "is copying the destination to the source")
	assert.Contains(t, jobtest.NewCopyJob(t, destination, jobtest.StartCluster(t, 3, 1)).Run(t, 0).Stderr, `unfinished job "migration"`)
	job.WaitUntilCurrent(t)

	second := job.Start(t)
	assert.Contains(t, first.WaitForExit(t, 3).Stderr, "another process has taken")
	source.SetReadOnly(t)
	second.WaitForExit(t, 0)
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
	assert.Contains(t, jobtest.NewCopyJob(t, destination, source, "--overwrite").Run(t, 2).Stderr, "the destination is read-only")
}

func TestNightlyCopyRefusesADestinationThatOthersHaveWritten(t *testing.T) {
	t.Parallel()
	source, destination, other := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 3), jobtest.StartCluster(t, 3, 1)
	records := source.PutPrefixedRecords(t, "key", 300)
	for range 2 {
		source.ChangeRecords(t, records, 20)
		jobtest.NewCopyJob(t, source, destination, "--delete").Run(t, 0)
		jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
	}
	other.PutRecords(t, jobtest.RecordMap{"key1": "other"})
	assert.Contains(t, jobtest.NewCopyJob(t, other, destination).Run(t, 2).Stderr, "has records that no finished copy from this source")
	assert.Contains(t, jobtest.NewCopyJob(t, destination, source).Run(t, 2).Stderr, "has records that no finished copy from this source")

	source.SetReadOnly(t)
	key := slices.Collect(maps.Keys(records))[0]
	for name, write := range map[string]func(){
		"put":    func() { destination.PutRecords(t, jobtest.RecordMap{key: "edited"}) },
		"delete": func() { destination.DeleteKeys(t, key) },
		"import": func() {
			destination.Run(t, 0, "import", jobtest.WriteTemporaryFile(t, "records.jsonl", jobtest.MakeSmallRecords(500, "imported").FormatLines()))
		},
	} {
		write()
		expected, nightly := destination.ReadRecords(t), jobtest.NewCopyJob(t, source, destination, "--delete")
		assert.Contains(t, nightly.Run(t, 2).Stderr, "others have written to the destination", name)
		assert.Contains(t, nightly.Run(t, 0, "--dry-run").Stderr, "would be refused: others have written", name)
		assert.NoFileExists(t, nightly.CheckpointPath)
		jobtest.AssertSameRecords(t, expected, destination.ReadRecords(t))
		nightly.Run(t, 0, "--overwrite")
		jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
	}
}

func TestOtherWritersFailUntilTheCopyHasFinished(t *testing.T) {
	t.Parallel()
	source, destination := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 3)
	records := source.PutPrefixedRecords(t, "key", 100)
	job := jobtest.NewCopyJob(t, source, destination, "--follow")
	requireRefusals := func() {
		_, err := destination.Client.Put(t.Context(), []byte("stray"), nil)
		require.ErrorIs(t, err, kvclient.ErrPermissionDenied)
		require.ErrorIs(t, destination.Client.Delete(t.Context(), []byte("key1")), kvclient.ErrPermissionDenied)
	}
	command := job.Start(t)
	job.WaitUntilCurrent(t)
	requireRefusals()
	command.Kill(t)
	requireRefusals()
	source.SetReadOnly(t)
	job.Run(t, 0)
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
	destination.PutRecords(t, jobtest.RecordMap{"stray": ""})
}

func TestUnlockEndsEverySegmentOfACopyForGood(t *testing.T) {
	t.Parallel()
	source, destination, records := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 1), jobtest.MakeSmallRecords(6000, "value")
	source.PutRecords(t, records)
	newSegment := func(segment string) *jobtest.CopyJob {
		return jobtest.NewCopyJob(t, source, destination, "--job-id", "job", "--segment", segment)
	}
	killed, running := newSegment("0/3"), newSegment("1/3")
	killed.StartSlowPass(t).Kill(t)
	command := running.StartSlowPass(t)
	for key := range jobtest.MakeSmallRecords(30, "") {
		_, err := destination.Client.Put(t.Context(), []byte(key), []byte("other"))
		assert.Equal(t, position.Segment(2, 3).Contains(position.OfKey([]byte(key))), err == nil, "%s: %v", key, err)
	}
	assert.Contains(t, newSegment("2/3").Run(t, 2).Stderr, "has records")

	destination.Run(t, 0, "cluster", "unlock")
	expected := destination.ReadRecords(t)
	assert.Contains(t, command.WaitForExit(t, 3).Stderr, "`telwick cluster unlock` has ended it")
	for _, job := range []*jobtest.CopyJob{killed, running} {
		assert.Contains(t, job.Run(t, 2, "--overwrite").Stderr, "cannot resume")
	}
	assert.Contains(t, jobtest.NewCopyJob(t, source, destination).Run(t, 2).Stderr, "--overwrite")
	jobtest.AssertSameRecords(t, expected, destination.ReadRecords(t))

	jobtest.NewCopyJob(t, source, destination, "--overwrite").Run(t, 0)
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
	assert.Contains(t, killed.Run(t, 2, "--overwrite").Stderr, "a later copy")
}

func TestOnlyOneOfSeveralCopiesThatStartTogetherGetsTheLock(t *testing.T) {
	t.Parallel()
	source, destination := jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 3, 8)
	records := source.PutPrefixedRecords(t, "key", 100)
	results := make(chan *jobtest.RunningCommand)
	for range 4 {
		command := jobtest.NewCopyJob(t, source, destination, "--follow", "--delete").Start(t)
		go func() {
			_ = command.Wait() // The exit code tells the outcome.
			results <- command
		}()
	}
	for range 3 {
		refused := <-results
		assert.Equal(t, 2, refused.ProcessState.ExitCode(), &refused.Stderr)
	}
	source.SetReadOnly(t)
	winner := <-results
	require.Zero(t, winner.ProcessState.ExitCode(), &winner.Stderr)
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
}

func TestCopyRepairsARestoredDestination(t *testing.T) {
	t.Parallel()
	for _, snapshotTime := range []string{"before the lock", "in an earlier run", "in the same run"} {
		t.Run(snapshotTime, func(t *testing.T) {
			t.Parallel()
			source, destination := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 3)
			records := source.PutPrefixedRecords(t, "key", 1000)
			job := jobtest.NewCopyJob(t, source, destination, "--follow")
			if snapshotTime == "before the lock" {
				destination.SnapshotDisks(t)
			}
			command := job.Start(t)
			job.WaitUntilCurrent(t)
			if snapshotTime != "before the lock" {
				destination.SnapshotDisks(t)
			}
			if snapshotTime == "in an earlier run" {
				command.Kill(t)
				command = job.Start(t)
			}
			source.ChangeRecords(t, records, 300)
			job.WaitUntilCurrent(t)
			// A copy that writes more than was lost before it looks raises the version counter past its earlier value.
			require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
			destination.RestoreDisks(t)
			maps.Copy(records, source.PutPrefixedRecords(t, "later", 5000))
			source.SetReadOnly(t)
			require.NoError(t, command.Process.Signal(syscall.SIGCONT))

			assert.Contains(t, command.WaitForExit(t, 3).Stderr, "Run the same command")
			assert.Contains(t, job.Run(t, 0).Stderr, "repeating the interval")
			jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
		})
	}
}

// The other segment's writes raise the version counter of the shared partition, so only the history shows the restore.
func TestPassRepairsARestoreThatOtherWritesHide(t *testing.T) {
	t.Parallel()
	source, destination, records := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 1), jobtest.MakeSmallRecords(8000, "value")
	source.PutRecords(t, records)
	destination.PutRecords(t, jobtest.RecordMap{"key1": "old", "key2": "old", "surplus1": "", "surplus2": "", "surplus3": "", "surplus4": ""})
	job := jobtest.NewCopyJob(t, source, destination, "--job-id", "job", "--segment", "0/2", "--delete", "--overwrite")
	job.StartSlowPass(t).Kill(t)
	destination.SnapshotDisks(t)
	progress := jobtest.ReadCheckpoint(t, job.CheckpointPath).GetProgress()
	command := job.Start(t, "--max-rate", "400")
	jobtest.WaitUntil(t, "the copy has saved more progress", func() bool { return jobtest.ReadCheckpoint(t, job.CheckpointPath).GetProgress() > progress+0.05 })
	command.Kill(t)
	destination.RestoreDisks(t)
	jobtest.NewCopyJob(t, source, destination, "--job-id", "job", "--segment", "1/2", "--delete", "--overwrite").Run(t, 0)

	assert.Contains(t, job.Run(t, 0).Stderr, "repeating the interval")
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
}

func TestCopyRefusesARestoredDestinationThatOthersHaveWritten(t *testing.T) {
	t.Parallel()
	source, destination := jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 3, 1)
	source.PutRecords(t, jobtest.MakeSmallRecords(100, "value"))
	destination.SnapshotDisks(t)
	job := jobtest.NewCopyJob(t, source, destination, "--delete", "--follow")
	command := job.Start(t)
	job.WaitUntilCurrent(t)
	command.Kill(t)
	destination.RestoreDisks(t)
	expected := destination.PutPrefixedRecords(t, "other", 1001)
	source.SetReadOnly(t)
	assert.Contains(t, job.Run(t, 2).Stderr, "--overwrite")
	assert.Contains(t, job.Run(t, 2, "--overwrite").Stderr, "would remove 1001")
	jobtest.AssertSameRecords(t, expected, destination.ReadRecords(t))
}

func TestCopyOutlastsARecoveryThatLosesItsLock(t *testing.T) {
	t.Parallel()
	source, destination, records := jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 5, 1), jobtest.MakeSmallRecords(1000, strings.Repeat("v", 100))
	source.PutRecords(t, records)
	destination.Run(t, 0, "cluster", "set", "balancer", "off")
	var command *jobtest.RunningCommand
	destination.LoseWrites(t, func() {
		command = jobtest.NewCopyJob(t, source, destination).StartSlowPass(t)
		require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	})
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	assert.Contains(t, command.WaitForExit(t, 0).Stderr, "repeating the interval")
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
}

func TestResumedFollowingCopyRepeatsTheDeletionsThatARecoveryUndid(t *testing.T) {
	t.Parallel()
	source, destination, records := jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 5, 1), jobtest.MakeSmallRecords(1000, "value")
	source.PutRecords(t, jobtest.MergeRecords(records, jobtest.RecordMap{"first": "", "second": ""}))
	destination.Run(t, 0, "cluster", "set", "balancer", "off")
	checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
	arguments := []string{"copy", "--follow", "--to", destination.GetEndpoints(), "--checkpoint", checkpointPath, "--timeout", "1m"}
	command := source.StartUntil(t, func() bool { return len(destination.ReadRecords(t)) == len(records)+2 }, arguments...)
	destination.LoseWrites(t, func() {
		// The second deletion shows that the round of the first has ended.
		for _, key := range []string{"first", "second"} {
			source.DeleteKeys(t, key)
			jobtest.WaitUntil(t, "the deletion is copied", func() bool { return len(destination.ReadRecords(t).SelectPrefix(key)) == 0 })
		}
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		command.WaitForExit(t, 3)
	})
	saved := jobtest.ReadMatchingFiles(t, checkpointPath)
	source.StartUntil(t, func() bool { return jobtest.ReadMatchingFiles(t, checkpointPath) != saved }, append(arguments, "--max-rate", "10")...).Kill(t)
	source.Run(t, 0, "cluster", "set", "read-only", "on")
	source.Run(t, 0, arguments...)
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
}
