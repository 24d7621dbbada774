package dashboard

import (
	"cmp"
	"time"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/position"
)

// report is the content of /status.json. It is immutable.
type report struct {
	*admin.Status
	// Time is the end of the status collection.
	Time       time.Time   `json:"time"`
	Partitions []partition `json:"partitions"`
	// DataSize is from the latest report in which every partition had a size, or nil.
	DataSize *dataSize `json:"data_size"`
	// WriteLatencyTargetMs is 0 if the setting is.
	WriteLatencyTargetMs float64 `json:"write_latency_target_ms"`
	// EventsStartTime is that of the node's first report.
	EventsStartTime time.Time `json:"events_start_time"`
	// Events and Recoveries hold the newest first.
	Events     []event    `json:"events"`
	Recoveries []recovery `json:"recoveries"`
}

// partition omits the bounds, which can contain keys.
type partition struct {
	ID uint64 `json:"id"`
	// Start is the share of the hash space that precedes the partition.
	Start             float64     `json:"start"`
	Leader            uint64      `json:"leader"`
	Replicas          []uint64    `json:"replicas"`
	Size              uint64      `json:"size"`
	IsSizePending     bool        `json:"size_pending,omitempty"`
	Move              *admin.Move `json:"move,omitempty"`
	IsUnderReplicated bool        `json:"under_replicated,omitempty"`
}

type dataSize struct {
	Bytes uint64    `json:"bytes"`
	Time  time.Time `json:"time"`
}

// buildReport returns the successor of previous.
func buildReport(previous *report, status *admin.Status) *report {
	next := &report{Status: status, Time: time.Now(), Partitions: make([]partition, len(status.Partitions)), DataSize: previous.DataSize}
	next.WriteLatencyTargetMs, next.EventsStartTime = 1000*status.WriteLatencyTarget.Seconds(), cmp.Or(previous.EventsStartTime, next.Time)
	for i, p := range status.Partitions {
		next.Partitions[i] = partition{p.ID, position.Interval{End: p.Start}.Fraction(), p.Leader, p.Replicas, p.Size, p.IsSizePending, p.Move, p.IsUnderReplicated}
	}
	if size, isComplete := sumSizes(status.Partitions); isComplete {
		next.DataSize = &dataSize{size, next.Time}
	}
	next.Events, next.Recoveries = listEvents(previous, next), summarizeRecoveries(status.Recoveries, next.Time)
	return next
}

// sumSizes reports false unless each partition has a leader that has estimated its size.
func sumSizes(partitions []admin.Partition) (size uint64, isComplete bool) {
	for _, p := range partitions {
		if p.Leader == 0 || p.IsSizePending {
			return 0, false
		}
		size += p.Size
	}
	return size, len(partitions) > 0
}

// findPartition returns the narrowest of the partitions that contain target. They overlap while a
// descriptor from before a split stands for a side that no node has reported.
func findPartition(partitions []admin.Partition, target position.Position) (owner admin.Partition, isFound bool) {
	for _, p := range partitions {
		isNarrower := !isFound || owner.Start.Less(p.Start) || p.End.Less(owner.End)
		if isNarrower && (position.Interval{Start: p.Start, End: p.End}).Contains(target) {
			owner, isFound = p, true
		}
	}
	return owner, isFound
}
