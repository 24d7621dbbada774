package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const dialTimeout = 3 * time.Second

// ErrRead marks a transfer that failed in the sender's own store.
var ErrRead = errors.New("read a snapshot")

// Sender sends snapshots. It is thread-safe.
type Sender struct {
	Dialer      *wire.Dialer
	FindAddress func(nodeID uint64) (string, bool)
	IsPeerAlive PeerCheck
	Scheduler   *admission.Scheduler
	SentBytes   prometheus.Counter
	Hooks       *testhook.Hooks
}

// Send returns once the node has installed snapshot, or has reported that its replica isCurrent.
// buildTrailer is called after the records have been sent.
func (s *Sender) Send(ctx context.Context, nodeID uint64, snapshot statemachine.Snapshot,
	buildTrailer func() (*pb.SnapshotTrailer, error)) (isCurrent bool, err error) {
	conn, err := s.dialNode(ctx, nodeID)
	if err != nil {
		return false, err
	}
	conn.MarkBulk()
	stream := openStream(ctx, conn, s.IsPeerAlive)
	defer func() {
		stream.close()
		if err != nil && stream.hasTimedOut.Load() {
			err = fmt.Errorf("%w: %w", group.ErrSnapshotStalled, err)
		}
	}()
	if err := writeHeader(stream, snapshot); err != nil {
		return false, err
	}
	reply, err := readReply(stream)
	if reply.GetIsCurrent() || err != nil {
		return reply.GetIsCurrent(), err
	}
	s.Hooks.Reach(testhook.SnapshotAfterView)
	writer := &recordWriter{sentBytes: s.SentBytes, writer: s.Scheduler.NewFlow(conn.GetSendQueue()).NewWriter(ctx, admission.ClassRepair, stream)}
	if err := writeRecords(ctx, writer, snapshot, reply); err != nil {
		if writer.err == nil && ctx.Err() == nil {
			return false, fmt.Errorf("%w: %w", ErrRead, err)
		}
		return false, err
	}
	trailer, err := buildTrailer()
	if err != nil {
		return false, err
	}
	if err := stream.writeMessage(trailer); err != nil {
		return false, err
	}
	reply, err = readReply(stream)
	return reply.GetIsCurrent(), err
}

// writeRecords omits what reply offers, if that pays.
func writeRecords(ctx context.Context, writer io.Writer, snapshot statemachine.Snapshot, reply *pb.SnapshotReply) error {
	// After a read error, a whole snapshot at least sends the segments before the damage.
	if sinceVersion := reply.BaseNextVersion; sinceVersion != 0 {
		if isSmall, _ := snapshot.View.ShouldSendIncrement(ctx, sinceVersion); isSmall {
			return snapshot.View.WriteIncrementalSnapshot(ctx, writer, sinceVersion)
		}
	}
	offered := reply.Prefix
	end, err := position.Decode(offered.GetEnd())
	prefix := storage.StagedPrefix{End: end, Origin: storage.SnapshotOrigin{BranchID: offered.GetBranchId(), NextVersion: offered.GetNextVersion()}}
	if offered != nil && err == nil && snapshot.CanResume(prefix) {
		return snapshot.View.ResumeSnapshot(ctx, writer, prefix)
	}
	return snapshot.View.WriteSnapshot(ctx, writer)
}

func (s *Sender) dialNode(ctx context.Context, nodeID uint64) (*wire.Conn, error) {
	address, ok := s.FindAddress(nodeID)
	if !ok {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "node %d has no known address", nodeID)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return s.Dialer.Dial(ctx, wire.Target{Address: address, NodeID: nodeID}, pb.Channel_CHANNEL_SNAPSHOT)
}

// readReply returns the next reply, or its error.
func readReply(stream *stream) (*pb.SnapshotReply, error) {
	reply := &pb.SnapshotReply{}
	if err := stream.readMessage(reply); err != nil {
		return nil, err
	}
	if reply.NeedsOtherSender {
		return nil, ErrNeedsOtherSender
	}
	if reply.Error != nil {
		return nil, reply.Error
	}
	return reply, nil
}

// recordWriter counts the bytes of its writer, and keeps its last error.
type recordWriter struct {
	writer    io.Writer
	sentBytes prometheus.Counter
	err       error
}

func (w *recordWriter) Write(p []byte) (count int, err error) {
	count, w.err = w.writer.Write(p)
	w.sentBytes.Add(float64(count))
	return count, w.err
}
