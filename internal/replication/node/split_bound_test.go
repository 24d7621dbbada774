package node

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

func TestTagThatDeletionsHaveMadeSmallIsNotDivided(t *testing.T) {
	const keyCount, valueSize, maxAtomicTagSize = 4000, 1000, 3 << 20
	synctest.Test(t, func(t *testing.T) {
		engine, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "store"})
		require.NoError(t, err)
		defer engine.Close()
		span, hash := storage.Span{Keyspace: storage.KeyspaceData, Interval: position.All()}, position.HashKey([]byte("{tag}"))
		formatKey := func(index int) []byte { return fmt.Appendf(nil, "{tag}%04d", index) }
		requireMedian := func(expected bool) {
			view, err := engine.OpenView(span)
			require.NoError(t, err)
			defer view.Close()
			search := boundSearch{engine: engine, view: view, interval: span.Interval, maxAtomicTagSize: maxAtomicTagSize}
			estimate, err := search.estimateSize(position.OfHash(hash))
			require.NoError(t, err)
			require.Greater(t, estimate, int64(maxAtomicTagSize))
			_, isFound, err := search.findMedian()
			require.NoError(t, err)
			require.Equal(t, expected, isFound)
		}
		batch := engine.NewBatch()
		for i := range keyCount {
			batch.Put(span.Keyspace, hash, formatKey(i), make([]byte, valueSize), 1)
		}
		require.NoError(t, batch.Commit())
		require.NoError(t, engine.Rewrite(span))
		requireMedian(true)

		for i := range keyCount / 2 {
			batch.Delete(span.Keyspace, hash, formatKey(2*i))
		}
		require.NoError(t, batch.Commit())
		requireMedian(false)
	})
}
