package writejob

import "github.com/telwick/telwick/internal/protocol/pb"

// GetState is GetUnfinishedState, but also returns the state of a finished segment of a job that has not finished.
func (r *Record) GetState() *pb.SegmentState {
	if r.IsJobFinished() {
		return nil
	}
	return r.status.GetSegment().GetState()
}

// IsJobFinished reports whether the last Inspect has found a record in which every segment has finished.
func (r *Record) IsJobFinished() bool {
	return r.status.GetFirstGeneration() != 0 && r.status.Segment.GetState().GetIsFinished() && r.status.UnfinishedSegmentCount == 0
}
