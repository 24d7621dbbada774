package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"
)

// Status is the state of an unfinished export.
type Status struct {
	// IsFinished reports that the manifest exists. The other fields are then meaningless.
	IsFinished bool
	// UpdateNumber is that of the last plan, or 0.
	UpdateNumber int
	// Segments is by index.
	Segments []SegmentStatus
}

// SegmentStatus is the state of one segment.
type SegmentStatus struct {
	HasFinishedPass bool
	// NeedsUpdate reports that the segment's share of the last update is unfinished.
	NeedsUpdate bool
	// Heartbeat changes while a process of the segment runs. It is empty if none has started, or all have left.
	Heartbeat string
}

// ReadStatus makes two listings, whatever the size of the export, and reads the plan of an update once. Its Segments require that the process has finished its pass once.
func (u *Unfinished) ReadStatus(ctx context.Context) (*Status, error) {
	listing, err := u.store.ListPrefix(ctx, segmentManifestPrefix)
	if err != nil {
		return nil, err
	}
	status := &Status{Segments: make([]SegmentStatus, u.segment.GetProcessCount())}
	for _, name := range slices.Sorted(maps.Keys(listing)) {
		index, isHeartbeat := parseNumber(heartbeatName, name)
		if isHeartbeat && index < len(status.Segments) {
			status.Segments[index].Heartbeat += name
		}
		number, _ := parseNumber(updatePlanName, name)
		status.UpdateNumber = max(status.UpdateNumber, number)
	}
	hasParts, planErr := u.hasUpdateParts(ctx, status.UpdateNumber)
	for index := range status.Segments {
		_, hasPass := listing[partID{segmentIndex: index}.formatManifestName()]
		_, hasUpdate := listing[partID{index, status.UpdateNumber}.formatManifestName()]
		status.Segments[index].HasFinishedPass = hasPass || u.whole != nil
		status.Segments[index].NeedsUpdate = hasParts && !hasUpdate
	}
	// This comes last, because the writer of the manifest deletes the other files afterwards.
	status.IsFinished, err = hasFile(ctx, u.store, ManifestName)
	if status.IsFinished {
		return status, nil
	}
	return status, cmp.Or(err, planErr)
}

// hasUpdateParts reports whether number is that of a plan which is not final.
func (u *Unfinished) hasUpdateParts(ctx context.Context, number int) (bool, error) {
	if number == 0 || int64(number) == u.knownUpdateNumber.Load() {
		return number > 0, nil
	}
	plan, err := u.readUpdatePlan(ctx, number)
	if err != nil || plan.IsFinal {
		return false, err
	}
	u.knownUpdateNumber.Store(int64(number))
	return true, nil
}
