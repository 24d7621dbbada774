package jobmodel

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/test/knownissue"
)

func runFixture(t *testing.T, test func(*guardFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newGuardFixture(t, newRandomSource(1))
		f.source.timeout, f.destination.timeout = clientTimeout, clientTimeout
		test(f)
	})
}

// connectForTest returns a client that is closed at the end of the test.
func (c *cluster) connectForTest(chooseFault func(request) requestFault) *kvclient.Client {
	client, _ := c.connect(chooseFault)
	c.Cleanup(func() { _ = client.Close() })
	return client
}

func TestTakeoverKeepsAWriteThatTheSourceLosesJustBeforeItsLockChange(t *testing.T) {
	runFixture(t, func(f *guardFixture) {
		f.source.takeSnapshots()
		startCopy := func(chooseFault func(request) requestFault) <-chan error {
			result, ctx := make(chan error, 1), f.source.NewTimeoutContext(2*time.Minute)
			options := copyjob.CopyOptions{JobID: "job", CheckpointPath: f.newCheckpointPath(), Follow: true, Delete: true, MaxCheckpointAge: maxCheckpointAge}
			source, destination := f.source.connectForTest(chooseFault), f.destination.connectForTest(chooseFault)
			go func() {
				_, err := copyjob.Copy(ctx, source, destination, options)
				result <- err
			}()
			return result
		}
		first := startCopy(nil)
		time.Sleep(5 * time.Second)
		var isSuspended, hasResumed atomic.Bool
		second := startCopy(func(sent request) requestFault {
			if (sent.changesLock || isSuspended.Load()) && !hasResumed.Load() {
				isSuspended.Store(true)
				return faultReset
			}
			return faultNone
		})
		f.source.WaitUntil("the takeover is about to change the lock", isSuspended.Load)
		f.source.writeKeys("only copy", "lost")
		f.source.WaitUntil("the first process has copied the key", func() bool { return f.destination.readState().Values["lost"] != "" })
		f.source.restoreSnapshots()
		require.ErrorAs(f, <-first, new(*continuity.RollbackError))
		hasResumed.Store(true)
		err := <-second
		require.Equal(f, "only copy", f.destination.readState().Values["lost"])
		require.ErrorContains(f, err, "the source was recovered or restored")
	})
}

func TestCopyDeletesAKeyThatAPassWithoutDeletionsHasPutUnderAHold(t *testing.T) {
	for name, isPrefix := range map[string]bool{"prefix": true, "key": false} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *guardFixture) {
				f.runCopy(copyjob.CopyOptions{})
				f.source.writeKeys("", f.firstKey)
				require.NoError(f, f.source.Store.AddHolds(f.Context(), []hold.Hold{{Key: []byte(f.firstKey), IsPrefix: isPrefix, Case: holdCase}}))
				f.source.addKeyHolds(holdCase, f.lastKey)
				for range 2 {
					f.runCopy(copyjob.CopyOptions{})
					require.True(f, f.destination.readState().HeldKeys[f.firstKey])
				}
				options := copyjob.CopyOptions{Delete: true, JobID: "job"}
				err := f.tryCopy(options)
				knownissue.ExpectFailure(f, err)
				require.Equal(f, exitNegative, getExitCode(err), "%v", err)
				require.Equal(f, []string{f.firstKey}, listRefusedKeys(err))
				require.Equal(f, "old", f.destination.readState().Values[f.firstKey])

				f.destination.removeHolds(holdCase)
				f.runCopy(options)
				require.Equal(f, f.source.readState(), f.destination.readState())

				var changesHolds atomic.Bool
				destination := f.destination.connectForTest(func(sent request) requestFault {
					changesHolds.CompareAndSwap(false, sent.changesHolds)
					return faultNone
				})
				for _, deletes := range []bool{false, true} {
					require.NoError(f, f.newCopy(copyjob.CopyOptions{Delete: deletes}, exitSuccess, "").run(f.Context(), f.source.Store, destination))
				}
				require.False(f, changesHolds.Load(), "a later pass has changed the holds again")
			})
		})
	}
}

func TestImportCountsItsDeletionsFromZeroAfterARestore(t *testing.T) {
	runFixture(t, func(f *guardFixture) {
		f.source.addKeyHolds(holdCase, f.firstKey)
		export := f.source.writeExport()
		f.destination.writeKeys("extra", "extra1", "extra2")
		options := importjob.ImportOptions{
			Mode: importjob.ImportDelete, MaxDeletes: new(int64(2)), JobID: "job", CheckpointPath: f.newCheckpointPath(), MaxCheckpointAge: maxCheckpointAge,
		}
		runWithout := func(isDropped func(request) bool) {
			destination := f.destination.connectForTest(func(sent request) requestFault {
				if isDropped(sent) {
					return faultReset
				}
				return faultNone
			})
			require.Equal(f, exitIncomplete, getExitCode(runImport(f.Context(), destination, export, options)))
		}
		runWithout(func(sent request) bool { return sent.writesRecords }) // The snapshot has the record of the job.
		f.destination.takeSnapshots()
		runWithout(func(sent request) bool { return sent.changesHolds })
		require.Equal(f, f.source.readState().Values, f.destination.readState().Values)
		f.destination.restoreSnapshots()
		err := runImport(f.Context(), f.destination.connectForTest(nil), export, options)
		if errors.As(err, new(*continuity.RollbackError)) {
			err = runImport(f.Context(), f.destination.connectForTest(nil), export, options)
		}
		require.NoError(f, err)
		require.Equal(f, f.source.readState(), f.destination.readState())
	})
}

// The successor's save waits for its record, and its predecessor meanwhile learns of its own takeover.
func TestSaveOutlastsTheCleanupOfASupersededProcess(t *testing.T) {
	runFixture(t, func(f *guardFixture) {
		export, path := f.source.writeExport(), f.newCheckpointPath()
		var hasRemoved atomic.Bool
		destination := f.destination.connectForTest(func(request) requestFault {
			if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) > 0 && !hasRemoved.Swap(true) {
				if err := (&writejob.CheckpointFile{Path: path}).Prepare(); err != nil {
					f.Error(err)
				}
			}
			return faultNone
		})
		require.NoError(f, runImport(f.Context(), destination, export, importjob.ImportOptions{CheckpointPath: path, MaxCheckpointAge: maxCheckpointAge}))
		require.True(f, hasRemoved.Load())
	})
}
