package group_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/test/knownissue"
)

// resumeLeader runs lines, and then replaces node 1 by its state from before them, without a jump of its clock.
func resumeLeader(t *testing.T, lines ...string) *testCluster {
	c, image := startFromImage(t, 0), startFromImage(t, 0).getNode(1)
	c.runLines(lines...)
	c.nodes[0], image.cluster = image, c
	return c
}

// findDifferentEntry returns an error if the logs of two nodes have different entries of one term at an index.
func (c *testCluster) findDifferentEntry(firstID, secondID uint64) error {
	readEntries := func(nodeID uint64) []*raftpb.Entry {
		log := c.getNode(nodeID).findReplica(firstPartitionID).log
		require.NoError(c.t, c.getNode(nodeID).log.Sync())
		firstIndex, _ := log.FirstIndex()
		lastIndex, _ := log.LastIndex()
		entries, err := log.PrepareRead(firstIndex, lastIndex+1, math.MaxUint64).Run()
		require.NoError(c.t, err)
		return entries
	}
	first, second := readEntries(firstID), readEntries(secondID)
	for i := range min(len(first), len(second)) {
		if first[i].GetTerm() == second[i].GetTerm() && !bytes.Equal(first[i].Data, second[i].Data) {
			return fmt.Errorf("nodes %d and %d differ at index %d of term %d", firstID, secondID, first[i].GetIndex(), first[i].GetTerm())
		}
	}
	return nil
}

// writeWithoutConnections makes node 1 append an entry that reaches no other node.
func (c *testCluster) writeWithoutConnections(key string) {
	c.runLines("pause node=2 stage=receive", "pause node=3 stage=receive", "write node=1 keys=("+key+")", "drop node=2", "drop node=3", "resume node=2", "resume node=3")
}

func TestResumedLeaderTakesTheEntriesOfItsSuccessor(t *testing.T) {
	for _, lostWrites := range [][]string{{"write node=1 keys=(a)"}, {"write node=1 keys=(a)", "write node=1 keys=(b)", "write node=1 keys=(c)"}} {
		c := resumeLeader(t, append(lostWrites, "crash node=1", "suspect nodes=(2,3) peer=1", "tick count=10")...)
		c.writeWithoutConnections("resumed")
		output := c.runLines("trust nodes=(2,3) peer=1", "tick count=10")
		require.NoError(t, c.findDifferentEntry(1, 2))
		require.NotContains(t, output, "write resumed: ok")
		require.Equal(t, c.getNode(2).findReplica(firstPartitionID).AppliedIndex(), c.getNode(1).findReplica(firstPartitionID).AppliedIndex())
	}
}

func TestFormerLeaderKeepsTheEntriesThatItsSuccessorHas(t *testing.T) {
	c := startFromImage(t, 0)
	c.runLines("pause node=1 stage=receive", "write node=1 keys=(a)", "suspect nodes=(2,3) peer=1", "tick count=3", "drop node=1", "resume node=1")
	require.Contains(t, c.runLines("trust nodes=(2,3) peer=1", "tick count=10"), "write a: ok")
}

// returnToOneFollower resumes node 1 beside node 3, which has been down since the image. Node 2 has keyCount writes that both lack.
func returnToOneFollower(t *testing.T, keyCount int) *testCluster {
	lines := []string{"pause node=3 stage=receive"}
	for index := range keyCount {
		lines = append(lines, fmt.Sprintf("write node=1 keys=(lost%d)", index))
	}
	c := resumeLeader(t, append(lines, "tick count=2", "crash node=2", "drop node=3", "resume node=3")...)
	c.runLines("suspect nodes=(1) peer=3", "trust nodes=(1) peer=3")
	return c
}

func TestResumedLeaderCommitsNothingInItsTermThroughANewConnection(t *testing.T) {
	c := returnToOneFollower(t, 2)
	leader := c.getNode(1).findReplica(firstPartitionID)
	term, appliedIndex := leader.Term(), leader.AppliedIndex()
	output := c.runLines("write node=1 keys=(resumed)", "read node=1")
	for range 20 {
		if leader.Term() == term {
			require.Equal(t, appliedIndex, leader.AppliedIndex())
			require.NotContains(t, output, ": ok")
		}
		output += c.runLine("tick")
	}
	require.Contains(t, output, "write resumed: ok")

	c.getNode(2).isCrashed = false
	require.Contains(t, c.runLine("tick count=20"), "n2 "+string(group.ForkDetected))
}

func TestForkIsDetectedIfTheResumedLeaderHasAppendedAsManyEntriesAsItLost(t *testing.T) {
	c := returnToOneFollower(t, 1)
	c.runLines("write node=1 keys=(resumed)", "tick count=20")
	c.getNode(2).isCrashed = false
	require.Contains(t, c.runLine("tick count=20"), "n2 "+string(group.ForkDetected))
}

