package storage

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// copyTo gives target the records of the pair, in files and in deltas of several epochs, and returns the next version.
func (p *replicaPair) copyTo(target *Engine) (nextVersion uint64) {
	require.NoError(p.t, target.Replace(Replacement{Clear: allData, Staged: stageSnapshot(p.t, target, allData, writeSnapshot(p.t, p.engines[0], allData))}))
	p.engines = append(p.engines, target)
	for range p.random.IntN(4) {
		require.NoError(p.t, target.compactor.startEpoch())
		p.write(p.random.IntN(100))
	}
	p.engines = p.engines[:2]
	require.NoError(p.t, target.Flush())
	return p.nextVersion
}

func writeIncrement(t testing.TB, source *Engine, span Span, sinceVersion uint64) []byte {
	view, err := source.OpenView(span)
	require.NoError(t, err)
	var stream bytes.Buffer
	require.NoError(t, view.WriteIncrementalSnapshot(t.Context(), &stream, sinceVersion))
	require.NoError(t, view.Close())
	return stream.Bytes()
}

func stageIncrement(t testing.TB, target *Engine, span Span, stream []byte) (*Staged, error) {
	staged := target.StageSnapshot(span)
	require.True(t, staged.OfferBase(1<<30))
	return staged, target.ReceiveSnapshot(t.Context(), staged, SnapshotOrigin{}, bytes.NewReader(stream))
}

func TestIncrementalSnapshotEqualsItsSenderBesideWritesRewritesAndCrashes(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			p, disk := newReplicaPair(t, seed, 1500), vfs.NewCrashableMem()
			span := Span{Keyspace: KeyspaceData, Interval: position.Interval{Start: position.Segment(seed%2, 8).Start, End: position.Segment(7-seed%3, 8).End}}
			target := openEngine(t, disk)
			defer func() { require.NoError(t, target.Close()) }()
			sinceVersion, expected := p.copyTo(target), maps.Clone(p.expected)
			p.write(p.random.IntN(1500))
			if seed%5 == 0 {
				moveToFiles(t, p.engines[1]) // This drops the deletion markers.
			}
			crash := func() {
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
				require.NoError(t, target.Close())
				target = openEngine(t, disk)
			}
			// Other partitions share the segments at both ends of the span.
			disturb := func() {
				for range p.random.IntN(4) {
					batch := target.NewBatch()
					for range 50 {
						if at := position.OfKey(formatPairKey(p.random.IntN(p.keyCount))); !span.Interval.Contains(at) {
							expected.put(batch, at, []byte("of another partition"), 1+p.random.Uint64N(1000))
						}
					}
					require.NoError(t, batch.Commit())
					require.NoError(t, []func() error{target.compactor.startEpoch, func() error { return target.Rewrite(allData) }}[p.random.IntN(2)]())
					_, err := target.table.dropUnusedEpochs(0)
					require.NoError(t, err)
				}
				require.NoError(t, target.Flush())
				requireContents(t, target, expected)
			}

			stream := writeIncrement(t, p.engines[1], span, sinceVersion)
			_, err := stageIncrement(t, target, span, stream[:p.random.IntN(len(stream))])
			require.Error(t, err)
			staged, err := stageIncrement(t, target, span, stream)
			require.NoError(t, err)
			disturb()
			if p.random.IntN(3) == 0 {
				crash()
				requireContents(t, target, expected)
				staged, err = stageIncrement(t, target, span, stream)
				require.NoError(t, err)
			}
			require.NoError(t, target.Replace(Replacement{Clear: span, Staged: staged}))
			maps.DeleteFunc(expected, func(at position.Position, _ page.Record) bool { return span.Interval.Contains(at) })
			for at, record := range p.expected {
				if span.Interval.Contains(at) {
					expected[at] = record
				}
			}
			p.requireGets(target, span)

			batch := target.NewBatch()
			for _, at := range expected.listPositions()[:200] {
				expected.put(batch, at, []byte("later"), p.nextVersion)
			}
			require.NoError(t, batch.Commit())
			disturb()
			crash()
			disturb()
		})
	}
}

