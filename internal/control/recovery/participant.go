package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/version"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/membership"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	changeFileName = "timeline-change"
	// responseDelay lets the last responses leave before the node closes its connections.
	responseDelay = 20 * time.Millisecond
	// supervisionInterval is how often a node in an attempt checks for the coordinator's silence.
	supervisionInterval = 100 * time.Millisecond
)

// ErrReopen ends Agent.Run when a sealed node knows the outcome of its attempt.
var ErrReopen = errors.New("the data must be reopened to end a recovery's seal")

// attempt is a node's state in one attempt. It is not stored: a node that has forgotten it refuses the next step.
type attempt struct {
	reference         *pb.ChangeReference
	coordinatorNodeID uint64
	exclusionTime     time.Time
	sealID            uint64
}

// participant performs the steps of an attempt on this node.
type participant struct {
	*environment
	server *wire.Server
	// replicas is nil while the node is starting.
	replicas atomic.Pointer[Replicas]
	isSealed atomic.Bool
	// contactTime is when a coordinator, or a node that takes over, was last heard from.
	contactTime atomic.Pointer[time.Time]
	// automaticSurveyTime is when a node last began an automatic recovery.
	automaticSurveyTime atomic.Pointer[time.Time]
	silences            silenceTable
	stepSignal          wakeup.Signal

	// lock is held by each step that replaces attempt or change. Both can be nil, and are never modified.
	lock    chanlock.Lock
	attempt atomic.Pointer[attempt]
	change  atomic.Pointer[pb.TimelineChange]
	// exitErr is what run returns. Once it is set, the node enters no attempt.
	exitErr error
}

func openParticipant(e *environment, applyPlan func(*pb.RecoveryPlan) error) (*participant, error) {
	p := &participant{environment: e, lock: chanlock.New(), stepSignal: wakeup.NewSignal()}
	p.recordContact()
	p.automaticSurveyTime.Store(&time.Time{})
	change := &pb.TimelineChange{}
	if err := e.identity.ReadFile(changeFileName, change); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	switch {
	case change.Reference == nil:
	case change.Vote.GetDecided() == pb.ChangeOutcome_CHANGE_OUTCOME_COMMIT:
		return p, p.enterTimeline(change, applyPlan)
	default:
		e.Logger.Warn("the node stays sealed until the outcome of a recovery is known", "timeline", change.Timeline.GetNumber())
		p.change.Store(change)
		p.isSealed.Store(true)
		e.Member.ExcludeAll()
	}
	return p, nil
}

// enterTimeline is repeated after a crash.
func (p *participant) enterTimeline(change *pb.TimelineChange, applyPlan func(*pb.RecoveryPlan) error) error {
	if err := applyPlan(change.Plan); err != nil {
		return err
	}
	p.Hooks.Reach(testhook.RecoveryAfterApply)
	if err := p.Member.AdoptTimeline(change); err != nil {
		return fmt.Errorf("enter timeline %d: %w", change.Timeline.Number, err)
	}
	p.Logger.Warn("entered a new timeline", "timeline", change.Timeline.Number, "cluster_id", p.identity.GetClusterID(),
		"node_count", len(change.Timeline.PresentNodeIds))
	return p.storeChangeLocked(nil)
}

func (p *participant) storeChangeLocked(change *pb.TimelineChange) error {
	if err := p.identity.WriteFile(changeFileName, change); err != nil {
		return fmt.Errorf("store the change of the timeline: %w", err)
	}
	p.change.Store(change)
	return nil
}

func (p *participant) recordContact() { p.contactTime.Store(new(time.Now())) }

// runStep calls step under the lock, and then reaches point.
func (p *participant) runStep(point testhook.Point, step func() error) error {
	p.lock.Lock()
	err := step()
	p.lock.Unlock()
	if err == nil {
		p.Hooks.Reach(point)
	}
	p.stepSignal.Notify()
	return err
}

// newRefusal returns an error that ends the attempt, because a repetition of the request cannot help.
func newRefusal(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, format, arguments...)
}

func (e *environment) checkCluster(clusterID string) error {
	if ownID := e.identity.GetClusterID(); ownID == "" || ownID != clusterID {
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the node at %s does not belong to cluster %s", e.identity.GetAddress(), clusterID)
	}
	return nil
}

