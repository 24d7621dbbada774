package holds

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/jobtest"
)

func newCopyJob(t *testing.T, source, destination processCluster, flags ...string) *jobtest.CopyJob {
	return jobtest.NewCopyJob(t, source.TestCluster, destination.TestCluster, flags...)
}

func requireSameState(t *testing.T, source, destination processCluster) {
	t.Helper()
	jobtest.AssertSameRecords(t, source.ReadRecords(t), destination.ReadRecords(t))
	require.Equal(t, source.listHolds(t), destination.listHolds(t))
}

func TestCopyReleasesOnlyTheHoldsThatItHasCarried(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, newRecords()), startCluster(t, nil)
	source.addSampleHolds(t)
	newCopyJob(t, source, destination).Run(t, 0)
	requireSameState(t, source, destination)

	destination.Run(t, 0, "hold", "add", "--case", "second", "--key", "invoice") // It is now the destination's own.
	for _, caseID := range []string{"first", "second"} {
		source.Run(t, 0, "hold", "remove", "--case", caseID)
	}
	source.PutRecords(t, jobtest.RecordMap{"invoice": "unpaid", "{u}/photo/1": "edited"})
	source.DeleteKeys(t, "{u}/photo/2")
	job := newCopyJob(t, source, destination, "--delete")
	for range 2 {
		require.Contains(t, job.Run(t, 1).Stderr, "1 keys are under a legal hold, and were neither overwritten nor deleted:\n  \"invoice\"")
	}
	require.Equal(t, sampleHolds[1:], destination.listHolds(t))
	jobtest.AssertSameRecords(t, jobtest.MergeRecords(source.ReadRecords(t), jobtest.RecordMap{"invoice": "paid"}), destination.ReadRecords(t))

	destination.Run(t, 0, "hold", "remove", "--case", "second")
	job.Run(t, 0)
	requireSameState(t, source, destination)
}

func TestCopyKeepsANewKeyUnderACarriedPrefix(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, newRecords()), startCluster(t, nil)
	source.addSampleHolds(t)
	newCopyJob(t, source, destination).Run(t, 0)
	destination.PutRecords(t, jobtest.RecordMap{"{u}/photo/3": "uploaded after the cut-over"})
	require.Contains(t, newCopyJob(t, source, destination, "--delete", "--overwrite", "--follow").Run(t, 1).Stderr, `"{u}/photo/3"`)
	require.Contains(t, destination.ReadRecords(t), "{u}/photo/3")
}

func TestCopyUpdatesAKeyWhoseHoldWasRemovedAndAddedAgain(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, newRecords()), startCluster(t, nil)
	source.addSampleHolds(t)
	newCopyJob(t, source, destination).Run(t, 0)
	source.Run(t, 0, "hold", "remove", "--case", "second")
	source.PutRecords(t, jobtest.RecordMap{"invoice": "unpaid"})
	source.addSampleHolds(t)
	require.NotContains(t, newCopyJob(t, source, destination, "--delete", "--dry-run").Run(t, 0).Stderr, "legal hold")
	newCopyJob(t, source, destination, "--delete").Run(t, 0)
	requireSameState(t, source, destination)

	// The source has added the hold on the prefix twice, and never removed it.
	destination.PutRecords(t, jobtest.RecordMap{"{u}/photo/3": "uploaded after the copy"})
	source.addSampleHolds(t)
	require.Contains(t, newCopyJob(t, source, destination, "--delete", "--overwrite").Run(t, 1).Stderr, `"{u}/photo/3"`)
}

func TestCopyCarriesAHoldThatIsRemovedAndAddedAgainDuringItsPass(t *testing.T) {
	t.Parallel()
	records := jobtest.MakeSmallRecords(500, "old")
	source, destination := startCluster(t, records), startCluster(t, nil)
	arguments := []string{"hold", "add", "--case", "case"}
	for key := range records {
		arguments = append(arguments, "--key", key)
	}
	source.Run(t, 0, arguments...)
	newCopyJob(t, source, destination).Run(t, 0)
	command := newCopyJob(t, source, destination, "--delete").StartSlowPass(t)
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	source.Run(t, 0, "hold", "remove", "--case", "case")
	source.PutRecords(t, jobtest.MakeSmallRecords(500, "new"))
	source.Run(t, 0, arguments...)
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	command.WaitForExit(t, 0)
	requireSameState(t, source, destination)
}

