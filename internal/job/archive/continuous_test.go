package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

func TestEveryStateOfAContinuousBackupEqualsItsModel(t *testing.T) {
	t.Parallel()
	for seed, roundCount := range []int{(runFanIn + 2) * groupSize, 250, 250, 250, 120, 120, 120, 120, 30, 30, 30, 30} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newBackupModel(t, uint64(seed), 3*(seed%2), 200)
			m.listingPercent = []int{3, 10, 50}[seed%3]
			expected := map[time.Time]map[position.Position]page.Record{}
			for i := range roundCount {
				m.writeKeys(m.random.IntN(4))
				if m.random.IntN(roundCount/2) == 0 {
					m.restoreDisks()
				}
				if m.random.IntN(40) == 0 {
					m.writers[0] = m.takeOver(0)
				}
				m.commitRound(i == 0 || m.random.IntN(4) > 0)
				if m.random.IntN(roundCount/4) == 0 && i < roundCount-1 {
					expected[m.now.Add(time.Duration(m.random.IntN(2))*(5*time.Second-1))] = maps.Clone(m.held)
				}
			}
			latest := m.openLatest()
			m.requireHeld(latest)
			for at, held := range expected {
				state, err := latest.At(t.Context(), at)
				require.NoError(t, err)
				m.held = held
				m.requireHeld(state)
			}
			assert.Zero(t, m.store.openCount)
			assert.LessOrEqual(t, m.store.maxOpenCount, groupSize*min(runtime.GOMAXPROCS(0), maxConcurrentMerges))
		})
	}
}

func TestEveryKeyRestoresAloneFromFewRounds(t *testing.T) {
	t.Parallel()
	const roundCount = 150
	m := newBackupModel(t, 1, 0, 150)
	m.commitRounds(roundCount / 2)
	m.restoreDisks()
	for range roundCount / 2 { // The first key is busy.
		m.version++
		m.live[m.keys[0]] = page.Record{Key: []byte(m.keys[0].Key()), Version: m.version}
		m.commitRounds(1)
	}
	for _, key := range m.keys {
		m.store.dataOpenCount = 0
		oneKey := position.Interval{Start: key, End: key.Successor()}
		m.requireInterval(m.openLatest().Focus(oneKey), oneKey)
		require.Less(t, m.store.dataOpenCount, roundCount/8)
	}
}

func TestLargeRoundsSpanChunksOfARun(t *testing.T) {
	t.Parallel()
	m := newBackupModel(t, 1, 0, 60)
	m.listingPercent = 50
	for range 4 {
		m.writeKeys(30)
		for key, record := range m.live {
			if record.Version > m.held[key].Version {
				record.Value = slices.Repeat(record.Value, runChunkSize/100)
				m.live[key] = record
			}
		}
		m.commitRound(true)
	}
	m.requireHeld(m.openLatest())
}

func TestRecordedRangeIsThatOfEverySegment(t *testing.T) {
	m := newBackupModel(t, 1, 2, 50)
	m.commitRound(false)
	require.ErrorIs(t, m.openLatest().CheckComplete(), ErrUnfinished)
	_, err := m.backup.ReadRange(t.Context())
	require.ErrorIs(t, err, ErrUnfinished)

	m.commitRounds(1)
	startTime := m.now
	m.commitRounds(4)
	endTime, writers := m.now, m.writers
	m.writers = writers[:1]
	m.commitRounds(10)
	recorded, err := m.backup.ReadRange(t.Context())
	require.NoError(t, err)
	recorded.RecordCount = 0
	assert.Equal(t, RecordedRange{StartTime: startTime, EndTime: endTime, SyncTime: endTime.Add(-time.Second), LastTime: m.now}, recorded)
	latest := m.openLatest()
	m.requireHeld(latest)
	assert.Contains(t, latest.DescribeState(), "segment 1/2 was 51s behind")
	assert.Equal(t, clipMarks(writers[1].GetMarks(), position.All())[0].Version, latest.ListMarks().Find(position.Segment(1, 2).Start).Version)
	for at, isInside := range map[time.Time]bool{startTime.Add(-1): false, startTime: true, endTime: true, endTime.Add(1): false} {
		_, err := latest.At(t.Context(), at)
		assert.Equal(t, !isInside, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT), "%v: %v", at, err)
	}

	held, inGap := maps.Clone(m.held), m.now
	m.writers = writers
	m.commitRounds(1)
	state, err := m.openLatest().At(t.Context(), inGap)
	require.NoError(t, err)
	m.held = held
	m.requireHeld(state)
	assert.Contains(t, state.DescribeState(), "warning")
}

