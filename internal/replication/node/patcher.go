package node

import (
	"cmp"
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
	// patchTimeout covers the transfer of one patch, and the waits of both replicas for the other's writes.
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
	err := p.waitForWrites(ctx, r, 0, func(state *statemachine.State) (err error) {
		view, err = p.config.Engine.OpenView(state.Span())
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
	for _, nodeID := range listPatchSources(queryLoop(p.executor, func(*loop) *pb.Descriptor { return r.group.Descriptor() })) {
		if nodeID == p.config.NodeID {
			continue
		}
		if found, err = p.patchFromPeer(r, nodeID, found); err != nil && ctx.Err() == nil {
			r.group.Logger().Warn("patching a damaged block file failed", "from", nodeID, "error", err)
		}
	}
	return true
}

// listPatchSources returns the nodes of the members, and then those that may retain the replicas which a recovery has replaced.
func listPatchSources(descriptor *pb.Descriptor) (nodeIDs []uint64) {
	for _, member := range descriptor.GetMembers() {
		nodeIDs = append(nodeIDs, member.NodeId)
	}
	if len(descriptor.ListVoters()) >= pb.ReplicationFactor {
		return nodeIDs
	}
	for _, nodeID := range descriptor.GetLastRecovery().GetHolderNodeIds() {
		if !slices.Contains(nodeIDs, nodeID) {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs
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
	err = p.waitForWrites(ctx, r, 0, func(state *statemachine.State) error {
		request.MinWriteCount = state.CountWritesInFile(damage)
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
	err = p.waitForWrites(ctx, r, response.WriteCount, func(state *statemachine.State) error {
		err := state.CheckWritePrefix(response.WriteCount, response.LastWriteHashes)
		if err == nil && r.isRunning() { // The patch has the wrong records of its sender too, so the two are one vote.
			r.apply.applier.MarkCopy(nodeID)
		}
		return err
	})
	if err == nil { // This commits the mark before the patch.
		err = p.waitForWrites(ctx, r, 0, func(*statemachine.State) error { return nil })
	}
	if err == nil {
		err = p.config.Engine.Patch(damage, storage.Patch{Interval: patched, Rows: response.Rows})
	}
	if err == nil {
		p.metrics.patches.Inc()
		r.group.Logger().Info("damaged block file patched", "from", nodeID, "interval", patched)
	}
	return patched, err
}

// readPatch needs no read barrier, since the applied entries of any replica are committed.
func (p *patcher) readPatch(ctx context.Context, request *pb.PatchRequest) (*pb.PatchResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, patchTimeout)
	defer cancel()
	interval, err := pb.DecodeInterval(request.Start, request.End)
	if err != nil || interval.IsEmpty() {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the interval of the patch is empty or invalid: %v", err)
	}
	response := &pb.PatchResponse{}
	view, err := p.openPatchView(ctx, request, interval, response)
	if err != nil {
		return nil, err
	}
	defer view.Close() // It only repeats a read error.
	patch, err := view.ReadPatch(ctx)
	response.Start, response.End, response.Rows = patch.Interval.Start.Encode(), patch.Interval.End.Encode(), patch.Rows
	return response, err
}

// openPatchView describes the view's writes in response. It finds data by position, since this node may have missed the split that made the partition.
func (p *patcher) openPatchView(ctx context.Context, request *pb.PatchRequest, interval position.Interval, response *pb.PatchResponse) (view *storage.View, err error) {
	r := queryLoop(p.executor, func(l *loop) *replica {
		start := storage.Span{Keyspace: storage.KeyspaceData, Interval: position.Interval{Start: interval.Start, End: interval.Start.Successor()}}
		if own := l.replicas.find(request.PartitionId); own != nil || request.PartitionId == pb.SystemPartitionID {
			return own
		}
		return l.replicas.findOverlap(request.PartitionId, start)
	})
	if r == nil {
		return p.openRetainedView(request, interval, response)
	}
	err = p.waitForWrites(ctx, r, request.MinWriteCount, func(state *statemachine.State) (err error) {
		span := state.Span()
		if !span.Interval.Contains(interval.Start) {
			return statemachine.ErrNotOwner
		}
		span.Interval = span.Interval.Intersect(interval)
		response.WriteCount, response.LastWriteHashes = state.CountWrites(), state.HashLastWrites()
		if len(response.LastWriteHashes) == 0 && state.Descriptor().PartitionId != request.PartitionId {
			return statemachine.ErrNotOwner // Nothing would show that the two histories are one.
		}
		view, err = p.config.Engine.OpenView(span)
		return err
	})
	return view, err
}

func (p *patcher) openRetainedView(request *pb.PatchRequest, interval position.Interval, response *pb.PatchResponse) (view *storage.View, err error) {
	err = p.routes.newMissingError(request.PartitionId)
	if request.PartitionId == pb.SystemPartitionID {
		return nil, err
	}
	p.retained.useSpan(interval.Start, func(span *pb.RetainedSpan) {
		response.WriteCount, response.LastWriteHashes = span.State.GetApplied().GetEvictedCount(), span.LastWriteHashes
		if len(span.LastWriteHashes) > 0 && response.WriteCount >= request.MinWriteCount {
			view, err = p.config.Engine.OpenView(storage.Span{Keyspace: storage.KeyspaceData, Interval: span.Interval().Intersect(interval)})
		}
	})
	return view, err
}

var (
	errNotApplied = errors.New("the running replica has not applied that many writes")
	errNotLoaded  = errors.New("the stored state of the corrupt replica is not loaded")
)

// waitForWrites calls use on the loop, with the state whose records the store holds, once that has writeCount writes.
// It fails unless r is running or corrupt.
func (p *patcher) waitForWrites(ctx context.Context, r *replica, writeCount uint64, use func(*statemachine.State) error) error {
	var loaded storedReplica
	for {
		// This call outlasts ctx, so that the caller gets any view that use opens.
		_, err := callLoop(p.executor.ctx, p.executor, func(l *loop, done func(struct{}, error)) {
			r.apply.afterCommit(func(committed statemachine.Committed) {
				state := committed.State()
				if r.state == stateCorrupt {
					r.damage.storedState = cmp.Or(r.damage.storedState, loaded.state)
					state = r.damage.storedState
				}
				switch {
				case !r.isPatchable():
					done(struct{}{}, l.routes.newMissingError(r.group.PartitionID()))
				case state == nil:
					done(struct{}{}, errNotLoaded)
				case state.CountWrites() >= writeCount:
					done(struct{}{}, use(state))
				case r.isRunning():
					done(struct{}{}, errNotApplied)
				default:
					done(struct{}{}, r.group.NewError(pb.Code_CODE_UNAVAILABLE, "the replica has stopped after %d writes of %d", state.CountWrites(), writeCount))
				}
			})
			l.runEffects(r)
		})
		switch {
		case errors.Is(err, errNotLoaded):
			if loaded, err = loadStoredReplica(p.config.Engine, r.group.PartitionID()); err != nil {
				return err
			}
		case !errors.Is(err, errNotApplied):
			return err
		case wakeup.Sleep(ctx, applyPollInterval) != nil:
			return fmt.Errorf("%w: %d", err, writeCount)
		}
	}
}
