package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// previewTimeout covers a node's survey of the others.
	previewTimeout = 30 * time.Second
	// maxPreviewCount bounds the nodes that are tried as the coordinator.
	maxPreviewCount = 3
	// pollTimeout covers one request for the progress of an attempt.
	pollTimeout  = 5 * time.Second
	pollInterval = 10 * time.Millisecond
	// attemptDelay lets the nodes of a failed attempt reopen their data, or decide its outcome.
	attemptDelay = 3 * time.Second
	// maxAttemptJitter separates concurrent commands, whose attempts refuse each other if they start together.
	maxAttemptJitter = time.Second
	maxAttemptCount  = 5
	// maxRecoveryDuration also bounds the attempts that end without an answer.
	maxRecoveryDuration = 5 * time.Minute
)

// RecoverOptions configures RecoverCluster.
type RecoverOptions struct {
	// AbandonsIntervals accepts intervals of which no present node has a replica.
	AbandonsIntervals bool
	// CreatesCluster gives the present nodes a new cluster ID. The client cannot reach them afterwards.
	CreatesCluster bool
	// IsReadOnly sets read-only mode before a rebuilt interval serves. A lost quorum may have been alone in knowing that mode.
	IsReadOnly bool
	// Confirm, unless nil, can refuse the recovery before any change. No further node may then become absent.
	Confirm func(*RecoveryResult) error
	// OnStep, unless nil, receives the description of each new step.
	OnStep func(step string)
}

// recoveryCommand follows one recovery, which a node coordinates. See package recovery.
type recoveryCommand struct {
	*operation
	// pool names no cluster in its handshakes, since the nodes can change their cluster ID.
	pool    *wire.Pool
	request *pb.RecoveryRequest
	// addresses holds the nodes that can coordinate, the preferred one first.
	addresses []string
	preview   *pb.RecoveryPreview
	// unreachedNodeIDs holds the absent nodes of preview that answer this client.
	unreachedNodeIDs []uint64
}

// runRecoveryCommand calls run with a preview, whose plan is empty if every partition serves.
func (c *Client) runRecoveryCommand(ctx context.Context, run func(*recoveryCommand) (*RecoveryResult, error)) (*RecoveryResult, error) {
	return runOperation(ctx, c, func(o *operation) (*RecoveryResult, error) {
		r := &recoveryCommand{
			operation: o, pool: wire.NewPool(&wire.Dialer{Network: c.config.Network, TLS: c.config.TLS, Priority: wire.PriorityOperator}),
			request: &pb.RecoveryRequest{ClusterId: c.discovery.GetSelectedClusterID(), Endpoints: c.config.Endpoints},
		}
		defer r.pool.Close()
		if err := r.fetchPreview(); err != nil {
			return nil, err
		}
		return run(r)
	})
}

// fetchPreview also chooses the coordinator. An endpoint that is cut off would take most nodes for absent,
// so a node that answers this client and not that endpoint is asked too.
func (r *recoveryCommand) fetchPreview() error {
	r.resetTimeout(max(r.config.Timeout, previewTimeout))
	s := r.collectStatus()
	status, firstIndex := s.summarize(), int(r.endpointIndex.Load())
	r.addresses = slices.Concat(r.config.Endpoints[firstIndex:], r.config.Endpoints[:firstIndex])
	// Every endpoint may be a node that was lost.
	for _, record := range s.table.ListNodes() {
		if !slices.Contains(r.addresses, record.Address) && !record.IsRemoved() {
			r.addresses = append(r.addresses, record.Address)
		}
	}
	// Partitions that serve on their last lease are about to stop.
	if countWaitingPartitions(status) == 0 && s.table.FindLeaseMembership().CanRenew(func(nodeID uint64) bool { return s.answers[nodeID] != nil }) {
		r.preview = &pb.RecoveryPreview{CanPresentNodesServe: true}
		for _, node := range status.Nodes {
			if node.State == StateDown {
				r.preview.AbsentNodeIds = append(r.preview.AbsentNodeIds, node.ID)
			}
		}
		return context.Cause(r.ctx)
	}
	r.resetTimeout(max(r.config.Timeout, previewTimeout))
	err := r.retry(func() (err error) {
		if r.preview, err = wire.MethodPreviewRecovery.Call(r.ctx, r.pool, wire.Target{Address: r.addresses[0]}, r.request); err != nil {
			err = fmt.Errorf("ask %s, which must run this release, for a plan: %w", r.addresses[0], r.skipCoordinator(err))
		}
		return err
	})
	if err != nil {
		return err
	}
	listAnsweringIDs := func() []uint64 {
		return slices.DeleteFunc(slices.Clone(r.preview.AbsentNodeIds), func(nodeID uint64) bool { return s.answers[nodeID] == nil })
	}
	answeringIDs := listAnsweringIDs()
	for _, nodeID := range answeringIDs[:min(len(answeringIDs), maxPreviewCount-1)] {
		r.resetTimeout(max(r.config.Timeout, previewTimeout))
		target := s.getTarget(nodeID)
		if other, err := wire.MethodPreviewRecovery.Call(r.ctx, r.pool, target, r.request); err == nil && len(other.PresentNodeIds) > len(r.preview.PresentNodeIds) {
			r.preview, r.addresses = other, []string{target.Address}
		}
	}
	r.addresses, r.unreachedNodeIDs = r.addresses[:1], listAnsweringIDs()
	for _, nodeID := range r.preview.PresentNodeIds {
		if record := s.table.GetNode(nodeID); record != nil && record.Address != r.addresses[0] {
			r.addresses = append(r.addresses, record.Address)
		}
	}
	return context.Cause(r.ctx)
}

