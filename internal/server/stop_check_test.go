package server_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/wakeup"
)

func TestStopCheckPassesUnderWritesToManyPartitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 32)
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for writerIndex := range 4 {
			writers.Go(func() {
				for index := 0; wakeup.Sleep(ctx, 5*time.Millisecond) == nil; index++ {
					_, _ = c.store.Put(ctx, fmt.Append(nil, writerIndex, index), nil) // Only the load matters.
				}
			})
		}
		time.Sleep(2 * time.Second)
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			risks, err := c.admin.CheckStop(t.Context(), []uint64{nodeID})
			require.NoError(t, err)
			require.Empty(t, risks)
		}
	})
}
