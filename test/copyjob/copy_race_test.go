package copyjob

import (
	"bytes"
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/jobtest"
)

// The write lands between the copy's look at the destination and its lock.
func TestCopyThatLosesARaceWithAWriterLeavesNoLock(t *testing.T) {
	t.Parallel()
	for _, hasEarlierCopy := range []bool{false, true} {
		source, destination := jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 3, 4)
		source.PutRecords(t, jobtest.RecordMap{"key": "source"})
		if hasEarlierCopy {
			jobtest.NewCopyJob(t, source, destination).Run(t, 0)
		}
		path := filepath.Join(t.TempDir(), "checkpoint")
		network := &interceptingNetwork{beforeWrite: sync.OnceFunc(func() { destination.PutRecords(t, jobtest.RecordMap{"key": "other"}) }), trigger: "racing"}
		remote, err := kvclient.New(kvclient.Config{Endpoints: destination.Endpoints(), Network: network, Timeout: jobtest.Timeout})
		require.NoError(t, err)
		_, err = copyjob.Copy(t.Context(), source.Client, remote, copyjob.CopyOptions{CheckpointPath: path, JobName: network.trigger})
		remote.Close()
		require.ErrorContains(t, err, "--overwrite")
		assert.Equal(t, jobtest.RecordMap{"key": "other"}, destination.ReadRecords(t))
		assert.Equal(t, "the cluster was not locked\n", destination.Run(t, 0, "cluster", "unlock").Stdout)
		source.Run(t, 2, "copy", "--to", destination.GetEndpoints(), "--checkpoint", path)
		source.Run(t, 0, "copy", "--to", destination.GetEndpoints(), "--checkpoint", path, "--overwrite")
		assert.Equal(t, jobtest.RecordMap{"key": "source"}, destination.ReadRecords(t))
	}
}

// interceptingNetwork calls beforeWrite before it sends bytes that contain trigger.
type interceptingNetwork struct {
	wire.TCP
	trigger     string
	beforeWrite func()
}

type interceptedConn struct {
	net.Conn
	network *interceptingNetwork
}

func (n *interceptingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, address)
	return interceptedConn{conn, n}, err
}

func (c interceptedConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(c.network.trigger)) {
		c.network.beforeWrite()
	}
	return c.Conn.Write(data)
}
