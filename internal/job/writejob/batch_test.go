package writejob

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/kvclient"
)

func TestWriteIsRepeatedOnlyAfterAnEarlyUnknownOutcome(t *testing.T) {
	expired := errors.Join(kvclient.ErrOutcomeUnknown, kvclient.ErrUnavailable)
	for firstErr, isRepeated := range map[error]bool{
		expired: true,
		errors.Join(expired, context.DeadlineExceeded):                       false,
		errors.Join(kvclient.ErrOutcomeUnknown, &continuity.RollbackError{}): false,
		kvclient.ErrPermissionDenied:                                         false,
	} {
		writer, nextErr := NewBatchWriter(nil, nil), firstErr
		err := writer.send(t.Context(), 1, 0, 1, func() (result kvclient.BatchResult, err error) {
			err, nextErr = nextErr, nil
			return result, err
		})
		assert.Equal(t, isRepeated, err == nil, firstErr)
		assert.Equal(t, isRepeated, writer.GetCounts().Written == 1, firstErr)
	}
}
