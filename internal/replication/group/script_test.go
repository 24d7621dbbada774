package group_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

const (
	firstPartitionID = 2
	scriptTime       = 1_000_000
)

// TestScripts runs the files in testdata. Each command gives inputs, runs every node until it has no
// work that is not paused, and prints the effects. `go test -rewrite` updates the expected output.
//
//	start [log-cache=BYTES] [voters=3] Start one partition on the first nodes, and one more node
//	write node=N keys=(K,...) [size=]  Queue one put for each key; the flags "sequential" and "held" mark them
//	read node=N [count=]               Queue read barriers
//	split node=N                       Split the partition in half; the right side is partition 3
//	move node=N add=N remove=N         Start a move
//	transfer node=N to=N               Transfer the leadership
//	standby node=N [off]               Allow the node's leaders standbys, and end its demotions
//	hedge node=N                       Report that the time of every hedge has passed, and demote the late followers
//	tick [count=]                      Tick every node
//	pause node=N stage=S               Delay a stage: receive, sync, apply, log-read or snapshot
//	resume node=N                      End the node's delays
//	drop node=N                        Lose the messages that wait for the node
//	fence node=N                       Start the node's new replicas behind their fences
//	crash node=N                       Stop the node for good
//	suspect|trust nodes=(N,...) peer=N Change the failure detector's verdict
//
// partition=ID selects another partition. show=(events,messages,flushes,storage) selects the
// printed effects; the replies to requests are always printed.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, (&testCluster{t: t}).runCommand)
	})
}

func TestNodeThatDelaysCampaignsLeadsOnlyIfNoOtherDoes(t *testing.T) {
	c := &testCluster{t: t}
	c.runLine("start")
	c.getNode(2).environment.MustDelayCampaigns = true
	c.runLine("crash node=1")
	output := c.runLine("suspect nodes=(2,3) peer=1") + c.runLine("tick count=10")
	require.Contains(t, output, "n3 election won")

	c.runLine("start")
	c.getNode(2).environment.MustDelayCampaigns, c.getNode(3).environment.MustDelayCampaigns = true, true
	c.runLine("crash node=1")
	c.runLine("suspect nodes=(2,3) peer=1")
	require.Contains(t, c.runLine("tick count=60"), "election won")
}

func TestUnansweredProbeCarriesItsEntriesAgainOnlyIfTheyWereLost(t *testing.T) {
	for pausedStage, expectedCount := range map[stage]int{stageSync: 1, stageReceive: 2} {
		c := &testCluster{t: t}
		for _, line := range []string{"start", "tick count=5", "suspect nodes=(1) peer=3", fmt.Sprint("pause node=3 stage=", pausedStage)} {
			c.runLine(line)
		}
		var output strings.Builder
		for _, line := range []string{"write node=1 keys=(a)", "trust nodes=(1) peer=3", "tick count=5", "drop node=3", "resume node=3", "tick count=3"} {
			output.WriteString(c.runLine(line))
		}
		appends := regexp.MustCompile(`n1 -> n3 MsgApp term=\d+ entries=\d`).FindAllString(output.String(), -1)
		require.Len(t, appends, expectedCount, output.String())
		require.Equal(t, c.getNode(1).findReplica(firstPartitionID).AppliedIndex(), c.getNode(3).findReplica(firstPartitionID).AppliedIndex())
	}
}

func TestReadOutlastsALeadershipTransferOnASlowDisk(t *testing.T) {
	c := &testCluster{t: t}
	c.runLine("start")
	c.runLine("tick count=30")
	c.runLine("pause node=2 stage=sync")
	c.runLine("transfer node=1 to=2")
	c.runLine("read node=2")
	output := c.runLine("tick count=7") + c.runLine("resume node=2") + c.runLine("tick count=10")
	require.NotContains(t, output, "no majority has confirmed")
	require.Regexp(t, `n2 read.*ok`, output)
}

func TestStalledSnapshotOfAnotherFollowerDoesNotRollAMoveBack(t *testing.T) {
	c := &testCluster{t: t}
	c.runLine("start")
	c.runLine("pause node=1 stage=snapshot")
	c.runLine("move node=1 add=4 remove=3")
	c.getNode(1).updateGroups(func(g *group.Group) {
		g.FinishSnapshot(group.SnapshotRequest{Recipient: g.Descriptor().FindMemberOnNode(3)}, 0, group.ErrSnapshotStalled)
	})
	output := c.runLine("tick count=15") + c.runLine("resume node=1") + c.runLine("tick count=15")
	require.NotContains(t, output, string(group.RollbackProposed))
	require.Contains(t, output, string(group.PromotionProposed))
}

