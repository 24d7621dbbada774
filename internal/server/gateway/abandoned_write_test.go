package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
