package guards

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/testcluster"
)

// faultNetwork fails each write for which checkWrite returns an error.
type faultNetwork struct {
	wire.TCP
	checkWrite func() error
}

type faultConn struct {
	net.Conn
	checkWrite func() error
}

func (n *faultNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, address)
	return faultConn{conn, n.checkWrite}, err
}

func (c faultConn) Write(data []byte) (int, error) {
	if err := c.checkWrite(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

// checkInterruptedRelease cancels a copy once it has released a lock, and from then on fails its writes with writeErr,
// unless that is nil. It returns an error if a lock stays released.
func checkInterruptedRelease(t *testing.T, writeErr error) (violation error) {
	source, destination := startCluster(t, 1), startCluster(t, 8)
	source.putValue(t, []string{"key"}, "source")
	observer := destination.NewInternalClient(t)
	hasReleasedLock := func() (bool, error) {
		locks, _, err := observer.FetchLocks(t.Context(), position.All())
		return slices.ContainsFunc(locks, func(lock *pb.WriteLock) bool { return lock.State == pb.LockState_LOCK_STATE_FINISHED }), err
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	network := &faultNetwork{checkWrite: func() error {
		if isReleased, _ := hasReleasedLock(); !isReleased {
			return nil
		}
		cancel()
		return writeErr
	}}
	remote, err := kvclient.New(kvclient.Config{Endpoints: destination.Endpoints(), Network: network, Timeout: testcluster.Timeout})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "checkpoint")
	_, err = importjob.Copy(ctx, source.NewInternalClient(t), remote, importjob.CopyOptions{CheckpointPath: path})
	remote.Close()
	require.Error(t, ctx.Err(), "the copy ended before its release: %v", err)
	require.Error(t, err)
	isReleased, err := hasReleasedLock()
	require.NoError(t, err)
	if isReleased {
		violation = errors.New("the copy has failed, and a partition is unlocked")
	}
	source.runCommand(t, 0, "copy", "--to", destination.getEndpoints(), "--checkpoint", path)
	require.Contains(t, destination.runCommand(t, 0, "cluster", "unlock"), "was not locked")
	return violation
}

func TestCopyWhoseReleaseFailsLocksEveryPartitionAgain(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkInterruptedRelease(t, nil))
}

func TestCopyThatIsDisconnectedDuringItsReleaseKeepsTheLock(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, checkInterruptedRelease(t, net.ErrClosed))
}
