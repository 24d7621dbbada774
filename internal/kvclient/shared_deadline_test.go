package kvclient_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestExpiredDeadlineInASharedRequestIsRetryable(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c := m.newClient(t)
		interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.GetRequest) error { return sleep(ctx, time.Hour) })
		var callers sync.WaitGroup
		// The later callers share a request, which starts when the first ones leave.
		for index := range 32 {
			callers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(100+index)*time.Millisecond)
				defer cancel()
				_, err := c.Get(ctx, testKey)
				assert.ErrorIs(t, err, context.DeadlineExceeded)
				assert.NotErrorIs(t, err, context.Canceled)
				assert.True(t, kvclient.IsRetryable(err), err)
			})
			synctest.Wait()
		}
		callers.Wait()
	})
}
