package kvclient_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// The mock nodes lack MethodWriteLevel2, as do those of a cluster that was restored to release 0.3.0.
func TestNodeWithoutEncodedWritesGetsPlainValuesAfterOneAttempt(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		value := []byte(strings.Repeat("a frequent value ", 20))
		table := symbols.Train([][]byte{value, value, value}, func() {})
		var offeredDigest atomic.Uint64
		for nodeID, server := range m.servers {
			wire.MethodGetSharedTable.Handle(server, func(context.Context, *pb.SharedTableRequest) (*pb.SharedTableResponse, error) {
				offeredDigest.Store(0)
				return &pb.SharedTableResponse{Symbols: table.AppendEncoded(nil, new(table.Codes()))}, nil
			})
			wire.MethodWrite.Handle(server, func(_ context.Context, request *pb.WriteRequest) (*pb.WriteResponse, error) {
				response, err := m.applyWrite(nodeID, request)
				if err == nil {
					response.SharedTableDigest = offeredDigest.Load()
				}
				return response, err
			})
		}
		c := m.newClient(t)
		putValues := func(count int) (requestCount uint64) {
			earlierCount := c.Stats().Requests
			for range count {
				_, err := c.Put(t.Context(), []byte("key"), value)
				require.NoError(t, err)
				time.Sleep(time.Second)
				record, err := c.Get(t.Context(), []byte("key"))
				require.NoError(t, err)
				require.Equal(t, value, record.Value)
			}
			return c.Stats().Requests - earlierCount
		}
		for offeredDigest.Store(1); offeredDigest.Load() != 0; {
			require.EqualValues(t, 2, putValues(1))
		}
		require.Greater(t, putValues(1), uint64(2))
		require.EqualValues(t, 20, putValues(10))
	})
}
