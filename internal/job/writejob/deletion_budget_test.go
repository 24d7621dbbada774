package writejob

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

// makeDeletions returns a deletion for each byte of keys.
func makeDeletions(keys string) (deletions []kvclient.Mutation) {
	for _, key := range []byte(keys) {
		deletions = append(deletions, kvclient.Mutation{Key: []byte{key}, Delete: true})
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

func TestDeletionBudgetAdmitsNothingThatIsNotSaved(t *testing.T) {
	budget, saveErr := newDeletionBudget(&Record{}, nil, DeletionState{}), errors.New("the disk is full")
	budget.SaveCheckpoint = func() error { return saveErr }
	for range 2 {
		assert.ErrorIs(t, budget.reserve(t.Context(), makeDeletions("a")), saveErr)
	}
}