func (e *environment) isInBaseTimeline(reference *pb.ChangeReference) bool {
	state := e.identity.GetState()
	return state.ClusterId != "" && state.ClusterId == reference.GetClusterId() && state.Timeline.GetId() == reference.GetBaseTimelineId()
}

func (p *participant) handleSurvey(ctx context.Context, request *pb.SurveyRequest) (response *pb.SurveyResponse, err error) {
	if err := p.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	if request.IsAutomatic {
		p.automaticSurveyTime.Store(new(time.Now()))
	}
	timeline := p.identity.GetState().Timeline
	response = &pb.SurveyResponse{
		Node: p.identity.DescribeNode(), Incarnation: p.identity.GetIncarnation(), TimelineNumber: timeline.GetNumber(), TimelineId: timeline.GetId(),
		LeaseMembership: p.relay.Table.FindLeaseMembership(), DirectoryVersion: p.relay.Table.GetVersion(), HasUndecidedChange: p.change.Load() != nil,
	}
	switch replicas := p.replicas.Load(); {
	case replicas == nil:
	case p.isSealed.Load():
		response.Report, err = (*replicas).Seal()
	default:
		response.Report, err = (*replicas).ReportSpans(ctx)
	}
	if err != nil {
		// The node may be about to reopen its data, so the survey waits for it.
		response.ReportError = err.Error()
		p.Logger.Warn("cannot report the replicas", "error", err)
	}
	return response, ctx.Err()
}

func (p *participant) handleExclude(_ context.Context, request *pb.ExclusionRequest) (*pb.Empty, error) {
	return &pb.Empty{}, p.runStep(testhook.RecoveryAfterExclusion, func() error {
		current, reference := p.attempt.Load(), request.Change
		switch {
		case current != nil && current.reference.Id == reference.GetId():
			return nil
		case current != nil:
			return newRefusal("node %d coordinates another recovery", current.coordinatorNodeID)
		case !p.isInBaseTimeline(reference) || p.exitErr != nil || p.replicas.Load() == nil:
			return newRefusal("the node has restarted or changed its timeline since it answered")
		case p.change.Load() != nil && !reference.CreatesCluster():
			return newRefusal("the node does not know the outcome of an earlier recovery")
		case !slices.IsSorted(request.PresentNodeIds) || !slices.Contains(request.PresentNodeIds, p.identity.GetNodeID()):
			return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the present nodes are unsorted, or lack node %d", p.identity.GetNodeID())
		}
		if !p.isSealed.Load() {
			if err := p.Member.Exclude(request.PresentNodeIds, request.LeaseMembershipIndex); err != nil {
				return err
			}
		}
		p.recordContact()
		p.attempt.Store(&attempt{reference: reference, coordinatorNodeID: request.CoordinatorNodeId, exclusionTime: time.Now(), sealID: rand.Uint64()})
		p.Logger.Warn("excluding the absent nodes for a recovery", "coordinator_node_id", request.CoordinatorNodeId, "present_node_count", len(request.PresentNodeIds))
		return nil
	})
}

// findAttempt returns the current attempt if reference names it.
func (p *participant) findAttempt(reference *pb.ChangeReference) (*attempt, error) {
	if current := p.attempt.Load(); current != nil && current.reference.Id == reference.GetId() {
		return current, nil
	}
	return nil, newRefusal("the node has left the attempt, because it has restarted or has not heard from the coordinator")
}

func (p *participant) handleRenew(_ context.Context, reference *pb.ChangeReference) (*pb.Empty, error) {
	_, err := p.findAttempt(reference)
	if err == nil {
		p.recordContact()
	}
	return &pb.Empty{}, err
}

func (p *participant) handleSeal(_ context.Context, reference *pb.ChangeReference) (response *pb.SealResponse, err error) {
	err = p.runStep(testhook.RecoveryAfterSeal, func() error {
		current, err := p.findAttempt(reference)
		if err != nil {
			return err
		}
		if remaining := getLeaseWait(current.reference) - time.Since(current.exclusionTime); remaining > 0 {
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the leases of the absent nodes may last for another %s", remaining)
		}
		p.isSealed.Store(true)
		report, err := (*p.replicas.Load()).Seal()
		p.Member.ExcludeAll()
		p.serveSealedStatus()
		if err != nil {
			return newRefusal("the node cannot seal its replicas: %v", err)
		}
		response = &pb.SealResponse{SealId: current.sealID, Report: report}
		return nil
	})
	return response, err
}

