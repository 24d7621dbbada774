package dashboard

import (
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/position"
)

const (
	maxEventCount = 100
	// maxEventsPerKind applies to one report, so that the elections after a failure do not evict every other event.
	maxEventsPerKind = 5
)

type eventKind string

const (
	kindRecovery eventKind = "recovery"
	kindSplit    eventKind = "split"
	kindMove     eventKind = "move"
	kindElection eventKind = "election"
)

// event is a difference between the reports at the times After and Before.
type event struct {
	After  time.Time `json:"after"`
	Before time.Time `json:"before"`
	Kind   eventKind `json:"kind"`
	// PartitionID is 0 in the event that counts those over maxEventsPerKind.
	PartitionID uint64 `json:"partition_id"`
	Message     string `json:"message"`
}

// change holds one partition in two successive reports. old is zero after a split or a recovery, which give new IDs.
type change struct{ old, current admin.Partition }

// listEvents returns the differences between two successive reports, and then the events of previous.
func listEvents(previous, next *report) []event {
	events := []event{}
	if len(previous.Partitions) == 0 {
		return events
	}
	changesByKind := findChanges(previous.Status.Partitions, next.Status.Partitions, findRebuiltPositions(previous.Status.Recoveries, next.Status.Recoveries))
	for _, kind := range []eventKind{kindRecovery, kindSplit, kindMove, kindElection} {
		changes := changesByKind[kind]
		for _, c := range changes[:min(len(changes), maxEventsPerKind)] {
			events = append(events, event{previous.Time, next.Time, kind, c.current.ID, describeChange(kind, c, previous.Status.Partitions)})
		}
		if omittedCount := len(changes) - maxEventsPerKind; omittedCount > 0 {
			events = append(events, event{previous.Time, next.Time, kind, 0, fmt.Sprintf("and %d more", omittedCount)})
		}
	}
	events = append(events, previous.Events...)
	return events[:min(len(events), maxEventCount)]
}

func findChanges(oldPartitions, newPartitions []admin.Partition, rebuilt *position.Set) map[eventKind][]change {
	oldByID, newByID, changes := indexByID(oldPartitions), indexByID(newPartitions), map[eventKind][]change{}
	for _, current := range newPartitions {
		if current.Epoch < newByID[current.ID].Epoch {
			continue
		}
		old := oldByID[current.ID]
		if old == nil {
			kind := kindSplit
			if rebuilt.Contains(current.Start) {
				kind = kindRecovery
			}
			changes[kind] = append(changes[kind], change{current: current})
			continue
		}
		if !slices.Equal(old.Replicas, current.Replicas) {
			changes[kindMove] = append(changes[kindMove], change{*old, current})
		}
		if old.Leader != current.Leader {
			changes[kindElection] = append(changes[kindElection], change{*old, current})
		}
	}
	return changes
}

// indexByID keeps the highest epoch of each ID, since a status can also hold a descriptor from before a split.
func indexByID(partitions []admin.Partition) map[uint64]*admin.Partition {
	byID := make(map[uint64]*admin.Partition, len(partitions))
	for i, p := range partitions {
		if known := byID[p.ID]; known == nil || known.Epoch < p.Epoch {
			byID[p.ID] = &partitions[i]
		}
	}
	return byID
}

func describeChange(kind eventKind, c change, oldPartitions []admin.Partition) string {
	switch kind {
	case kindRecovery:
		return "rebuilt by a recovery"
	case kindMove:
		return describeMove(c.old.Replicas, c.current.Replicas)
	case kindElection:
		return describeElection(c.old.Leader, c.current.Leader)
	}
	if parent, isFound := findPartition(oldPartitions, c.current.Start); isFound {
		return fmt.Sprintf("split from partition %d", parent.ID)
	}
	return "split from an unknown partition"
}

func describeMove(oldNodeIDs, newNodeIDs []uint64) string {
	removedIDs, addedIDs := subtractIDs(oldNodeIDs, newNodeIDs), subtractIDs(newNodeIDs, oldNodeIDs)
	switch {
	case len(removedIDs) == 0:
		return "replica added on " + health.FormatNodeIDs(addedIDs)
	case len(addedIDs) == 0:
		return "replica removed from " + health.FormatNodeIDs(removedIDs)
	}
	return fmt.Sprintf("moved from %s to %s", health.FormatNodeIDs(removedIDs), health.FormatNodeIDs(addedIDs))
}

func subtractIDs(ids, excludedIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(excludedIDs, id) })
}

func describeElection(oldLeader, newLeader uint64) string {
	switch {
	case oldLeader == 0:
		return fmt.Sprintf("node %d is the leader", newLeader)
	case newLeader == 0:
		return fmt.Sprintf("no leader answers; it was node %d", oldLeader)
	}
	return fmt.Sprintf("leader changed from node %d to node %d", oldLeader, newLeader)
}