func TestForkIsDetectedIfTheReturningNodeHasDiscardedItsLastEntry(t *testing.T) {
	c := returnToOneFollower(t, 1)
	c.runLines("write node=1 keys=(resumed)", "tick count=20")
	returning := c.getNode(2)
	returning.isCrashed = false
	returning.restartAfterTruncation()
	require.Contains(t, c.runLine("tick count=20"), "n2 "+string(group.ForkDetected))
}

func TestForkIsDetectedIfTheReturningNodeHasItsLastEntryFromASnapshot(t *testing.T) {
	c := returnToOneFollower(t, 1)
	c.runLines("write node=1 keys=(resumed)", "tick count=20")
	returning := c.getNode(2)
	returning.isCrashed = false
	returning.restartWithoutEntries()
	var violation error
	if !strings.Contains(c.runLine("tick count=20"), string(group.ForkDetected)) {
		violation = errors.New("node 2 continues with a write that the others lack")
	}
	knownissue.ExpectFailure(t, violation)
}

// A scan presents a head to the history, and a replica compares its own with that of a snapshot.
func TestHistoryOfAResumedLeaderLacksTheHeadOfALostWrite(t *testing.T) {
	c, image := startFromImage(t, 0), startFromImage(t, 0)
	c.runLines("write node=1 keys=(first)", "tick count=2")
	image.runLines("write node=1 keys=(first)", "tick count=2")
	c.runLines("pause node=3 stage=receive", "write node=1 keys=(lost)", "tick count=2", "crash node=2", "drop node=3", "resume node=3")
	c.nodes[0], image.nodes[0].cluster = image.nodes[0], c
	c.runLines("suspect nodes=(1) peer=3", "trust nodes=(1) peer=3")
	require.Contains(t, c.runLines("write node=1 keys=(resumed)", "tick count=20"), "write resumed: ok")
	committed, isCommitted, err := c.getNode(1).findReplica(firstPartitionID).applier.TryCommit()
	require.NoError(t, err)
	require.True(t, isCommitted)
	var violation error
	if !c.getNode(2).findReplica(firstPartitionID).applier.HasWritesAbsentFrom(committed.State()) {
		violation = errors.New("the history of node 1 contains the head of the lost write")
	}
	knownissue.ExpectFailure(t, violation)
}

// restartAfterTruncation writes to another group until the log has discarded every entry of the first partition, and reopens it.
func (n *testNode) restartAfterTruncation() {
	t, r := n.cluster.t, n.findReplica(firstPartitionID)
	reopenLog := func() {
		require.NoError(t, errors.Join(n.log.Sync(), n.log.Close()))
		var err error
		n.log, err = raftlog.Open(n.logOptions)
		require.NoError(t, err)
	}
	n.logOptions.RetainedSize = 64 << 10
	reopenLog()
	log, other := n.log.OpenGroup(raftlog.GroupID{PartitionID: firstPartitionID, ReplicaID: r.ReplicaID()}), n.log.OpenGroup(raftlog.GroupID{})
	log.SetDurableApplied(r.AppliedIndex())
	for index := uint64(1); log.GetStoredBaseIndex() < r.AppliedIndex(); index++ {
		require.Less(t, index, uint64(10_000), "the log discards no entry")
		other.Append(nil, []*raftpb.Entry{{Index: &index, Term: new(uint64(1)), Data: make([]byte, 16<<10)}})
		other.SetDurableApplied(index)
		require.NoError(t, n.log.Sync())
		n.log.ReclaimApplied()
	}
	reopenLog()
	n.restartReplica()
}

// restartReplica replaces the group of the first partition by one that has only its log and its applied state.
func (n *testNode) restartReplica() {
	r := n.findReplica(firstPartitionID)
	committed, isCommitted, err := r.applier.TryCommit()
	require.NoError(n.cluster.t, err)
	require.True(n.cluster.t, isCommitted)
	n.stopReplica(r)
	n.startReplica(statemachine.Import(committed.State().Export()), nil)
}

// restartWithoutEntries leaves the log of the first partition only the index and the term of its last entry, which it returns.
func (n *testNode) restartWithoutEntries() (lastIndex, lastTerm uint64) {
	log := n.findReplica(firstPartitionID).log
	lastIndex, _ = log.LastIndex()
	lastTerm, _ = log.Term(lastIndex)
	log.Reset(lastIndex, lastTerm, nil)
	n.restartReplica()
	return lastIndex, lastTerm
}

