package salvage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const oldRecordCount = 1000

// createStore returns a store with oldRecordCount records in a block file, and recentValue in a table.
// They belong to a replica, or to a retained span if isRetained.
func createStore(t *testing.T, recentValue []byte, isRetained bool) (directory string) {
	fs := vfs.NewMem()
	// Time stands still in the bubble, so maintenance rewrites nothing.
	synctest.Test(t, func(t *testing.T) {
		engine, err := storage.Open(storage.Options{FS: fs, Directory: "store"})
		require.NoError(t, err)
		batch := engine.NewBatch()
		state := statemachine.Import(&pb.ReplicaState{
			Partition:  &pb.Descriptor{PartitionId: pb.SystemPartitionID + 1, Start: position.Start().Encode(), End: position.End().Encode()},
			Applied:    &pb.AppliedState{NextVersion: 3},
			HoldChunks: [][]byte{hold.Append(nil, hold.Hold{Key: []byte("old1"), Case: "case"})},
		})
		if isRetained {
			var replacement storage.Replacement
			statemachine.StoreRetainedSpans(&replacement, &pb.RetainedSpans{Spans: []*pb.RetainedSpan{state.ExportRetainedSpan()}})
			require.NoError(t, engine.Replace(replacement))
		} else {
			state.Store(batch)
		}
		putRecords := func(prefix string, count int, value []byte, version uint64) {
			for i := range count {
				key := fmt.Append(nil, prefix, i)
				batch.Put(storage.KeyspaceData, position.OfKey(key).Hash(), key, value, version)
			}
			require.NoError(t, batch.Commit())
		}
		putRecords("old", oldRecordCount, []byte("value"), 1)
		require.NoError(t, errors.Join(engine.Rewrite(state.Span()), engine.Flush()))
		putRecords("recent", 100, recentValue, 2)
		require.NoError(t, errors.Join(engine.Flush(), engine.Close()))
	})
	directory = t.TempDir()
	_, err := vfs.Clone(fs, vfs.Default, "store", directory)
	require.NoError(t, err)
	return directory
}

func salvageStore(t *testing.T, directory string) (Result, error) {
	output, err := blob.Open(t.Context(), t.TempDir(), 0)
	require.NoError(t, err)
	var problems error
	result, err := Run(t.Context(), output, Options{
		StoreDirectory: directory, LogDirectory: t.TempDir(), IsSystemKey: func([]byte) bool { return false },
		OnProblem: func(problem error) { problems = errors.Join(problems, problem) },
	})
	require.NoError(t, err)
	return result, problems
}

func TestRetainedSpanIsSalvaged(t *testing.T) {
	result, _ := salvageStore(t, createStore(t, nil, true))
	require.EqualValues(t, oldRecordCount+100, result.RecordCount)
	require.EqualValues(t, 1, result.HoldCount)
}

func TestStoredHoldsAreSalvaged(t *testing.T) {
	result, _ := salvageStore(t, createStore(t, nil, false))
	require.EqualValues(t, 1, result.HoldCount)
}

func TestDamagedTableDoesNotHideIntactBlockFiles(t *testing.T) {
	recentValue := []byte("recent-value")
	for name, damage := range map[string]func([]byte) []byte{
		"truncated": func(content []byte) []byte { return content[:len(content)/2] },
		"flipped bit": func(content []byte) []byte {
			content[bytes.Index(content, recentValue)] ^= 1
			return content
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := createStore(t, recentValue, false)
			paths, _ := filepath.Glob(directory + "/pebble/*.sst")
			for _, path := range paths {
				content, err := os.ReadFile(path)
				require.NoError(t, err)
				if bytes.Contains(content, recentValue) {
					require.NoError(t, os.WriteFile(path, damage(content), 0o600))
				}
			}
			result, problems := salvageStore(t, directory)
			require.EqualValues(t, oldRecordCount, result.RecordCount)
			require.ErrorContains(t, problems, "may be missing, outdated or deleted")
		})
	}
}
