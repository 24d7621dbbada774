package recovery

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/recoveryplan"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	surveyRetryDelay = 250 * time.Millisecond
	// surveyTimeout is how long a survey waits for a node that is starting, or that the command has seen.
	surveyTimeout = 15 * time.Second
)

// answer is the response of one node to a survey.
type answer struct {
	*pb.SurveyResponse
	target wire.Target
}

// survey is a coordinator's view of the nodes that answer.
type survey struct {
	*environment
	request *pb.SurveyRequest
	// table is the union of this node's directory and the newest one.
	table *directory.Table
	// answers holds the present nodes by ID.
	answers map[uint64]answer
	// settledAddresses holds the addresses that need not be asked again.
	settledAddresses map[string]bool
}

// surveyNodes asks every known address and endpoints, until a round finds no further node. The nodes of
// expectedNodeIDs, which an earlier survey has found, get longer. It returns a retryable error if a node is still starting.
func (e *environment) surveyNodes(ctx context.Context, isAutomatic bool, endpoints []string, expectedNodeIDs []uint64) (*survey, error) {
	s := &survey{
		environment: e, request: &pb.SurveyRequest{ClusterId: e.identity.GetClusterID(), IsAutomatic: isAutomatic},
		table: directory.New(), answers: map[uint64]answer{}, settledAddresses: map[string]bool{},
	}
	s.table.Apply(e.relay.Table.Export())
	endpoints = slices.Concat([]string{e.identity.GetAddress()}, endpoints, e.Seeds, e.relay.Addresses.ListHintedAddresses())
	for deadline := time.Now().Add(surveyTimeout); ; {
		knownCount := max(len(s.answers), len(expectedNodeIDs))
		if err := cmp.Or(s.askAddresses(ctx, endpoints), s.fetchNewestDirectory(ctx)); err != nil {
			return nil, err
		}
		startingIDs := s.listNodeIDs(func(a answer) bool { return a.Report == nil })
		failedIDs := s.listNodeIDs(func(a answer) bool { return a.ReportError != "" })
		isAwaited := len(startingIDs) > 0 || slices.ContainsFunc(expectedNodeIDs, func(nodeID uint64) bool { return !s.isPresent(nodeID) })
		switch isLate := time.Now().After(deadline); {
		case len(s.answers) > knownCount || (isAwaited && !isLate):
		case len(failedIDs) > 0:
			return nil, newRefusal("node %d cannot report its replicas; repair it, or stop it to give its data up: %s",
				failedIDs[0], s.answers[failedIDs[0]].ReportError)
		case len(startingIDs) > 0:
			return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "nodes %v are still starting", startingIDs)
		default:
			return s, s.dropLostNodes()
		}
		if err := wakeup.Sleep(ctx, surveyRetryDelay); err != nil {
			return nil, err
		}
	}
}

func (s *survey) isPresent(nodeID uint64) bool { return s.answers[nodeID].SurveyResponse != nil }

// listNodeIDs returns the present nodes for which isListed holds, in order.
func (s *survey) listNodeIDs(isListed func(answer) bool) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.answers)), func(nodeID uint64) bool { return !isListed(s.answers[nodeID]) })
}

// askAddresses asks addresses, and those of the directory. Any member at an address counts, also one that has replaced the recorded node.
func (s *survey) askAddresses(ctx context.Context, addresses []string) error {
	addresses = slices.Clone(addresses)
	for _, record := range s.table.ListNodes() {
		if !record.IsLost() {
			addresses = append(addresses, record.Address)
		}
	}
	slices.Sort(addresses)
	addresses = slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return s.settledAddresses[address] })
	responses, errs := rpc.CallEach(addresses, func(address string) (*pb.SurveyResponse, error) { return s.askAddress(ctx, address) })
	for index, response := range responses {
		if response != nil {
			errs[index] = s.addAnswer(answer{response, wire.Target{Address: addresses[index], NodeID: response.Node.GetId()}})
		}
	}
	return cmp.Or(append(errs, ctx.Err())...)
}

