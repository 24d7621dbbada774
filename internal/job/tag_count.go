package job

import (
	"context"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// NewRecordCounter counts the keys of a cluster that start with prefix. For an export, it sums the
// counts of the files, since reading them twice would cost too much.
func (s Source) NewRecordCounter(prefix []byte) progress.RecordCounter {
	return func(ctx context.Context, interval position.Interval) (count int64, err error) {
		if s.Export != nil {
			return archive.CountRecords(s.Export.FindFiles(interval)), nil
		}
		for keys, err := range s.Cluster.ScanPages(ctx, kvclient.ScanOptions{Interval: &interval, Prefix: prefix, KeysOnly: true, PageBytes: PageSize}) {
			if err != nil {
				return count, err
			}
			count += int64(len(keys.Records))
			keys.Release()
		}
		return count, nil
	}
}
