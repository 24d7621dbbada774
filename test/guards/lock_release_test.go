package guards

import (
	"context"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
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

// checkInterruptedRelease cancels a copy once a lock is released, and from then on fails its writes with writeErr,
// unless that is nil. The destination must be complete at that moment, and must unlock without the process.
func checkInterruptedRelease(t *testing.T, writeErr error) {
	source, destination := startCluster(t, 1), startCluster(t, 8)
	source.putValue(t, []string{"key"}, "source")
	observer := destination.NewInternalClient(t)
	hasLockIn := func(state pb.LockState) bool {
		locks, _, _ := observer.FetchLocks(t.Context(), position.All())
		return slices.ContainsFunc(locks, func(lock *pb.WriteLock) bool { return lock.State == state })
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	network := &faultNetwork{checkWrite: func() error {
		if !hasLockIn(pb.LockState_LOCK_STATE_FINISHED) {
			return nil
		}
		cancel()
		return writeErr
	}}
	remote, err := kvclient.New(kvclient.Config{Endpoints: destination.Endpoints(), Network: network, Timeout: testcluster.Timeout})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "checkpoint")
	_, err = copyjob.Copy(ctx, source.NewInternalClient(t), remote, copyjob.CopyOptions{CheckpointPath: path, JobID: "job"})
	remote.Close()
	require.Error(t, ctx.Err(), "the copy ended before its release: %v", err)
	require.Error(t, err)
	require.Equal(t, map[string]int{"source": 1}, destination.countValues(t))
	testcluster.WaitUntil(t, "the controller has released every lock", func() bool { return !hasLockIn(pb.LockState_LOCK_STATE_HELD) })
	require.Contains(t, destination.runCommand(t, 0, "cluster", "unlock"), "was not locked")
	arguments := []string{"copy", "--to", destination.getEndpoints(), "--checkpoint", path, "--job-id", "job"}
	source.runCommand(t, 0, arguments...)
	require.Contains(t, destination.runCommand(t, 0, "cluster", "unlock"), "was not locked")
	source.runCommand(t, 2, arguments...)
}

func TestCopyThatIsInterruptedDuringItsReleaseLeavesNoPartitionLocked(t *testing.T) {
	t.Parallel()
	checkInterruptedRelease(t, nil)
}

func TestCopyThatIsDisconnectedDuringItsReleaseLeavesNoPartitionLocked(t *testing.T) {
	t.Parallel()
	checkInterruptedRelease(t, net.ErrClosed)
}
