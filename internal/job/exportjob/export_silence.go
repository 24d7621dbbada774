package exportjob

import (
	"fmt"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/job/archive"
)

// silenceDetector finds the segments of an export whose heartbeats have stopped. It uses only this host's clock.
type silenceDetector struct {
	// lastChanges is by the index of the segment.
	lastChanges []heartbeatChange
}

type heartbeatChange struct {
	heartbeat string
	time      time.Time
}

// findSilent records status, which has just been read, and returns the indexes of the other segments that
// have shown no sign of life since deadline. A segment whose process left after its pass needs none.
func (d *silenceDetector) findSilent(status *archive.Status, ownIndex int, deadline time.Time) (indexes []int) {
	if d.lastChanges == nil {
		d.lastChanges = make([]heartbeatChange, len(status.Segments))
	}
	for index, segment := range status.Segments {
		last, hasLeft := &d.lastChanges[index], segment.HasFinishedPass && segment.Heartbeat == ""
		if last.time.IsZero() || last.heartbeat != segment.Heartbeat || hasLeft {
			*last = heartbeatChange{segment.Heartbeat, time.Now()}
		}
		if index != ownIndex && last.time.Before(deadline) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func newSilenceError(indexes []int, options ExportOptions) error {
	const maxNamedCount = 20
	var names []string
	for _, index := range indexes[:min(len(indexes), maxNamedCount)] {
		names = append(names, fmt.Sprintf("segment %d/%d", index, options.Segment.Count))
	}
	if len(indexes) > maxNamedCount {
		names = append(names, fmt.Sprintf("and %d more", len(indexes)-maxNamedCount))
	}
	return fmt.Errorf("the export is unfinished: no sign of life for %v from %s. "+
		"Start each with the same --output, which all hosts must share. Segments that run one after another need --no-wait",
		options.SilenceTimeout, strings.Join(names, ", "))
}
