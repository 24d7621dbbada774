package storage

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/storage/compaction"
	"github.com/telwick/telwick/position"
)

// replicaPair is two stores with the same writes, each of which has its own version, and different segments.
type replicaPair struct {
	t           testing.TB
	random      *rand.Rand
	engines     []*Engine
	expected    model
	nextVersion uint64
	keyCount    int
}

func newReplicaPair(t testing.TB, seed uint64, keyCount int) *replicaPair {
	p := &replicaPair{t: t, random: rand.New(rand.NewPCG(seed, 0)), expected: model{}, nextVersion: 1, keyCount: keyCount}
	p.engines = []*Engine{startEngine(t, vfs.NewMem()), startEngine(t, vfs.NewMem())}
	p.write(2 * keyCount)
	moveToFiles(t, p.engines[0])
	p.write(keyCount / 8)
	moveToFiles(t, p.engines[1])
	return p
}

// formatPairKey gives a quarter of the keys one tag.
func formatPairKey(index int) []byte {
	return fmt.Appendf(nil, "{%d}/%d", index*min(index%4, 1), index)
}

// write puts or deletes random keys.
func (p *replicaPair) write(count int) {
	var batches []*Batch
	for _, engine := range p.engines {
		batches = append(batches, engine.NewBatch())
	}
	for range count {
		index, isDelete := p.random.IntN(p.keyCount), p.random.IntN(4) == 0
		at := position.OfKey(formatPairKey(index))
		var value []byte
		for range p.random.IntN(30) {
			value = fmt.Appendf(value, "%x", p.random.Uint64())
		}
		for _, batch := range batches {
			if isDelete {
				p.expected.delete(batch, at)
			} else {
				p.expected.put(batch, at, value, p.nextVersion)
			}
		}
		p.nextVersion++
	}
	for _, batch := range batches {
		require.NoError(p.t, batch.Commit())
	}
}

func (p *replicaPair) getOrigin() SnapshotOrigin {
	return SnapshotOrigin{BranchID: 1, NextVersion: p.nextVersion}
}

// writeStream returns what the store with sourceIndex sends to the holder of staged.
func (p *replicaPair) writeStream(sourceIndex int, staged *Staged) []byte {
	view, err := p.engines[sourceIndex].OpenView(staged.span)
	require.NoError(p.t, err)
	var stream bytes.Buffer
	prefix, _ := staged.GetPrefix()
	require.NoError(p.t, view.ResumeSnapshot(context.Background(), &stream, prefix))
	require.NoError(p.t, view.Close())
	return stream.Bytes()
}

// interrupt sends target a share of a transfer of span, and returns the size of the whole transfer.
func (p *replicaPair) interrupt(sourceIndex int, target *Engine, span Span, share float64) int {
	staged := target.StageSnapshot(span)
	stream := p.writeStream(sourceIndex, staged)
	require.Error(p.t, target.ReceiveSnapshot(context.Background(), staged, p.getOrigin(), bytes.NewReader(stream[:int(share*float64(len(stream)))])))
	return len(stream)
}

// finish installs span in target, verifies it, and returns the size of the transfer.
func (p *replicaPair) finish(sourceIndex int, target *Engine, span Span) int {
	staged := target.StageSnapshot(span)
	stream := p.writeStream(sourceIndex, staged)
	require.NoError(p.t, target.ReceiveSnapshot(context.Background(), staged, p.getOrigin(), bytes.NewReader(stream)))
	require.NoError(p.t, target.Replace(Replacement{Clear: span, Staged: staged}))
	for range 2 {
		actual, err := scanPages(p.t, target, position.All(), PageOptions{})
		require.NoError(p.t, err)
		requireEqualRecords(p.t, p.expected.selectRecords(span.Interval, PageOptions{}), actual)
		p.requireGets(target, span)
		moveToFiles(p.t, target)
	}
	return len(stream)
}

