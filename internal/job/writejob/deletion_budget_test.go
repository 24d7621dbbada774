package writejob

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/zeebo/xxh3"
)

// makeDeletions returns a deletion for each byte of keys.
func makeDeletions(keys string) (deletions []uint64) {
	for _, key := range []byte(keys) {
		deletions = append(deletions, uint64(key))
	}
	return deletions
}

func TestResumedBudgetCountsOnlyTheDeletionsThatAreNotPending(t *testing.T) {
	budget := newDeletionBudget(&Record{}, nil, DeletionState{Count: 4})
	budget.addDeletions(makeDeletions("ab"))
	budget.markAcknowledged(makeDeletions("ab"))
	budget.addDeletions(makeDeletions("cde"))
	refused, _ := budget.addDeletions(makeDeletions("efg"))
	budget.removeDeletions(refused)
	require.EqualValues(t, 9, budget.GetState().Count)

	budget = newDeletionBudget(&Record{}, nil, *budget.GetState())
	budget.addDeletions(makeDeletions("def"))
	assert.EqualValues(t, 10, budget.GetState().Count, "only f is new")
	budget.addDeletions(makeDeletions("a"))
	assert.EqualValues(t, 11, budget.GetState().Count, "a was acknowledged, so it has been created again")
}

func TestInheritedDeletionCoversOnlyTheVersionThatWasCounted(t *testing.T) {
	budget := newDeletionBudget(&Record{}, nil, DeletionState{})
	budget.addDeletions([]uint64{budget.identifyRecord(&page.Row{Record: page.Record{Key: []byte("a"), Version: 7}}), xxh3.HashString("of release 0.3.0")})
	budget = newDeletionBudget(&Record{}, nil, *budget.GetState())
	assert.True(t, budget.isCounted(&page.Row{Record: page.Record{Key: []byte("a"), Version: 7}}))
	assert.False(t, budget.isCounted(&page.Row{Record: page.Record{Key: []byte("a"), Version: 8}}))
	assert.True(t, budget.isCounted(&page.Row{Record: page.Record{Key: []byte("of release 0.3.0"), Version: 8}}))
}

func TestDeletionBudgetAdmitsNothingThatIsNotSaved(t *testing.T) {
	budget, saveErr := newDeletionBudget(&Record{}, nil, DeletionState{}), errors.New("the disk is full")
	budget.SaveCheckpoint = func() error { return saveErr }
	for range 2 {
		assert.ErrorIs(t, budget.reserve(t.Context(), makeDeletions("a")), saveErr)
	}
}
