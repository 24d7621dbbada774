package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/storage"
)

// A snapshot is a replica's applied state. That is committed, so any replica may send it and the
// recipient installs it without Raft's involvement. A partition whose only intact replica cannot
// win an election alone can therefore still repair the others.

const (
	// maxSnapshotTransfers bounds the snapshots that a node sends at once, and those it receives.
	maxSnapshotTransfers = 4
	snapshotRetryTicks   = 3
	// snapshotIdleTimeout ends a transfer whose other side has stopped reading or writing.
	snapshotIdleTimeout = time.Minute
	// A voter that is missing in the first splitGraceTicks of a group is about to apply the split.
	splitGraceTicks = ticksPerSecond
)

type snapshotSet struct {
	sendCount int
	// incoming holds, by partition, the descriptor whose span a transfer has reserved.
	incoming map[uint64]*pb.Descriptor
}

func (g *group) handleMissingReplica(replicaID uint64) {
	member := g.state.Descriptor().FindMember(replicaID)
	switch {
	case member == nil:
	case replicaID == g.leaderID:
		g.forgetLeader()
	case g.leaderID != raft.None && !g.isLeader():
	default:
		g.raft.ReportUnreachable(replicaID)
		g.election.hasActivity = true
		if member.Role == pb.Role_ROLE_LEARNER || g.node.tick-g.startTick >= splitGraceTicks {
			g.sendSnapshot(member)
		}
	}
}

// sendSnapshot starts a transfer to recipient, unless one is running, is not due or has no slot.
func (g *group) sendSnapshot(recipient *pb.Member) {
	n, recipientLink := g.node, g.links[recipient.ReplicaId]
	isBeingRemoved := recipient.Role == pb.Role_ROLE_LEARNER && recipient.ReplicaId == g.state.Descriptor().Move.GetRemovedReplicaId()
	if isBeingRemoved || recipientLink.isSendingSnapshot || n.tick < recipientLink.snapshotRetryTick {
		return
	}
	if n.snapshots.sendCount >= maxSnapshotTransfers {
		g.change.progressTick = n.tick
		return
	}
	// Only the loop changes the group, so the view and the state belong to one log index.
	g.commitPendingBatch()
	view, err := n.config.Engine.OpenView(g.state.Span())
	if err != nil {
		panic(fatalError{fmt.Errorf("open a view of partition %d: %w", g.partitionID, err)})
	}
	state := g.state.Export()
	recipientLink.isSendingSnapshot = true
	n.snapshots.sendCount++
	n.goroutines.Go(func() {
		err := errors.Join(g.transferSnapshot(recipient, state, view), view.Close())
		n.post(func() {
			n.snapshots.sendCount--
			recipientLink.isSendingSnapshot, recipientLink.snapshotRetryTick = false, n.tick+snapshotRetryTicks
			if !g.isStopped {
				g.finishSnapshot(recipient, state.Applied.Index, err)
			}
		})
	})
}

func (g *group) finishSnapshot(recipient *pb.Member, index uint64, err error) {
	if err == nil {
		g.node.metrics.snapshotsSent.Inc()
	} else if errors.Is(err, errReplicaIsCurrent) {
		err = nil
	}
	if err == nil || pb.HasCode(err, pb.Code_CODE_OVERLOADED) {
		g.change.progressTick = g.node.tick
	}
	if err != nil {
		g.logger.Debug("snapshot not sent", "node", recipient.NodeId, "error", err)
		g.change.isLearnerFull = pb.HasCode(err, pb.Code_CODE_DISK_FULL)
		for _, route := range pb.ToError(err).Routes {
			g.node.observeRoute(route)
		}
		return
	}
	if g.isLeader() {
		// The recipient durably holds the committed log up to index, which is true in any term.
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(recipient.ReplicaId), To: new(g.replicaID), Term: new(g.term), Index: &index})
		g.election.needsHeartbeat = true
		g.advanceMove()
	}
}

// transferSnapshot runs outside the loop.
func (g *group) transferSnapshot(recipient *pb.Member, state *pb.ReplicaState, view *storage.View) error {
	n := g.node
	target, err := n.findTarget(recipient.NodeId)
	if err != nil {
		return err
	}
	dialContext, cancel := context.WithTimeout(n.ctx, suspicionTicks*tickInterval*2)
	defer cancel()
	conn, err := n.config.Dialer.Dial(dialContext, target, pb.Channel_CHANNEL_SNAPSHOT)
	if err != nil {
		return err
	}
	stream := n.newSnapshotStream(conn)
	defer stream.close()
	if err := stream.exchange(&pb.SnapshotHeader{State: state}); err != nil {
		return err
	}
	n.config.Hooks.Reach(testhook.SnapshotAfterView)
	if err := view.WriteSnapshot(n.ctx, stream); err != nil {
		if stream.writeError == nil && n.ctx.Err() == nil {
			n.post(func() { g.markDamaged(err) })
		}
		return err
	}
	trailer := &pb.SnapshotTrailer{}
	if recipient.Role == pb.Role_ROLE_LEARNER {
		if trailer.LearnerBarrierIndex, err = g.confirmLearner(recipient.ReplicaId); err != nil {
			return err
		}
	}
	return stream.exchange(trailer)
}

// confirmLearner returns the index of a read barrier after which replicaID is still the learner
// that a move adds, or 0 if it is not. It lets a repair finish while a voter is down.
func (g *group) confirmLearner(replicaID uint64) (uint64, error) {
	return callGroup(g.node.ctx, g.node, g.partitionID, func(g *group, done func(uint64, error)) {
		g.queueBarrier(func(_ *Reader, err error) {
			descriptor := g.state.Descriptor()
			if err != nil || descriptor.Move.GetAddedReplicaId() != replicaID || descriptor.FindMember(replicaID).GetRole() != pb.Role_ROLE_LEARNER {
				done(0, err)
				return
			}
			done(g.state.AppliedIndex(), nil)
		})
	})
}

// snapshotStream is a connection whose deadline follows its progress.
type snapshotStream struct {
	conn       *wire.Conn
	scheduler  *admission.Scheduler
	stopClose  func() bool
	writeError error
}

func (n *Node) newSnapshotStream(conn *wire.Conn) *snapshotStream {
	return &snapshotStream{conn: conn, scheduler: n.config.Scheduler, stopClose: context.AfterFunc(n.ctx, func() { _ = conn.Close() })}
}

func (s *snapshotStream) close() {
	s.stopClose()
	_ = s.conn.Close()
}

// extendDeadline returns the connection. An error from a closed one shows in the next operation.
func (s *snapshotStream) extendDeadline() *wire.Conn {
	_ = s.conn.SetDeadline(time.Now().Add(snapshotIdleTimeout))
	return s.conn
}

func (s *snapshotStream) Read(p []byte) (int, error) { return s.extendDeadline().Read(p) }

func (s *snapshotStream) Write(p []byte) (count int, err error) {
	count, s.writeError = s.extendDeadline().Write(p)
	s.scheduler.ObserveQueueingDelay(s.conn.MeasureQueueingDelay())
	return count, s.writeError
}

// exchange sends message, and returns the error in the reply.
func (s *snapshotStream) exchange(message proto.Message) error {
	var reply pb.SnapshotReply
	if err := s.extendDeadline().WriteMessage(message); err != nil {
		return err
	}
	if err := s.extendDeadline().ReadMessage(&reply); err != nil {
		return err
	}
	if reply.Error != nil {
		return reply.Error
	}
	if reply.IsCurrent {
		return errReplicaIsCurrent
	}
	return nil
}
