package archive

import (
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/position"
)

var firstHalf, secondHalf = position.Segment(0, 2), position.Segment(1, 2)

// unlockedStore is a directory as two machines see it.
type unlockedStore struct{ blob.Store }

func (unlockedStore) Lock() (io.Closer, error) { return nil, nil }

func listFiles(t *testing.T, store blob.Store) map[string]int64 {
	listing, err := store.List(t.Context())
	require.NoError(t, err)
	return listing
}

func assertOnlyListedFilesRemain(t *testing.T, export *Export) {
	listing := listFiles(t, export.Store)
	expectedNames := append(slices.Collect(maps.Keys(collectNames(export.Files))), ManifestName, formatManifestCopyName(export.ManifestSHA256))
	assert.ElementsMatch(t, expectedNames, slices.Collect(maps.Keys(listing)))
}

func TestResumeKeepsOnlyCommittedFiles(t *testing.T) {
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		store := openTestStore(t, location)
		first := startSession(t, store, FormatJSONLines)
		committed := writeFile(t, first, firstHalf, nil)
		writeFile(t, first, secondHalf, nil)
		require.NoError(t, first.Release(t.Context(), []StagedFile{committed}))
		_, err := first.Finish(t.Context())
		require.ErrorContains(t, err, "no committed file holds the interval")
		first.Close()

		unfinished, err := OpenComplete(t.Context(), location, testTimeout)
		require.ErrorIs(t, err, ErrUnfinished)
		assert.Equal(t, []File{committed.File}, unfinished.Files)

		second := startSession(t, store, FormatJSONLines)
		assert.Equal(t, []File{committed.File}, second.Files)
		assert.True(t, first.Header.StartTime.Equal(second.Header.StartTime))
		assertOnlyListedFilesRemain(t, finishSession(t, second, writeFile(t, second, secondHalf, nil)))
		second.Close()
		_, err = tryStartSession(t, store, FormatJSONLines)
		assert.ErrorContains(t, err, "already holds a finished export")
	})
}

func TestResumeExportsALostFileAgain(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	first := startSession(t, store, FormatNative)
	truncated, intact := writeFile(t, first, firstHalf, nil), writeFile(t, first, secondHalf, nil)
	require.NoError(t, first.Commit(t.Context(), []StagedFile{truncated, intact}))
	first.Close()
	require.NoError(t, os.Truncate(filepath.Join(store.String(), truncated.Name), 1))

	second := startSession(t, store, FormatNative)
	assert.Equal(t, []File{intact.File}, second.Files)
	assertOnlyListedFilesRemain(t, finishSession(t, second, writeFile(t, second, firstHalf, nil)))
}

func TestLiveRunIsNotTakenOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := unlockedStore{openTestStore(t, t.TempDir())}
		first := startSession(t, store, FormatNative)
		time.AfterFunc(2*MaxCommitInterval, func() { assert.NoError(t, first.Commit(t.Context(), nil)) })
		_, err := tryStartSession(t, store, FormatNative)
		assert.ErrorContains(t, err, "another export is writing")
		synctest.Wait()
		assert.NoError(t, first.Commit(t.Context(), nil))
	})
}

func TestSessionThatEndsDuringTheWaitIsTakenOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := unlockedStore{openTestStore(t, t.TempDir())}
		first := startSession(t, store, FormatNative)
		file := writeFile(t, first, firstHalf, nil)
		time.AfterFunc(MaxCommitInterval/2, func() { assert.NoError(t, first.Release(t.Context(), []StagedFile{file})) })
		assert.Equal(t, []File{file.File}, startSession(t, store, FormatNative).Files)
	})
}

func TestPausedRunIsFenced(t *testing.T) {
	for _, wakesAfterFinish := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := unlockedStore{openTestStore(t, t.TempDir())}
			paused := startSession(t, store, FormatJSONLines)
			require.NoError(t, paused.Commit(t.Context(), []StagedFile{writeFile(t, paused, firstHalf, nil)}))
			successor := startSession(t, store, FormatJSONLines)
			file := writeFile(t, successor, secondHalf, nil)
			var export *Export
			if wakesAfterFinish {
				export = finishSession(t, successor, file)
			}

			require.NoError(t, paused.deleteUncommittedFiles(t.Context(), listFiles(t, store)))
			require.ErrorIs(t, paused.Commit(t.Context(), []StagedFile{writeFile(t, paused, secondHalf, nil)}), ErrFenced)
			require.NoError(t, paused.DiscardFiles(t.Context()))
			if !wakesAfterFinish {
				export = finishSession(t, successor, file)
			}
			assertOnlyListedFilesRemain(t, export)
		})
	}
}