// serveSealedStatus lets `cluster status` tell a sealed node from one that is down.
func (p *participant) serveSealedStatus() {
	wire.MethodGetStatus.Handle(p.server, func(context.Context, *pb.Empty) (*pb.StatusReport, error) {
		return &pb.StatusReport{
			Node: p.identity.DescribeNode(), DirectoryVersion: p.relay.Table.GetVersion(), Version: version.Get(), ClusterName: p.identity.GetState().ClusterName,
			Alarms: []string{"it is sealed until most nodes of a recovery agree on its outcome; if this lasts, start the nodes that are down"},
		}, nil
	})
}

// getLeaseWait returns the time from the exclusion to the seal. The nodes that remain another cluster may keep their leases.
func getLeaseWait(reference *pb.ChangeReference) time.Duration {
	if reference.CreatesCluster() {
		return 0
	}
	return membership.LeaseExpiryDelay
}

func (p *participant) handleStore(_ context.Context, change *pb.TimelineChange) (*pb.Empty, error) {
	p.Hooks.Reach(testhook.RecoveryBeforeStore)
	return &pb.Empty{}, p.runStep(testhook.RecoveryAfterStore, func() error {
		current, err := p.findAttempt(change.Reference)
		switch {
		case err != nil || p.hasStored(current):
			return err
		case !p.isSealed.Load() || change.SealId != current.sealID:
			return newRefusal("the plan was made for another seal")
		case !change.Timeline.IsPresent(p.identity.GetNodeID()) || change.Timeline.Id != current.reference.Id || change.LeaseMembership == nil:
			return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the change lacks its timeline or its lease membership")
		}
		// Release 0.3.0 would start without reading the change.
		if err := p.identity.RaiseFeatureLevels(&pb.FeatureLevels{Required: uint32(feature.Level2)}); err != nil {
			return err
		}
		change.Vote, change.Superseded = &pb.ChangeVote{}, proto.CloneOf(p.change.Load())
		return p.storeChangeLocked(change)
	})
}

func (p *participant) hasStored(current *attempt) bool {
	return p.change.Load().GetReference().GetId() == current.reference.Id
}

// leaveAttemptLocked ends an attempt whose plan the node does not store.
func (p *participant) leaveAttemptLocked(reason string) {
	p.attempt.Store(nil)
	p.Logger.Warn("left a recovery, which has changed nothing", "reason", reason)
	switch {
	case !p.isSealed.Load():
		p.Member.EndExclusion()
	case p.change.Load() == nil:
		p.exitErr = ErrReopen
	}
}

// run ends each attempt whose coordinator is silent. It returns exitErr, or nil when ctx ends.
func (p *participant) run(ctx context.Context) error {
	for takeover := (takeoverState{}); ctx.Err() == nil; {
		p.lock.Lock()
		silence := time.Since(*p.contactTime.Load())
		if current := p.attempt.Load(); current != nil && silence >= silenceTimeout {
			if p.hasStored(current) {
				p.attempt.Store(nil) // Only the stored change remains, as after a restart.
			} else {
				p.leaveAttemptLocked(fmt.Sprintf("node %d, which coordinates it, is silent", current.coordinatorNodeID))
			}
		}
		exitErr, change, isIdle := p.exitErr, p.change.Load(), p.attempt.Load() == nil && p.change.Load() == nil
		p.lock.Unlock()
		switch {
		case exitErr != nil:
			_ = wakeup.Sleep(ctx, responseDelay) // The error is returned in any case.
			return exitErr
		case isIdle:
			select {
			case <-p.stepSignal:
			case <-ctx.Done():
			}
		case change != nil && silence >= takeover.getDelay(change, p.identity.GetNodeID()):
			p.takeOver(ctx, change, &takeover)
		default:
			_ = p.stepSignal.Wait(ctx, supervisionInterval) // The loop's condition checks ctx.
		}
	}
	return nil
}