func TestEqualInputsGiveEqualEffects(t *testing.T) {
	runRandomScript := func(seed uint64) string {
		c, random := &testCluster{t: t}, rand.New(rand.NewPCG(seed, 0))
		output := []string{c.runLine("start")}
		for step := range 300 {
			nodeID, otherID, s := 1+random.IntN(3), 1+random.IntN(3), stages[random.IntN(len(stages))]
			lines := []string{
				fmt.Sprintf("write node=%d keys=(k%d)", nodeID, step), fmt.Sprint("read node=", nodeID), "tick count=3",
				fmt.Sprintf("pause node=%d stage=%s", nodeID, s), fmt.Sprint("drop node=", nodeID), fmt.Sprint("resume node=", nodeID),
				fmt.Sprintf("transfer node=%d to=%d", nodeID, otherID), fmt.Sprintf("standby node=%d %s", nodeID, []string{"off", "", ""}[otherID-1]), fmt.Sprint("hedge node=", nodeID),
				fmt.Sprintf("suspect nodes=(%d) peer=%d", nodeID, nodeID%3+1), fmt.Sprintf("trust nodes=(1,2,3) peer=%d", otherID),
			}
			output = append(output, c.runLine(lines[random.IntN(len(lines))]))
		}
		return strings.Join(output, "")
	}
	for seed := range uint64(3) {
		expected := runRandomScript(seed)
		require.Greater(t, strings.Count(expected, string(group.ElectionWon)), 1)
		require.Contains(t, expected, "ok version=")
		require.Equal(t, expected, runRandomScript(seed))
	}
}

type testCluster struct {
	t     *testing.T
	nodes []*testNode
	// output collects the lines of shownCategories for the current command.
	output          strings.Builder
	shownCategories []string
	requestCount    uint64
}

func (c *testCluster) getNode(nodeID uint64) *testNode { return c.nodes[nodeID-1] }

func (c *testCluster) trace(category, line string) {
	if category == "replies" || slices.Contains(c.shownCategories, category) {
		c.output.WriteString(line + "\n")
	}
}

func (c *testCluster) runUntilIdle() {
	const maxRounds = 1000
	for range maxRounds {
		hasRun := false
		for _, n := range c.nodes {
			hasRun = n.runStages() || hasRun
		}
		if !hasRun {
			return
		}
	}
	c.t.Fatalf("the groups still have work after %d rounds", maxRounds)
}

func (c *testCluster) runLine(line string) string {
	name, arguments, err := datadriven.ParseLine(line)
	require.NoError(c.t, err)
	return c.runCommand(c.t, &datadriven.TestData{Cmd: name, CmdArgs: arguments})
}

func getArgument[Value any](t *testing.T, command *datadriven.TestData, name string, value Value) Value {
	command.MaybeScanArgs(t, name, &value)
	return value
}

func (c *testCluster) runCommand(t *testing.T, command *datadriven.TestData) string {
	c.output.Reset()
	c.shownCategories = getArgument(t, command, "show", []string{"events", "messages", "storage"})
	switch command.Cmd {
	case "start":
		c.startNodes(getArgument(t, command, "log-cache", int64(0)), getArgument(t, command, "voters", uint64(3)))
	case "tick":
		for range getArgument(t, command, "count", 1) {
			for _, n := range c.nodes {
				n.tickDueGroups()
			}
			c.runUntilIdle()
		}
	case "suspect", "trust":
		for _, nodeID := range getArgument(t, command, "nodes", []uint64{}) {
			c.getNode(nodeID).setSuspicion(getArgument(t, command, "peer", uint64(0)), command.Cmd == "suspect")
		}
	default:
		c.getNode(getArgument(t, command, "node", uint64(0))).runCommand(t, command)
	}
	c.runUntilIdle()
	return c.output.String()
}

func (c *testCluster) startNodes(logCacheSize int64, voterCount uint64) {
	c.nodes = nil
	for nodeID := uint64(1); nodeID <= voterCount+1; nodeID++ {
		c.nodes = append(c.nodes, newTestNode(c, nodeID, logCacheSize))
	}
	var voterIDs []uint64
	for _, n := range c.nodes[:voterCount] {
		voterIDs = append(voterIDs, n.environment.NodeID)
	}
	for _, n := range c.nodes[:voterCount] {
		n.startReplica(statemachine.New(pb.NewDescriptor(firstPartitionID, position.All(), voterIDs)), nil)
	}
}