// A session that is paused at its start can create a checkpoint whose name a snapshot has freed.
func TestPausedStartDeletesNoFileOfAnExportThatFinishesMeanwhile(t *testing.T) {
	for _, finishesBeforeSecondWrite := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store, records := unlockedStore{openTestStore(t, t.TempDir())}, makeRecords()
			first, writeCount := startSession(t, store, FormatNative), 0
			var export *Export
			_, err := tryStartSession(t, faultyStore{store, func(_ string, request func() error) error {
				writeCount++
				if writeCount == 1 {
					for range 2 * minSnapshotPeriod {
						require.NoError(t, first.Commit(t.Context(), nil))
					}
					return request()
				}
				if !finishesBeforeSecondWrite {
					defer func() { export = finishSession(t, first, writeFile(t, first, position.All(), records)) }()
				} else {
					export = finishSession(t, first, writeFile(t, first, position.All(), records))
				}
				return request()
			}}, FormatNative)
			assert.ErrorContains(t, err, "already holds a finished export")
			assertOnlyListedFilesRemain(t, export)
		})
	}
}

// A session that is killed after it wakes cannot clean up, and neither can the finished successor.
func TestLateRequestsAddNoFileToAFinishedExport(t *testing.T) {
	blobtest.RunOnEachStore(t, func(t *testing.T, location string) {
		store, records := openTestStore(t, location), makeRecords()
		var delayed []func() error
		paused := startSession(t, faultyStore{store, func(name string, request func() error) error {
			if !dataFileName.MatchString(name) {
				return request()
			}
			delayed = append(delayed, request)
			return nil
		}}, FormatJSONLines)
		committed := writeFile(t, paused, firstHalf, selectRecords(records, firstHalf))
		require.NoError(t, paused.Release(t.Context(), []StagedFile{committed}))

		successor := startSession(t, unlockedStore{store}, FormatJSONLines)
		require.Equal(t, []File{committed.File}, successor.Files, "the successor publishes a committed file")
		export := finishSession(t, successor, writeFile(t, successor, secondHalf, selectRecords(records, secondHalf)))
		assertOnlyListedFilesRemain(t, export)

		require.ErrorIs(t, paused.Commit(t.Context(), []StagedFile{writeFile(t, paused, secondHalf, selectRecords(records, secondHalf))}), ErrFenced)
		require.Len(t, delayed, 1)
		require.NoError(t, delayed[0]())
		strayNames, err := export.FindStrayFiles(t.Context())
		require.NoError(t, err)
		assert.Empty(t, strayNames)
		actual, err := readInterval(t, export, position.All())
		require.NoError(t, err)
		assert.True(t, slices.Equal(formatRecords(records), actual))
	})
}

func TestFileLostDuringARunPreventsTheManifest(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	session := startSession(t, store, FormatNative)
	file := writeFile(t, session, position.All(), nil)
	require.NoError(t, store.DiscardStaged(t.Context(), dataFileName.MatchString))
	require.NoError(t, session.Commit(t.Context(), []StagedFile{file}))
	_, err := session.Finish(t.Context())
	assert.ErrorContains(t, err, file.Name)
}

// faultyStore passes each request that makes a file visible through intercept.
type faultyStore struct {
	blob.Store
	intercept func(name string, request func() error) error
}

func (s faultyStore) Create(name string) (blob.Writer, error) {
	writer, err := s.Store.Create(name)
	return faultyWriter{writer, s, name}, err
}

func (s faultyStore) Publish(ctx context.Context, name, stagingID string) error {
	return s.intercept(name, func() error { return s.Store.Publish(context.WithoutCancel(ctx), name, stagingID) })
}

type faultyWriter struct {
	blob.Writer
	store faultyStore
	name  string
}

func (w faultyWriter) Commit(ctx context.Context) error {
	return w.store.intercept(w.name, func() error { return w.Writer.Commit(ctx) })
}

