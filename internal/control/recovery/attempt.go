package recovery

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// stepTimeout bounds a step on a node that answers renewals, as while its disk stalls.
	stepTimeout    = 20 * time.Second
	stepRetryDelay = 50 * time.Millisecond
)

// attemptRunner takes the present nodes of one survey through the steps.
type attemptRunner struct {
	*survey
	command   *command
	reference *pb.ChangeReference
	// preview is that of the running replicas, and after the seal that of the sealed ones.
	preview  *pb.RecoveryPreview
	timeline *pb.Timeline
	// fail ends the attempt, unless every node has stored the change.
	fail     context.CancelCauseFunc
	renewals sync.WaitGroup
}

// runAttempt finishes running. Its error is retryable if the attempt was aborted, or if its outcome is unknown.
func (c *coordinator) runAttempt(ctx context.Context, running *command) {
	a, err := c.prepareAttempt(ctx, running)
	if err != nil {
		running.finish(nil, err)
		return
	}
	c.Logger.Warn("starting a recovery", "absent_node_ids", a.preview.AbsentNodeIds, "is_automatic", running.isAutomatic)
	attemptContext, cancel := context.WithCancelCause(ctx)
	a.fail = cancel
	defer a.renewals.Wait()
	defer cancel(nil)

	announcer := &proposer{participant: c.participant, timeline: a.timeline}
	for nodeID, present := range a.answers {
		if nodeID != c.identity.GetNodeID() {
			announcer.targets = append(announcer.targets, present.target)
		}
	}
	// An abort needs no vote, because nobody else originates a commit.
	decision := &pb.VoteRequest{Change: a.reference, Proposal: abort, IsDecided: true}
	if err = a.storeChange(attemptContext); err == nil {
		decision = announcer.decide(ctx, &pb.VoteRequest{Change: a.reference, Proposal: commit})
		if decision.GetProposal() != commit {
			err = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no majority of the present nodes has accepted the plan")
		}
	}
	if err != nil {
		c.Logger.Warn("the recovery failed", "error", err)
		running.finish(nil, err)
	} else {
		running.finish(&pb.RecoveryProgress{ClusterId: a.reference.NextClusterId, Timeline: a.timeline, Plan: a.preview.Plan}, nil)
	}
	if decision != nil {
		announcer.collectVotes(ctx, decision, announcer.targets)
	}
}

// prepareAttempt surveys the nodes, and checks everything that can be checked without a change.
func (c *coordinator) prepareAttempt(ctx context.Context, running *command) (*attemptRunner, error) {
	request, state := running.request, c.identity.GetState()
	s, err := c.surveyNodes(ctx, running.isAutomatic, request.Endpoints, request.ExpectedNodeIds)
	if err != nil {
		return nil, err
	}
	if missingIDs := slices.DeleteFunc(slices.Clone(request.ExpectedNodeIds), s.isPresent); len(missingIDs) > 0 && request.RequiresExpectedNodes {
		return nil, newRefusal("nodes %v have stopped answering since the confirmation, and nothing changed; repeat the command", missingIDs)
	}
	a := &attemptRunner{survey: s, command: running, reference: &pb.ChangeReference{
		ClusterId: state.ClusterId, BaseTimelineNumber: state.Timeline.GetNumber(), BaseTimelineId: state.Timeline.GetId(),
		Id: mathrand.Uint64() | 1, NextClusterId: state.ClusterId,
	}}
	if a.preview, err = s.buildLivePreview(); err != nil {
		return nil, err
	}
	if running.isAutomatic {
		if err := s.checkSilence(ctx, a.preview.AbsentNodeIds, setting.AutoRecoverAfter.Get(s.table)); err != nil {
			return nil, err
		}
	}
	a.timeline = &pb.Timeline{Number: a.preview.TimelineNumber + 1, Id: a.reference.Id, PresentNodeIds: a.preview.PresentNodeIds}
	a.timeline.LastNodeId = max(slices.Max(a.preview.PresentNodeIds), state.Timeline.GetLastNodeId())
	for _, record := range s.table.ListNodes() {
		a.timeline.LastNodeId = max(a.timeline.LastNodeId, record.Id)
	}
	if request.CreatesCluster {
		a.reference.NextClusterId, a.timeline.FormerClusterId = strings.ToLower(rand.Text()), state.ClusterId
	}
	if err := a.checkPreview(); err != nil {
		return nil, err
	}
	if sealedIDs := s.listNodeIDs(func(present answer) bool { return present.HasUndecidedChange }); len(sealedIDs) > 0 && !request.CreatesCluster {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "nodes %v are sealed until a majority of an earlier recovery's nodes answers; "+
			"start those nodes or, if they never return, pass --new-cluster-id", sealedIDs)
	}
	return a, nil
}

