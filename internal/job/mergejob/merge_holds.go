package mergejob

import (
	"context"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/position"
)

// writeHolds stores the legal holds of the input, except those that name an erased key or a part of an erased prefix.
func (m *backupMerge) writeHolds(ctx context.Context, store blob.Store) (archive.File, error) {
	excludedKeys, omittedCount := m.exclusions.NewKeyCursor(position.All()), 0
	file, err := archive.WriteHolds(ctx, store, position.All(), "", func(yield func(hold.Hold, error) bool) {
		for h, err := range m.input.ListHolds(ctx, position.All()) {
			row := page.Row{Record: page.Record{Key: h.Key}, Hash: position.HashKey(h.Key)}
			if err == nil && (m.exclusions.HasPrefixOf(h.Key) || (!h.IsPrefix && excludedKeys.AdvanceTo(&row) != nil)) {
				omittedCount++
			} else if !yield(h, err) {
				return
			}
		}
	})
	if omittedCount > 0 {
		job.PrintNotice(m.progress, "warning: --exclude has also erased %d legal holds of the input, with the keys that they cover", omittedCount)
	}
	return file, err
}
