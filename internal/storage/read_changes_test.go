package storage

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// changeModel is a model that also knows the last write of each key.
type changeModel struct {
	records      model
	lastVersions map[position.Position]uint64
	nextVersion  uint64
	// hasShortValues keeps a file of the default size too small for a symbol table.
	hasShortValues bool
}

func (h *changeModel) writeRandomKeys(t *testing.T, engine *Engine, random *rand.Rand, count int) {
	batch := engine.NewBatch()
	for range count {
		index := random.Uint64N(6000)
		at := position.OfKey(fmt.Appendf(nil, "%s%d", []string{"a", "b", "{tag}"}[index%3], index))
		if random.IntN(5) == 0 {
			h.records.delete(batch, at)
		} else {
			value := photo.AppendValue(nil, index, h.nextVersion)
			if h.hasShortValues {
				value = value[:60]
			}
			h.records.put(batch, at, value, h.nextVersion)
		}
		h.lastVersions[at] = h.nextVersion
		h.nextVersion++
	}
	require.NoError(t, batch.Commit())
}

func (h *changeModel) listWritten(interval position.Interval, sinceVersion uint64) (written []position.Position) {
	for at, version := range h.lastVersions {
		if version >= sinceVersion && interval.Contains(at) {
			written = append(written, at)
		}
	}
	slices.SortFunc(written, position.Position.Compare)
	return written
}

// computeChanges returns what the pages of interval must hold together, with sorted versions.
func (h *changeModel) computeChanges(interval position.Interval, prefix string, sinceVersion uint64,
	proof page.Proof) (changed []page.Record, deletions page.Deletions) {
	deletions.Proof = proof
	for _, record := range h.records.selectRecords(interval, PageOptions{Prefix: []byte(prefix)}) {
		switch {
		case record.Version >= sinceVersion || proof == page.ProofComplete:
			changed = append(changed, record)
		case proof == page.ProofUnchangedKeys:
			deletions.Keys = append(deletions.Keys, record.Key)
		case proof == page.ProofUnchangedVersions:
			deletions.Versions = append(deletions.Versions, record.Version)
		}
	}
	for _, at := range h.listWritten(interval, sinceVersion) {
		if _, isLive := h.records[at]; proof == page.ProofDeletedKeys && !isLive && strings.HasPrefix(at.Key(), prefix) {
			deletions.Keys = append(deletions.Keys, []byte(at.Key()))
		}
	}
	slices.Sort(deletions.Versions)
	return changed, deletions
}

// pageSequence is the sum of consecutive change pages with the same proof.
type pageSequence struct {
	interval  position.Interval
	records   []page.Record
	deletions page.Deletions
}

func scanChanges(t *testing.T, engine *Engine, interval position.Interval, options PageOptions, changes ChangeOptions) (sequences []*pageSequence) {
	for !interval.IsEmpty() {
		view, err := engine.OpenView(Span{Keyspace: KeyspaceData, Interval: interval})
		require.NoError(t, err)
		body, deletions, next, err := view.ReadChanges(options, changes)
		require.NoError(t, err)
		require.NoError(t, view.Close())
		require.True(t, interval.Start.Less(next), "the page of %v does not advance", interval)
		covered := position.Interval{Start: interval.Start, End: next}
		records, err := decodeBody(body, covered)
		require.NoError(t, err)
		require.LessOrEqual(t, len(records), options.MaxRecords)
		require.False(t, slices.ContainsFunc(deletions.Keys, func(key []byte) bool { return !covered.Contains(position.OfKey(key)) }))
		if len(sequences) == 0 || sequences[len(sequences)-1].deletions.Proof != deletions.Proof {
			sequences = append(sequences, &pageSequence{interval: covered, deletions: page.Deletions{Proof: deletions.Proof}})
		}
		last := sequences[len(sequences)-1]
		last.interval.End, last.records = next, append(last.records, records...)
		last.deletions.Keys, last.deletions.Versions = append(last.deletions.Keys, deletions.Keys...), append(last.deletions.Versions, deletions.Versions...)
		interval.Start = next
	}
	return sequences
}

func TestChangePagesMatchTheModel(t *testing.T) {
	for name, options := range map[string]Options{"symbol blocks": buildTestOptions(vfs.NewMem()), "column blocks": {FS: vfs.NewMem(), Directory: "store"}} {
		t.Run(name, func(t *testing.T) {
			engine, err := Open(options)
			require.NoError(t, err)
			defer engine.Close()
			random := rand.New(rand.NewPCG(1, 2))
			h := changeModel{records: model{}, lastVersions: map[position.Position]uint64{}, nextVersion: 1, hasShortValues: name == "column blocks"}
			for step, writeCount := range []int{8000, 0, 200, 0, 1500, 30} {
				h.writeRandomKeys(t, engine, random, writeCount)
				if writeCount == 0 {
					moveToFiles(t, engine)
				}
				for range 12 {
					checkRandomChangeScan(t, engine, &h, random, step)
				}
			}
			table, err := engine.table.listKeyspace(KeyspaceData)[0].file.LoadTable()
			require.NoError(t, err)
			require.Equal(t, name == "symbol blocks", table != nil)
		})
	}
}

func listNoWrites(position.Interval, uint64) (written []position.Position, end position.Position, isKnown bool) {
	return nil, end, false
}