func TestEndTimeSurvivesAClockThatGoesBack(t *testing.T) {
	m := newBackupModel(t, 1, 0, 50)
	m.commitRounds(3)
	held, at := maps.Clone(m.held), m.now
	m.commitRounds(1)
	m.now = m.now.Add(-time.Hour)
	m.commitRounds(5)
	state, err := m.openLatest().At(t.Context(), at)
	require.NoError(t, err)
	m.held = held
	m.requireHeld(state)
}

func TestWriterThatWasTakenOverLeavesNoFile(t *testing.T) {
	m := newBackupModel(t, 1, 0, 50)
	m.commitRounds(2)
	former := m.writers[0]
	m.writers[0] = m.takeOver(0)
	m.commitRounds(2)
	names := slices.Sorted(maps.Keys(m.store.files))
	former.AddPage(&kvclient.Page{Interval: position.All(), Watermark: watermark.Watermark{Interval: position.All()}})
	require.ErrorIs(t, former.Commit(t.Context(), m.now, m.now), ErrFenced)
	assert.Equal(t, names, slices.Sorted(maps.Keys(m.store.files)))
	m.requireHeld(m.openLatest())
}

// slowStore calls beforeOpen before each download.
type slowStore struct {
	blob.Store
	beforeOpen func()
}

func (s slowStore) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	s.beforeOpen()
	return s.Store.Open(ctx, name)
}

func TestTakeoverSucceedsIfReadingTheRoundsTakesLongerThanARound(t *testing.T) {
	const downloadsPerRound = 20
	for _, roundCount := range []int{70, groupSize - 4} {
		m := newBackupModel(t, 1, 0, 50)
		m.commitRounds(roundCount)
		distant, downloadCount, isClaimed := *m.backup, 0, false
		distant.Store = slowStore{m.backup.Store, func() {
			downloadCount++
			if downloadCount%downloadsPerRound == 0 && !isClaimed {
				isClaimed = m.writers[0].Commit(t.Context(), m.now, m.now) != nil
			}
		}}
		writer, err := distant.TakeOver(t.Context(), segment.Segment{}, m.base)
		require.NoError(t, err)
		require.ErrorIs(t, m.writers[0].Commit(t.Context(), m.now, m.now), ErrFenced)
		m.writers[0], isClaimed = writer, true
		m.commitRounds(groupSize)
		m.requireHeld(m.openLatest())
	}
}

func TestWriterEndsWhenItsBackupIsPruned(t *testing.T) {
	m := newBackupModel(t, 1, 0, 50)
	require.NoError(t, Mark(t.Context(), m.store))
	_, err := m.backup.TakeOver(t.Context(), segment.Segment{}, m.base)
	require.ErrorContains(t, err, "is deleting")
	clear(m.store.files)
	require.ErrorContains(t, m.writers[0].Commit(t.Context(), m.now, m.now), "was deleted")
	assert.Empty(t, m.store.files)
}

func TestWriterResumesAfterAKillBeforeAnyFile(t *testing.T) {
	for _, failedName := range []string{"round-0000-0000000100-", "rounds-0000-00000000.json", "round-0000-0000000100.json"} {
		m := newBackupModel(t, 1, 0, 50)
		m.commitRounds(groupSize - 1)
		held, marks, errKilled := maps.Clone(m.held), m.writers[0].GetMarks(), errors.New("killed")
		m.store.checkCommit = func(name string) error {
			return map[bool]error{true: errKilled}[strings.HasPrefix(name, failedName)]
		}
		m.writeKeys(20)
		m.writers[0].AddPage(m.readPage(position.All()))
		require.ErrorIs(t, m.writers[0].Commit(t.Context(), m.now, m.now), errKilled)
		m.held, m.store.checkCommit = held, nil
		m.requireHeld(m.openLatest())

		m.writers[0] = m.takeOver(0)
		assert.Equal(t, marks, m.writers[0].GetMarks())
		listing, err := m.store.ListPrefix(t.Context(), "round-0000-0000000100-")
		require.NoError(t, err)
		assert.Empty(t, listing)
		assert.Contains(t, m.store.files, "rounds-0000-00000000.json")
		m.commitRounds(2)
		m.requireHeld(m.openLatest())
	}
}

