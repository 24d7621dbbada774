package writejob

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
)

func TestOnlyAnEarlyUnknownOutcomeNeedsNewAuthorityAndNoWriteIsRepeated(t *testing.T) {
	expired := errors.Join(kvclient.ErrOutcomeUnknown, kvclient.ErrUnavailable)
	for firstErr, isEarly := range map[error]bool{
		errors.Join(kvclient.ErrOutcomeUnknown, kvclient.ErrHeld): true,
		expired: true,
		errors.Join(expired, context.DeadlineExceeded):                       false,
		errors.Join(kvclient.ErrOutcomeUnknown, &continuity.RollbackError{}): false,
		kvclient.ErrPermissionDenied:                                         false,
	} {
		writer, nextErr := NewBatchWriter(nil, nil), firstErr
		_, err := writer.send(1, 0, 1, func() (result kvclient.BatchResult, err error) {
			err, nextErr = nextErr, nil
			return result, err
		})
		assert.Equal(t, firstErr, err)
		assert.Zero(t, writer.GetCounts().Written, firstErr)
		assert.Equal(t, isEarly, NeedsNewAuthority(err), firstErr)
	}
}

func TestDeletionsThatWaitForTheRateLimitAreNotCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := newDeletionBudget(&Record{}, nil, DeletionState{})
		budget.SaveCheckpoint = func() error { return errors.New("the deletion was counted") }
		reconciler := &Reconciler{Writer: NewBatchWriter(nil, ratelimit.New(1)), Deletions: budget}
		require.NoError(t, reconciler.Writer.limiter.Wait(t.Context(), 1, 1))
		batch := reconciler.Writer.NewBatch(0)
		batch.Add(kvclient.Mutation{Key: []byte("extra"), Delete: true})

		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond, cancel)
		assert.ErrorIs(t, reconciler.deleteKeys(ctx, &deletionBatch{batch, []uint64{1}}), context.Canceled)
		assert.Zero(t, budget.GetState().Count)
	})
}
