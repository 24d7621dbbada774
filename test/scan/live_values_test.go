package scan

import (
	"context"
	"maps"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

// recordingNetwork keeps the bytes that each of its connections receives.
type recordingNetwork struct {
	wire.TCP
	mutex    sync.Mutex
	received map[net.Conn][]byte
}

func (n *recordingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, address)
	return recordingConn{conn, n}, err
}

func (n *recordingNetwork) joinReceived() []byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Concat(slices.Collect(maps.Values(n.received))...)
}

type recordingConn struct {
	net.Conn
	network *recordingNetwork
}

func (c recordingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.network.received[c.Conn] = append(c.network.received[c.Conn], buffer[:size]...)
	return size, err
}

func TestScanReceivesNoDeletedOrOverwrittenBytes(t *testing.T) {
	cluster := startCluster(t, 3, 2)
	keys := testcluster.MakeKeys("key", 2000)
	values := testcluster.MakeTraceableValues(len(keys), 1000)
	cluster.PutKeys(t, keys, values.Get)
	for _, node := range cluster.Nodes() {
		testcluster.WaitUntil(t, "the values are in block files", func() bool {
			return values.CountIn(testcluster.ReadFiles(t, filepath.Join(node.DataDirectory, "v1/store/blocks"))) == len(values)
		})
	}
	// So few changes cause no rewrite.
	newValues := testcluster.MakeTraceableValues(2, 1000)
	cluster.PutKeys(t, []string{keys[100], keys[1500]}, newValues.Get)
	cluster.DeleteKeys(t, []string{keys[400], keys[1999]})
	deadValues := testcluster.TraceableValues{values[100], values[1500], values[400], values[1999]}

	network := &recordingNetwork{received: map[net.Conn][]byte{}}
	for _, err := range cluster.NewClient(t, client.Config{Network: network}).Scan(t.Context(), client.ScanOptions{}) {
		require.NoError(t, err)
	}
	received := network.joinReceived()
	require.Zero(t, deadValues.CountIn(received))
	require.Equal(t, len(values)-len(deadValues), values.CountIn(received))
	require.Equal(t, len(newValues), newValues.CountIn(received))
}
