package server_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/test/virtualcluster"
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
					_, _ = c.Store.Put(ctx, fmt.Append(nil, writerIndex, index), nil) // Only the load matters.
				}
			})
		}
		time.Sleep(2 * time.Second)
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			risks, err := c.Admin.CheckStop(t.Context(), []uint64{nodeID})
			require.NoError(t, err)
			require.Empty(t, risks)
		}
	})
}

func TestStopCheckRefusesToLeaveAMinorityOfTheNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfSize(t, 3, 5)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		partitions, stoppingIDs := c.GetStatusAfter(time.Second).Partitions, []uint64{4, 5, 6, 7}
		for index, nodeID := range stoppingIDs {
			c.WaitForReadiness(c.AddNode(fmt.Sprint("added", index), virtualcluster.NewDisk()), http.StatusOK)
			_, err := c.Admin.MovePartition(t.Context(), partitions[index].ID, 1, nodeID)
			require.NoError(t, err)
		}

		// The added nodes become lease members after the first checks, as they may between a check and the stop.
		for range 2 {
			risks, err := c.Admin.CheckStop(t.Context(), stoppingIDs[:3])
			require.NoError(t, err)
			require.Empty(t, risks)
			risks, err = c.Admin.CheckStop(t.Context(), stoppingIDs)
			require.NoError(t, err)
			require.Len(t, risks, len(partitions)+1)
			require.Equal(t, []uint64{2, 3}, risks[0].MinorityNodeIDs)
			time.Sleep(time.Minute)
		}

		for _, nodeID := range stoppingIDs {
			require.NoError(t, c.Nodes[nodeID-1].Stop())
		}
		require.Contains(t, fmt.Sprint(c.GetStatusAfter(30*time.Second).Problems), "over half of the nodes do not answer")
	})
}