// skipCoordinator prefers the next node, and returns err. The refusal of another cluster's node becomes retryable.
func (r *recoveryCommand) skipCoordinator(err error) error {
	r.addresses = append(r.addresses[1:], r.addresses[0])
	if pb.HasCode(err, pb.Code_CODE_WRONG_CLUSTER) {
		return newPendingError("%v", err)
	}
	return err
}

// countWaitingPartitions counts the unavailable partitions, the system partition included, but no abandoned interval.
func countWaitingPartitions(status *Status) int {
	count := status.UnavailablePartitionCount
	for _, partition := range status.Partitions {
		if partition.IsAbandoned() {
			count--
		}
	}
	if !status.SystemPartition.IsAvailable || checkCoverage(status.Partitions) != nil {
		count++
	}
	return count
}

func (r *recoveryCommand) describePreview() *RecoveryResult {
	result := describePlan(r.preview.Plan, r.preview.AbsentNodeIds)
	result.NeedsNewClusterID = pb.HasCode(r.preview.Check(&pb.RecoveryRequest{}), pb.Code_CODE_INVALID_ARGUMENT)
	return result
}

// PreviewRecovery returns what RecoverCluster would do, and changes nothing.
func (c *Client) PreviewRecovery(ctx context.Context) (*RecoveryResult, error) {
	return c.runRecoveryCommand(ctx, func(r *recoveryCommand) (*RecoveryResult, error) { return r.describePreview(), nil })
}

// RecoverCluster continues without every node that does not answer, and returns when every partition serves.
// A node runs the recovery, so an attempt that has started continues if ctx ends. If the recovery is
// complete and a partition does not serve in time, both results are set.
func (c *Client) RecoverCluster(ctx context.Context, options RecoverOptions) (*RecoveryResult, error) {
	return c.runRecoveryCommand(ctx, func(r *recoveryCommand) (*RecoveryResult, error) {
		r.request.TimelineNumber, r.request.ExpectedNodeIds = r.preview.TimelineNumber, r.preview.PresentNodeIds
		r.request.AbandonsIntervals, r.request.CreatesCluster, r.request.IsReadOnly = options.AbandonsIntervals, options.CreatesCluster, options.IsReadOnly
		if err := r.preview.Check(r.request); err != nil {
			return nil, err
		}
		if len(r.unreachedNodeIDs) > 0 && !options.CreatesCluster {
			return nil, newPendingError("nodes %v answer this command, but not the other nodes, and nothing changed; "+
				"repair the network, or stop those nodes to give their data up", r.unreachedNodeIDs)
		}
		if options.Confirm != nil {
			r.suspendTimeout()
			if err := options.Confirm(r.describePreview()); err != nil {
				return nil, err
			}
			r.request.RequiresExpectedNodes = true
		}
		outcome, err := r.followAttempts(options.OnStep)
		if err != nil {
			return nil, err
		}
		r.suspendTimeout()
		return r.waitForTimeline(ctx, outcome)
	})
}

