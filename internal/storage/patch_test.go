package storage

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/storage/blockfile"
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

func findDamage(t *testing.T, engine *Engine) []Damage {
	view, err := engine.OpenView(allData)
	require.NoError(t, err)
	found, err := view.FindDamage(t.Context())
	require.NoError(t, errors.Join(err, view.Close()))
	return found
}

func readPatch(t *testing.T, engine *Engine, span Span) Patch {
	view, err := engine.OpenView(span)
	require.NoError(t, err)
	patch, err := view.ReadPatch(t.Context())
	require.NoError(t, errors.Join(err, view.Close()))
	return patch
}

func loadOnlyIndex(t *testing.T, engine *Engine) *blockfile.Index {
	segments := engine.table.listSegments(allData)
	require.Len(t, segments, 1)
	index, err := segments[0].file.LoadIndex()
	require.NoError(t, err)
	return index
}

// No virtual time passes, so maintenance rewrites nothing.
func TestStoresWithAdjacentDamagedBlocksPatchEachOther(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newReplicaPair(t, seed, 170)
				moveToFiles(t, p.engines[0])
				p.write(20)
				var damaged [2]position.Interval
				for engineIndex, engine := range p.engines {
					damaged[engineIndex] = loadOnlyIndex(t, engine).GetBounds(int(seed%4) + engineIndex)
					corruptBlockValues(t, engine, damaged[engineIndex].Start)
				}
				require.Equal(t, damaged[0].End, damaged[1].Start)
				// Each store reads its patch while it is damaged itself.
				var found [2][]Damage
				var patches [2]Patch
				for engineIndex, engine := range p.engines {
					found[engineIndex] = findDamage(t, engine)
					require.Len(t, found[engineIndex], 1)
					require.Equal(t, damaged[engineIndex], found[engineIndex][0].Span.Interval)
					patches[engineIndex] = readPatch(t, p.engines[1-engineIndex], found[engineIndex][0].Span)
				}
				p.write(40)
				for engineIndex, engine := range p.engines {
					require.NoError(t, engine.Patch(found[engineIndex][0], patches[engineIndex]))
					require.ErrorIs(t, engine.Patch(found[engineIndex][0], patches[engineIndex]), errSegmentChanged)
					require.Empty(t, findDamage(t, engine))
					for range 2 {
						requireContents(t, engine, p.expected)
						p.requireGets(engine, allData)
						moveToFiles(t, engine)
					}
				}
			})
		})
	}
}

func TestPatchOmitsOnlyWhatItsSourceCannotRead(t *testing.T) {
	for seed := range uint64(8) {
		synctest.Test(t, func(t *testing.T) {
			// The files have different blocks, and only the source has deltas at first.
			p := newReplicaPair(t, seed, 170)
			source, target := p.engines[0], p.engines[1]
			unreadable := loadOnlyIndex(t, source).GetBounds(int(seed % 4))
			corruptBlockValues(t, source, unreadable.Start)
			requireContents(t, target, p.expected)
			require.NoError(t, target.options.FS.Remove(target.table.listSegments(allData)[0].file.Path()))
			found := findDamage(t, target)
			require.Len(t, found, 1)
			require.Equal(t, allData, found[0].Span)
			for unread := allData; !unread.Interval.IsEmpty(); {
				patch := readPatch(t, source, unread)
				require.NoError(t, target.Patch(found[0], patch))
				unread.Interval.Start = patch.Interval.End
			}
			found = findDamage(t, target)
			require.Len(t, found, 1)
			require.Equal(t, unreadable, found[0].Span.Interval)
			require.True(t, readPatch(t, source, found[0].Span).Interval.IsEmpty())
			requireContents(t, target, p.expected) // The open handle still reads the rest.
		})
	}
}

func TestLargeDamageTakesSeveralPatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newReplicaPair(t, 0, 12000)
		unread, patchCount, recordCount := allData, 0, 0
		for ; !unread.Interval.IsEmpty(); patchCount++ {
			patch := readPatch(t, p.engines[0], unread)
			require.Equal(t, unread.Interval.Start, patch.Interval.Start)
			file, err := p.engines[1].writePatch(patch)
			require.NoError(t, err)
			require.Len(t, p.expected.selectRecords(patch.Interval, PageOptions{}), int(file.RecordCount))
			unread.Interval.Start, recordCount = patch.Interval.End, recordCount+int(file.RecordCount)
			file.Release()
		}
		require.Greater(t, patchCount, 1)
		require.Len(t, p.expected, recordCount)
	})
}