func checkRandomChangeScan(t *testing.T, engine *Engine, h *changeModel, random *rand.Rand, step int) {
	isKnown, prefix := random.IntN(4) == 0, []string{"", "", "a", "{tag}"}[random.IntN(4)]
	changes := ChangeOptions{
		SinceVersion: h.nextVersion - []uint64{0, 100, 2000}[random.IntN(3)], Fallback: page.ProofUnchangedKeys + page.Proof(random.IntN(3)),
		MayHaveDeletions: func(uint64) bool { return true }, AcceptsUnchanged: random.IntN(4) == 0,
		ListWritten: func(interval position.Interval, sinceVersion uint64) ([]position.Position, position.Position, bool) {
			const maxKeyCount = 500
			written := h.listWritten(interval, sinceVersion)
			if len(written) > maxKeyCount {
				return written[:maxKeyCount], written[maxKeyCount], isKnown
			}
			return written, interval.End, isKnown
		},
	}
	allowedProofs, interval := []page.Proof{changes.Fallback}, position.All()
	switch {
	case isKnown && (changes.Fallback == page.ProofUnchangedKeys || (changes.Fallback == page.ProofUnchangedVersions && !changes.AcceptsUnchanged)):
		allowedProofs = []page.Proof{page.ProofDeletedKeys}
	case isKnown && changes.Fallback == page.ProofUnchangedVersions:
		allowedProofs = append(allowedProofs, page.ProofDeletedKeys)
	}
	if changes.AcceptsUnchanged {
		allowedProofs = append(allowedProofs, page.ProofComplete)
	}
	if random.IntN(2) == 0 {
		interval = position.Segment(random.Uint64N(3), 3)
	}
	options := PageOptions{Prefix: []byte(prefix), MaxRecords: []int{3, 50, 10_000}[random.IntN(3)], IsLocal: random.IntN(4) == 0}
	for _, actual := range scanChanges(t, engine, interval, options, changes) {
		require.Contains(t, allowedProofs, actual.deletions.Proof)
		expectedRecords, expectedDeletions := h.computeChanges(actual.interval, prefix, changes.SinceVersion, actual.deletions.Proof)
		requireEqualRecords(t, expectedRecords, actual.records)
		slices.Sort(actual.deletions.Versions)
		require.Equal(t, expectedDeletions, actual.deletions, "step %d", step)
	}
}

func TestChangedRecordsLeaveCompressed(t *testing.T) {
	engine, err := Open(buildTestOptions(vfs.NewMem()))
	require.NoError(t, err)
	defer engine.Close()
	h := &changeModel{records: model{}, lastVersions: map[position.Position]uint64{}, nextVersion: 1}
	h.writeRandomKeys(t, engine, rand.New(rand.NewPCG(1, 2)), 8000)
	moveToFiles(t, engine)
	sinceVersion, rawSize := h.nextVersion-2000, 0
	view, err := engine.OpenView(Span{Keyspace: KeyspaceData, Interval: position.All()})
	require.NoError(t, err)
	defer view.Close()
	body, _, next, err := view.ReadChanges(PageOptions{KnownCodes: describeKnownCodes(mergeTables(t, engine))}, ChangeOptions{
		SinceVersion: sinceVersion, Fallback: page.ProofUnchangedVersions, MayHaveDeletions: func(uint64) bool { return true },
		ListWritten: listNoWrites,
	})
	require.NoError(t, err)
	defer body.Release()
	changed, _ := h.computeChanges(position.Interval{Start: position.Start(), End: next}, "", sinceVersion, page.ProofNone)
	for _, record := range changed {
		rawSize += len(record.Key) + len(record.Value)
	}
	require.Less(t, body.Size(), rawSize/2)
}

// After a split, a block holds records of a partition whose counter may be far ahead.
func TestOnlyRecordsOfTheIntervalMakeAChangePageComplete(t *testing.T) {
	engine, err := Open(Options{FS: vfs.NewMem(), Directory: "store"})
	require.NoError(t, err)
	defer engine.Close()
	const sinceVersion = 1000
	unchanged, batch, records := position.Segment(0, 4), engine.NewBatch(), model{}
	for index := range uint64(400) {
		at, version := position.OfKey(fmt.Append(nil, index)), index+1
		if !unchanged.Contains(at) {
			version += sinceVersion
		}
		records.put(batch, at, nil, version)
	}
	require.NoError(t, batch.Commit())
	moveToFiles(t, engine)
	changes := ChangeOptions{
		SinceVersion: sinceVersion, Fallback: page.ProofUnchangedVersions, AcceptsUnchanged: true, MayHaveDeletions: func(uint64) bool { return true },
		ListWritten: listNoWrites,
	}
	for interval, expected := range map[position.Interval]page.Proof{unchanged: page.ProofUnchangedVersions, position.Segment(1, 4): page.ProofComplete} {
		require.Equal(t, expected, scanChanges(t, engine, interval, PageOptions{MaxRecords: 1000}, changes)[0].deletions.Proof)
	}
}

func TestListedKeysStayWithinTheirLimit(t *testing.T) {
	engine, err := Open(Options{FS: vfs.NewMem(), Directory: "store"})
	require.NoError(t, err)
	defer engine.Close()
	const keyCount, keySize = 200, 4095
	batch, records := engine.NewBatch(), model{}
	for index := range keyCount {
		records.put(batch, position.OfKey(fmt.Appendf(nil, "%0*d", keySize, index)), nil, 1)
	}
	require.NoError(t, batch.Commit())
	changes := ChangeOptions{
		SinceVersion: 2, Fallback: page.ProofUnchangedKeys, MayHaveDeletions: func(uint64) bool { return true },
		ListWritten: listNoWrites,
	}
	view, err := engine.OpenView(Span{Keyspace: KeyspaceData, Interval: position.All()})
	require.NoError(t, err)
	defer view.Close()
	body, deletions, _, err := view.ReadChanges(PageOptions{}, changes)
	require.NoError(t, err)
	defer body.Release()
	listedCount := len(deletions.Keys)
	require.Equal(t, maxDeletionBytes/keySize, listedCount)
}
