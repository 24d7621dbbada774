package salvage

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/replication/offline"
	"github.com/telwick/telwick/position"
)

var errUnreadableHolds = errors.New("the state of a replica is unreadable, so its legal holds may be missing or outdated, " +
	"and logged writes that they refused may be applied")

// writeHolds stores the legal holds of source. It precedes the records, so that even an interrupted export has them.
func writeHolds(ctx context.Context, output blob.Store, session *archive.Session, source *offline.Copy, reportProblem func(error)) error {
	withoutState := position.NewSet(source.Owned.Intervals()...)
	for _, history := range source.Histories {
		withoutState.Remove(history.Interval())
	}
	if !withoutState.IsEmpty() {
		reportProblem(errUnreadableHolds)
	}
	var holds []hold.Hold
	for _, table := range source.HoldTables {
		holds = table.AppendHolds(holds)
	}
	file, err := archive.WriteHolds(ctx, output, position.All(), "", func(yield func(hold.Hold, error) bool) {
		for _, h := range hold.Sort(holds) { // A prefix can be in several tables.
			if !yield(h, nil) {
				return
			}
		}
	})
	session.Header.HoldFiles = []archive.File{file}
	return err
}
