package continuity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func TestResumedJobChecksAFinishedPartitionThatWasSilentAtItsStart(t *testing.T) {
	for _, canRedo := range []bool{false, true} {
		cluster := newFakeCluster()
		saved := reloadSet(t, cluster.start(t, Options{CanRedo: canRedo}).Summarize())
		finished := &cluster.partitions[1]
		cluster.verdicts[finished.Head.BranchID] = pb.HeadVerdict_HEAD_VERDICT_LOST
		finished.Head.BranchID++
		cluster.isUnavailable[1] = true
		monitor := cluster.start(t, Options{CanRedo: canRedo, Saved: saved})
		require.NoError(t, cluster.sendRequest(0))
		require.ErrorIs(t, monitor.Check(t.Context()), kvclient.ErrUnavailable)
		cluster.isUnavailable[1] = false
		require.ErrorAs(t, monitor.Check(t.Context()), new(*RollbackError))
	}
}
