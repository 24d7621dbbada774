package storage

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/storage/blockfile"
)

func TestThinnedFileMarksStayFewAndKeepTrueBounds(t *testing.T) {
	const windowSize = 1 << 15
	random := rand.New(rand.NewPCG(1, 2))
	var all, marks FileMarks
	for writeCount := uint64(windowSize); len(all) < 2000; writeCount += random.Uint64N(1 << random.IntN(10)) {
		all = append(all, fileMark{uint64(len(all) + 1), writeCount})
		minWriteCount := writeCount - windowSize
		marks = append(marks, all[len(all)-1]).thin(minWriteCount)
		require.LessOrEqual(t, len(marks), 34)
		for _, exact := range all {
			bound := marks.GetWriteCount(Damage{file: &blockfile.File{Summary: blockfile.Summary{Number: exact.FileNumber}}}, writeCount)
			if isTight := bound <= minWriteCount || 2*(writeCount-bound) >= writeCount-exact.WriteCount; bound < exact.WriteCount || !isTight {
				t.Fatalf("after %d writes, the file of %+v has the bound %d", writeCount, exact, bound)
			}
		}
	}
}

func TestMarkOfARemovedFileCoversNoFileAfterARestart(t *testing.T) {
	fs := vfs.NewMem()
	engine := openEngine(t, fs)
	loadFiles(t, engine)
	require.NoError(t, engine.Replace(Replacement{Clear: allData}))
	require.NoError(t, engine.files.RemoveUnreferenced())
	batch := engine.NewBatch()
	require.True(t, batch.MarkFiles(2, new(FileMarks), 0, 10))
	require.NoError(t, errors.Join(batch.Commit(), engine.Flush(), engine.Close()))

	engine = startEngine(t, fs)
	loadFiles(t, engine)
	metadata, err := engine.LoadMetadata()
	require.NoError(t, err)
	marks := LoadFileMarks(metadata[2])
	require.Len(t, marks, 1)
	require.EqualValues(t, 20, marks.GetWriteCount(Damage{file: engine.table.listSegments(allData)[0].file}, 20))
}
