package quarantine

import (
	"context"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// liveHead identifies the writes that the cluster had in an interval.
type liveHead struct {
	interval             position.Interval
	branchID, endVersion uint64
}

// newLiveHead requires a history with branches.
func newLiveHead(history *pb.SpanHistory, interval position.Interval) liveHead {
	last := history.Branches[len(history.Branches)-1]
	return liveHead{interval: interval, branchID: last.Id, endVersion: last.EndVersion}
}

// verifyHeads reports whether the live histories contain heads, and if so returns their present heads.
func verifyHeads(ctx context.Context, cluster Cluster, heads []liveHead) (present []liveHead, isContained bool, err error) {
	for _, head := range heads {
		for rest := head.interval; !rest.IsEmpty(); {
			live, err := cluster.FetchHistory(ctx, rest.Start)
			if err != nil || !slices.ContainsFunc(live.Branches, func(branch *pb.Branch) bool {
				return branch.Id == head.branchID && branch.EndVersion >= head.endVersion
			}) {
				return nil, false, err
			}
			part := rest.Intersect(live.Interval())
			present, rest.Start = append(present, newLiveHead(live, part)), part.End
		}
	}
	return present, true, nil
}
