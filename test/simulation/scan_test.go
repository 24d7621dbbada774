package simulation

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const maxPageThinkTime = 30 * time.Millisecond

var errInterrupted = errors.New("the job was interrupted")

func (w *workload) runScans(ctx context.Context, c *client.Client) {
	for sleep(ctx, drawDuration(w.random, w.config.MaxThinkTime)) {
		options := client.ScanOptions{
			Prefix:   []byte(pick(w.random, "", "", "", "", "{t0}", "{t0}/1", "k1")),
			KeysOnly: w.random.IntN(4) == 0, PageRecords: pick(w.random, 1, 2, 5, 20, 0), PageBytes: pick(w.random, 0, 0, 200),
		}
		if w.random.IntN(5) == 0 {
			options.Interval = new(position.Segment(w.random.Uint64N(3), 3))
		}
		if w.random.IntN(2) == 0 {
			w.checkError(ctx, w.scanInOrder(ctx, options))
		} else {
			w.checkError(ctx, w.scanInParallel(ctx, c, options))
		}
	}
}

// scanRecorder collects the pages of one scan.
type scanRecorder struct {
	*workload
	pagesMu    sync.Mutex
	scan       checker.Scan
	ledgerSums ledgerSums
}

func (w *workload) beginScan(options client.ScanOptions) *scanRecorder {
	scan := checker.Scan{Name: fmt.Sprint("scan ", w.readClock()), Interval: position.All(), Prefix: string(options.Prefix), KeysOnly: options.KeysOnly}
	if options.Interval != nil {
		scan.Interval = *options.Interval
	}
	return &scanRecorder{workload: w, scan: scan, ledgerSums: ledgerSums{}}
}

func (r *scanRecorder) addPage(page *client.Page) {
	end := r.readClock()
	recorded := checker.Page{Window: checker.Window{Start: r.findClock(page.RequestTime), End: end}, Interval: page.Interval}
	for _, record := range omitHeldRecords(r.takeLedgerRecords(page)) {
		recorded.Records = append(recorded.Records, checker.Record{Key: string(record.Key), ValueID: checker.HashValue(record.Value), Version: record.Version})
	}
	r.logger.Debug("page", "scan", r.scan.Name, "window", recorded.Window, "interval", page.Interval, "record_count", len(page.Records))
	r.count("pages")
	r.pagesMu.Lock()
	defer r.pagesMu.Unlock()
	r.scan.Pages = append(r.scan.Pages, recorded)
}

// finish records the scan, which is complete if err is nil, and returns err.
func (r *scanRecorder) finish(err error) error {
	r.scan.IsPartial = err != nil
	if err == nil {
		r.count("complete scans")
	}
	r.historyMu.Lock()
	defer r.historyMu.Unlock()
	r.scans = append(r.scans, r.scan)
	return err
}

// scanInOrder passes the token of each page to a random client, until the scan or ctx ends.
func (w *workload) scanInOrder(ctx context.Context, options client.ScanOptions) error {
	r := w.beginScan(options)
	for token := r.scan.Interval.Start.Token(); sleep(ctx, drawDuration(w.random, maxPageThinkTime)); {
		from, err := position.ParseToken(token)
		if err != nil {
			return r.finish(err)
		}
		page, err := pick(w.random, w.clients...).ReadPage(ctx, from, options)
		if err != nil {
			w.checkError(ctx, err)
			continue
		}
		r.addPage(page)
		if page.Done {
			return r.finish(nil)
		}
		token = page.Interval.End.Token()
	}
	return r.finish(ctx.Err())
}

// scanInParallel is interrupted at random, and resumes from its checkpoint with another number of workers.
func (w *workload) scanInParallel(ctx context.Context, c *client.Client, options client.ScanOptions) error {
	r := w.beginScan(options)
	var mu sync.Mutex
	var checkpoint *client.Checkpoint
	for startTime := time.Now(); ; {
		parallel := client.ParallelOptions{ScanOptions: options, Workers: 1 + w.random.IntN(4), Checkpoint: checkpoint}
		err := c.ScanParallel(ctx, parallel, func(ctx context.Context, page *client.Page) error {
			if !sleep(ctx, drawDuration(w.random, 3*maxPageThinkTime)) || w.random.IntN(40) == 0 {
				return errInterrupted
			}
			mu.Lock()
			defer mu.Unlock()
			r.addPage(page)
			// Each checkpoint may lack the page of a handler that is just returning, so keep their intersection.
			next := page.Checkpoint()
			if checkpoint != nil {
				next.Unread = intersectIntervals(next.Unread, checkpoint.Unread)
			}
			checkpoint = next
			return nil
		})
		if w.isRollbackExplained(err, startTime) {
			_ = r.finish(err)
			w.count("scans that report a possible loss")
			return w.scanInParallel(ctx, c, options)
		}
		if !errors.Is(err, errInterrupted) || ctx.Err() != nil {
			return r.finish(err)
		}
	}
}

// isRollbackExplained reports whether err is a rollback of a scan from startTime, whose cause a fault has provided.
func (w *workload) isRollbackExplained(err error, startTime time.Time) bool {
	const maxStartDuration = 10 * time.Second
	switch {
	case !errors.Is(err, client.ErrRolledBack):
		return false
	case strings.Contains(err.Error(), watermark.CauseReboot.String()):
		return time.Unix(0, w.lastUptimeStart.Load()).Add(maxStartDuration).After(startTime)
	}
	return strings.Contains(err.Error(), watermark.CauseRecovery.String()) && w.hasRunRecovery.Load()
}

func intersectIntervals(first, second []position.Interval) (common []position.Interval) {
	for _, a := range first {
		for _, b := range second {
			if overlap := a.Intersect(b); !overlap.IsEmpty() {
				common = append(common, overlap)
			}
		}
	}
	return common
}
