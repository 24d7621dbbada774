package statemachine

import (
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
)

// Pin is a replica at the entry of a cut. No later entry, split, snapshot or removal changes it. Its user closes Records.
type Pin struct {
	Records   *storage.Pin
	Watermark *pb.Watermark
	History   *History
	Recent    *RecentWrites
	Holds     *hold.Table
}

// OpenPin must directly follow the Apply of a control entry, which has committed every earlier one. It can wait.
func (a *Applier) OpenPin(groupID uint64) (*Pin, error) {
	r := &a.reader
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	// Another replica may have changed the records outside the reader's span.
	if r.span.Interval.Intersect(a.state.span.Interval) != a.state.span.Interval {
		return nil, ErrNotOwner
	}
	records, err := r.engine.OpenPin(a.state.span, groupID)
	if err != nil {
		return nil, err
	}
	recent := r.recent.clone()
	recent.live = r.recent
	return &Pin{Records: records, Watermark: a.state.NewWatermark(), History: r.history.clone(), Recent: recent, Holds: a.GetHolds()}, nil
}

// clone closes the open branch, so that the pin does not trust a mark whose holder has later writes.
func (h *History) clone() *History {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	cloned := &History{branches: h.listClosedBranches(h.nextVersion.Load())}
	cloned.nextVersion.Store(h.nextVersion.Load())
	return cloned
}