func (a *attemptRunner) checkPreview() error {
	if err := a.preview.Check(a.command.request); err != nil || !a.command.isAutomatic {
		return err
	}
	for _, rebuilt := range a.preview.Plan.Intervals {
		if rebuilt.Quorum != pb.Quorum_QUORUM_PRESENT {
			return newRefusal("the interval %v has no quorum among the nodes that answer, so only an operator may recover it", rebuilt.Partition.Interval())
		}
	}
	return nil
}

// storeChange performs the steps before the commit.
func (a *attemptRunner) storeChange(ctx context.Context) error {
	exclusion := &pb.ExclusionRequest{
		Change: a.reference, CoordinatorNodeId: a.identity.GetNodeID(), PresentNodeIds: a.timeline.PresentNodeIds,
		LeaseMembershipIndex: a.findLeaseMembership().Index,
	}
	err := a.runStep(ctx, "excluding the absent nodes", func(stepContext context.Context, target wire.Target) error {
		_, err := callNode(stepContext, a.pool, wire.MethodExclude, target, exclusion)
		if err == nil {
			a.renewals.Go(func() { a.renewAttempt(ctx, target) })
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := a.waitForLeases(ctx); err != nil {
		return err
	}
	if a.command.isAutomatic {
		if err := a.checkSilence(ctx, a.preview.AbsentNodeIds, 0); err != nil {
			return err
		}
	}
	var seals sync.Map
	err = a.runStep(ctx, "sealing the replicas", func(ctx context.Context, target wire.Target) error {
		response, err := wire.MethodSeal.Call(ctx, a.pool, target, a.reference)
		seals.Store(target.NodeID, response)
		return err
	})
	if err != nil {
		return err
	}
	getSeal := func(nodeID uint64) *pb.SealResponse {
		response, _ := seals.Load(nodeID)
		return response.(*pb.SealResponse)
	}
	planTime := a.Hooks.Now()
	if a.preview, err = a.buildPreview(func(present answer) *pb.SealReport { return getSeal(present.target.NodeID).Report }, planTime); err != nil {
		return err
	}
	if err := a.checkPreview(); err != nil {
		return err
	}
	for _, rebuilt := range a.preview.Plan.Intervals {
		if a.command.request.IsReadOnly && !rebuilt.Partition.IsSystem() {
			rebuilt.Partition.IsReadOnly = true
		}
	}
	a.timeline.Time = planTime.UnixMilli()
	leaseMembership, addresses := a.describePresentNodes()
	return a.runStep(ctx, "storing the plan", func(ctx context.Context, target wire.Target) error {
		change := &pb.TimelineChange{
			Reference: a.reference, SealId: getSeal(target.NodeID).SealId, Timeline: a.timeline, LeaseMembership: leaseMembership,
			Plan: a.preview.Plan.SelectNode(target.NodeID), Addresses: addresses,
		}
		isSystemHost := slices.ContainsFunc(change.Plan.Intervals, func(rebuilt *pb.RebuiltInterval) bool {
			return rebuilt.Partition.IsSystem() && rebuilt.Partition.FindMemberOnNode(target.NodeID) != nil
		})
		if isSystemHost && a.answers[target.NodeID].DirectoryVersion < a.table.GetVersion() {
			change.Directory = a.table.Export()
		}
		_, err := wire.MethodStoreChange.Call(ctx, a.pool, target, change)
		return err
	})
}

// describePresentNodes returns the first membership of the timeline, and TimelineChange.Addresses.
func (a *attemptRunner) describePresentNodes() (*pb.LeaseMembership, map[uint64]string) {
	var records []*pb.NodeRecord
	addresses := map[uint64]string{}
	for nodeID, present := range a.answers {
		records = append(records, present.Node)
		if recorded := a.relay.Table.GetNode(nodeID); recorded.GetAddress() != present.Node.Address {
			addresses[nodeID] = present.Node.Address
		}
	}
	return &pb.LeaseMembership{TimelineNumber: a.timeline.Number, Index: 1, Members: pb.NewLeaseSet(records)}, addresses
}

// runStep repeats call on every present node until it succeeds. One refusal or timeout fails the attempt.
func (a *attemptRunner) runStep(ctx context.Context, step string, call func(context.Context, wire.Target) error) error {
	a.command.step.Store(&step)
	stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	rpc.CallEach(a.timeline.PresentNodeIds, func(nodeID uint64) (struct{}, error) {
		err := call(stepContext, a.answers[nodeID].target)
		for err != nil && pb.ToError(err).IsRetryable() && wakeup.Sleep(stepContext, stepRetryDelay) == nil {
			err = call(stepContext, a.answers[nodeID].target)
		}
		if err != nil {
			a.failOnNode(nodeID, err)
		}
		return struct{}{}, nil
	})
	return context.Cause(ctx)
}

func (a *attemptRunner) failOnNode(nodeID uint64, cause error) {
	a.fail(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d failed while the recovery was %s, and nothing changed: %v", nodeID, *a.command.step.Load(), cause))
}

// renewAttempt keeps a node in the attempt until ctx ends, and fails the attempt if that node leaves it or falls silent.
func (a *attemptRunner) renewAttempt(ctx context.Context, target wire.Target) {
	for contactTime := time.Now(); wakeup.Sleep(ctx, renewalInterval) == nil; {
		callContext, cancel := context.WithDeadline(ctx, contactTime.Add(silenceTimeout))
		_, err := callNode(callContext, a.pool, wire.MethodRenewChange, target, a.reference)
		if err == nil {
			contactTime = time.Now()
		} else if !pb.ToError(err).IsRetryable() || errors.Is(callContext.Err(), context.DeadlineExceeded) {
			a.failOnNode(target.NodeID, err)
		}
		cancel()
	}
}

// waitForLeases returns when the leases of the absent nodes have ended. It fails the attempt if one of those nodes
// answers near the end, since that node may hold writes which the others lack.
func (a *attemptRunner) waitForLeases(ctx context.Context) error {
	wait := getLeaseWait(a.reference)
	if wait == 0 {
		return nil
	}
	a.command.step.Store(new(fmt.Sprintf("waiting %s for the leases of the absent nodes to end", wait)))
	endTime := time.Now().Add(wait)
	probeContext, cancel := context.WithDeadline(ctx, endTime)
	defer cancel()
	_ = wakeup.Sleep(probeContext, wait-time.Second) // The cause of ctx is returned below.
	rpc.CallEach(a.preview.AbsentNodeIds, func(nodeID uint64) (struct{}, error) {
		remote := a.probeAddress(probeContext, a.table.GetNode(nodeID).GetAddress())
		if remote.GetNodeId() == nodeID && remote.ClusterId == a.reference.ClusterId && remote.TimelineId == a.reference.BaseTimelineId {
			a.fail(pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d has returned, and nothing changed", nodeID))
		}
		return struct{}{}, nil
	})
	<-probeContext.Done()
	return context.Cause(ctx)
}