// requireGets verifies the key filters, which pages do not use.
func (p *replicaPair) requireGets(target *Engine, span Span) {
	for index := range p.keyCount {
		key := formatPairKey(index)
		if at := position.OfKey(key); span.Interval.Contains(at) {
			_, version, err := target.Get(KeyspaceData, position.HashKey(key), key)
			require.NoError(p.t, err)
			require.Equal(p.t, p.expected[at].Version, version, "key %s", key)
		}
	}
}

func hasPrefix(engine *Engine) bool {
	staged := engine.StageSnapshot(allData)
	defer staged.Suspend()
	_, isFound := staged.GetPrefix()
	return isFound
}

func TestResumedSnapshotEqualsItsSenderAfterRandomInterruptions(t *testing.T) {
	for seed := range uint64(25) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			p, disk := newReplicaPair(t, seed, 1500), vfs.NewCrashableMem()
			span := Span{Keyspace: KeyspaceData, Interval: position.Interval{Start: position.Segment(seed%2, 8).Start, End: position.Segment(7-seed%3, 8).End}}
			target := openEngine(t, disk)
			defer func() { require.NoError(t, target.Close()) }()
			for range 4 {
				p.interrupt(p.random.IntN(2), target, span, p.random.Float64())
				p.write(p.random.IntN(300))
				if p.random.IntN(2) == 0 {
					moveToFiles(t, p.engines[p.random.IntN(2)]) // This drops the deletion markers.
				}
				if p.random.IntN(2) == 0 {
					disk = disk.CrashClone(vfs.CrashCloneCfg{})
					require.NoError(t, target.Close())
					target = openEngine(t, disk)
				}
			}
			p.finish(p.random.IntN(2), target, span)
		})
	}
}

func TestResumptionAfterACrashSendsLittleOfThePrefix(t *testing.T) {
	// The versions of this many records need several update frames.
	p, disk := newReplicaPair(t, 1, 50_000), vfs.NewCrashableMem()
	fullSize := p.interrupt(0, startEngine(t, disk), allData, 0.9)
	p.write(500)
	require.Less(t, p.finish(1, startEngine(t, disk.CrashClone(vfs.CrashCloneCfg{})), allData), fullSize/5)
}

func TestPrefixThatCannotBeUpdatedIsDiscarded(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *replicaPair, *Engine){
		"the sender has another early record": func(t *testing.T, p *replicaPair, _ *Engine) {
			batch := p.engines[1].NewBatch()
			first := p.expected.listPositions()[0]
			p.expected.put(batch, first, []byte("a value of another size"), p.expected[first].Version)
			require.NoError(t, batch.Commit())
		},
		"the sender has a further early record": func(t *testing.T, p *replicaPair, _ *Engine) {
			batch := p.engines[1].NewBatch()
			for index := range 20 {
				p.expected.put(batch, position.OfKey(fmt.Append(nil, "further", index)), nil, 1)
			}
			require.NoError(t, batch.Commit())
		},
		"a staged file is missing": func(t *testing.T, _ *replicaPair, target *Engine) {
			fs := target.options.FS
			require.NoError(t, fs.Remove(fs.PathJoin(testDirectory, blockDirectory, "00000001.blocks")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			p, target := newReplicaPair(t, 1, 3000), startEngine(t, vfs.NewMem())
			p.interrupt(0, target, allData, 0.8)
			damage(t, p, target)
			staged := target.StageSnapshot(allData)
			require.Error(t, target.ReceiveSnapshot(t.Context(), staged, p.getOrigin(), bytes.NewReader(p.writeStream(1, staged))))
			require.False(t, hasPrefix(target))
			p.finish(1, target, allData)
		})
	}
}

