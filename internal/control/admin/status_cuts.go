package admin

import (
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// CutStatus describes a cut as `telwick cut list` does.
type CutStatus struct {
	ID      string    `json:"id"`
	Time    time.Time `json:"time"`
	Expires time.Time `json:"expires"`
}

// listCuts returns the cuts of the latest leases that a node holds, so that it needs no controller.
func (s *statusCollection) listCuts() []CutStatus {
	var latest *pb.CutLeases
	for _, answer := range s.answers {
		if answer.CutLeases.Follows(latest) {
			latest = answer.CutLeases
		}
	}
	cuts := []CutStatus{}
	for _, cut := range latest.GetCuts() {
		cuts = append(cuts, CutStatus{ID: pb.FormatCutID(cut.Id), Time: time.UnixMilli(cut.TimeMs).UTC(), Expires: time.UnixMilli(cut.ExpiryTimeMs).UTC()})
	}
	return cuts
}
