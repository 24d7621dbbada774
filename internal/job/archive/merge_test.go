package archive

import (
	"errors"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/position"
)

// commitContinuation commits the records of interval as a file that continues its predecessor.
func commitContinuation(t *testing.T, run *Run, interval position.Interval, records []page.Record) {
	file := writeFile(t, run, interval, selectRecords(records, interval))
	file.isContinuation = true
	require.NoError(t, run.Commit(t.Context(), []StagedFile{file}))
}

func mergeGroups(t *testing.T, run *Run, groups [][]File) (merged []StagedFile) {
	for _, group := range groups {
		file, err := run.MergeFiles(t.Context(), group)
		require.NoError(t, err)
		merged = append(merged, file)
	}
	return merged
}

func requireRecords(t *testing.T, export *Export, expected []page.Record) {
	actual, err := readInterval(t, export, position.All())
	require.NoError(t, err)
	require.True(t, slices.Equal(formatRecords(expected), actual))
}

func TestFileCountDoesNotFollowTheNumberOfSaves(t *testing.T) {
	const saveCount = 100
	for _, format := range formats {
		location, records := blobtest.StartServer(t).NewURL(), makeRecords()
		store := openTestStore(t, location)
		run := startRun(t, store, format)
		for index := range uint64(saveCount) {
			commitContinuation(t, run, position.Segment(index, saveCount), records)
			complete, _ := run.PlanMerges()
			require.NoError(t, run.Commit(t.Context(), mergeGroups(t, run, complete)))
			require.LessOrEqual(t, len(listFiles(t, store)), maxMergeFileCount+minSnapshotPeriod+2)
		}
		unfinished, err := Open(t.Context(), location, testTimeout)
		require.NoError(t, err)
		requireRecords(t, unfinished, records)

		export := finishRun(t, run, mergeGroups(t, run, slices.Concat(run.PlanMerges()))...)
		assert.Len(t, export.Files, 1)
		assertOnlyListedFilesRemain(t, export)
		requireRecords(t, export, records)
	}
}

func TestOnlySmallAdjacentContinuationsAreGrouped(t *testing.T) {
	var files []File
	for i, size := range []int64{1, minFileSize, minFileSize / 2, minFileSize / 2, 1, 1, 1, 1, 1} {
		files = append(files, File{Name: strconv.Itoa(i), Interval: position.Segment(uint64(i), 9), Size: size})
	}
	complete, incomplete := groupSmallFiles(slices.Delete(files, 7, 8), func(_, file File) bool { return file.Name != "6" })
	assert.Equal(t, [][]File{files[2:4]}, complete)
	assert.Equal(t, [][]File{files[4:6]}, incomplete)
}

func TestResumeCompletesACommittedMerge(t *testing.T) {
	store, records, errCrash := openTestStore(t, t.TempDir()), makeRecords(), errors.New("crash")
	first := startRun(t, faultyStore{store, func(name string, request func() error) error {
		if name == formatDataFileName(1, 3, FormatJSONLines) {
			return errCrash
		}
		return request()
	}}, FormatJSONLines)
	commitContinuation(t, first, firstHalf, records)
	commitContinuation(t, first, secondHalf, records)
	merged := mergeGroups(t, first, slices.Concat(first.PlanMerges()))
	require.ErrorIs(t, first.Commit(t.Context(), merged), errCrash)
	first.Close()

	export := finishRun(t, startRun(t, store, FormatJSONLines))
	assert.Equal(t, []File{merged[0].File}, export.Files)
	assertOnlyListedFilesRemain(t, export)
	requireRecords(t, export, records)
}

func commitPastASnapshot(t *testing.T, run *Run) {
	for range minSnapshotPeriod + 2 {
		require.NoError(t, run.Commit(t.Context(), nil))
	}
	require.NotContains(t, listFiles(t, run.store), formatCheckpointName(run.number+1))
}

func TestTruncatedLogStillFencesAPausedRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := unlockedStore{openTestStore(t, t.TempDir())}
		paused := startRun(t, store, FormatNative)
		commitPastASnapshot(t, startRun(t, store, FormatNative))
		assert.ErrorIs(t, paused.Commit(t.Context(), nil), ErrFenced)
	})
}

func TestDeletedCheckpointNameGivesNoOwnership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := unlockedStore{openTestStore(t, t.TempDir())}
		first := startRun(t, store, FormatNative)
		file := writeFile(t, first, firstHalf, nil)
		advanceFirst := sync.OnceFunc(func() {
			require.NoError(t, first.Commit(t.Context(), []StagedFile{file}))
			commitPastASnapshot(t, first)
		})
		second, err := StartRun(t.Context(), store, first.Header, func(Header) error {
			advanceFirst()
			return nil
		})
		require.NoError(t, err)
		assert.Equal(t, []File{file.File}, second.Files)
		assert.ErrorIs(t, first.Commit(t.Context(), nil), ErrFenced)
	})
}

func TestStagedFilesOfEveryEarlierRunAreDiscardedByName(t *testing.T) {
	server := blobtest.StartServer(t)
	store := openTestStore(t, server.NewURL())
	for range 2 {
		killed := startRun(t, store, FormatNative)
		writeFile(t, killed, firstHalf, nil)
		require.NoError(t, killed.Release(t.Context(), nil))
		for range 2 * probeWindowSize {
			writeFile(t, killed, secondHalf, nil)
		}
	}
	last := startRun(t, store, FormatNative)
	finishRun(t, last, writeFile(t, last, position.All(), nil))
	assert.Zero(t, server.CountUploads())
}