// followAttempts starts attempts until one is complete.
func (r *recoveryCommand) followAttempts(onStep func(string)) (*pb.RecoveryProgress, error) {
	lastStep, deadline := "", time.Now().Add(maxRecoveryDuration)
	r.request.CommandId = rand.Uint64()
	for attemptCount := 1; ; {
		r.resetTimeout(max(r.config.Timeout, 2*pollTimeout))
		progress, err := r.pollAttempt()
		switch {
		case r.ctx.Err() != nil:
			return nil, fmt.Errorf("the recovery may continue, and `telwick cluster status` shows its outcome: %w", cmp.Or(err, context.Cause(r.ctx)))
		case err != nil && pb.ToError(err).Message == pb.ErrNothingToRecover.Message:
			return nil, pb.ErrNothingToRecover // The partitions have resumed since the preview.
		case err != nil:
			return nil, err
		case progress.Timeline != nil:
			return progress, nil
		case (progress.Failure != "" && attemptCount == maxAttemptCount) || time.Now().After(deadline):
			return nil, newPendingError("no attempt has succeeded; the last: %s", cmp.Or(progress.Failure, progress.Step))
		}
		step, delay := progress.Step, pollInterval
		if progress.Failure != "" {
			step, delay = "repeating the attempt: "+progress.Failure, attemptDelay+rand.N(maxAttemptJitter)
			attemptCount, r.request.CommandId = attemptCount+1, rand.Uint64()
		}
		if step != lastStep && onStep != nil {
			onStep(step)
		}
		lastStep = step
		_ = wakeup.Sleep(r.ctx, delay) // The next poll checks the context.
	}
}

func (r *recoveryCommand) pollAttempt() (progress *pb.RecoveryProgress, err error) {
	err = r.retry(func() error {
		ctx, cancel := context.WithTimeout(r.ctx, pollTimeout)
		defer cancel()
		if progress, err = wire.MethodRecoverCluster.Call(ctx, r.pool, wire.Target{Address: r.addresses[0]}, r.request); err != nil {
			return r.skipCoordinator(err)
		}
		return nil
	})
	return progress, err
}

// waitForTimeline waits with a new client, which asks only present nodes for the directory.
func (r *recoveryCommand) waitForTimeline(ctx context.Context, outcome *pb.RecoveryProgress) (*RecoveryResult, error) {
	const maxEndpointCount = 16
	var absentNodeIDs []uint64
	for _, nodeID := range sortDistinctIDs(slices.Concat(r.preview.AbsentNodeIds, r.preview.PresentNodeIds)) {
		if !outcome.Timeline.IsPresent(nodeID) {
			absentNodeIDs = append(absentNodeIDs, nodeID)
		}
	}
	result, config := describePlan(outcome.Plan, absentNodeIDs), r.config
	result.ClusterID, config.ClusterID, config.Endpoints = outcome.ClusterId, outcome.ClusterId, r.addresses[:min(len(r.addresses), maxEndpointCount)]
	successor := New(config)
	defer successor.Close()
	err := successor.runWithTimeout(ctx, func(o *operation) error {
		status, err := o.waitUntilTimelineServes(outcome.Timeline)
		if outcome.Plan == nil && status != nil {
			result.addRecorded(status.Recoveries, time.UnixMilli(outcome.Timeline.Time))
		}
		return err
	})
	if err == nil && r.request.IsReadOnly {
		if err := successor.SetSetting(ctx, setting.ReadOnly.Name, "on"); err != nil {
			return result, newPendingError("the recovery is complete, but only its rebuilt intervals are read-only; run `telwick cluster set read-only on`: %v", err)
		}
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		// The cause is not wrapped, because the code of a refusal would say that nothing has changed.
		err = newPendingError("the recovery is complete, but the cluster does not serve yet: %v", err)
	}
	return result, err
}

// waitUntilTimelineServes returns the last status, which is nil if no node has answered.
func (o *operation) waitUntilTimelineServes(timeline *pb.Timeline) (status *Status, err error) {
	lowestCount := -1
	err = o.retry(func() error {
		if err := o.refreshDirectory(); err != nil {
			return newPendingError("%v", err) // The endpoints may have yet to change their cluster ID.
		}
		o.refreshFromController()
		// Until then, absent nodes would be asked, and could answer for their own timeline.
		isUnrecorded := func(record *pb.NodeRecord) bool { return timeline.HasEvicted(record.Id) && !record.IsRemoved() }
		if o.router.Table.GetLeaseMembership().GetTimelineNumber() < timeline.Number || slices.ContainsFunc(o.router.Table.ListNodes(), isUnrecorded) {
			return newPendingError("the controller has not recorded the absent nodes as lost")
		}
		status = o.collectStatus().summarize()
		count := countWaitingPartitions(status)
		if lowestCount < 0 || count < lowestCount {
			lowestCount = count
			o.recordProgress()
		}
		if count > 0 {
			return newPendingError("%d partitions are unavailable", count)
		}
		return nil
	})
	return status, err
}
