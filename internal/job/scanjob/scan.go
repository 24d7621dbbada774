// Package scanjob prints the records of a cluster or an export, as JSON Lines or as an Arrow stream.
package scanjob

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"time"

	"github.com/telwick/telwick/internal/base/bufferpool"
	"github.com/telwick/telwick/internal/encoding/arrowstream"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// maxUnmonitoredLimit is the largest Limit that costs less than the request to every partition with which a
// continuity.Monitor starts. Such a scan has the check of kvclient.ScanPages, which delays those requests.
const maxUnmonitoredLimit = 1000

// Format selects what a scan prints.
type Format int

// The values of Format.
const (
	FormatLines Format = iota
	FormatArrow
	FormatCount
)

// Options configures Run.
type Options struct {
	// Selection must have an Interval.
	Selection kvclient.ScanOptions
	Format    Format
	// Workers is 0 for a default that depends on Format. A scan is in order with 1, and with a Limit other than 0.
	Workers, Limit int
	// Fields and Checkpoint need FormatArrow. Checkpoint is nil for a new scan, and excludes Limit.
	Fields           []arrowstream.Field
	Checkpoint       []byte
	MaxCheckpointAge time.Duration
	// Messages receives notices, and the token after Limit records.
	Output, Messages io.Writer
	job.Process
}

func (o *Options) isOrdered() bool {
	return o.Limit > 0 || (o.Checkpoint == nil && (o.Workers == 1 || (o.Workers == 0 && o.Format == FormatLines)))
}

// pageSource is the part of *kvclient.Client that reads pages.
type pageSource interface {
	ScanPages(context.Context, kvclient.ScanOptions) iter.Seq2[*kvclient.Page, error]
	ScanParallel(context.Context, kvclient.ParallelOptions, func(context.Context, *kvclient.Page) error) error
}

// scan is one call of Run.
type scan struct {
	Options
	pages      pageSource
	checkpoint *checkpoint
	printer    *printer
	meter      *progress.Meter
}

// Run prints the selected records of source.
func Run(ctx context.Context, source job.Source, options Options) error {
	s := &scan{Options: options}
	if err := s.openSource(ctx, source); err != nil {
		return err
	}
	if s.Checkpoint != nil {
		if err := s.checkpoint.resumeFrom(s.Checkpoint, s.Selection, s.MaxCheckpointAge); err != nil {
			return err
		}
	}
	// An Arrow stream always has a checkpoint, which needs the monitor's state.
	if source.Cluster != nil && s.Selection.Cut == "" && (s.Limit == 0 || s.Limit > maxUnmonitoredLimit || s.Format == FormatArrow) {
		monitor := s.startMonitor(ctx, source.Cluster)
		defer monitor.Stop()
	} else {
		s.Selection.FailsOnRollback = true
	}
	format, err := s.startFormat()
	if err != nil {
		return err
	}
	s.printer = startPrinter(format)
	s.meter = progress.StartPart(s.Progress, "scan", s.Selection.Interval.Fraction(), position.NewSet(s.checkpoint.Scan.Unread...).Fraction())
	defer s.meter.Stop()
	s.meter.CountTagsWith(ctx, source.NewRecordCounter(s.Selection.Prefix))
	return s.printAll(ctx)
}

func (s *scan) openSource(ctx context.Context, source job.Source) error {
	export := source.Export
	if export == nil {
		clusterID, err := source.Cluster.GetClusterID(ctx)
		s.pages, s.checkpoint = source.Cluster, newCheckpoint(clusterID, "", s.Selection, s.Fields)
		return err
	}
	if !bytes.HasPrefix(s.Selection.Prefix, export.Prefix) {
		return job.NewInputError("%s; pass a --prefix that starts with it", export.DescribePrefix())
	}
	export = export.Focus(*s.Selection.Interval)
	s.pages, s.checkpoint = exportSource{export}, newCheckpoint(export.ClusterID, export.ManifestSHA256, s.Selection, s.Fields)
	return export.CheckChanges(ctx, *s.Selection.Interval)
}

