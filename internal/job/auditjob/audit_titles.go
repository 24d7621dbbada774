package auditjob

import (
	"bytes"
	"context"
	"errors"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// CheckTitleHolds refuses a line that was skipped as a title if, as a hold, it matches a record. cluster and baseline may be nil.
func CheckTitleHolds(ctx context.Context, cluster *kvclient.Client, baseline *archive.Export, titleHolds []textfile.Hold) error {
	for _, hold := range titleHolds {
		isMatched, err := hasHeldRecord(ctx, cluster, baseline, hold)
		if err != nil {
			return err
		}
		if isMatched {
			return job.NewInputError("line %d: %.80q is above the header, but matches a record: move the header to the top, "+
				"or pass --header-line if the line is a title", hold.LineNumber, hold.Key)
		}
	}
	return nil
}

func hasHeldRecord(ctx context.Context, cluster *kvclient.Client, baseline *archive.Export, hold textfile.Hold) (bool, error) {
	key := []byte(hold.Key)
	if isValid := pb.ValidateKey(key) == nil; !isValid {
		return false, nil
	}
	interval := position.OfPrefix(key)
	if !hold.IsPrefix {
		interval.Start = position.OfKey(key)
		interval.End = interval.Start.Successor()
	}
	if !hold.IsPrefix && cluster != nil {
		_, err := cluster.Get(ctx, key)
		if !errors.Is(err, kvclient.ErrNotFound) {
			return err == nil, err
		}
	}
	if baseline == nil {
		return false, nil
	}
	return job.HasSelectedRecord(ctx, baseline, interval, func(candidate []byte) bool {
		return bytes.HasPrefix(candidate, key) && (hold.IsPrefix || len(candidate) == len(key))
	})
}
