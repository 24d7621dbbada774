package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/pins"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

const (
	// defaultMaxPinCount applies without Config.MaxReplicaCount.
	defaultMaxPinCount = 1 << 16
	pinPollInterval    = 20 * time.Millisecond
)

func (s *service) registerCutMethods(server *wire.Server) {
	wire.MethodRunCutStep.Handle(server, s.runCutStep)
	wire.MethodGetTime.Handle(server, func(context.Context, *pb.Empty) (*pb.NodeTime, error) {
		reply := &pb.NodeTime{UnixNs: s.config.Hooks.Now().UnixNano()}
		if clock, isKnown := s.config.Cluster.GetClock().Get(); isKnown {
			reply.ClusterUnixNs = clock.Now().UnixNano()
		}
		return reply, nil
	})
	wire.MethodListPins.Handle(server, func(_ context.Context, request *pb.PinRequest) (*pb.PinList, error) {
		return &pb.PinList{Intervals: pb.EncodeSet(s.pins.ListServed(request.CutId))}, nil
	})
}

func (s *service) runCutStep(ctx context.Context, step *pb.CutStep) (*pb.CutStepResult, error) {
	s.config.Hooks.Reach(testhook.BeforeCutStep)
	if step.Leases != nil {
		s.pins.SetLeases(step.Leases)
	}
	switch step.Kind {
	case pb.CutStep_KIND_SET_LEASES:
		return &pb.CutStepResult{PinnedPauseIds: s.pins.ListPauseIDs()}, nil
	case pb.CutStep_KIND_PREPARE:
		return s.prepareCut(ctx, step)
	case pb.CutStep_KIND_LIST_PINS:
		return s.waitForPins(ctx, step)
	case pb.CutStep_KIND_PAUSE:
		s.config.Hooks.Reach(testhook.BeforeCutPause)
		paused := pb.DecodeSet(step.Intervals)
		return callLoop(ctx, s.executor, func(l *loop, done func(*pb.CutStepResult, error)) {
			l.startPause(step, paused)
			done(&pb.CutStepResult{}, nil)
		})
	case pb.CutStep_KIND_RESUME, pb.CutStep_KIND_ABORT:
		s.config.Hooks.Reach(testhook.BeforeCutResume)
		return s.finishPause(ctx, step)
	}
	return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the step of a cut has the unknown kind %d", step.Kind)
}

// finishPause encodes its result outside the loop, which has yet to propose the writes that have waited.
func (s *service) finishPause(ctx context.Context, step *pb.CutStep) (*pb.CutStepResult, error) {
	var logged []position.Interval
	duration, err := callLoop(ctx, s.executor, func(l *loop, done func(time.Duration, error)) {
		var duration time.Duration
		logged, duration = l.endPause(step.PauseId, step.Kind == pb.CutStep_KIND_RESUME)
		l.cutHold.end()
		done(duration, nil)
	})
	if err != nil {
		return nil, err
	}
	return &pb.CutStepResult{Intervals: pb.EncodeSet(position.NewSet(logged...)), PauseUs: duration.Microseconds()}, nil
}

// prepareCut answers from the loop, so that the controller learns whether a pause would be answered promptly.
func (s *service) prepareCut(ctx context.Context, step *pb.CutStep) (*pb.CutStepResult, error) {
	requested := pb.DecodeSet(step.Intervals)
	var running, led []position.Interval
	var replicaCount int
	result, err := callLoop(ctx, s.executor, func(l *loop, done func(*pb.CutStepResult, error)) {
		for r := range l.listDataReplicas(requested) {
			running = append(running, r.group.Span().Interval)
			if r.group.CanLogCut() {
				led = append(led, r.group.Span().Interval)
			}
		}
		replicaCount = len(slices.Collect(l.listDataReplicas(position.NewSet(position.All()))))
		delay := l.pause.budget.getDelay(time.Now(), step.IsShared)
		if len(running) > 0 && delay == 0 {
			l.cutHold.start(time.Duration(l.config.Hooks.GetSize(testhook.CutHoldMs, maxCutHold.Milliseconds())) * time.Millisecond)
		}
		done(&pb.CutStepResult{PauseDelayMs: delay.Milliseconds()}, nil)
	})
	if err != nil {
		return nil, err
	}
	result.Intervals, result.ReplicaCount = pb.EncodeSet(position.NewSet(led...)), uint32(len(running))
	if result.ShortRefusal, result.LongRefusal = s.checkRoomForPins(step, len(running), replicaCount); result.LongRefusal != "" {
		result.RefusedIntervals = pb.EncodeSet(position.NewSet(running...))
	}
	return result, nil
}

