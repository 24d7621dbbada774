package kvclient

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const (
	// maxKnownCutCount bounds the cuts whose pins a client remembers.
	maxKnownCutCount = 64
	// A survey of one cut follows the last after at least surveyInterval. surveyTimeout bounds each of its two steps.
	surveyInterval = time.Second
	surveyTimeout  = 2 * time.Second
)

// cutLocators holds the locators of the cuts that a client has read last.
type cutLocators struct {
	mu   sync.Mutex
	byID map[uint64]*cutLocator
}

// cutLocator finds the pins of one cut. They are on the replicas of the cut's moment, most of which are still
// replicas. Only when none of those serves a position does a survey ask every node, once for all workers.
type cutLocator struct {
	client *Client
	cutID  uint64
	// useTime belongs to cutLocators.
	useTime time.Time

	mu sync.Mutex
	// refused holds, by node ID, where a node has had no pin since the last survey.
	refused map[uint64]*position.Set
	// last is the latest survey that has finished, and running the one in progress. Either may be nil.
	last, running *pinSurvey
}

// pinSurvey is immutable once done is closed.
type pinSurvey struct {
	done      chan struct{}
	startTime time.Time
	// err is final for the whole cut.
	err error
	// interval is the range of the cut, or the whole order if the controller has not answered.
	interval position.Interval
	// served holds, by node ID, the answers.
	served map[uint64]*position.Set
	// isComplete is false if a node that is not listed as down has not answered.
	isComplete bool
}

func (c *Client) getCutLocator(cutID uint64) *cutLocator {
	locators := &c.cutLocators
	locators.mu.Lock()
	defer locators.mu.Unlock()
	if locators.byID == nil {
		locators.byID = map[uint64]*cutLocator{}
	}
	if locators.byID[cutID] == nil {
		if len(locators.byID) >= maxKnownCutCount {
			delete(locators.byID, slices.MinFunc(slices.Collect(maps.Values(locators.byID)), func(a, b *cutLocator) int { return a.useTime.Compare(b.useTime) }).cutID)
		}
		locators.byID[cutID] = &cutLocator{client: c, cutID: cutID, refused: map[uint64]*position.Set{}}
	}
	locators.byID[cutID].useTime = time.Now()
	return locators.byID[cutID]
}

func (l *cutLocator) recordRefusal(nodeID uint64, interval position.Interval) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.refused[nodeID] == nil {
		l.refused[nodeID] = &position.Set{}
	}
	l.refused[nodeID].Add(interval)
}