func TestSenderMayIgnoreThePrefix(t *testing.T) {
	p, target := newReplicaPair(t, 1, 3000), startEngine(t, vfs.NewMem())
	p.interrupt(0, target, allData, 0.8)
	staged := target.StageSnapshot(allData)
	prefix, _ := staged.GetPrefix()
	for _, writeCount := range []int{minUpdateLimit, 1} {
		p.write(writeCount)
		view, err := p.engines[1].OpenView(allData)
		require.NoError(t, err)
		require.Equal(t, writeCount > 1, view.ShouldResume(prefix, p.nextVersion-prefix.Origin.NextVersion))
		require.NoError(t, view.Close())
	}
	require.NoError(t, target.ReceiveSnapshot(t.Context(), staged, p.getOrigin(), bytes.NewReader(writeSnapshot(t, p.engines[1], allData))))
	require.False(t, staged.IsResumed())
	require.NoError(t, target.Replace(Replacement{Clear: allData, Staged: staged}))
	requireContents(t, target, p.expected)
}

func TestSuspendedSnapshotExpires(t *testing.T) {
	for purgeAfter, lifetime := range map[time.Duration]time.Duration{24 * time.Hour: maxSuspension, time.Minute: 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p, options := newReplicaPair(t, 1, 3000), buildTestOptions(vfs.NewMem())
			options.GetPurgeAfter = func() time.Duration { return purgeAfter }
			target, err := Open(options)
			require.NoError(t, err)
			defer func() { require.NoError(t, target.Close()) }()
			p.interrupt(0, target, allData, 0.8)
			time.Sleep(lifetime - 5*time.Second)
			require.NotEmpty(t, listBlockFiles(t, target))
			time.Sleep(10 * time.Second)
			require.Empty(t, listBlockFiles(t, target))
			require.Zero(t, countDeltaRows(t, target))
			require.False(t, hasPrefix(target))
		})
	}
}

func TestDiscardedPrefixIsErasedBeforeThePurgeEnds(t *testing.T) {
	for name, discard := range map[string]func(*Engine){
		"decommission": (*Engine).DiscardSuspendedSnapshots,
		"split": func(target *Engine) {
			target.StageSnapshot(Span{Keyspace: KeyspaceData, Interval: position.Segment(1, 2)}).Discard()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newReplicaPair(t, 1, 3000)
				target, err := Open(buildTestOptions(vfs.NewMem()))
				require.NoError(t, err)
				defer func() { require.NoError(t, target.Close()) }()
				p.interrupt(0, target, allData, 0.8)
				time.Sleep(time.Minute)
				require.True(t, target.IsPurgingLastRecords())
				discard(target)
				require.True(t, target.IsPurgingLastRecords())
				time.Sleep(finalPurgeTimeout / 2)
				require.False(t, target.IsPurgingLastRecords())
				require.Empty(t, listBlockFiles(t, target))
				require.Zero(t, countDeltaRows(t, target))
			})
		})
	}
}

func TestResumptionDropsTheRowsOfAnUnfinishedSegment(t *testing.T) {
	p, target := newReplicaPair(t, 1, 3000), startEngine(t, vfs.NewMem())
	p.interrupt(0, target, allData, 0.3)
	// A segment without a file is sent as rows.
	p.engines[1] = startEngine(t, vfs.NewMem())
	batch := p.engines[1].NewBatch()
	for at, record := range p.expected {
		model{}.put(batch, at, record.Value, record.Version)
	}
	require.NoError(t, batch.Commit())
	p.interrupt(1, target, allData, 0.95)
	require.Positive(t, countDeltaRows(t, target))
	p.write(1000)
	p.finish(0, target, allData)
}

func TestLongTransferCausesNoRewriteLag(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, target := startEngine(t, vfs.NewMem()), startEngine(t, vfs.NewMem())
		expected := loadRecords(t, source, 1000, 500, 1)
		moveToFiles(t, source)
		staged := stageSnapshot(t, target, allData, writeSnapshot(t, source, allData))
		for range compaction.SlowEpochAge {
			require.NoError(t, target.compactor.startEpoch())
		}
		require.NoError(t, target.Replace(Replacement{Clear: allData, Staged: staged}))
		maps.Copy(expected, loadRecords(t, target, 20, 500, 2))
		require.NoError(t, target.compactor.startEpoch())
		require.EqualValues(t, 1, target.newMaintainer().buildPlan().policy.GetRewriteLag())
		requireContents(t, target, expected)
	})
}
