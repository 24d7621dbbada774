package recoveryplan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// A script divides the order into eighths, and writes an interval as (START,END). It has two commands.
//
// The lines of "define" name descriptors. A member is a node ID, with the suffix l, i or o for a learner, an incoming or an outgoing voter:
//
//	NAME id=N epoch=N members=(...) [bounds=(0,8)] [first-replica=N] [recoveries=N] [recovery-epoch=N] [read-only]
//
// The lines of "plan [directory=(NAME,...)]" describe the present nodes. The output omits the system partition unless one of them holds or knows it.
//
//	span node=N applied=NAME last=(TERM,INDEX) [state=STATE] [unapplied=(NAME,...)] [bounds=(START,END)] [applied-index=N] [write-time=N] [branch=N]
//	node id=N [directory-version=N] [knows=(NAME,...)]
type script struct {
	t           *testing.T
	descriptors map[string]*pb.Descriptor
}

const eighthCount = 8

func (s *script) parseLines(text string) (lines []*datadriven.TestData) {
	for line := range strings.Lines(text) {
		command, arguments, err := datadriven.ParseLine(strings.TrimSpace(line))
		require.NoError(s.t, err)
		lines = append(lines, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
	}
	return lines
}

// scanArgument returns the zero value if line lacks name.
func scanArgument[Value any](s *script, line *datadriven.TestData, name string) (value Value) {
	line.MaybeScanArgs(s.t, name, &value)
	return value
}

func (s *script) scanBounds(line *datadriven.TestData, fallback position.Interval) position.Interval {
	if bounds := scanArgument[[]uint64](s, line, "bounds"); bounds != nil {
		return position.Interval{Start: position.Segment(bounds[0], eighthCount).Start, End: position.Segment(bounds[1]-1, eighthCount).End}
	}
	return fallback
}

func (s *script) scanDescriptors(line *datadriven.TestData, name string) (descriptors []*pb.Descriptor) {
	for _, descriptorName := range scanArgument[[]string](s, line, name) {
		require.Contains(s.t, s.descriptors, descriptorName)
		descriptors = append(descriptors, s.descriptors[descriptorName])
	}
	return descriptors
}

func (s *script) define(line *datadriven.TestData) {
	d := pb.NewDescriptor(scanArgument[uint64](s, line, "id"), s.scanBounds(line, position.All()), nil)
	d.Epoch, d.RecoveryEpoch, d.IsReadOnly = scanArgument[uint64](s, line, "epoch"), scanArgument[uint64](s, line, "recovery-epoch"), line.HasArg("read-only")
	d.Recoveries = slices.Repeat([]*pb.RecoveryRecord{{Timeline: 1}}, scanArgument[int](s, line, "recoveries"))
	roles := map[string]pb.Role{"l": pb.Role_ROLE_LEARNER, "i": pb.Role_ROLE_INCOMING_VOTER, "o": pb.Role_ROLE_OUTGOING_VOTER}
	for _, member := range scanArgument[[]string](s, line, "members") {
		nodeID, err := strconv.ParseUint(member[:1], 10, 64)
		require.NoError(s.t, err)
		d.Members = append(d.Members, &pb.Member{NodeId: nodeID, ReplicaId: nodeID + scanArgument[uint64](s, line, "first-replica"), Role: roles[member[1:]]})
	}
	s.descriptors[line.Cmd] = d
}

func (s *script) parseSpan(line *datadriven.TestData) *pb.HeldSpan {
	last := scanArgument[[]uint64](s, line, "last")
	span := &pb.HeldSpan{
		Applied: s.scanDescriptors(line, "applied")[0], Unapplied: s.scanDescriptors(line, "unapplied"), LastTerm: last[0], LastIndex: last[1],
		AppliedIndex: scanArgument[uint64](s, line, "applied-index"), WriteTime: scanArgument[int64](s, line, "write-time"), BranchId: scanArgument[uint64](s, line, "branch"),
	}
	if name := scanArgument[string](s, line, "state"); name != "" {
		state, isKnown := pb.SpanState_value["SPAN_STATE_"+strings.ToUpper(name)]
		require.True(s.t, isKnown, name)
		span.State = pb.SpanState(state)
	}
	bounds := s.scanBounds(line, span.GetLastDescriptor().Interval())
	span.Start, span.End = bounds.Start.Encode(), bounds.End.Encode()
	return span
}

func (s *script) parseInput(data *datadriven.TestData) Input {
	input := Input{Directory: directory.New(), Timeline: 2, Time: time.Unix(1, 0)}
	for _, descriptor := range s.scanDescriptors(data, "directory") {
		input.Directory.MergeRoutes([]*pb.Route{{Partition: descriptor}})
	}
	for _, line := range s.parseLines(data.Input) {
		nodeID := scanArgument[uint64](s, line, "node") + scanArgument[uint64](s, line, "id")
		index := slices.IndexFunc(input.Reports, func(report *pb.SealReport) bool { return report.NodeId == nodeID })
		if index < 0 {
			index, input.Reports = len(input.Reports), append(input.Reports, &pb.SealReport{NodeId: nodeID})
		}
		if report := input.Reports[index]; line.Cmd == "span" {
			report.Spans = append(report.Spans, s.parseSpan(line))
		} else {
			report.DirectoryVersion, report.KnownPartitions = scanArgument[uint64](s, line, "directory-version"), s.scanDescriptors(line, "knows")
		}
	}
	return input
}

func formatInterval(rebuilt *pb.RebuiltInterval) string {
	d := rebuilt.Partition
	start := position.Interval{End: d.Interval().Start}.Fraction() * eighthCount
	text := fmt.Sprintf("(%.0f,%.0f)", start, start+d.Interval().Fraction()*eighthCount)
	if d.IsSystem() {
		text = "system"
	}
	text += fmt.Sprintf(" quorum=%s source=%v holders=%v epoch=%#x recovery-epoch=%#x recoveries=%d",
		rebuilt.Quorum.Name(), d.ListVoterNodeIDs(), rebuilt.HolderNodeIds, d.Epoch, d.RecoveryEpoch, len(d.Recoveries))
	if d.IsReadOnly {
		text += " read-only"
	}
	return text
}

func (s *script) runPlan(data *datadriven.TestData) string {
	input := s.parseInput(data)
	plan, err := Plan(input)
	if err != nil {
		return err.Error()
	}
	slices.Reverse(input.Reports)
	reversed, err := Plan(input)
	require.NoError(s.t, err)
	require.True(s.t, proto.Equal(plan, reversed), "the plan depends on the order of the reports")
	var lines []string
	partitionIDs := map[uint64]bool{}
	for _, rebuilt := range plan.Intervals {
		require.False(s.t, partitionIDs[rebuilt.Partition.PartitionId], "two intervals have one partition ID")
		partitionIDs[rebuilt.Partition.PartitionId] = true
		if !rebuilt.Partition.IsSystem() || strings.Contains(data.Input, "system") {
			lines = append(lines, formatInterval(rebuilt))
		}
	}
	if len(lines) == 0 {
		return "kept"
	}
	return strings.Join(lines, "\n")
}

func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		descriptors := map[string]*pb.Descriptor{}
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s := &script{t: t, descriptors: descriptors}
			if data.Cmd == "plan" {
				return s.runPlan(data)
			}
			for _, line := range s.parseLines(data.Input) {
				s.define(line)
			}
			return ""
		})
	})
}

