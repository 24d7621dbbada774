package deltastore

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
)

func commitValue(store *Store, generation Generation, valueSize int) error {
	batch := store.NewBatch()
	batch.SetRow(generation, &block.Row{Record: block.Record{Key: []byte("key"), Value: make([]byte, valueSize), Version: 1}})
	return batch.LockAndCommit()
}

// measurePinnedValues flushes a key flushCount times. It returns the bytes of values that a read then holds, and their estimate.
func measurePinnedValues(t *testing.T, valueSize, flushCount int) (actual, estimate int64) {
	options := buildTestOptions(vfs.NewMem())
	options.MemtableSize = 4 << 20
	store := openStore(t, options)
	generation := store.NewGeneration()
	for range flushCount {
		require.NoError(t, errors.Join(commitValue(store, generation, valueSize), store.Flush()))
	}
	store.measureLevel0()
	view, err := store.OpenView()
	require.NoError(t, err)
	defer func() { require.NoError(t, view.Close()) }()
	rows, err := view.IterateRows(0, generation, position.All())
	require.NoError(t, err)
	row, err := rows.Next()
	require.NoError(t, err)
	require.Len(t, row.Value, valueSize)
	return store.db.Metrics().TableIters * int64(valueSize), store.EstimatePinnedSize()
}

func TestPinnedSizeCountsALargeValueOfEachTable(t *testing.T) {
	actual, estimate := measurePinnedValues(t, limits.MaxValueSize, 5)
	require.InEpsilon(t, actual, estimate, 0.01)
	_, estimate = measurePinnedValues(t, 1000, 5)
	require.Zero(t, estimate)
}

// Admission can lower the number of concurrent reads only to one.
func TestOneReadFitsTheMemoryOfTheSmallestNode(t *testing.T) {
	const maxPinnedSize = 8 << 20 // See Engine.EstimateReadShare, with --memory 256MiB.
	var violation error
	if actual, _ := measurePinnedValues(t, limits.MaxValueSize, compactionSublevelCount-2); actual > maxPinnedSize {
		violation = fmt.Errorf("one read pins %d bytes; all pages together may pin %d", actual, maxPinnedSize)
	}
	knownissue.ExpectFailure(t, violation)
}
