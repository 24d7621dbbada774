package recovery

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// probeTimeout covers a node's own calls to suspended nodes.
	probeTimeout = 3 * callTimeout
	// After maxProbeGap without a probe, the last one no longer shows that a node is silent.
	maxProbeGap = 3 * automaticRetryDelay
)

// silenceTable holds since when this node has missed each other node. It is safe for concurrent use.
type silenceTable struct {
	mutex sync.Mutex
	// awaitTimes has the nodes that replicas wait for, and silenceTimes those that the probe at probeTime has not reached.
	awaitTimes, silenceTimes map[uint64]time.Time
	probeTime                time.Time
}

// selectStartTimes returns the time of each of nodeIDs in known, or else the present.
func selectStartTimes(known map[uint64]time.Time, nodeIDs []uint64) map[uint64]time.Time {
	selected, now := map[uint64]time.Time{}, time.Now()
	for _, nodeID := range nodeIDs {
		startTime, isKnown := known[nodeID]
		if !isKnown {
			startTime = now
		}
		selected[nodeID] = startTime
	}
	return selected
}

// recordAwaitedNodes returns the longest time for which one of nodeIDs has been awaited.
func (t *silenceTable) recordAwaitedNodes(nodeIDs []uint64) (longest time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.awaitTimes = selectStartTimes(t.awaitTimes, nodeIDs)
	for _, startTime := range t.awaitTimes {
		longest = max(longest, time.Since(startTime))
	}
	return longest
}

// recordSilentNodes returns ProbeResponse.SilenceDurations. A wait counts only without a recent probe, since an awaited node can be running.
func (t *silenceTable) recordSilentNodes(nodeIDs []uint64) map[uint64]int64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.probeTime) > maxProbeGap {
		t.silenceTimes = t.awaitTimes
	}
	t.silenceTimes, t.probeTime = selectStartTimes(t.silenceTimes, nodeIDs), time.Now()
	durations := map[uint64]int64{}
	for nodeID, startTime := range t.silenceTimes {
		durations[nodeID] = int64(time.Since(startTime))
	}
	return durations
}

func (p *participant) handleProbe(ctx context.Context, request *pb.ProbeRequest) (*pb.ProbeResponse, error) {
	if err := p.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	silentIDs := p.Member.ListUnreachableNodes(ctx, request.NodeIds)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return &pb.ProbeResponse{SilenceDurations: p.silences.recordSilentNodes(silentIDs)}, nil
}

// probeNodes returns those of nodeIDs that no present node reaches, each with its longest reported silence.
func (s *survey) probeNodes(ctx context.Context, nodeIDs []uint64) (map[uint64]time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	presentIDs, request := slices.Sorted(maps.Keys(s.answers)), &pb.ProbeRequest{ClusterId: s.request.ClusterId, NodeIds: nodeIDs}
	responses, errs := rpc.CallEach(presentIDs, func(nodeID uint64) (*pb.ProbeResponse, error) {
		return callWithRetry(ctx, s.pool, wire.MethodProbeNodes, s.answers[nodeID].target, request)
	})
	if index := slices.IndexFunc(errs, func(err error) bool { return err != nil }); index >= 0 {
		return nil, newRefusal("node %d, which must run release 0.5.0 or later, has not probed the absent nodes: %v", presentIDs[index], errs[index])
	}
	silences := map[uint64]time.Duration{}
	for _, nodeID := range nodeIDs {
		for _, response := range responses {
			duration, isSilent := response.SilenceDurations[nodeID]
			if !isSilent {
				delete(silences, nodeID)
				break
			}
			silences[nodeID] = max(silences[nodeID], time.Duration(duration))
		}
	}
	return silences, nil
}

// checkSilence returns an error unless no present node reaches any of absentIDs, and each of those has been silent for minDuration.
func (s *survey) checkSilence(ctx context.Context, absentIDs []uint64, minDuration time.Duration) error {
	silences, err := s.probeNodes(ctx, absentIDs)
	if err != nil {
		return err
	}
	for _, nodeID := range absentIDs {
		if _, isSilent := silences[nodeID]; !isSilent {
			// This probe ends the silence of the reached nodes on every present node. The attempt fails in any case.
			_, _ = s.probeNodes(ctx, slices.Sorted(maps.Keys(silences)))
			return newRefusal("node %d is running, and a present node reaches it; repair the network", nodeID)
		}
	}
	for _, nodeID := range absentIDs {
		if silences[nodeID] < minDuration {
			return newRefusal("node %d has been silent for only %s of %s", nodeID, silences[nodeID].Round(time.Second), minDuration)
		}
	}
	return nil
}
