package jobrecovery

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
)

// segmentedImport is an `import --delete` in two segments, which needs its whole limit on deletions in segment 0.
type segmentedImport struct {
	*recoveryCluster
	export   *archive.Export
	expected map[string]string
	options  [2]importjob.ImportOptions
}

func (c *recoveryCluster) prepareSegmentedImport() *segmentedImport {
	export, keys := c.exportRecords()
	s := &segmentedImport{recoveryCluster: c, export: export, expected: c.readValues()}
	c.replaceValues(append(keys, fmt.Sprint(recoverytest.FindTagIn(position.Segment(0, 2)), "extra")), "before")
	for index := range s.options {
		options := c.newImportOptions(importjob.ImportDelete)
		options.JobID, options.Process, options.MaxDeletes = "job", newJobProcess(index, 2), new(int64(1))
		s.options[index] = options
	}
	return s
}

func (s *segmentedImport) runSegment(index int) error {
	_, err := s.runImport(s.export, s.options[index])
	return err
}

// requireRepair follows the advice of err, which segment 1 has returned.
func (s *segmentedImport) requireRepair(err error) {
	lost, isLost := errors.AsType[*writejob.LostSegmentsError](err)
	require.True(s, isLost, "segment 1 returned %v", err)
	require.Equal(s, []uint32{0}, lost.Indexes)
	require.False(s, writejob.IsRefusal(err))
	require.ErrorContains(s, s.runSegment(1), "repeat this command: 0/2")
	require.NoError(s, s.runSegment(0))
	require.NoError(s, s.runSegment(1))
	require.Equal(s, s.expected, s.readValues())
	require.ErrorContains(s, s.runSegment(0), "has finished")
}

func TestLastSegmentNamesASegmentThatARecoveryHasLost(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		s := c.prepareSegmentedImport()
		c.StopNodes(1)
		require.NoError(c, s.runSegment(0))
		c.StopNodes(2, 3)
		c.StartNodes(1)
		c.RecoverCluster()
		s.requireRepair(s.runSegment(1))
	})
}

// The snapshots of the disks differ in age, so the record keeps the finish of segment 0.
func TestLastSegmentNamesASegmentThatARestoreOfItsVotersHasLost(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		s := c.prepareSegmentedImport()
		c.RestoreVotersAcross(func() {
			// The voters are also a quorum of the system partition. A leader outside them keeps its last writes.
			c.TransferLeadership(pb.SystemPartitionID, c.SpareIDs[0])
			require.NoError(c, s.runSegment(0))
		})
		s.requireRepair(s.runSegment(1))
	})
}

func TestSegmentNamesASegmentWhoseFinishARestoreHasErased(t *testing.T) {
	for name, hasRecord := range map[string]bool{"the snapshot precedes the job": false, "the snapshot has the record": true} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				s := c.prepareSegmentedImport()
				restoreDisks := c.SnapshotDisks()
				s.options[1].Limiter = ratelimit.New(1)
				result := startInBackground(func() error { return s.runSegment(1) })
				time.Sleep(3 * time.Second)
				if hasRecord {
					restoreDisks = c.SnapshotDisks()
				}
				time.Sleep(3 * time.Second)
				require.NoError(c, s.runSegment(0))
				require.Empty(c, result, "segment 1 must still be running")
				restoreDisks()
				require.Error(c, <-result)
				s.options[1].Limiter = nil
				s.requireRepair(s.runSegment(1))
			})
		})
	}
}

func TestFaultWithoutALossRepeatsNoSegment(t *testing.T) {
	for name, injectFault := range grantFaults {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				s := c.prepareSegmentedImport()
				require.NoError(c, s.runSegment(0))
				injectFault(c)
				require.NoError(c, s.runSegment(1))
				require.Equal(c, s.expected, c.readValues())
			})
		})
	}
}

// The heads of 100,000 partitions exceed the limit of a value and of a write.
func TestRecordKeepsLargeHeadsAcrossARestart(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		packedHeads := bytes.Repeat([]byte("head"), 100_000*30/4)
		finishSegment := func(index uint32) *pb.JobStatus {
			store := c.NewJobClient()
			defer store.Close()
			status, err := store.UpdateJob(c.Context(), &pb.JobUpdate{
				Identity: &pb.JobIdentity{Id: "job", IsNamed: true, SegmentCount: 2}, SegmentIndex: index, Sequence: 1, DeletionLimit: new(int64(0)),
				Takeover: &pb.JobTakeover{}, State: &pb.SegmentState{IsFinished: true}, VerifiesSegments: true, PackedHeads: packedHeads,
			})
			require.NoError(c, err)
			return status
		}
		require.True(c, finishSegment(0).Segment.State.IsFinished)
		grantFaults["restart of every node"](c)
		require.True(c, bytes.Equal(packedHeads, finishSegment(1).SegmentHeads[0]))
	})
}