func TestDamagedRoundFailsOnlyTheStatesThatNeedIt(t *testing.T) {
	m := newBackupModel(t, 1, 0, 50)
	m.commitRounds(groupSize + 10)
	earlierHeld, earlierTime, fork := maps.Clone(m.held), m.now, maps.Clone(m.store.files)
	m.writeKeys(20)
	m.commitRounds(10)
	held, intact, log := m.held, m.store.files, m.backup.getLog(0)
	damaged, err := log.readRound(t.Context(), groupSize+11)
	require.NoError(t, err)
	name := log.formatRoundName(damaged.Sequence)
	m.store.files = fork
	m.takeOver(0)

	for description, damage := range map[string]func(files map[string][]byte){
		"missing round":       func(files map[string][]byte) { delete(files, name) },
		"missing change file": func(files map[string][]byte) { delete(files, damaged.File.Name) },
		"damaged change file": func(files map[string][]byte) { files[damaged.File.Name] = []byte(changeMagic) },
		"damaged round":       func(files map[string][]byte) { files[name] = slices.Delete(slices.Clone(files[name]), 200, 204) },
		"another round":       func(files map[string][]byte) { files[name] = files[log.formatRoundName(3)] },
		"round of a copy":     func(files map[string][]byte) { files[name] = fork[name] },
	} {
		m.store.files, m.held = maps.Clone(intact), earlierHeld
		damage(m.store.files)
		_, err := readInterval(t, m.openLatest(), position.All())
		require.ErrorIs(t, err, ErrCorrupt, description)
		state, err := m.openLatest().At(t.Context(), earlierTime)
		require.NoError(t, err, description)
		m.requireHeld(state)
	}
	for _, redundant := range []string{log.formatIndexName(0), log.formatRoundName(groupSize - 1)} {
		m.store.files, m.held = maps.Clone(intact), held
		delete(m.store.files, redundant)
		m.requireHeld(m.openLatest())
	}
	for _, lost := range []string{"none", name, damaged.File.Name} {
		m.store.files = maps.Clone(intact)
		delete(m.store.files, lost)
		assert.Equal(t, lost != "none", errors.Is(m.backup.CheckRounds(t.Context()), ErrCorrupt), lost)
	}
}

// The round is given the checksum of each change file, and its own content a valid frame, so that both reach their decoders.
func FuzzReadRound(f *testing.F) {
	m := newBackupModel(f, 1, 0, 30)
	m.listingPercent = 50
	m.commitRounds(5)
	for _, r := range m.writers[0].group[1:] {
		content, err := getRoundsDecoder().DecodeAll(readRoundContent(f, m, r.Sequence), nil)
		require.NoError(f, err)
		f.Add(content, m.store.files[r.File.Name])
	}
	original := m.writers[0].group[3]
	f.Fuzz(func(t *testing.T, roundContent, fileContent []byte) {
		m.t = t
		r, file, checksum := original, *original.File, xxh3.New()
		if rounds, err := (&roundsDocument{Content: getRoundsEncoder().EncodeAll(roundContent, nil)}).decodeRounds("input"); err == nil && len(rounds) > 0 {
			r.Filter, r.Complete, r.Listed = rounds[0].Filter, rounds[0].Complete, rounds[0].Listed
			if rounds[0].File != nil {
				file.Interval, file.RecordCount = rounds[0].File.Interval, rounds[0].File.RecordCount
			}
		}
		_, _ = checksum.Write(fileContent) // It cannot fail.
		file.Size, file.Checksum, r.File = int64(len(fileContent)), formatChecksum(checksum), &file
		m.store.files[file.Name], m.store.files[m.backup.getLog(0).formatRoundName(r.Sequence)] = fileContent, encodeRounds([]round{r})
		positions, _ := listPositions(t, m.openLatest())
		require.True(t, slices.IsSortedFunc(positions, position.Position.Compare))
		require.Len(t, slices.Compact(slices.Clone(positions)), len(positions))
		if _, err := readInterval(t, m.openLatest(), position.OfPrefix([]byte("{tag}"))); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func readRoundContent(t testing.TB, m *backupModel, sequence int) []byte {
	log := m.backup.getLog(0)
	document, err := log.readDocument(t.Context(), log.formatRoundName(sequence))
	require.NoError(t, err)
	return document.Content
}