// addHoldToPartition has the effect of a `hold add` that has reached only partition.
func (c processCluster) addHoldToPartition(t *testing.T, partition admin.Partition, added hold.Hold) {
	pool := wire.NewPool(&wire.Dialer{})
	defer pool.Close()
	request := &pb.WriteRequest{PartitionId: partition.ID, ClientId: 1, Sequence: 1, IssuedAt: time.Now().UnixMilli(),
		HoldChange: &pb.HoldChange{Start: added.Interval().Start.Encode(), End: partition.End.Encode(), Holds: hold.Append(nil, added)}}
	jobtest.WaitUntil(t, "the leader has added the hold", func() bool {
		return slices.ContainsFunc(c.Endpoints(), func(address string) bool {
			_, err := wire.MethodWrite.Call(t.Context(), pool, wire.Target{Address: address}, request)
			return err == nil
		})
	})
}

func TestCopyUpdatesAKeyThatAnInterruptedHoldAddHasMissed(t *testing.T) {
	t.Parallel()
	const firstKey, lastKey = "{u}/1000", "{u}/1999"
	records := jobtest.RecordMap{}
	for index := 1000; index < 2000; index++ {
		records[fmt.Sprint("{u}/", index)] = "old"
	}
	source, destination := startCluster(t, records), startCluster(t, nil)
	source.Run(t, 0, "cluster", "set", "max-atomic-tag-size", "0")
	operator := admin.New(admin.Config{Endpoints: source.Endpoints()})
	defer operator.Close()
	locateKey := func(key string) admin.Partition {
		partition, err := operator.LocatePartition(t.Context(), []byte(key))
		require.NoError(t, err)
		return partition
	}
	jobtest.WaitUntil(t, "the tag spans two partitions", func() bool {
		_, err := operator.SplitPartition(t.Context(), locateKey(firstKey).ID)
		return err == nil && locateKey(firstKey).ID != locateKey(lastKey).ID
	})
	source.addHoldToPartition(t, locateKey("{u}/"), newPrefixHold("case", "{u}/"))
	newCopyJob(t, source, destination).Run(t, 0)
	source.PutRecords(t, jobtest.RecordMap{lastKey: "new"})
	source.Run(t, 0, "hold", "add", "--case", "case", "--prefix", "{u}/")

	newCopyJob(t, source, destination, "--delete").Run(t, 0)
	requireSameState(t, source, destination)
}

func TestResumedCopyHoldsNoOutdatedValue(t *testing.T) {
	t.Parallel()
	records := jobtest.MakeSmallRecords(500, "old")
	source, destination := startCluster(t, records), startCluster(t, nil)
	job := newCopyJob(t, source, destination)
	job.StartSlowPass(t).Interrupt(t)
	source.PutRecords(t, jobtest.MakeSmallRecords(500, "new"))
	arguments := []string{"hold", "add", "--case", "case"}
	for key := range records {
		arguments = append(arguments, "--key", key)
	}
	source.Run(t, 0, arguments...)
	job.Run(t, 0)
	requireSameState(t, source, destination)
}

func TestFollowingCopyTracksTheHolds(t *testing.T) {
	t.Parallel()
	source, destination := startCluster(t, newRecords()), startCluster(t, nil)
	follower := newCopyJob(t, source, destination, "--follow").Start(t)
	waitForHolds := func(expected []string) {
		jobtest.WaitUntil(t, "the destination has the holds", func() bool { return slices.Equal(expected, destination.listHolds(t)) })
	}
	jobtest.MeasureLag(t, source.TestCluster, destination.TestCluster, jobtest.Timeout)
	source.addSampleHolds(t)
	waitForHolds(sampleHolds)

	// The copy never sees the source without the hold.
	require.NoError(t, follower.Process.Signal(syscall.SIGSTOP))
	source.Run(t, 0, "hold", "remove", "--case", "first")
	source.DeleteKeys(t, "{u}/photo/2")
	source.addSampleHolds(t)
	require.NoError(t, follower.Process.Signal(syscall.SIGCONT))
	jobtest.MeasureLag(t, source.TestCluster, destination.TestCluster, jobtest.Timeout)
	source.Run(t, 0, "hold", "remove", "--case", "second")
	waitForHolds(sampleHolds[:1])

	require.NoError(t, follower.Process.Signal(syscall.SIGSTOP))
	source.Run(t, 0, "hold", "add", "--case", "last", "--key", "{u}/note")
	source.SetReadOnly(t)
	require.NoError(t, follower.Process.Signal(syscall.SIGCONT))
	follower.WaitForExit(t, 0)
	requireSameState(t, source, destination)
}
