package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	// patchTimeout covers the transfer of one patch, and the waits of both replicas for the other's log index.
	patchTimeout      = 10 * time.Second
	applyPollInterval = 10 * time.Millisecond
)

var methodReadPatch = wire.NewMethod[*pb.PatchRequest, *pb.PatchResponse](107, "ReadPatch", wire.RoleNode)

// patcher does the I/O of a damageRepairer, and serves patches to peers. It runs outside the loop.
type patcher struct {
	*shared
	router *rpc.Router
	// slots admits maxConcurrentRepairs rounds.
	slots *semaphore.Weighted
}

func newPatcher(s *shared) *patcher {
	router := &rpc.Router{Table: s.routes.local, Pool: s.config.Pool, FindAddress: s.config.Cluster.FindAddress}
	return &patcher{shared: s, router: router, slots: semaphore.NewWeighted(maxConcurrentRepairs)}
}

// runRound verifies r, and patches what its peers can read. It reports whether another round must follow.
func (p *patcher) runRound(r *replica) (continues bool) {
	ctx := p.executor.ctx
	if p.slots.Acquire(ctx, 1) != nil {
		return false
	}
	defer p.slots.Release(1)
	var view *storage.View
	var readErr error
	err := p.waitForIndex(ctx, r, 0, func(committed statemachine.Committed) (err error) {
		view, _, err = committed.Reader().OpenView(committed.State().Span().Interval)
		readErr, r.damage.readErr = r.damage.readErr, nil
		return err
	})
	if err != nil {
		return false // The replica or the node has stopped.
	}
	found, err := view.FindDamage(ctx)
	_ = view.Close() // It only repeats a read error.
	if err != nil {
		return true
	}
	if !queryLoop(p.executor, func(l *loop) bool { return l.damage.finishVerification(r, found, readErr) }) {
		return false
	}
	found = slices.DeleteFunc(found, func(damage storage.Damage) bool { return !damage.IsPatchable() })
	for _, member := range queryLoop(p.executor, func(*loop) []*pb.Member { return r.group.Descriptor().Members }) {
		if member.NodeId == p.config.NodeID {
			continue
		}
		if found, err = p.patchFromPeer(r, member.NodeId, found); err != nil && ctx.Err() == nil {
			r.group.Logger().Warn("patching a damaged block file failed", "from", member.NodeId, "error", err)
		}
	}
	return true
}

// patchFromPeer returns the damage that remains, also after an error.
func (p *patcher) patchFromPeer(r *replica, nodeID uint64, found []storage.Damage) (remaining []storage.Damage, err error) {
	for _, damage := range found {
		unpatched := position.NewSet(damage.Span.Interval)
		for unread := damage.Span.Interval; err == nil && !unread.IsEmpty(); {
			var patched position.Interval
			if patched, err = p.patchFirstPart(r, nodeID, damage, unread); err == nil {
				unpatched.Remove(patched)
				unread.Start = patched.End
			}
		}
		for _, damage.Span.Interval = range unpatched.Intervals() {
			remaining = append(remaining, damage)
		}
	}
	return remaining, err
}

// patchFirstPart repairs and returns the first part of interval that the peer can read. Without one, the result is empty and at the end.
func (p *patcher) patchFirstPart(r *replica, nodeID uint64, damage storage.Damage, interval position.Interval) (patched position.Interval, err error) {
	ctx, cancel := context.WithTimeout(p.executor.ctx, patchTimeout)
	defer cancel()
	request := &pb.PatchRequest{PartitionId: r.group.PartitionID(), Start: interval.Start.Encode(), End: interval.End.Encode()}
	// The damaged file precedes this index.
	err = p.waitForIndex(ctx, r, 0, func(committed statemachine.Committed) error {
		request.MinIndex = committed.State().AppliedIndex()
		return nil
	})
	if err != nil {
		return patched, err
	}
	response, err := rpc.CallNode(ctx, p.router, nodeID, methodReadPatch, request)
	if err != nil {
		return patched, err
	}
	if patched, err = pb.DecodeInterval(response.Start, response.End); err != nil || patched.IsEmpty() {
		return position.Interval{Start: interval.End, End: interval.End}, err
	}
	err = p.waitForIndex(ctx, r, response.Index, func(statemachine.Committed) error {
		if term, err := r.log.Term(response.Index); err != nil || term != response.Term {
			return fmt.Errorf("the log lacks the patch's entry %d of term %d", response.Index, response.Term)
		}
		return nil
	})
	if err == nil {
		err = p.config.Engine.Patch(damage, storage.Patch{Interval: patched, Rows: response.Rows})
	}
	if err == nil {
		p.metrics.patches.Inc()
		r.group.Logger().Info("damaged block file patched", "from", nodeID, "interval", patched)
	}
	return patched, err
}

// readPatch needs no read barrier, since the applied entries of any running replica are committed.
func (p *patcher) readPatch(ctx context.Context, request *pb.PatchRequest) (*pb.PatchResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, patchTimeout)
	defer cancel()
	interval, err := pb.DecodeInterval(request.Start, request.End)
	if err != nil || interval.IsEmpty() {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the interval of the patch is empty or invalid: %v", err)
	}
	r, err := callReplica(ctx, p.executor, request.PartitionId, func(_ *loop, r *replica, done func(*replica, error)) { done(r, nil) })
	if err != nil {
		return nil, err
	}
	var view *storage.View
	response := &pb.PatchResponse{}
	err = p.waitForIndex(ctx, r, request.MinIndex, func(committed statemachine.Committed) (err error) {
		response.Index, response.Term = committed.State().AppliedIndex(), committed.State().AppliedTerm()
		view, _, err = committed.Reader().OpenView(interval)
		return err
	})
	if err != nil {
		return nil, err
	}
	defer view.Close() // It only repeats a read error.
	patch, err := view.ReadPatch(ctx)
	response.Start, response.End, response.Rows = patch.Interval.Start.Encode(), patch.Interval.End.Encode(), patch.Rows
	return response, err
}

var errNotApplied = errors.New("the replica has not applied the log index")

// waitForIndex calls use on the loop once r has applied index, and the store holds every applied entry.
// It fails if r stops.
func (p *patcher) waitForIndex(ctx context.Context, r *replica, index uint64, use func(statemachine.Committed) error) error {
	for {
		// This call outlasts ctx, so that the caller gets any view that use opens.
		_, err := callLoop(p.executor.ctx, p.executor, func(l *loop, done func(struct{}, error)) {
			r.apply.afterCommit(func(committed statemachine.Committed) {
				switch {
				case !r.isRunning():
					done(struct{}{}, l.routes.newMissingError(r.group.PartitionID()))
				case committed.State().AppliedIndex() < index:
					done(struct{}{}, errNotApplied)
				default:
					done(struct{}{}, use(committed))
				}
			})
			l.runEffects(r)
		})
		if !errors.Is(err, errNotApplied) {
			return err
		}
		if wakeup.Sleep(ctx, applyPollInterval) != nil {
			return fmt.Errorf("%w %d", err, index)
		}
	}
}
