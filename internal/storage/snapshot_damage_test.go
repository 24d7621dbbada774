package storage

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

// corruptBlockValues overwrites the end of the block that holds at.
func corruptBlockValues(t *testing.T, engine *Engine, at position.Position) {
	interval := position.Interval{Start: at, End: at.Successor()}
	stored := engine.table.listSegments(Span{Keyspace: KeyspaceData, Interval: interval})[0].file
	index, err := stored.LoadIndex()
	require.NoError(t, err)
	_, limit := index.FindRange(interval)
	file, err := engine.options.FS.OpenReadWrite(stored.Path(), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), int64(index.SumSize(0, limit)-len("damage")))
	require.NoError(t, errors.Join(err, file.Close()))
}

// No virtual time passes, so maintenance rewrites nothing.
func TestSendersWithDifferentDamagedValuesCompleteOneSnapshot(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// Each store has one file. The first also has deltas, so it sends merged blocks.
				p, target := newReplicaPair(t, seed, 170), startEngine(t, vfs.NewMem())
				positions := p.expected.listPositions()
				firstIndex := int(seed % 2)
				require.Len(t, p.engines[firstIndex].table.listSegments(allData), 1)
				corruptBlockValues(t, p.engines[firstIndex], positions[len(positions)/3])
				corruptBlockValues(t, p.engines[1-firstIndex], positions[2*len(positions)/3])
				for _, sourceIndex := range []int{firstIndex, firstIndex, 1 - firstIndex} {
					staged := target.StageSnapshot(allData)
					prefix, _ := staged.GetPrefix()
					view, err := p.engines[sourceIndex].OpenView(allData)
					require.NoError(t, err)
					var stream bytes.Buffer
					require.ErrorIs(t, errors.Join(view.ResumeSnapshot(t.Context(), &stream, prefix), view.Close()), ErrCorrupt)
					require.Error(t, target.ReceiveSnapshot(t.Context(), staged, p.getOrigin(), &stream))
					p.write(int(seed / 4 * 5))
				}
				p.finish(firstIndex, target, allData)
			})
		})
	}
}
