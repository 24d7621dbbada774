package simulation

import (
	"context"
	"errors"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/mirror"
	"github.com/telwick/telwick/position"
)

// runChangeScans keeps a mirror up to date, and records what it holds after each page as an ordinary page.
func (w *workload) runChangeScans(ctx context.Context, thinkTimeFactor int) {
	var records mirror.Mirror
	options := client.ChangeOptions{Prefix: []byte(pick(w.random, "", "", "", "{t0}", "k1"))}
	for sleep(ctx, time.Duration(thinkTimeFactor)*drawDuration(w.random, w.config.MaxThinkTime)) {
		options.PageRecords, options.Workers = pick(w.random, 1, 5, 0, 0), 1+w.random.IntN(4)
		r := w.beginScan(client.ScanOptions{Prefix: options.Prefix, Interval: new(position.OfPrefix(options.Prefix))})
		r.scan.Name = "change " + r.scan.Name
		var err error
		options.Since, err = pick(w.random, w.clients...).ScanChanges(ctx, options, func(_ context.Context, page *client.ChangePage) error {
			r.addPage(&client.Page{Interval: page.Interval, RequestTime: page.RequestTime, Records: records.ApplyPage(page)})
			if len(page.DeletedKeys) > 0 {
				w.count("change pages with deleted keys")
			}
			if len(page.UnchangedKeys) > 0 {
				w.count("change pages with unchanged keys")
			}
			// The mirror is then ahead of its watermark.
			if w.random.IntN(40) == 0 {
				return errInterrupted
			}
			return nil
		})
		if !errors.Is(r.finish(err), errInterrupted) {
			w.checkError(ctx, err)
		}
	}
}