// askAddress returns nil only if no member of this timeline is at address. A report grows with the node's replicas, so its absence proves nothing.
func (s *survey) askAddress(ctx context.Context, address string) (*pb.SurveyResponse, error) {
	remote := s.probeAddress(ctx, address)
	if remote.GetClusterId() != s.request.ClusterId {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	response, err := callWithRetry(ctx, s.pool, wire.MethodSurvey, wire.Target{Address: address}, s.request)
	if err != nil && remote.TimelineId == s.identity.GetState().Timeline.GetId() && !s.table.GetNode(remote.NodeId).IsLost() {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d runs at %s, but has not reported its replicas; wait for it, or stop it to give its data up: %v", remote.NodeId, address, err)
	}
	return response, nil
}

// probeAddress returns the identity of the process at address, or nil. It opens a connection, because an earlier report may still fill that of the pool.
func (e *environment) probeAddress(ctx context.Context, address string) *pb.Identity {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := e.dialer.Dial(ctx, wire.Target{Address: address}, pb.Channel_CHANNEL_CALL)
	if err != nil {
		return nil
	}
	defer conn.Close()
	return conn.Remote()
}

func (s *survey) addAnswer(added answer) error {
	nodeID, timeline := added.target.NodeID, s.identity.GetState().Timeline
	s.settledAddresses[added.target.Address] = added.Report != nil
	switch known := s.answers[nodeID]; {
	case added.TimelineNumber > timeline.GetNumber():
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node at %s is in timeline %d, and node %d is already in timeline %d",
			s.identity.GetAddress(), timeline.GetNumber(), nodeID, added.TimelineNumber)
	case added.TimelineId != timeline.GetId() || nodeID == 0:
	// A node can answer at several addresses, and so can copies of its disk.
	case known.GetReport() == nil || added.Incarnation > known.Incarnation || (added.Incarnation == known.Incarnation && added.target.Address == added.Node.Address):
		s.answers[nodeID] = added
	}
	return nil
}

func (s *survey) findNewest(compare func(a, b answer) int) answer {
	return slices.MaxFunc(slices.Collect(maps.Values(s.answers)), compare)
}

func compareDirectoryVersions(a, b answer) int {
	return cmp.Compare(a.DirectoryVersion, b.DirectoryVersion)
}

func (s *survey) fetchNewestDirectory(ctx context.Context) error {
	if !s.isPresent(s.identity.GetNodeID()) {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node does not reach itself at %s", s.identity.GetAddress())
	}
	newest := s.findNewest(compareDirectoryVersions)
	if newest.DirectoryVersion <= s.table.GetVersion() {
		return nil
	}
	update, err := callNode(ctx, s.pool, wire.MethodDirectory, newest.target, s.table.BuildRequest())
	if err != nil {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "fetch the directory of node %d: %v", newest.target.NodeID, err)
	}
	s.table.Apply(update)
	return nil
}

// dropLostNodes makes the nodes absent that have yet to learn of their loss.
func (s *survey) dropLostNodes() error {
	maps.DeleteFunc(s.answers, func(nodeID uint64, _ answer) bool { return s.table.GetNode(nodeID).IsLost() || s.Member.IsLost(nodeID) })
	if !s.isPresent(s.identity.GetNodeID()) {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d at %s was declared lost", s.identity.GetNodeID(), s.identity.GetAddress())
	}
	return nil
}

// findLeaseMembership returns the newest that a present node knows.
func (s *survey) findLeaseMembership() *pb.LeaseMembership {
	newest := s.findNewest(func(a, b answer) int {
		return cmp.Or(a.LeaseMembership.Compare(b.LeaseMembership), compareDirectoryVersions(a, b))
	})
	return cmp.Or(newest.LeaseMembership, &pb.LeaseMembership{})
}

// buildPreview plans from the report that getReport returns for each present node.
func (s *survey) buildPreview(getReport func(answer) *pb.SealReport, planTime time.Time) (*pb.RecoveryPreview, error) {
	leaseMembership := s.findLeaseMembership()
	preview := &pb.RecoveryPreview{
		TimelineNumber: s.identity.GetState().Timeline.GetNumber(), PresentNodeIds: slices.Sorted(maps.Keys(s.answers)),
		CanPresentNodesServe: leaseMembership.CanRenew(s.isPresent), CanAbsentNodesServe: !leaseMembership.BlocksLeases(s.isPresent),
	}
	for _, record := range s.table.ListNodes() {
		if !record.IsRemoved() && !s.isPresent(record.Id) && !s.Member.IsLost(record.Id) {
			preview.AbsentNodeIds = append(preview.AbsentNodeIds, record.Id)
		}
	}
	input := recoveryplan.Input{Directory: s.table, Timeline: preview.TimelineNumber + 1, Time: planTime}
	for _, present := range s.answers {
		report := cmp.Or(getReport(present), &pb.SealReport{})
		report.DirectoryVersion = present.DirectoryVersion
		input.Reports = append(input.Reports, report)
	}
	var err error
	if preview.Plan, err = recoveryplan.Plan(input); err != nil {
		return nil, newRefusal("%v", err)
	}
	return preview, nil
}

// buildLivePreview is buildPreview for the replicas as they ran during the survey.
func (s *survey) buildLivePreview() (*pb.RecoveryPreview, error) {
	return s.buildPreview(func(present answer) *pb.SealReport { return present.Report }, s.Hooks.Now())
}