// startMonitor makes pages fail if cluster has lost writes since the first run started, and records that start in the checkpoint.
func (s *scan) startMonitor(ctx context.Context, cluster *kvclient.Client) *continuity.Monitor {
	options := continuity.Options{Interval: s.Selection.Interval.Intersect(position.OfPrefix(s.Selection.Prefix)), Advice: "The scan is incomplete."}
	if s.Checkpoint != nil {
		options.Saved = &s.checkpoint.Scan.Watermarks
	}
	monitor := continuity.Start(ctx, cluster, options)
	s.checkpoint.Scan.Watermarks = *monitor.Summarize()
	return monitor
}

func (s *scan) startFormat() (format, error) {
	switch s.Format {
	case FormatCount:
		return nil, nil
	case FormatLines:
		return lineFormat{s.Output, s.Selection.KeysOnly, bufferpool.New(16 << 20)}, nil
	}
	encoded, err := json.Marshal(s.checkpoint)
	if err != nil {
		return nil, err
	}
	return startArrowFormat(arrowstream.NewWriter(s.Output, arrowstream.Options{KeysOnly: s.Selection.KeysOnly, Fields: s.Fields}), encoded, s.Messages)
}

func (s *scan) printAll(ctx context.Context) (err error) {
	// next is where an ordered scan resumes.
	next := s.Selection.Interval.Start
	if s.isOrdered() {
		next, err = s.scanInOrder(ctx)
	} else {
		err = s.scanInParallel(ctx)
	}
	// A token is valid only once the records before it are written.
	if writeErr := s.printer.finish(err == nil); writeErr != nil {
		return writeErr
	}
	count := int(s.printer.count.Load())
	if errors.As(err, new(*continuity.RollbackError)) || errors.Is(err, kvclient.ErrRolledBack) || errors.Is(err, kvclient.ErrCutLost) {
		return err
	}
	if err != nil && count > 0 && next != s.Selection.Interval.Start && s.Format != FormatCount {
		return fmt.Errorf("%w; resume with --token %s", err, next.Token())
	}
	if err == nil && s.Limit > 0 && count == s.Limit {
		_, err = fmt.Fprintln(s.Messages, next.Token())
	}
	if err == nil && s.Format == FormatCount {
		_, err = fmt.Fprintln(s.Output, count)
	}
	return err
}

func (s *scan) scanInParallel(ctx context.Context) error {
	// The scan's monitor has the watermarks, and the age is checked.
	remaining := kvclient.BuildCheckpoint(s.checkpoint.Scan.ClusterID, s.Selection)
	remaining.Unread = s.checkpoint.Scan.Unread
	options := kvclient.ParallelOptions{ScanOptions: s.Selection, Workers: s.Workers, Limiter: s.Limiter, Checkpoint: remaining}
	return s.pages.ScanParallel(ctx, options, func(_ context.Context, page *kvclient.Page) error {
		s.meter.AddInterval(page.Interval, len(page.Records))
		return s.printer.printRecords(page.Records, page.Interval)
	})
}

// scanInOrder returns the position after the records that it has passed to the printer.
func (s *scan) scanInOrder(ctx context.Context) (position.Position, error) {
	selection := s.Selection
	selection.PageRecords = s.Limit
	next, remaining := selection.Interval.Start, cmp.Or(s.Limit, math.MaxInt)
	for page, err := range s.pages.ScanPages(ctx, selection) {
		if err != nil {
			return next, err
		}
		count := min(len(page.Records), remaining)
		next, err = s.printAtRate(ctx, page.Records[:count], findFirstPart(page.Interval, page.Records, count))
		page.Release()
		if remaining -= count; err != nil || remaining == 0 {
			return next, err
		}
	}
	return next, nil
}

// printAtRate divides a page of an ordered scan, whose size does not follow the rate limit. It returns the end of what it has printed.
func (s *scan) printAtRate(ctx context.Context, records []kvclient.Record, interval position.Interval) (position.Position, error) {
	for !interval.IsEmpty() {
		burst := s.Limiter.GetBatchSize(job.BatchesPerSecond, math.MaxInt32)
		count := min(burst, len(records))
		if err := s.Limiter.Wait(ctx, count, burst); err != nil {
			return interval.Start, err
		}
		part := findFirstPart(interval, records, count)
		if err := s.printer.printRecords(records[:count], part); err != nil {
			return interval.Start, err
		}
		s.meter.AddInterval(part, count)
		records, interval.Start = records[count:], part.End
	}
	return interval.End, nil
}