// BenchmarkPlan has 1,000 nodes and 100,000 partitions after a power failure from which 10 nodes never return.
func BenchmarkPlan(b *testing.B) {
	const nodeCount, absentCount, partitionCount = 1000, 10, 100_000
	input := Input{Directory: directory.New(), Timeline: 1}
	for nodeID := range uint64(nodeCount) {
		input.Reports = append(input.Reports, &pb.SealReport{NodeId: nodeID + 1})
	}
	for index := range uint64(partitionCount) {
		d := pb.NewDescriptor(index+2, position.Segment(index, partitionCount), []uint64{index%nodeCount + 1, (index+333)%nodeCount + 1, (index+666)%nodeCount + 1})
		input.Directory.MergeRoutes([]*pb.Route{{Partition: d}})
		for _, member := range d.Members {
			report := input.Reports[member.NodeId-1]
			report.Spans = append(report.Spans, &pb.HeldSpan{Start: d.Start, End: d.End, Applied: d, State: pb.SpanState_SPAN_STATE_FENCED})
		}
	}
	input.Reports = input.Reports[absentCount:]
	for b.Loop() {
		plan, err := Plan(input)
		require.NoError(b, err)
		require.Len(b, plan.Intervals, 1+3*absentCount*partitionCount/nodeCount)
	}
}