func (n *testNode) tickDueGroups() {
	dueTicks := map[*group.Group]uint64{}
	n.updateGroups(func(g *group.Group) { dueTicks[g] = g.GetDueTick() })
	n.environment.Tick++
	n.updateGroups(func(g *group.Group) {
		if dueTicks[g] <= n.environment.Tick {
			g.Tick()
		}
	})
}

func (n *testNode) setSuspicion(peerID uint64, isSuspected bool) {
	if isSuspected {
		n.suspicionTicks[peerID] = n.environment.Tick
		n.updateGroups(func(g *group.Group) { g.HandlePeerFailure(peerID) })
	} else {
		delete(n.suspicionTicks, peerID)
		n.updateGroups(func(g *group.Group) { g.HandlePeerReturn(peerID) })
	}
}

func (n *testNode) runCommand(t *testing.T, command *datadriven.TestData) {
	switch command.Cmd {
	case "pause":
		n.isPaused[stage(getArgument(t, command, "stage", ""))] = true
	case "resume":
		clear(n.isPaused)
	case "drop":
		n.pending[stageReceive] = nil
	case "standby":
		n.environment.AllowsStandby, n.environment.LateNodeIDs = !command.HasArg("off"), nil
	case "fence":
		n.startsFenced = true
	case "crash":
		n.isCrashed = true
	default:
		r := n.findReplica(getArgument(t, command, "partition", uint64(firstPartitionID)))
		n.giveInput(r, func() { n.sendRequest(t, r, command) })
	}
}

func (n *testNode) sendRequest(t *testing.T, r *testReplica, command *datadriven.TestData) {
	name := command.Cmd // The next command overwrites it.
	reply := func(err error) { n.trace("replies", r.PartitionID(), "%s: %s", name, formatResult(err)) }
	var err error
	switch command.Cmd {
	case "write":
		for _, key := range getArgument(t, command, "keys", []string{}) {
			write := n.newWrite(r, key, getArgument(t, command, "size", 1))
			write.IsSequential, write.IsHeld = command.HasArg("sequential"), command.HasArg("held")
			r.QueueWrite(write)
		}
	case "hedge":
		for _, hedge := range r.hedges {
			if r.Replicator().IsHedgePending(hedge) {
				n.environment.LateNodeIDs = append(n.environment.LateNodeIDs, r.Replicator().ListAwaitedFollowers(hedge)...)
				n.trace("replies", r.PartitionID(), "late: %v", r.Replicator().ListAwaitedFollowers(hedge))
				r.Replicator().RunHedge(hedge)
			}
		}
		r.hedges = nil
	case "read":
		for range getArgument(t, command, "count", 1) {
			r.QueueRead(func(err error) {
				n.trace("replies", r.PartitionID(), "read at index %d: %s", r.AppliedIndex(), formatResult(err))
			})
		}
	case "split":
		midpoint, _ := r.Span().Interval.FindMidpoint()
		err = r.ProposeSplit(&pb.Split{Epoch: r.Descriptor().Epoch, Position: midpoint.Encode(), RightPartitionId: firstPartitionID + 1}, reply)
	case "move":
		err = r.ProposeMove(&pb.MoveRequest{
			Epoch: r.Descriptor().Epoch, AddNodeId: getArgument(t, command, "add", uint64(0)), RemoveNodeId: getArgument(t, command, "remove", uint64(0)),
		}, reply)
	case "transfer":
		r.TransferLeadership(func(nodeID uint64) bool { return nodeID == getArgument(t, command, "to", uint64(0)) })
	default:
		t.Fatalf("unknown command %q", command.Cmd)
	}
	if err != nil {
		reply(err)
	}
}

func (n *testNode) newWrite(r *testReplica, key string, valueSize int) *group.Write {
	n.cluster.requestCount++
	request := &pb.WriteRequest{ClientId: 1, Sequence: n.cluster.requestCount, IssuedAt: scriptTime,
		Mutations: []*pb.Mutation{{Key: []byte(key), Value: make([]byte, valueSize)}}}
	return &group.Write{Request: request, Size: valueSize, Reply: func(response *pb.WriteResponse, err error) {
		result := formatResult(err)
		if err == nil {
			result += fmt.Sprint(" version=", response.BaseVersion)
		}
		n.trace("replies", r.PartitionID(), "write %s: %s", key, result)
	}}
}
