package archive

import (
	"context"
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
)

// concealingStore reports the next concealedCount downloads or listings whose names start with prefix as absent.
type concealingStore struct {
	blob.Store
	prefix         string
	concealedCount int
}

func (s *concealingStore) concealName(name string) bool {
	if !strings.HasPrefix(name, s.prefix) {
		return false
	}
	s.concealedCount--
	return s.concealedCount >= 0
}

func (s *concealingStore) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	if s.concealName(name) {
		return nil, fs.ErrNotExist
	}
	return s.Store.Open(ctx, name)
}

func (s *concealingStore) ListPrefix(ctx context.Context, prefix string) (map[string]int64, error) {
	if s.concealName(prefix) {
		return nil, nil
	}
	return s.Store.ListPrefix(ctx, prefix)
}

func TestFalseEmptyListingSelectsNoEarlierRound(t *testing.T) {
	m := newBackupModel(t, 1, 0, 50)
	m.commitRounds(groupSize + 5)
	log := m.backup.getLog(0)
	log.store = &concealingStore{Store: log.store, prefix: log.formatRoundPrefix(), concealedCount: 1}
	sequence, err := log.findLastSequence(t.Context())
	require.NoError(t, err)
	require.Equal(t, m.writers[0].last.Sequence, sequence)
}

func TestFalseAbsenceAfterALostResponseDeletesNoChangeFile(t *testing.T) {
	m := newBackupModel(t, 1, 0, 50)
	m.commitRounds(2)
	writer := m.writers[0]
	name := writer.log.formatRoundName(writer.last.Sequence + 1)
	writer.log.store = faultyStore{&concealingStore{Store: writer.log.store, prefix: name, concealedCount: 1}, func(requestName string, request func() error) error {
		if err := request(); err != nil || requestName != name {
			return err
		}
		return fs.ErrExist // The retry has met the first attempt.
	}}
	m.writeKeys(20)
	writer.AddPage(m.readPage(writer.log.segment.Interval()))
	require.ErrorIs(t, writer.Commit(t.Context(), m.now, m.now), ErrFenced)
	m.requireHeld(m.openLatest())
}

func TestTwoFalseListingsSelectNoEarlierRound(t *testing.T) {
	m := newBackupModel(t, 1, 0, 50)
	m.commitRounds(groupSize + 5)
	log := m.backup.getLog(0)
	// The first search finds no round, and the second only the index.
	log.store = &concealingStore{Store: log.store, prefix: log.formatIndexPrefix(), concealedCount: 1}
	log.store = &concealingListingStore{&concealingStore{Store: log.store, prefix: log.formatRoundPrefix(), concealedCount: 2}}
	sequence, err := log.findLastSequence(t.Context())
	require.NoError(t, err)
	require.Equal(t, m.writers[0].last.Sequence, sequence)
}

// concealingListingStore conceals no download.
type concealingListingStore struct{ *concealingStore }

func (s *concealingListingStore) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	return s.Store.Open(ctx, name)
}

// emptyListingStore lists no file.
type emptyListingStore struct{ blob.Store }

func (emptyListingStore) List(context.Context) (map[string]int64, error) { return nil, nil }

func TestFalseAbsenceOfTheHeaderDeletesNoRound(t *testing.T) {
	for _, test := range []struct {
		concealedCount               int
		isListingEmpty, expectsError bool
	}{{1, false, false}, {2, false, true}, {1, true, true}} {
		m := newBackupModel(t, 1, 0, 50)
		m.commitRounds(2)
		writer := m.writers[0]
		writer.log.store = &concealingStore{Store: writer.log.store, prefix: ContinuousName, concealedCount: test.concealedCount}
		if test.isListingEmpty {
			writer.log.store = emptyListingStore{writer.log.store}
		}
		m.writeKeys(20)
		writer.AddPage(m.readPage(writer.log.segment.Interval()))
		err := writer.Commit(t.Context(), m.now, m.now)
		m.requireHeld(m.openLatest())
		require.Equal(t, test.expectsError, err != nil, "%+v: %v", test, err)
	}
}
