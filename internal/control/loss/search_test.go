package loss

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const modelNodeCount = 4

var (
	modelSystem    = pb.NewDescriptor(pb.SystemPartitionID, position.All(), []uint64{1, 2, 3})
	modelPartition = pb.NewDescriptor(2, position.All(), []uint64{2, 3, 4})
)

type modelNode struct {
	// side is that of a network fault. It is 0 if no process has the node's ID: the node is stopped, or
	// runs on an empty directory.
	side int
	// hasOldDisk means that the replicas lack an acknowledged write, and so are not in service.
	hasOldDisk bool
}

// environment is the true state of the nodes, by ID.
type environment [modelNodeCount + 1]modelNode

func listEnvironments() []environment {
	environments := []environment{{}}
	for nodeID := 1; nodeID <= modelNodeCount; nodeID++ {
		for _, e := range environments {
			for _, node := range []modelNode{{1, false}, {1, true}, {2, false}, {2, true}} {
				e[nodeID] = node
				environments = append(environments, e)
			}
		}
	}
	return environments
}

// collectEvidence lets every replica in service claim to lead, as a deposed leader does.
func (e environment) collectEvidence(side int, targetID uint64) Evidence {
	evidence := Evidence{NodeID: targetID, System: modelSystem, Responses: map[uint64]Response{}}
	if modelPartition.FindMemberOnNode(targetID) != nil {
		evidence.Partitions = []*pb.Descriptor{modelPartition}
	}
	for nodeID, node := range e {
		if node.side != side || uint64(nodeID) == targetID {
			continue
		}
		var response Response
		if e[targetID].side == side {
			response.ReachedAddress = "target:7400"
		}
		if !node.hasOldDisk {
			response.LedPartitionIDs, response.ServingPartitionIDs = []uint64{1, 2}, []uint64{1, 2}
		}
		evidence.Responses[uint64(nodeID)] = response
	}
	return evidence
}

func (e environment) countVoters(descriptor *pb.Descriptor, isCounted func(nodeID uint64, node modelNode) bool) (count int) {
	for _, member := range descriptor.Members {
		if isCounted(member.NodeId, e[member.NodeId]) {
			count++
		}
	}
	return count
}

// checkLoss compares a loss that was accepted on side with the true state.
func (e environment) checkLoss(side int, targetID uint64) error {
	hasMajority := func(side int) bool {
		return side != 0 && e.countVoters(modelSystem, func(_ uint64, node modelNode) bool { return node.side == side }) >= 2
	}
	isOtherCopy := func(nodeID uint64, node modelNode) bool {
		return nodeID != targetID && node.side != 0 && !node.hasOldDisk
	}
	isEndangered := func(descriptor *pb.Descriptor) bool {
		return descriptor.FindMemberOnNode(targetID) != nil && e.countVoters(descriptor, isOtherCopy) < 2
	}
	switch {
	case hasMajority(e[targetID].side):
		return errors.New("a serving node is evicted")
	case !hasMajority(side):
		return errors.New("a minority decides")
	case isEndangered(modelSystem) || isEndangered(modelPartition):
		return errors.New("a loss leaves a write without a quorum")
	}
	return nil
}

// searchLosses requests each loss on each side of every environment, and counts the accepted ones.
func searchLosses(check func(Evidence) error) (acceptedCount int, errs []error) {
	for _, e := range listEnvironments() {
		for targetID := uint64(1); targetID <= modelNodeCount; targetID++ {
			for side := 1; side <= 2; side++ {
				if check(e.collectEvidence(side, targetID)) != nil {
					continue
				}
				acceptedCount++
				if err := e.checkLoss(side, targetID); err != nil {
					errs = append(errs, fmt.Errorf("loss of node %d among %+v: %w", targetID, e[1:], err))
				}
			}
		}
	}
	return acceptedCount, errs
}

func TestNoRequestEvictsAServingNodeOrLosesAWrite(t *testing.T) {
	acceptedCount, errs := searchLosses(Check)
	require.Empty(t, errs)
	assert.NotZero(t, acceptedCount)
}

func TestSearchFindsEachOmittedCheck(t *testing.T) {
	for expected, falsify := range map[string]func(*Evidence){
		"a minority decides": func(e *Evidence) {
			e.System = pb.NewDescriptor(pb.SystemPartitionID, position.All(), slices.Collect(maps.Keys(e.Responses)))
		},
		"a serving node is evicted": func(e *Evidence) {
			for nodeID, response := range e.Responses {
				response.ReachedAddress = ""
				e.Responses[nodeID] = response
			}
		},
		"leaves a write without a quorum": func(e *Evidence) { e.Partitions = nil },
	} {
		_, errs := searchLosses(func(e Evidence) error {
			falsify(&e)
			return Check(e)
		})
		assert.ErrorContains(t, errors.Join(errs...), expected)
	}
}
