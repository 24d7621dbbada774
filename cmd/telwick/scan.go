package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/scanrange"
	"github.com/telwick/telwick/position"
)

func init() { registerCommand(newScanCommand) }

// maxUnmonitoredLimit is the largest --limit that costs less than a request to every partition,
// which the detection of rollbacks needs.
const maxUnmonitoredLimit = 1000

type scanFlags struct {
	parameters              scanrange.Parameters
	prefix, startKey, cutID string
	keysOnly, countOnly     bool
	workers, limit          int
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan",
		Short: "Print the records of a range as JSON Lines",
		Long: `Print the records of a range as JSON Lines, in position order unless --workers is above 1.

After --limit records, the resume token is printed on standard error. Pass it as --token, with the
same --end, --segment, --prefix and --cut. No token is printed if the range ended first.`,
		Args: cobra.NoArgs,
	}
	flags, control := addClientFlags(command), addJobNameFlag(command)
	addRateFlag(command, &control.MaxRate)
	var scan scanFlags
	command.Flags().StringVar(&scan.parameters.Token, "token", "", "start at this token")
	command.Flags().StringVar(&scan.startKey, "start-key", "", "start at the position of this `KEY`, which may be absent")
	command.Flags().StringVar(&scan.parameters.End, "end", "", "stop before this token")
	command.Flags().StringVar(&scan.parameters.Segment, "segment", "", "read only segment `I/N`: interval I of N equal hash intervals, counted from 0")
	command.Flags().StringVar(&scan.prefix, "prefix", "", "print only keys with this prefix; with a whole {tag}, only that interval is read")
	command.Flags().Var((*cutIDValue)(&scan.cutID), "cut", "read the state of the cut `ID`, from telwick cut create")
	command.Flags().BoolVar(&scan.keysOnly, "keys-only", false, "omit values")
	command.Flags().BoolVar(&scan.countOnly, "count", false, "print only the number of records")
	command.Flags().IntVar(&scan.workers, "workers", 0, "intervals to read in parallel (default 1, or 2 to 64 with --count)")
	command.Flags().IntVar(&scan.limit, "limit", 0, "read in order, and stop after `N` records")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if (command.Flags().Changed("limit") && scan.limit < 1) || (command.Flags().Changed("workers") && scan.workers < 1) {
			return withExitCode(exitInvalid, errors.New("--limit and --workers must be at least 1"))
		}
		control.Segment, _ = segment.Parse(scan.parameters.Segment) // Above segment.MaxCount, each process is a job.
		return flags.useClient(func(store *kvclient.Client) error {
			return control.runWithOutput(store, nil, func(ctx context.Context, process job.Process) error {
				return scan.run(ctx, store, process, command.OutOrStdout(), command.ErrOrStderr())
			})
		})
	}
	return command
}

func (f *scanFlags) run(ctx context.Context, store *kvclient.Client, process job.Process, stdout, stderr io.Writer) error {
	f.parameters.Prefix, f.parameters.StartKey = []byte(f.prefix), []byte(f.startKey)
	unread, err := f.parameters.Resolve()
	if err != nil {
		return err
	}
	options := kvclient.ScanOptions{Interval: &unread, Prefix: f.parameters.Prefix, KeysOnly: f.keysOnly || f.countOnly, Cut: f.cutID}
	if f.cutID == "" && (f.limit == 0 || f.limit > maxUnmonitoredLimit) {
		if _, err := store.GetClusterID(ctx); err != nil {
			return err
		}
		matching := unread.Intersect(position.OfPrefix(options.Prefix))
		monitor := continuity.Start(ctx, store, continuity.Options{Interval: matching, Advice: "The scan is incomplete."})
		defer monitor.Stop()
	}
	printer := startRecordPrinter(f, stdout)
	meter := progress.StartPart(process.Progress, "scan", unread.Fraction(), unread.Fraction())
	defer meter.Stop()
	meter.CountTagsWith(ctx, job.Source{Cluster: store}.NewRecordCounter(options.Prefix))
	// next is where an ordered scan resumes.
	next := unread.Start
	if f.limit == 0 && (f.workers > 1 || (f.workers == 0 && f.countOnly)) {
		err = store.ScanParallel(ctx, kvclient.ParallelOptions{ScanOptions: options, Workers: f.workers, Limiter: process.Limiter},
			func(_ context.Context, page *kvclient.Page) error {
				meter.AddInterval(page.Interval, len(page.Records))
				return printer.printRecords(page.Records)
			})
	} else {
		next, err = f.scanInOrder(ctx, store, options, pacedPrinter{printer, process.Limiter, meter})
	}
	// A token is valid only once the records before it are written.
	if writeErr := printer.finish(); writeErr != nil {
		return writeErr
	}
	count := int(printer.count.Load())
	if errors.As(err, new(*continuity.RollbackError)) || errors.Is(err, kvclient.ErrCutLost) {
		return err
	}
	if err != nil && count > 0 && next != unread.Start && !f.countOnly {
		return fmt.Errorf("%w; resume with --token %s", err, next.Token())
	}
	if err == nil && f.limit > 0 && count == f.limit {
		_, err = fmt.Fprintln(stderr, next.Token())
	}
	if err == nil && f.countOnly {
		_, err = fmt.Fprintln(stdout, count)
	}
	return err
}

// scanInOrder returns the position after the records that it has passed to printer.
func (f *scanFlags) scanInOrder(ctx context.Context, store *kvclient.Client, options kvclient.ScanOptions, printer pacedPrinter) (position.Position, error) {
	options.PageRecords = f.limit
	next, remaining := options.Interval.Start, cmp.Or(f.limit, math.MaxInt)
	for page, err := range store.ScanPages(ctx, options) {
		if err != nil {
			return next, err
		}
		records := page.Records
		next = page.Interval.End
		if len(records) > remaining {
			next = position.FindSeparator(position.OfKey(records[remaining-1].Key), position.OfKey(records[remaining].Key))
			records = records[:remaining]
		}
		if unprinted, err := printer.printAtRate(ctx, records, page.Interval); err != nil {
			return position.OfKey(unprinted[0].Key), err
		}
		page.Release()
		remaining -= len(records)
		if remaining == 0 {
			break
		}
	}
	return next, nil
}

// pacedPrinter divides the pages of an ordered scan, whose size does not follow the rate limit.
type pacedPrinter struct {
	*recordPrinter
	limiter *ratelimit.Limiter
	meter   *progress.Meter
}

// printAtRate prints records, which are those of interval. With an error, unprinted is not empty.
func (p pacedPrinter) printAtRate(ctx context.Context, records []kvclient.Record, interval position.Interval) (unprinted []kvclient.Record, err error) {
	const batchesPerSecond = 10
	for len(records) > 0 {
		burst := p.limiter.GetBatchSize(batchesPerSecond, math.MaxInt32)
		count := min(burst, len(records))
		if err := p.limiter.Wait(ctx, count, burst); err != nil {
			return records, err
		}
		if err := p.printRecords(records[:count]); err != nil {
			return records, err
		}
		printed := position.Interval{Start: interval.Start, End: position.OfKey(records[count-1].Key)}
		p.meter.AddInterval(printed, count)
		records, interval.Start = records[count:], printed.End
	}
	p.meter.AddInterval(interval, 0)
	return nil, nil
}