func TestIncrementalSnapshotSendsLittleAndRewritesNoFile(t *testing.T) {
	// The versions of this many records need several frames.
	p, target := newReplicaPair(t, 1, 50_000), startEngine(t, vfs.NewMem())
	sinceVersion := p.copyTo(target)
	moveToFiles(t, target)
	p.write(500)
	stream, files := writeIncrement(t, p.engines[1], allData, sinceVersion), listBlockFiles(t, target)
	require.Less(t, len(stream), len(writeSnapshot(t, p.engines[1], allData))/30)
	staged, err := stageIncrement(t, target, allData, stream)
	require.NoError(t, err)
	require.Subset(t, files, listBlockFiles(t, target))
	require.NoError(t, target.Replace(Replacement{Clear: allData, Staged: staged}))
	requireContents(t, target, p.expected)
}

func TestIncrementalSnapshotRefusesAWrongBase(t *testing.T) {
	for name, change := range map[string]func(base model, batch *Batch, at position.Position){
		"another value with the same version and size": func(base model, batch *Batch, at position.Position) {
			base.put(batch, at, bytes.Repeat([]byte{'?'}, len(base[at].Value)), base[at].Version)
		},
		"another key with the same version and value": func(base model, batch *Batch, at position.Position) {
			record := base[at]
			base.delete(batch, at)
			base.put(batch, position.New(at.Hash(), append(bytes.Clone(record.Key), 0)), record.Value, record.Version)
		},
		"an earlier version": func(base model, batch *Batch, at position.Position) {
			base.put(batch, at, base[at].Value, base[at].Version-1)
		},
		"a missing record": model.delete,
	} {
		t.Run(name, func(t *testing.T) {
			p, target := newReplicaPair(t, 1, 3000), startEngine(t, vfs.NewMem())
			sinceVersion, base, batch := p.copyTo(target), maps.Clone(p.expected), target.NewBatch()
			p.write(100)
			for _, at := range p.expected.listPositions()[1000:] {
				if record := p.expected[at]; record.Version < sinceVersion && len(record.Value) > 0 {
					change(base, batch, at)
					break
				}
			}
			require.NoError(t, batch.Commit())
			_, err := stageIncrement(t, target, allData, writeIncrement(t, p.engines[1], allData, sinceVersion))
			require.ErrorIs(t, err, ErrBaseDiffers)
			requireContents(t, target, base)
		})
	}
}

func TestIncrementalSnapshotNeedsAnOffer(t *testing.T) {
	p, target := newReplicaPair(t, 1, 100), startEngine(t, vfs.NewMem())
	stream := writeIncrement(t, p.engines[0], allData, p.copyTo(target))
	require.Error(t, target.ReceiveSnapshot(t.Context(), target.StageSnapshot(allData), SnapshotOrigin{}, bytes.NewReader(stream)))
}

func TestSnapshotIsWholeAfterManyChangesOrDeletions(t *testing.T) {
	p := newReplicaPair(t, 1, 50_000)
	sinceVersion := p.nextVersion
	for _, isSmall := range []bool{true, false} {
		p.write(12_000) // Each round changes about a fifth of the keys.
		moveToFiles(t, p.engines[0])
		view, err := p.engines[0].OpenView(allData)
		require.NoError(t, err)
		actual, err := view.ShouldSendIncrement(t.Context(), sinceVersion)
		require.NoError(t, err)
		require.Equal(t, isSmall, actual)
		require.True(t, p.engines[0].StageSnapshot(allData).OfferBase(view.EstimateStoredSize()))
		require.False(t, p.engines[0].StageSnapshot(allData).OfferBase(view.EstimateStoredSize()/2))
		require.NoError(t, view.Close())
	}
}

func TestValuesThatAnIncrementalSnapshotHidesArePurgedFromTheTimeOfTheirDeath(t *testing.T) {
	runPurgeTest(t, func(p *purgeTest) {
		source, sinceVersion := startEngine(p, vfs.NewMem()), uint64(len(p.written)+1)
		require.NoError(p, source.Replace(Replacement{Clear: allData, Staged: stageSnapshot(p, source, allData, writeSnapshot(p, p.engine, allData))}))
		deathTime := time.Now()
		p.changeRecords(p.T, source, 50)
		time.Sleep(testPurgeAfter*3/4 + maintenanceInterval/2)
		staged, err := stageIncrement(p, p.engine, allData, writeIncrement(p, source, allData, sinceVersion))
		require.NoError(p, err)
		require.NoError(p, p.engine.Replace(Replacement{Clear: allData, Staged: staged, LastWriteTime: deathTime.UnixMilli()}))
		require.Positive(p, p.countStoredDeadValues())
		time.Sleep(testPurgeAfter / 4)
		require.Zero(p, p.countStoredDeadValues())
		requireContents(p, p.engine, p.live)
	})
}