// listHolders returns the nodes that may have p, which live owns now, and the last survey.
func (l *cutLocator) listHolders(p position.Position, live *pb.Route) (nodeIDs []uint64, last *pinSurvey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var served map[uint64]*position.Set
	if l.last != nil {
		served = l.last.served
	}
	for _, nodeID := range live.Partition.ListVoterNodeIDs() {
		if served[nodeID] == nil {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	for nodeID, positions := range served {
		if positions.Contains(p) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return slices.DeleteFunc(nodeIDs, func(nodeID uint64) bool { return l.refused[nodeID] != nil && l.refused[nodeID].Contains(p) }), l.last
}

// startSurvey returns the survey in progress, and starts one if there is none.
func (l *cutLocator) startSurvey() *pinSurvey {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.running != nil {
		return l.running
	}
	survey, delay := &pinSurvey{done: make(chan struct{}), interval: position.All()}, time.Duration(0)
	if l.last != nil {
		delay = time.Until(l.last.startTime.Add(surveyInterval))
	}
	l.running = survey
	go func() {
		_ = wakeup.Sleep(l.client.lifetime, delay) // The requests then fail.
		l.runSurvey(survey)
		l.mu.Lock()
		l.last, l.running, l.refused = survey, nil, map[uint64]*position.Set{}
		l.mu.Unlock()
		close(survey.done)
	}()
	return survey
}

// runSurvey asks the controller first, so that a cut that has ended costs one request. Pins serve without the controller.
func (l *cutLocator) runSurvey(survey *pinSurvey) {
	c := l.client
	survey.startTime = time.Now()
	ctx, cancel := context.WithTimeout(c.lifetime, surveyTimeout)
	cut, err := c.GetCut(ctx, pb.FormatCutID(l.cutID))
	cancel()
	if err == nil {
		survey.interval = cut.Interval
	} else if errors.Is(err, ErrCutLost) || errors.Is(err, ErrCutsUnsupported) {
		survey.err = err
		return
	}
	c.refreshDirectory()
	ctx, cancel = context.WithTimeout(c.lifetime, surveyTimeout)
	defer cancel()
	nodes := slices.DeleteFunc(c.table.ListNodes(), (*pb.NodeRecord).IsRemoved)
	lists, errs := rpc.CallEach(nodes, func(node *pb.NodeRecord) (*pb.PinList, error) {
		return wire.MethodListPins.Call(ctx, c.calls, c.getTarget(node), &pb.PinRequest{CutId: l.cutID})
	})
	survey.served, survey.isComplete = map[uint64]*position.Set{}, true
	for i, node := range nodes {
		if errs[i] == nil {
			survey.served[node.Id] = pb.DecodeSet(lists[i].Intervals)
		} else if !c.table.GetNode(node.Id).GetIsDown() {
			survey.isComplete = false
			c.startPathProbe(node.Id)
		}
	}
}

// checkLoss returns an error if no later survey can be expected to find p, which live owns now. A node that is down
// may return with its pin, so only a partition that serves plain pages without that node counts as having lost the cut.
func (s *pinSurvey) checkLoss(cutID uint64, p position.Position, live *pb.Route) error {
	if s.err != nil {
		return s.err
	}
	if !s.interval.Contains(p) {
		return wrapf(ErrInvalidArgument, "the position %v is outside the range %v of cut %s", p, s.interval, pb.FormatCutID(cutID))
	}
	for _, positions := range s.served {
		if positions.Contains(p) {
			return nil
		}
	}
	if !s.isComplete || !live.Partition.HasQuorum(func(voter *pb.Member) bool { return s.served[voter.NodeId] != nil }) {
		return nil
	}
	return wrapf(ErrCutLost, "no node has the position %v of cut %s: its nodes have restarted, lacked space, or released it", p, pb.FormatCutID(cutID))
}

// cutRouter chooses the nodes for one page of a cut.
type cutRouter struct {
	*cutLocator
	from  position.Position
	state *retryState
	// route is the last result of locate. The exchange retries without a backoff when it changes.
	route *pb.Route

	failureMu sync.Mutex
	// failedNodeIDs have failed an attempt since the router last waited for a survey.
	failedNodeIDs []uint64
}

// routeToPins makes e, which has not run, read the cut of the options.
func (f *pageFetch) routeToPins(ctx context.Context, e *exchange[pageReply]) {
	f.cutID, _ = parseCutID(f.options.Cut) // The options are valid.
	e.routeToPins(ctx, f.cutID, f.interval.Start)
}

// routeToPins makes e, which has not run, ask the nodes that have the position from of a cut.
func (e *exchange[Response]) routeToPins(ctx context.Context, cutID uint64, from position.Position) {
	router, send := &cutRouter{cutLocator: e.client.getCutLocator(cutID), from: from, state: e.state}, e.send
	e.locate = func() (*pb.Route, error) { return router.locate(ctx) }
	e.send = func(partitionID uint64, target wire.Target, done func(Response, error)) wire.StartedCall {
		return send(partitionID, target, func(response Response, err error) {
			router.recordResult(target.NodeID, err)
			done(response, err)
		})
	}
}

// recordResult may be called concurrently.
func (r *cutRouter) recordResult(nodeID uint64, err error) {
	switch {
	case pb.GetCutFailure(err) == pb.CutFailure_CUT_FAILURE_NO_PIN:
		_, owned := r.client.table.LocateInterval(r.from)
		r.recordRefusal(nodeID, position.Interval{Start: r.from, End: position.Max(owned.End, r.from.Successor())})
	case err != nil && !pb.HasCode(err, pb.Code_CODE_OVERLOADED):
		r.failureMu.Lock()
		defer r.failureMu.Unlock()
		r.failedNodeIDs = append(r.failedNodeIDs, nodeID)
	}
}

// locate returns a route whose members may have the position, after a survey if none of them is likely to answer.
func (r *cutRouter) locate(ctx context.Context) (*pb.Route, error) {
	for hasSurveyed := false; ; hasSurveyed = true {
		live := r.client.table.Locate(r.from)
		if live == nil {
			return nil, nil
		}
		nodeIDs, last := r.listHolders(r.from, live)
		if last != nil && (hasSurveyed || last.err != nil || time.Since(last.startTime) < surveyInterval) {
			if err := last.checkLoss(r.cutID, r.from, live); err != nil {
				return nil, err
			}
		}
		if len(nodeIDs) > 0 && (hasSurveyed || !r.needsSurvey(nodeIDs, live, last)) {
			return r.buildRoute(nodeIDs, live), nil
		}
		if len(nodeIDs) == 0 {
			r.state.lastErr = wrapf(ErrUnavailable, "no node that answers has the position %v of cut %s", r.from, pb.FormatCutID(r.cutID))
			if deferAfter := r.state.deferAfter; hasSurveyed && !deferAfter.IsZero() && time.Now().After(deferAfter) {
				return nil, errDeferred
			}
		}
		if err := r.waitForSurvey(ctx); err != nil {
			return nil, err
		}
	}
}

// needsSurvey reports whether every known holder is failing, while the cut may have others or be lost.
func (r *cutRouter) needsSurvey(nodeIDs []uint64, live *pb.Route, last *pinSurvey) bool {
	r.failureMu.Lock()
	defer r.failureMu.Unlock()
	isPromising := func(nodeID uint64) bool {
		return !slices.Contains(r.failedNodeIDs, nodeID) && r.client.isUsable(r.client.table.GetNode(nodeID))
	}
	// While no replica has refused, the partition is merely unavailable, as it is for a plain scan.
	hasRefusal := last != nil || len(nodeIDs) < len(live.Partition.ListVoters())
	return hasRefusal && !slices.ContainsFunc(nodeIDs, isPromising) && (last == nil || time.Since(last.startTime) >= surveyInterval+surveyTimeout)
}

func (r *cutRouter) waitForSurvey(ctx context.Context) error {
	select {
	case <-r.startSurvey().done:
	case <-time.After(time.Until(r.state.deadline)):
	case <-ctx.Done():
	}
	r.failureMu.Lock()
	r.failedNodeIDs = nil
	r.failureMu.Unlock()
	return r.client.checkInterruption(ctx, r.state)
}

func (r *cutRouter) buildRoute(nodeIDs []uint64, live *pb.Route) *pb.Route {
	if r.route == nil || !slices.Equal(nodeIDs, r.route.Partition.ListVoterNodeIDs()) {
		r.route = &pb.Route{Partition: pb.NewDescriptor(live.Partition.PartitionId, live.Partition.Interval(), nodeIDs), LeaderNodeId: live.LeaderNodeId}
	}
	return r.route
}
