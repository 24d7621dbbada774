package promises

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/mirror"
	"github.com/telwick/telwick/position"
)

// followChanges keeps a mirror up to date, and records what it holds after each page as an ordinary page.
func (w *workload) followChanges(ctx context.Context) {
	var records mirror.Mirror
	var options client.ChangeOptions
	whole := scanOptions{segmentCount: 1}
	for ; ctx.Err() == nil; sleepFor(ctx, pickRandom(50*time.Millisecond, 200*time.Millisecond, 2*time.Second)) {
		var mu sync.Mutex
		var intervals []position.Interval
		var err error
		s := goStore{pickRandom(w.goClients...)}
		options.Workers, options.PageRecords = 1+rand.N(6), pickRandom(0, 0, 50)
		options.Since, err = s.ScanChanges(ctx, options, func(_ context.Context, page *client.ChangePage) error {
			w.recordPage(scanPage{interval: page.Interval, records: mapSlice(records.ApplyPage(page), convertGoRecord), start: page.RequestTime.Sub(w.origin)}, whole)
			w.addCount("change scan deleted keys", len(page.DeletedKeys))
			w.addCount("change scan unchanged keys", len(page.UnchangedKeys))
			mu.Lock()
			defer mu.Unlock()
			intervals = append(intervals, page.Interval)
			return nil
		})
		if w.classifyOutcome(s, "change scan", classifyGoError(err)) == outcomeOK {
			w.checkCoverage(intervals, whole)
		}
	}
}
