package kvclient_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
)

// slowLink needs 42 s for a value of kvclient.MaxValueSize, which exceeds kvclient.DefaultTimeout.
var slowLink = simnet.LinkLimits{BytesPerSecond: 25_000}

func (m *mockCluster) limitClientLinks(limits simnet.LinkLimits) {
	for nodeID := range m.hosts {
		m.network.LimitLink("client", fmt.Sprint("db", nodeID), limits)
		m.network.LimitLink(fmt.Sprint("db", nodeID), "client", limits)
	}
}

func TestSlowLinkCarriesEachRequestOnce(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c := m.newClient(t)
		m.limitClientLinks(slowLink)
		key, value := []byte("key"), make([]byte, kvclient.MaxValueSize)
		_, err := c.Put(t.Context(), key, value)
		require.NoError(t, err)
		record, err := c.Get(t.Context(), key)
		require.NoError(t, err)
		require.Len(t, record.Value, len(value))

		// Each mutation fills one request.
		mutations := make([]kvclient.Mutation, 100)
		for index := range mutations {
			mutations[index] = kvclient.Mutation{Key: fmt.Append(nil, index), Value: value[:48<<10]}
		}
		_, err = c.Batch(t.Context(), mutations)
		require.NoError(t, err)
		require.EqualValues(t, 2+len(mutations), c.Stats().Requests)
	})
}

func TestPutsThatWaitForEachOtherOutlastTheTimeoutOnASlowLink(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c := m.newClient(t)
		m.limitClientLinks(slowLink)
		for valueSize, putCount := range map[int]int{25_000: 100, kvclient.MaxValueSize: 8} {
			var puts errgroup.Group
			for index := range putCount {
				puts.Go(func() error {
					_, err := c.Put(t.Context(), fmt.Append(nil, index), make([]byte, valueSize))
					return err
				})
			}
			assert.NoError(t, puts.Wait(), "values of %d bytes", valueSize)
		}
	})
}

func TestResponseOfASlowLinkIsAwaitedWhileItIsDecoded(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, key := m.newClient(t), []byte("key")
		_, err := c.Put(t.Context(), key, make([]byte, kvclient.MaxValueSize))
		require.NoError(t, err)
		m.limitClientLinks(slowLink)
		response, err := c.GetWithDecodingDelay(t.Context(), key, 100*time.Millisecond)
		require.NoError(t, err)
		require.Len(t, response.Results[0].Value, kvclient.MaxValueSize)
	})
}

func TestPutsThatWaitForEachOtherTimeOutOnASlowNode(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.WriteRequest) error { return sleep(ctx, time.Hour) })
		c, startTime := m.newClient(t), time.Now()
		var puts sync.WaitGroup
		for index := range 100 {
			puts.Go(func() {
				_, err := c.Put(t.Context(), fmt.Append(nil, index), nil)
				assert.ErrorIs(t, err, kvclient.ErrUnavailable)
			})
		}
		puts.Wait()
		require.Less(t, time.Since(startTime), kvclient.DefaultTimeout+time.Second)
	})
}

func TestTransferThatStopsIsHedged(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		c, key := m.newClient(t), []byte("key")
		_, err := c.Put(t.Context(), key, make([]byte, kvclient.MaxValueSize))
		require.NoError(t, err)
		m.network.LimitLink("db1", "client", slowLink)
		time.AfterFunc(5*time.Second, func() { m.network.Block("db1", "client") })
		startTime := time.Now()
		_, err = c.Get(t.Context(), key)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 6*time.Second)
	})
}

func TestTransfersOfOtherCallsDoNotExtendATimeoutWithoutBound(t *testing.T) {
	runWithMockCluster(t, 3, 1, func(t *testing.T, m *mockCluster) {
		interceptAll(m, func(ctx context.Context, _ uint64, _ *pb.GetRequest) error { return sleep(ctx, time.Hour) })
		c := m.newClient(t)
		m.limitClientLinks(slowLink)
		var writers sync.WaitGroup
		defer writers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range 2 {
			writers.Go(func() {
				for ctx.Err() == nil {
					_, _ = c.Put(ctx, fmt.Append(nil, index), make([]byte, slowLink.BytesPerSecond))
				}
			})
		}
		startTime := time.Now()
		_, err := c.Get(t.Context(), []byte("key"))
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
		require.Less(t, time.Since(startTime), kvclient.DefaultTimeout+5*time.Second)
	})
}
