package writejob

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// HoldForecast collects the keys that legal holds would keep the job of a dry run from changing.
// It is safe for concurrent use. The nil forecast collects nothing.
type HoldForecast struct {
	Cluster *kvclient.Client
	// Interval contains every key of the job.
	Interval position.Interval
	// Released has the holds that the job would remove first, in order.
	Released []hold.Hold
	// DeletesExtraKeys is set if the job would delete the keys that only Cluster has.
	DeletesExtraKeys bool
	Notices          io.Writer

	// holds is listed for the first key, so a job that only creates keys lists none.
	listOnce sync.Once
	holds    *hold.Table
	listErr  error
	held     HeldKeys
}

// addChange records that the job would overwrite or delete key, which exists.
func (f *HoldForecast) addChange(ctx context.Context, key []byte) error {
	if f == nil {
		return nil
	}
	f.listOnce.Do(func() { f.holds, f.listErr = f.listHolds(ctx) })
	if f.holds != nil && f.holds.Covers(key, false) {
		f.held.add(key)
	}
	return f.listErr
}

func (f *HoldForecast) listHolds(ctx context.Context) (*hold.Table, error) {
	var remaining []hold.Hold
	for existing, err := range f.Cluster.ListHolds(ctx, kvclient.HoldQuery{Interval: f.Interval}) {
		if err != nil {
			return nil, fmt.Errorf("list the legal holds of the destination: %w", err)
		}
		if _, isReleased := slices.BinarySearchFunc(f.Released, existing, hold.Compare); !isReleased {
			remaining = append(remaining, existing)
		}
	}
	return hold.NewTable(remaining), nil
}

// Report names the collected keys on Notices, if there are any.
func (f *HoldForecast) Report() {
	if f == nil {
		return
	}
	if refusal := f.held.Take(); refusal != nil {
		job.PrintNotice(f.Notices, "%s", refusal.describe("would be"))
	}
}
