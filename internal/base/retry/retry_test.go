package retry_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/retry"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestAttemptCountInOneMinute(t *testing.T) {
	unavailable := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no quorum")
	for name, test := range map[string]struct {
		workerCount              int
		err                      *pb.Error
		expectedMin, expectedMax int64
	}{
		"backoff limits one worker":  {1, unavailable, 3 * 60, 4 * 60},
		"budget limits many workers": {1000, unavailable, 55_000, 62_000},
		"requested delay":            {1, &pb.Error{Code: pb.Code_CODE_OVERLOADED, RetryAfterMs: 2000}, 22, 30},
		"not retryable":              {1, pb.Errorf(pb.Code_CODE_TOO_LARGE, "value"), 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				budget := retry.NewBudget()
				var attemptCount atomic.Int64
				var workers sync.WaitGroup
				errs := make([]error, test.workerCount)
				for i := range errs {
					workers.Go(func() {
						errs[i] = retry.Do(ctx, budget, func() error { attemptCount.Add(1); return test.err })
					})
				}
				workers.Wait()
				require.ErrorIs(t, errs[0], test.err)
				require.GreaterOrEqual(t, attemptCount.Load(), test.expectedMin)
				require.LessOrEqual(t, attemptCount.Load(), test.expectedMax)
			})
		})
	}
}