// waitForPins answers once the running replicas have their pins, so that the controller usually asks only once.
func (s *service) waitForPins(ctx context.Context, step *pb.CutStep) (*pb.CutStepResult, error) {
	requested := pb.DecodeSet(step.Intervals)
	expectedCount, err := callLoop(ctx, s.executor, func(l *loop, done func(int, error)) {
		done(len(slices.Collect(l.listDataReplicas(requested))), nil)
	})
	ctx, cancel := context.WithTimeout(ctx, time.Duration(step.PinTimeoutMs)*time.Millisecond)
	defer cancel()
	for s.pins.CountPins(step.PauseId) < expectedCount {
		if wakeup.Sleep(ctx, pinPollInterval) != nil {
			break
		}
	}
	return &pb.CutStepResult{Intervals: pb.EncodeSet(s.pins.ListPinned(step.PauseId))}, err
}

// checkRoomForPins returns why the node cannot keep pinCount more pins for a short time, and for a long one.
func (s *service) checkRoomForPins(step *pb.CutStep, pinCount, replicaCount int) (shortRefusal, longRefusal string) {
	if !s.pins.HasRoom(pinCount, step.IsShared, replicaCount) {
		refusal := fmt.Sprintf("node %d has no memory for %d more pins", s.config.NodeID, pinCount)
		return refusal, refusal
	}
	totalBytes, freeBytes := s.config.Disk.GetSpace() // It counts what pins hold as free.
	if totalBytes == 0 {
		return "", ""
	}
	// Under writes, each long pause comes to hold its own copy of the tables, and of the blocks in its range.
	shares := map[uint64]float64{}
	for _, cut := range step.Leases.GetCuts() {
		// A cut that was made and has no pin here, as after a restart, will hold nothing.
		if isAttempted := cut.TimeMs == 0; !cut.IsShort && (isAttempted || s.pins.CountPins(cut.PauseId) > 0) {
			shares[cut.PauseId] = max(shares[cut.PauseId], cut.ComputeUnreleased().Fraction())
		}
	}
	usage, neededBytes := s.config.Engine.GetPinUsage(), limits.ComputePinReserve(limits.ComputeDiskReserve(totalBytes))
	for _, share := range shares {
		neededBytes += uint64(usage.TableBytes) + uint64(share*float64(usage.BlockBytes))
	}
	if freeBytes >= neededBytes {
		return "", ""
	}
	return "", fmt.Sprintf("node %d has %s free, and needs %s for its reserve and %d more copies of its store",
		s.config.NodeID, humanize.IBytes(freeBytes), humanize.IBytes(neededBytes), len(shares))
}

// pinIfCut runs on the worker that has just applied entries. Without the pin, the cut has other replicas or fails.
func (s *shared) pinIfCut(applier *statemachine.Applier, entries []statemachine.Entry) {
	if pauseID := entries[len(entries)-1].Command.GetCutPauseId(); pauseID != 0 {
		if err := s.pins.Add(pauseID, applier); err != nil {
			s.config.Logger.Debug("a replica was not pinned", "error", err)
		}
	}
}

// OpenCutReader returns the reader for a page of a cut that starts at from.
func (n *Node) OpenCutReader(cutID uint64, from position.Position) (*pins.Reader, error) {
	return n.pins.OpenReader(cutID, from, func(recordCount int) { n.countCutPage(from, recordCount) }, func(err error) {
		n.metrics.damagedPins.Inc()
		n.config.Logger.Warn("closed a pin that is unreadable", "cut", pb.FormatCutID(cutID), "error", err)
	})
}

// DescribeCuts returns the cuts that the node knows of, and the disk space that only their pins hold.
func (n *Node) DescribeCuts() (leases *pb.CutLeases, pinnedBytes uint64) {
	return n.pins.DescribeLeases(), uint64(n.config.Engine.GetPinnedBytes())
}
