package jobtest

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/testcluster"
)

// Discard stops the cluster and frees its disk space.
func (c *TestCluster) Discard(b *testing.B) {
	require.NoError(b, c.Close())
	for _, node := range c.Nodes() {
		require.NoError(b, os.RemoveAll(node.DataDirectory))
	}
}

// SumServerCPUTime reads the scheduler's nanoseconds, because clock ticks are longer than a small increment.
func (c *TestCluster) SumServerCPUTime(b *testing.B) (total time.Duration) {
	for _, node := range c.Nodes() {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", node.PID()))
		require.NotEmpty(b, paths, "this benchmark needs Linux")
		for _, path := range paths {
			var threadTime time.Duration
			content, err := os.ReadFile(path)
			_, parseErr := fmt.Sscan(string(content), &threadTime)
			require.NoError(b, errors.Join(err, parseErr))
			total += threadTime
		}
	}
	return total
}

func (c *TestCluster) SumPageBytes(b *testing.B) (total float64) {
	for _, node := range c.Nodes() {
		metrics, err := testcluster.ReadMetrics(node)
		require.NoError(b, err)
		total += metrics["telwick_page_bytes_total"]
	}
	return total
}

func (c *TestCluster) ReadChangePage(t *testing.T, query url.Values) (page struct {
	Watermark    string
	Records      []struct{ Key []byte }
	ListsAllKeys bool `json:"lists_all_keys"`
},
) {
	response, err := http.Get(c.Nodes()[0].GetURL("/v1/changes?" + query.Encode()))
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	require.NoError(t, json.Unmarshal(body, &page))
	return page
}
