package importjob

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

func TestDeletionBudgetCoversEveryRun(t *testing.T) {
	saved := deletionState{Limit: 10, Count: 4}
	startRun := func() *deletionBudget {
		budget := newDeletionBudget(saved)
		budget.saveCheckpoint = func() error {
			saved = *budget.getState()
			return nil
		}
		return budget
	}
	budget := startRun()
	require.NoError(t, budget.reserve(t.Context(), makeDeletions("ab")))
	budget.markAcknowledged(makeDeletions("ab"))
	require.NoError(t, budget.reserve(t.Context(), makeDeletions("cde")))

	budget = startRun()
	assert.ErrorContains(t, budget.reserve(t.Context(), makeDeletions("fg")), "--max-deletes")
	assert.NoError(t, budget.reserve(t.Context(), makeDeletions("def")), "only f is new")
	assert.ErrorContains(t, startRun().reserve(t.Context(), makeDeletions("a")), "--max-deletes")
}

func TestDeletionBudgetAdmitsNothingThatIsNotSaved(t *testing.T) {
	budget, saveErr := newDeletionBudget(deletionState{Limit: 10}), errors.New("the disk is full")
	budget.saveCheckpoint = func() error { return saveErr }
	for range 2 {
		assert.ErrorIs(t, budget.reserve(t.Context(), makeDeletions("a")), saveErr)
	}
}

func TestHeadroomStaysWithinThePlannedDeletions(t *testing.T) {
	budget := newDeletionBudget(deletionState{Limit: 1000, PlannedCount: 500})
	assert.EqualValues(t, 90, budget.addHeadroom(80))
	assert.EqualValues(t, 500, budget.addHeadroom(490))
	assert.EqualValues(t, 80, newDeletionBudget(deletionState{Limit: 500, PlannedCount: 500}).addHeadroom(80))
}
