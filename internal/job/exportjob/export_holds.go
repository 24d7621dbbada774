package exportjob

import (
	"bytes"
	"context"
	"fmt"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// holdExport stores the legal holds that cover any key of one interval with the export's prefix.
type holdExport struct {
	cluster  *kvclient.Client
	store    blob.Store
	interval position.Interval
	prefix   []byte
	// cut is nil for the live holds.
	cut *archive.Cut
}

func (e holdExport) newQuery() kvclient.HoldQuery {
	query := kvclient.HoldQuery{Interval: e.interval.Intersect(position.OfPrefix(e.prefix))}
	if e.cut != nil {
		query.Cut = e.cut.ID
	}
	return query
}

// writeFile also returns the result that fetchSummary has while the file is current.
func (e holdExport) writeFile(ctx context.Context) (file archive.File, summary hold.Summary, err error) {
	query := e.newQuery()
	file, err = archive.WriteHolds(ctx, e.store, e.interval, query.Cut, func(yield func(hold.Hold, error) bool) {
		for h, err := range e.cluster.ListHolds(ctx, query) {
			summary.Add(hold.Summarize(h))
			isSelected := bytes.HasPrefix(h.Key, e.prefix) || (h.IsPrefix && bytes.HasPrefix(e.prefix, h.Key))
			if (isSelected || err != nil) && !yield(h, err) {
				return
			}
		}
	})
	if err != nil {
		return file, summary, fmt.Errorf("export the legal holds: %w", err)
	}
	return file, summary, nil
}

func (e holdExport) fetchSummary(ctx context.Context) (hold.Summary, error) {
	return e.cluster.SummarizeHolds(ctx, e.newQuery())
}

// readHolds gives the next commit the holds of the round's moment. It stores a file only if they have changed.
func (r *followRound) readHolds(ctx context.Context) error {
	export := holdExport{cluster: r.cluster, store: r.backup.Store, interval: r.options.Segment.Interval(), prefix: r.options.Prefix, cut: r.cut}
	if summary, err := export.fetchSummary(ctx); err != nil || summary == r.writer.GetHoldSummary() {
		return err
	}
	file, summary, err := export.writeFile(ctx)
	if err == nil {
		r.writer.SetHolds(file, summary)
	}
	return err
}
