package server_test

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

// startCutCluster returns a cluster that can make cuts, and moves no replica by itself.
func startCutCluster(t *testing.T, nodeCount, partitionCount int, options ...func(*server.Config)) *testCluster {
	c := startClusterOfSize(t, nodeCount, partitionCount, options...)
	require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
	c.WaitUntil("the cluster has feature level 2", func() bool {
		_, err := c.Store.GetCut(t.Context(), "0123456789abcdef")
		return pb.GetCutFailure(err) == pb.CutFailure_CUT_FAILURE_LOST
	})
	return c
}

func (c *testCluster) createCut(options kvclient.CutOptions) kvclient.Cut {
	c.Helper()
	cut, err := c.Store.CreateCut(c.Context(), options)
	require.NoError(c, err)
	return cut
}

func scanValues(ctx context.Context, store *kvclient.Client, options kvclient.ScanOptions) (map[string]string, error) {
	values := map[string]string{}
	for record, err := range store.Scan(ctx, options) {
		if err != nil {
			return nil, err
		}
		values[string(record.Key)] = string(record.Value)
	}
	return values, nil
}

// readCut returns the live records if cutID is "".
func (c *testCluster) readCut(cutID string) map[string]string {
	c.Helper()
	values, err := scanValues(c.Context(), c.Store, kvclient.ScanOptions{Cut: cutID, PageRecords: 7})
	require.NoError(c, err)
	return values
}

func (c *testCluster) requireCutLost(cutID string) {
	c.Helper()
	_, err := scanValues(c.Context(), c.Store, kvclient.ScanOptions{Cut: cutID})
	require.ErrorIs(c, err, kvclient.ErrCutLost)
	require.False(c, kvclient.IsRetryable(err))
}

// replaceRecords deletes half of the first records, overwrites the others, and adds new ones.
func (c *testCluster) replaceRecords() {
	for i := range virtualcluster.RecordCount {
		key := fmt.Append(nil, "key", i)
		if i%2 == 0 {
			require.NoError(c, c.Store.Delete(c.Context(), key))
			key = fmt.Append(nil, "later", i)
		}
		_, err := c.Store.Put(c.Context(), key, []byte("later"))
		require.NoError(c, err)
	}
}

func (c *testCluster) readMetric(node *virtualcluster.Node, name string) float64 {
	c.Helper()
	_, metrics := c.Send(node, http.MethodGet, "/metrics")
	match := regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(metrics)
	require.NotNil(c, match, "the node has no metric %s", name)
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(c, err)
	return value
}

func (c *testCluster) sumMetric(name string) (sum float64) {
	c.Helper()
	for _, node := range c.Nodes {
		sum += c.readMetric(node, name)
	}
	return sum
}

// movers are records that keep moving: each puts its next key, and then deletes its previous one.
type movers struct {
	stop func()
	// maxLatencies holds the longest write of each mover. It may be read after stop.
	maxLatencies []time.Duration
}

func (c *testCluster) startMovers(count int) *movers {
	return c.startPacedMovers(count, time.Millisecond)
}

func (c *testCluster) startPacedMovers(count int, interval time.Duration) *movers {
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	m := &movers{maxLatencies: make([]time.Duration, count), stop: func() {
		cancel()
		running.Wait()
	}}
	c.Cleanup(m.stop)
	for mover := range count {
		formatKey := func(step int) []byte { return fmt.Appendf(nil, "mover/%d/%d", mover, step) }
		_, err := c.Store.Put(ctx, formatKey(0), nil)
		require.NoError(c, err)
		running.Go(func() {
			for step := 1; ; step++ {
				startTime := time.Now()
				_, err := c.Store.Put(ctx, formatKey(step), nil)
				m.maxLatencies[mover] = max(m.maxLatencies[mover], time.Since(startTime))
				if err != nil || c.Store.Delete(ctx, formatKey(step-1)) != nil {
					return
				}
				time.Sleep(interval)
			}
		})
	}
	return m
}

// requireConsistent checks that each mover has one key, or two consecutive ones.
func (m *movers) requireConsistent(t *testing.T, values map[string]string) {
	t.Helper()
	steps := make([][]int, len(m.maxLatencies))
	for key := range values {
		var mover, step int
		if _, err := fmt.Sscanf(key, "mover/%d/%d", &mover, &step); err == nil {
			steps[mover] = append(steps[mover], step)
		}
	}
	for mover, actual := range steps {
		require.NotEmpty(t, actual, "mover %d has no key", mover)
		require.LessOrEqual(t, slices.Max(actual)-slices.Min(actual), 1, "mover %d has the steps %v", mover, actual)
	}
}