// A crash just before or just after any write leaves an export that resumes to the same records.
func TestCrashAtEveryWrite(t *testing.T) {
	records, errCrash := makeRecords()[:50], errors.New("crash")
	writeRemainder := func(store blob.Store) error {
		session, err := tryStartSession(t, store, FormatNative)
		if err != nil {
			return err
		}
		defer session.Close()
		for _, interval := range []position.Interval{position.Segment(1, 32), position.Segment(0, 32), {Start: position.Segment(2, 32).Start, End: position.End()}} {
			if !FindMissing(session.Files).Overlaps(interval) {
				continue
			}
			writer, err := session.CreateFile(interval.Start)
			require.NoError(t, err)
			require.NoError(t, writer.Append(&Encoder{}, interval.End, selectRecords(records, interval), nil))
			file, err := writer.Finish(t.Context())
			if err == nil {
				err = session.Commit(t.Context(), []StagedFile{file})
			}
			if err != nil {
				return err
			}
		}
		_, err = session.Finish(t.Context())
		return err
	}
	for crashPoint, hasCrashed := 0, true; hasCrashed; crashPoint++ {
		store, stepCount := openTestStore(t, t.TempDir()), 0
		err := writeRemainder(faultyStore{store, func(_ string, commit func() error) error {
			stepCount += 2
			if crashPoint == stepCount-2 {
				return errCrash
			}
			if err := commit(); crashPoint != stepCount-1 {
				return err
			}
			return errCrash
		}})
		hasCrashed = err != nil
		if hasCrashed {
			require.ErrorIs(t, err, errCrash)
			if err := writeRemainder(store); err != nil {
				require.ErrorContains(t, err, "already holds a finished export")
			}
		} else {
			require.Greater(t, crashPoint, 16)
		}
		export, err := OpenComplete(t.Context(), store.String(), testTimeout)
		require.NoError(t, err)
		actual, err := readInterval(t, export, position.All())
		require.NoError(t, err)
		require.True(t, slices.Equal(formatRecords(records), actual), "crash point %d", crashPoint)
		require.NoError(t, deleteFiles(t.Context(), store, listFiles(t, store), checkpointName.MatchString)) // A crash can follow the manifest.
		assertOnlyListedFilesRemain(t, export)
	}
}

func TestStoreThatReplacesFilesIsRefused(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	_, err := tryStartSession(t, faultyStore{store, func(name string, commit func() error) error {
		require.NoError(t, store.Delete(t.Context(), name))
		return commit()
	}}, FormatNative)
	assert.ErrorContains(t, err, "needs conditional writes")
}

func TestForeignFilesAreNeverAdoptedOrDeleted(t *testing.T) {
	for _, name := range []string{"records.jsonl", formatDataFileName(1, 1, FormatNative)} {
		store := openTestStore(t, t.TempDir())
		require.NoError(t, blob.WriteFile(t.Context(), store, name, nil))
		_, err := tryStartSession(t, store, FormatNative)
		assert.ErrorContains(t, err, name)
		assert.FileExists(t, filepath.Join(store.String(), name))
	}
}

// interceptedStore calls beforeRequest before each listing and deletion.
type interceptedStore struct {
	blob.Store
	beforeRequest func(method, name string)
}

func (s interceptedStore) List(ctx context.Context) (map[string]int64, error) {
	s.beforeRequest("List", "")
	return s.Store.List(ctx)
}

func (s interceptedStore) Delete(ctx context.Context, name string) error {
	s.beforeRequest("Delete", name)
	return s.Store.Delete(ctx, name)
}

// requireHarmlessDeletion pauses the deletion of an empty export at each request for which isPaused is true. Meanwhile emptyCount
// successors delete their exports too, and another finishes one.
func requireHarmlessDeletion(t *testing.T, isPaused func(method, name string) bool, emptyCount int) {
	store := unlockedStore{openTestStore(t, t.TempDir())}
	writePass := func() *Session {
		session := startSession(t, store, FormatNative)
		if len(session.Files) == 0 {
			require.NoError(t, session.Commit(t.Context(), []StagedFile{writeFile(t, session, position.All(), nil)}))
		}
		return session
	}
	paused := writePass()
	require.NoError(t, paused.Commit(t.Context(), nil)) // The deletion then has a checkpoint to remove.
	resumed, finished := make(chan struct{}), make(chan struct{})
	var hasPaused atomic.Bool
	paused.store = interceptedStore{store, func(method, name string) {
		if isPaused(method, name) {
			hasPaused.Store(true)
			<-resumed
		}
	}}
	go func() {
		defer close(finished)
		_ = paused.DeleteExport(t.Context()) // Only its effect matters.
	}()
	synctest.Wait()
	require.True(t, hasPaused.Load())
	for range emptyCount {
		require.NoError(t, writePass().DeleteExport(t.Context()))
	}
	export := finishSession(t, writePass())
	close(resumed)
	<-finished
	require.Len(t, export.Files, 1)
	require.NoError(t, export.CheckFile(t.Context(), export.Files[0]))
	assertOnlyListedFilesRemain(t, export)
}

func TestDeletionOfAnEmptyExportThatIsPausedAtItsListingIsFenced(t *testing.T) {
	for emptyCount := range 2 {
		synctest.Test(t, func(t *testing.T) {
			requireHarmlessDeletion(t, func(method, _ string) bool { return method == "List" }, emptyCount)
		})
	}
}

func TestDeletionOfAnEmptyExportThatIsPausedAtItsRequestIsFenced(t *testing.T) {
	for emptyCount := range 2 {
		for _, pausedName := range []*regexp.Regexp{checkpointName, dataFileName} {
			synctest.Test(t, func(t *testing.T) {
				requireHarmlessDeletion(t, func(method, name string) bool { return method == "Delete" && pausedName.MatchString(name) }, emptyCount)
			})
		}
	}
}
