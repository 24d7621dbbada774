package virtualcluster

import (
	"crypto/rand"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

// NewStore returns a client that knows nothing of any cut.
func (c *Cluster) NewStore() *kvclient.Client {
	var endpoints []string
	for _, node := range c.Nodes {
		endpoints = append(endpoints, node.Config.Listen)
	}
	store, err := kvclient.New(kvclient.Config{Endpoints: endpoints, Network: c.Network.StartHost(fmt.Sprint("reader", time.Now().UnixNano()))})
	require.NoError(c, err)
	c.Cleanup(func() { _ = store.Close() })
	return store
}

// PutTraceableValues writes incompressible values under the keys of FormatTraceableKey.
func (c *Cluster) PutTraceableValues() (values [][]byte) {
	for i := range 40 {
		value := make([]byte, 1000)
		_, _ = rand.Read(value)
		_, err := c.Store.Put(c.Context(), FormatTraceableKey(i), value)
		require.NoError(c, err)
		values = append(values, value[400:432])
	}
	return values
}

// FormatTraceableKey returns the key of the value with index.
func FormatTraceableKey(index int) []byte { return fmt.Append(nil, "traceable", index) }
