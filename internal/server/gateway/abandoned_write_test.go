package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/interruption"
)

func TestOnlyAWriteWithALeaseOutlastsItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for size, expected := range map[int]time.Duration{maxUnleasedSize: 0, maxUnleasedSize + 1: abandonedWriteTimeout} {
			callerContext, cancel := context.WithCancel(t.Context())
			ctx, release := extendWriteContext(callerContext, size)
			cancelTime := time.Now()
			cancel()
			<-ctx.Done()
			require.Equal(t, expected, time.Since(cancelTime))
			release()
		}
	})
}

func TestExtendedWriteReportsTheDeadlineOfItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callerContext, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ctx, release := extendWriteContext(callerContext, maxUnleasedSize+1)
		defer release()
		<-ctx.Done()
		require.ErrorIs(t, interruption.GetError(ctx), context.DeadlineExceeded)
		require.NotErrorIs(t, interruption.GetError(ctx), context.Canceled)
	})
}
