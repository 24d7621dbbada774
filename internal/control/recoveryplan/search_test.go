// The search has no concurrency, and the race detector would make it ten times as slow.
//go:build !race

package recoveryplan

import (
	"cmp"
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

var isDeep = flag.Bool("deep", false, "also search the scenarios that take minutes and gigabytes")

// step names a transition without formatting it.
type step struct {
	Action                    string
	Node, Partition, Argument int
}

// defect falsifies the reports, to show that the search can fail.
type defect string

const (
	noDefect                defect = "no defect"
	unappliedEntriesAreCut  defect = "a log ends at its last applied control entry"
	moveIsOmitted           defect = "the first voters count after a move"
	restoredReplicaIsReady  defect = "a restored replica has passed its fence"
	retainedSpanIsOmitted   defect = "a retained span is not reported"
	latestPutHasHighestTerm defect = "the latest put wins"
)

var (
	midpoint, _  = position.All().FindMidpoint()
	keyPositions = [2]position.Position{position.Start(), midpoint}
)

// checker runs Plan on the disks of a world.
type checker struct {
	layout
	defect defect
	seed   maphash.Seed
	// spans and checked memoize describeDisk and checkPlan.
	spans     map[nodeDisk][]*pb.HeldSpan
	checked   map[uint64]struct{}
	directory *directory.Table
}

type nodeDisk struct {
	node int
	disk disk
}

// situation is the input of one plan, and the puts that were acknowledged before it.
type situation struct {
	// disks is zero for an absent node.
	disks        [maxNodeCount]disk
	fenced       nodeSet
	acknowledged [2]uint8
	// inheritedPuts is that of the world.
	inheritedPuts uint8
	isRestored    bool
}

// describeReplica is what a node reports of r, a replica of partition.
func (c *checker) describeReplica(r replica, partition int) (spans []*pb.HeldSpan) {
	if c.defect == unappliedEntriesAreCut {
		r = r.truncate(max(r.applied, 1))
	}
	span := &pb.HeldSpan{LastTerm: uint64(r.getLastTerm()), LastIndex: uint64(r.length), AppliedIndex: uint64(r.applied)}
	if c.defect == latestPutHasHighestTerm {
		span.LastTerm = uint64(r.listPuts(0) | r.listPuts(1))
	}
	first := pb.NewDescriptor(2, position.All(), []uint64{1, 2, 3, 4, 5}[:c.oldVoters.countNodes()])
	descriptor := first
	span.Applied = descriptor
	for index, e := range r.log[:r.length] {
		isApplied := index < int(r.applied)
		switch e.getKind() {
		case kindSplit:
			state := statemachine.New(descriptor)
			rightSide := state.ApplySplit(&pb.Split{Epoch: descriptor.Epoch, Position: midpoint.Encode(), RightPartitionId: 3}).Descriptor()
			if descriptor = state.Descriptor(); partition == right {
				descriptor = rightSide
			} else if !isApplied {
				spans = append(spans, &pb.HeldSpan{Start: rightSide.Start, End: rightSide.End, LastTerm: span.LastTerm, LastIndex: span.LastIndex,
					AppliedIndex: span.AppliedIndex, Applied: span.Applied, Unapplied: append(slices.Clone(span.Unapplied), rightSide)})
			}
		case c.getFirstStep():
			descriptor, _ = statemachine.StartMove(descriptor, &pb.MoveRequest{AddNodeId: uint64(c.getAddedNode() + 1), RemoveNodeId: uint64(c.getRemovedNode() + 1)}) // The model has one valid move.
		case kindEnterJoint:
			descriptor = statemachine.EnterJoint(descriptor)
		case kindLeaveJoint:
			descriptor = statemachine.LeaveJoint(descriptor)
		case kindRemoveLearner:
			descriptor = statemachine.EndMove(descriptor)
		default:
			continue
		}
		if c.defect == moveIsOmitted && e.getKind() != kindSplit {
			descriptor.Members, descriptor.Move = first.Members, &pb.Move{}
		}
		if isApplied {
			span.Applied = descriptor
		} else {
			span.Unapplied = append(span.Unapplied, descriptor)
		}
	}
	span.Start, span.End = descriptor.Start, descriptor.End
	return append(spans, span)
}

func (c *checker) describeDisk(node int, d disk) []*pb.HeldSpan {
	spans, isKnown := c.spans[nodeDisk{node, d}]
	if isKnown {
		return spans
	}
	for partition, r := range d.replicas {
		if r.exists {
			spans = append(spans, c.describeReplica(r, partition)...)
		}
	}
	if d.retained.exists && c.defect != retainedSpanIsOmitted {
		for _, span := range c.describeReplica(d.retained, left)[:1] {
			// A retained span has applied all its entries.
			span.Applied, span.Unapplied, span.AppliedIndex = span.GetLastDescriptor(), nil, span.LastIndex
			span.Start, span.State = midpoint.Encode(), pb.SpanState_SPAN_STATE_RETAINED
			spans = append(spans, span)
		}
	}
	c.spans[nodeDisk{node, d}] = spans
	return spans
}

// findHolder returns the records of key on d.
func (d disk) findHolder(key int) replica {
	switch {
	case key == left || d.hasUnsplitReplica():
		return d.replicas[left]
	case d.retained.exists:
		return d.retained
	}
	return d.replicas[right]
}

func (c *checker) buildReports(s situation) (reports []*pb.SealReport) {
	for node, d := range s.disks[:c.countNodes()] {
		report := &pb.SealReport{NodeId: uint64(node + 1), Spans: c.describeDisk(node, d)}
		for _, span := range report.Spans {
			switch {
			case span.State == pb.SpanState_SPAN_STATE_RETAINED:
			case s.fenced.hasNode(node) && (c.defect != restoredReplicaIsReady || !s.isRestored):
				span.State = pb.SpanState_SPAN_STATE_FENCED
			default:
				span.State = pb.SpanState_SPAN_STATE_READY
			}
		}
		reports = append(reports, report)
	}
	return reports
}

// checkPlan returns a violation, or "".
func (c *checker) checkPlan(s situation) string {
	hash := maphash.Comparable(c.seed, s)
	if _, isChecked := c.checked[hash]; isChecked {
		return ""
	}
	c.checked[hash] = struct{}{}
	plan, err := Plan(Input{Reports: c.buildReports(s), Directory: c.directory, Timeline: 1, Time: time.Unix(1, 0)})
	if err != nil {
		return err.Error()
	}
	var rebuilt [2]*pb.RebuiltInterval
	for _, interval := range plan.Intervals[1:] {
		for key, keyPosition := range keyPositions {
			if interval.Partition.Interval().Contains(keyPosition) {
				rebuilt[key] = interval
			}
		}
	}
	problem := cmp.Or(s.checkKey(left, rebuilt[left]), s.checkKey(right, rebuilt[right]))
	if (rebuilt[left] == nil) != (rebuilt[right] == nil) && slices.ContainsFunc(s.disks[:], disk.hasUnsplitReplica) {
		problem = "keeps a part of a replica"
	}
	if problem == "" {
		return ""
	}
	return fmt.Sprintf("the plan %v %s, for the reports %v", plan.Intervals[1:], problem, c.buildReports(s))
}

// checkKey returns a violation, or "". rebuilt is nil if the plan keeps the partition of key.
func (s situation) checkKey(key int, rebuilt *pb.RebuiltInterval) string {
	var heldPuts uint8
	hasHolder := false
	for _, d := range s.disks {
		heldPuts, hasHolder = heldPuts|d.findHolder(key).listPuts(key), hasHolder || d.findHolder(key).exists
	}
	switch {
	case rebuilt == nil && s.acknowledged[key]&^heldPuts != 0:
		return "keeps a partition that lacks an acknowledged put"
	case rebuilt == nil:
		return ""
	case rebuilt.Partition.IsAbandoned() == hasHolder:
		return "abandons an interval that has records, or rebuilds one that has none"
	case !hasHolder:
		return ""
	}
	if rebuilt.Quorum == pb.Quorum_QUORUM_LOST {
		heldPuts &^= s.inheritedPuts // The exception in the package comment.
	}
	switch lostPuts := s.acknowledged[key] &^ s.disks[rebuilt.Partition.Members[0].NodeId-1].findHolder(key).listPuts(key); {
	case lostPuts&heldPuts != 0:
		return "loses an acknowledged put that a present node holds"
	case lostPuts != 0 && !s.isRestored && rebuilt.Quorum == pb.Quorum_QUORUM_PRESENT:
		return "reports a quorum, and loses an acknowledged put without a restore"
	}
	return ""
}

// findViolation plans for every set of present nodes: while they run, after they have all rebooted, and after a restore of node 1.
func (c *checker) findViolation(w world) (violation string) {
	var acknowledged [2]uint8
	for key := range acknowledged {
		acknowledged[key] = w.committed[left].listPuts(key) | w.committed[right].listPuts(key)
	}
	// A plan does not depend on terms and roles.
	getStored := func(d disk) disk {
		for partition, r := range d.replicas {
			if d.replicas[partition] = (replica{}); r.exists {
				d.replicas[partition] = r.truncate(r.length)
			}
		}
		return d
	}
	for present := nodeSet(1); present < 1<<c.countNodes(); present++ {
		s := situation{acknowledged: acknowledged, inheritedPuts: w.inheritedPuts}
		for node, d := range w.disks {
			if present.hasNode(node) {
				s.disks[node] = getStored(d)
			}
		}
		rebooted, restored := s, s
		rebooted.fenced = 1<<c.countNodes() - 1
		violation = cmp.Or(violation, c.checkPlan(s), c.checkPlan(rebooted))
		if w.hasImage && present.hasNode(1) {
			restored.disks[1], restored.fenced, restored.isRestored = getStored(w.image), 1<<1, true
			violation = cmp.Or(violation, c.checkPlan(restored))
		}
	}
	return violation
}

// searchWorlds visits every reachable world depth first, and returns the first violation with its steps, last first.
func searchWorlds(t *testing.T, l layout, b budget, planted defect) (violation string) {
	c := &checker{layout: l, defect: planted, seed: maphash.MakeSeed(), spans: map[nodeDisk][]*pb.HeldSpan{}, checked: map[uint64]struct{}{}, directory: directory.New()}
	visited := map[uint64]struct{}{}
	var visit func(world, step)
	visit = func(w world, last step) {
		hash := maphash.Comparable(c.seed, w)
		if _, isVisited := visited[hash]; isVisited || violation != "" {
			return
		}
		visited[hash] = struct{}{}
		if violation = c.findViolation(w); violation == "" {
			b.visitSuccessors(w, visit)
		}
		if violation != "" {
			violation += fmt.Sprintf("\nafter %+v", last)
		}
	}
	visit(newWorld(l), step{Action: "start"})
	t.Logf("%s: %d states, %d plans", planted, len(visited), len(c.checked))
	return violation
}

func TestExhaustiveSearch(t *testing.T) {
	for name, test := range map[string]struct {
		// layout defaults to threeVoters.
		layout  layout
		budget  budget
		defects []defect
		isDeep  bool
	}{
		"elections":     {budget: budget{putCount: 2, electionCount: 2}, defects: []defect{unappliedEntriesAreCut, latestPutHasHighestTerm}},
		"split":         {budget: budget{putCount: 2, electionCount: 1, splits: true}, defects: []defect{retainedSpanIsOmitted}},
		"move":          {budget: budget{putCount: 1, electionCount: 1, moves: true}, defects: []defect{moveIsOmitted}},
		"both":          {budget: budget{putCount: 1, splits: true, moves: true}},
		"restored disk": {budget: budget{putCount: 1, electionCount: 1, splits: true, copiesDisk: true}, defects: []defect{restoredReplicaIsReady}},

		"elections of five voters":     {layout: fiveVoters, budget: budget{putCount: 1, electionCount: 2}, defects: []defect{unappliedEntriesAreCut}},
		"split of five voters":         {layout: fiveVoters, budget: budget{putCount: 1, splits: true}},
		"restored disk of five voters": {layout: fiveVoters, budget: budget{putCount: 1, electionCount: 1, copiesDisk: true}, defects: []defect{restoredReplicaIsReady}},
		"from three voters to four":    {layout: layout{0b0111, 0b1111}, budget: budget{putCount: 1, moves: true}},
		"from four voters to five":     {layout: layout{0b01111, 0b11111}, budget: budget{putCount: 1, moves: true}},
		"from five voters to four":     {layout: layout{0b11111, 0b01111}, budget: budget{putCount: 1, moves: true}},
		"from four voters to three":    {layout: layout{0b1111, 0b0111}, budget: budget{putCount: 1, moves: true}},

		"move of one of five voters":                 {layout: layout{0b011111, 0b101111}, budget: budget{putCount: 1, moves: true}, isDeep: true},
		"two puts and elections of five voters":      {layout: fiveVoters, budget: budget{putCount: 2, electionCount: 2}, isDeep: true},
		"split of five voters with an election":      {layout: fiveVoters, budget: budget{putCount: 1, electionCount: 1, splits: true}, isDeep: true},
		"from four voters to five with an election":  {layout: layout{0b01111, 0b11111}, budget: budget{putCount: 1, electionCount: 1, moves: true}, isDeep: true},
		"from five voters to four with an election":  {layout: layout{0b11111, 0b01111}, budget: budget{putCount: 1, electionCount: 1, moves: true}, isDeep: true},
		"from three voters to four with an election": {layout: layout{0b0111, 0b1111}, budget: budget{putCount: 1, electionCount: 1, moves: true}, isDeep: true},
		"from four voters to three with an election": {layout: layout{0b1111, 0b0111}, budget: budget{putCount: 1, electionCount: 1, moves: true}, isDeep: true},

		"both with an election":     {budget: budget{putCount: 1, electionCount: 1, splits: true, moves: true}, isDeep: true},
		"move with two elections":   {budget: budget{putCount: 1, electionCount: 2, moves: true}, isDeep: true},
		"restored disk with a move": {budget: budget{putCount: 1, moves: true, splits: true, copiesDisk: true}, isDeep: true},
	} {
		t.Run(name, func(t *testing.T) {
			if test.isDeep && !*isDeep {
				t.Skip("needs -deep")
			}
			t.Parallel()
			voters := cmp.Or(test.layout, threeVoters)
			for _, planted := range test.defects {
				require.NotEmpty(t, searchWorlds(t, voters, test.budget, planted), planted)
			}
			if violation := searchWorlds(t, voters, test.budget, noDefect); violation != "" {
				t.Fatal(violation)
			}
		})
	}
}
