package jobrecovery

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

func (c *copyFixture) newSegmentOptions(shouldFollow bool) (segments [2]copyjob.CopyOptions) {
	for index := range segments {
		segments[index] = c.newCopyOptions("job", shouldFollow)
		segments[index].Process = newJobProcess(index, 2)
	}
	return segments
}

// requireRepair follows the advice of segment 1, which must name segment 0.
func (c *copyFixture) requireRepair(segments [2]copyjob.CopyOptions) {
	err := c.runCopy(segments[1])
	lost, isLost := errors.AsType[*writejob.LostSegmentsError](err)
	require.True(c, isLost, "segment 1 returned %v", err)
	require.Equal(c, []uint32{0}, lost.Indexes)
	require.NoError(c, c.runCopy(segments[0]))
	require.NoError(c, c.runCopy(segments[1]))
	require.Equal(c, c.source.readValues(), c.readValues())
	require.Zero(c, c.countLocksByState()[pb.LockState_LOCK_STATE_HELD])
	for _, options := range segments {
		require.ErrorContains(c, c.runCopy(options), "has finished")
	}
}

func TestLastSegmentOfACopyNamesASegmentThatARecoveryHasLost(t *testing.T) {
	for name, keepsCheckpoint := range map[string]bool{"same checkpoint": true, "new checkpoint": false} {
		t.Run(name, func(t *testing.T) {
			recoverytest.RunWithMinorityPartition(t, func(destination *recoveryCluster) {
				c := &copyFixture{recoveryCluster: destination, source: recoverytest.Start[recoveryCluster](destination.T)}
				c.replaceValues(slices.Collect(maps.Keys(c.readValues())), "")
				segments := c.newSegmentOptions(false)
				segments[0].Limiter = ratelimit.New(1)
				result, _ := c.startCopy(c.NewJobClient(), segments[0])
				time.Sleep(5 * time.Second)
				c.StopNodes(1) // It has the held lock, and some of the records.
				require.Empty(c, result, "segment 0 must still be running")
				require.NoError(c, <-result)
				c.StopNodes(2, 3)
				c.StartNodes(1)
				c.RecoverCluster()
				if !keepsCheckpoint {
					segments = c.newSegmentOptions(false)
				}
				c.requireRepair(segments)
			})
		})
	}
}

func TestSegmentOfACopyNamesASegmentWhoseFinishARestoreHasErased(t *testing.T) {
	for name, hasRecord := range map[string]bool{"the snapshot precedes the job": false, "the snapshot has the record": true} {
		t.Run(name, func(t *testing.T) {
			runWithEmptyDestination(t, func(c *copyFixture) {
				c.source.ApplySetting("read-only", "on")
				restoreDisks, segments := c.SnapshotDisks(), c.newSegmentOptions(true)
				segments[1].Limiter = ratelimit.New(0.5)
				result, _ := c.startCopy(c.NewJobClient(), segments[1])
				time.Sleep(3 * time.Second)
				if hasRecord {
					restoreDisks = c.SnapshotDisks()
				}
				time.Sleep(10 * time.Second)
				require.NoError(c, c.runCopy(segments[0]))
				require.Empty(c, result, "segment 1 must still be running")
				restoreDisks()
				require.Error(c, <-result)
				segments[1].Limiter = nil
				c.requireRepair(segments)
			})
		})
	}
}

func TestLastSegmentOfACopyNamesASegmentThatHasLostItsHolds(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		key, segments := recoverytest.FindTagIn(position.Segment(0, 2)), c.newSegmentOptions(false)
		c.source.replaceValues([]string{key}, "evidence")
		c.source.addKeyHold(key)
		require.NoError(c, c.runCopy(segments[0]))
		c.removeHolds()
		c.requireRepair(segments)
		c.requireHeld(key)
	})
}

func TestLastSegmentOfAPassAcceptsAHoldThatFollowsAnotherSegment(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		segments := c.newSegmentOptions(false)
		require.NoError(c, c.runCopy(segments[0]))
		c.source.addKeyHold(recoverytest.FindTagIn(position.Segment(0, 2)))
		require.NoError(c, c.runCopy(segments[1]))
	})
}

func TestLastSegmentOfACopyNoticesThatTheSourceHasLostWritesOfAnother(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		restoreSource, segments := c.source.SnapshotDisks(), c.newSegmentOptions(false)
		c.source.replaceValues([]string{recoverytest.FindTagIn(position.Segment(0, 2))}, "lost")
		require.NoError(c, c.runCopy(segments[0]))
		restoreSource()
		require.ErrorAs(c, c.runCopy(segments[1]), new(*continuity.RollbackError))
	})
}

func TestRefusedWriteToTheSourceFailsNoCutOver(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		segments := c.newSegmentOptions(true)
		c.source.ApplySetting("read-only", "on")
		require.NoError(c, c.runCopy(segments[0]))
		grantFaults["restart of every node"](c.source)
		_, err := c.source.Store.Put(c.Context(), []byte(recoverytest.FindTagIn(position.Segment(0, 2))), nil)
		require.ErrorIs(c, err, kvclient.ErrPermissionDenied)
		c.source.splitEveryPartition()
		require.NoError(c, c.runCopy(segments[1]))
	})
}

// checkedNetwork fails each write for which checkWrite returns an error.
type checkedNetwork struct {
	wire.DialNetwork
	checkWrite func() error
}

type checkedConnection struct {
	net.Conn
	checkWrite func() error
}

func (n checkedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.DialNetwork.Dial(ctx, address)
	return checkedConnection{conn, n.checkWrite}, err
}

func (c checkedConnection) Write(data []byte) (int, error) {
	if err := c.checkWrite(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func TestCutOverThatTheSourceDoesNotConfirmLeavesTheDestinationLocked(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		source, hasReleased := c.newSourceThatIsSilentAfterTheRelease()
		options := c.newCopyOptions("", true)
		result := startInBackground(func() error { return copyBetween(c.Context(), source, c.NewJobClient(), options) })
		c.WaitUntil("the lock is released", hasReleased)
		require.NoError(c, source.Close())
		require.ErrorIs(c, <-result, kvclient.ErrClosed)
		require.Equal(c, "locked", c.checkLockedOrComplete(c.source.readValues()))
		require.NoError(c, c.runCopy(options))
		require.Equal(c, "complete", c.checkLockedOrComplete(c.source.readValues()))
	})
}

// newSourceThatIsSilentAfterTheRelease makes the source read-only, and returns a client of it whose requests fail once the copy has released its lock.
func (c *copyFixture) newSourceThatIsSilentAfterTheRelease() (*kvclient.Client, func() bool) {
	c.source.ApplySetting("read-only", "on")
	var hasReleased atomic.Bool
	source := c.source.NewJobClientOn(checkedNetwork{c.source.Network.StartHost("copy"), func() error {
		if !hasReleased.Load() && c.countLocksByState()[pb.LockState_LOCK_STATE_FINISHED] == 0 {
			return nil
		}
		hasReleased.Store(true)
		return net.ErrClosed
	}})
	return source, hasReleased.Load
}