func TestResumedLeaderTakesTheEntriesOfASuccessorThatLacksThePreviousChecksum(t *testing.T) {
	c, image := startFromImage(t, 0), startFromImage(t, 0).getNode(1)
	var baseIndex, term uint64
	for _, nodeID := range []uint64{2, 3} {
		baseIndex, term = c.getNode(nodeID).restartWithoutEntries()
		c.runLine("tick count=3")
	}
	c.runLines("write node=1 keys=(a)", "crash node=1", "suspect nodes=(2,3) peer=1", "tick count=10")
	c.nodes[0], image.cluster = image, c
	c.writeWithoutConnections("resumed")
	require.NotContains(t, c.runLines("trust nodes=(2,3) peer=1", "tick count=10"), "write resumed: ok")
	resumed, successor := c.getNode(1).findReplica(firstPartitionID), c.getNode(2).findReplica(firstPartitionID)
	require.Equal(t, successor.AppliedIndex(), resumed.AppliedIndex())
	expected, isKnown := successor.log.GetChecksum(baseIndex+1, term)
	require.True(t, isKnown)
	actual, _ := resumed.log.GetChecksum(baseIndex+1, term)
	require.Equal(t, expected, actual)
}

func TestResumedLeaderTakesTheEntriesOfItsSuccessorAfterARestart(t *testing.T) {
	for _, resumedCount := range []int{1, 2, 3} {
		c := resumeLeader(t, "write node=1 keys=(a)", "write node=1 keys=(b)", "crash node=1", "suspect nodes=(2,3) peer=1", "tick count=10")
		for index := range resumedCount {
			c.writeWithoutConnections(fmt.Sprintf("resumed%d", index))
		}
		c.getNode(1).restartReplica()
		require.NotContains(t, c.runLines("trust nodes=(2,3) peer=1", "tick count=10"), group.ForkDetected)
		require.NoError(t, c.findDifferentEntry(1, 2))
		require.Equal(t, c.getNode(2).findReplica(firstPartitionID).AppliedIndex(), c.getNode(1).findReplica(firstPartitionID).AppliedIndex())
	}
}

// A later entry on top of the lost one would make the two logs pass every later comparison.
func TestFollowerAddsNoEntryOfAResumedLeaderToTheLostOnes(t *testing.T) {
	c := resumeLeader(t, "write node=1 keys=(lost)", "tick count=2")
	follower := c.getNode(2).findReplica(firstPartitionID)
	lastIndex, _ := follower.log.LastIndex()
	c.runLines("write node=1 keys=(resumed0)", "write node=1 keys=(resumed1)")
	currentIndex, _ := follower.log.LastIndex()
	require.Equal(t, lastIndex, currentIndex)
}

func TestLeaderKeepsItsTermIfOneFollowerReconnects(t *testing.T) {
	c := startFromImage(t, 0)
	output := c.runLines("suspect nodes=(1) peer=3", "write node=1 keys=(a)", "trust nodes=(1) peer=3", "tick", "crash node=2", "write node=1 keys=(b)", "tick count=30")
	require.NotContains(t, output, "leader changed")
	require.Contains(t, output, "write b: ok")
}

// flipLastEntry changes a key in the last entry of the log, which keeps a valid checksum, as after a memory error.
func (n *testNode) flipLastEntry() {
	log := n.findReplica(firstPartitionID).log
	lastIndex, _ := log.LastIndex()
	entries, err := log.Entries(lastIndex, lastIndex+1, math.MaxUint64)
	require.NoError(n.cluster.t, err)
	flipped := proto.CloneOf(entries[0])
	flipped.Data = bytes.Replace(flipped.Data, []byte("photo"), []byte("phot0"), 1)
	require.True(n.cluster.t, log.HasDifferentData(flipped))
	log.Append(nil, []*raftpb.Entry{flipped})
}

// A check finds such a replica. If it dropped the appends, it would stop its partition at the next election.
func TestReplicaWithAWrongEntryOfTheCurrentTermContinues(t *testing.T) {
	for _, wrongID := range []uint64{1, 2} {
		c := startFromImage(t, 0)
		c.runLines("write node=1 keys=(photo)", "tick count=2")
		c.getNode(wrongID).flipLastEntry()
		output := c.runLines("write node=1 keys=(next)", "tick count=5")
		require.Contains(t, output, "write next: ok")
		require.Contains(t, output, "n2 "+string(group.EntryDiffers))
		require.NotContains(t, c.runLines("transfer node=1 to=3", "tick count=20"), group.ForkDetected)
		for _, nodeID := range []uint64{1, 2} {
			require.Equal(t, c.getNode(3).findReplica(firstPartitionID).AppliedIndex(), c.getNode(nodeID).findReplica(firstPartitionID).AppliedIndex())
		}
	}
}

func TestWrongLastEntryOfAnEarlierTermStopsNoPartition(t *testing.T) {
	c := startFromImage(t, 0)
	c.runLines("write node=1 keys=(photo)", "tick count=2")
	c.getNode(2).flipLastEntry()
	var violation error
	if strings.Contains(c.runLines("transfer node=1 to=3", "tick count=20"), string(group.ForkDetected)) {
		violation = errors.New("one replica with a wrong entry is reported as a fork")
	}
	knownissue.ExpectFailure(t, violation)
}
