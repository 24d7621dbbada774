package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/jsonl"
	"github.com/telwick/telwick/internal/scanrange"
	"github.com/telwick/telwick/position"
)

func init() { registerCommand(newScanCommand) }

type scanFlags struct {
	parameters          scanrange.Parameters
	prefix              string
	keysOnly, countOnly bool
	workers, limit      int
}

func newScanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scan",
		Short: "Print the records of a range as JSON Lines",
		Long: `Print the records of a range as JSON Lines, in position order unless --workers is above 1.

After --limit records, the resume token is printed on standard error. Pass it as --token, with the
same --end, --segment and --prefix. No token is printed if the range ended first.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	var scan scanFlags
	command.Flags().StringVar(&scan.parameters.Token, "token", "", "start at this token")
	command.Flags().StringVar(&scan.parameters.End, "end", "", "stop before this token")
	command.Flags().StringVar(&scan.parameters.Segment, "segment", "", "read only segment `I/N`: interval I of N equal hash intervals, counted from 0")
	command.Flags().StringVar(&scan.prefix, "prefix", "", "print only keys with this prefix; with a whole {tag}, only that interval is read")
	command.Flags().BoolVar(&scan.keysOnly, "keys-only", false, "omit values")
	command.Flags().BoolVar(&scan.countOnly, "count", false, "print only the number of records")
	command.Flags().IntVar(&scan.workers, "workers", 0, fmt.Sprintf("intervals to read in parallel (default 1, or %d with --count)", client.DefaultWorkers))
	command.Flags().IntVar(&scan.limit, "limit", 0, "read in order, and stop after `N` records")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if command.Flags().Changed("limit") && scan.limit < 1 || command.Flags().Changed("workers") && scan.workers < 1 {
			return withExitCode(exitInvalid, errors.New("--limit and --workers must be at least 1"))
		}
		return flags.useClient(func(store *client.Client) error {
			return scan.run(command.Context(), store, command.OutOrStdout(), command.ErrOrStderr())
		})
	}
	return command
}

func (f *scanFlags) run(ctx context.Context, store *client.Client, stdout, stderr io.Writer) error {
	f.parameters.Prefix = []byte(f.prefix)
	unread, err := f.parameters.Resolve()
	if err != nil {
		return err
	}
	options := client.ScanOptions{Interval: &unread, Prefix: f.parameters.Prefix, KeysOnly: f.keysOnly || f.countOnly}
	printer := &recordPrinter{flags: f, output: stdout}
	if f.limit == 0 && (f.workers > 1 || f.workers == 0 && f.countOnly) {
		err = store.ScanParallel(ctx, client.ParallelOptions{ScanOptions: options, Workers: f.workers},
			func(_ context.Context, page *client.Page) error { return printer.printRecords(page.Records) })
	} else {
		err = f.scanInOrder(ctx, store, options, printer, stderr)
	}
	if err == nil && f.countOnly {
		_, err = fmt.Fprintln(stdout, printer.count)
	}
	return err
}

func (f *scanFlags) scanInOrder(ctx context.Context, store *client.Client, options client.ScanOptions, printer *recordPrinter, stderr io.Writer) error {
	options.PageRecords = f.limit
	next := options.Interval.Start
	for page, err := range store.ScanPages(ctx, options) {
		if err != nil && printer.count > 0 && !f.countOnly {
			return fmt.Errorf("%w; resume with --token %s", err, next.Token())
		} else if err != nil {
			return err
		}
		records := page.Records
		next = page.Interval.End
		if remaining := f.limit - printer.count; f.limit > 0 && len(records) > remaining {
			next = position.FindSeparator(position.OfKey(records[remaining-1].Key), position.OfKey(records[remaining].Key))
			records = records[:remaining]
		}
		if err := printer.printRecords(records); err != nil {
			return err
		}
		page.Release()
		if f.limit > 0 && printer.count == f.limit {
			_, err := fmt.Fprintln(stderr, next.Token())
			return err
		}
	}
	return nil
}

// recordPrinter counts records and writes whole lines, for concurrent callers.
type recordPrinter struct {
	flags   *scanFlags
	buffers sync.Pool

	mutex  sync.Mutex
	output io.Writer
	count  int
}

func (p *recordPrinter) printRecords(records []client.Record) (err error) {
	buffer, _ := p.buffers.Get().(*[]byte)
	if buffer == nil {
		buffer = new([]byte)
	}
	defer p.buffers.Put(buffer)
	for len(records) > 0 && err == nil {
		var count int
		*buffer, count = p.appendLines((*buffer)[:0], records)
		records, err = records[count:], p.writeLines(*buffer, count)
	}
	return err
}

func (p *recordPrinter) writeLines(lines []byte, count int) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.count += count
	if len(lines) > 0 {
		_, err = p.output.Write(lines)
	}
	return err
}

// appendLines appends the lines of the first count records. With one worker it stops at the capacity
// of a pipe, so that the reader of the output works while the next lines are encoded. Several workers
// overlap anyway, and would lose more by passing the mutex around.
func (p *recordPrinter) appendLines(dst []byte, records []client.Record) (lines []byte, count int) {
	const pipeSize = 60 << 10
	if p.flags.countOnly {
		return dst, len(records)
	}
	for ; count < len(records) && (p.flags.workers > 1 || len(dst) < pipeSize); count++ {
		if record := records[count]; p.flags.keysOnly {
			dst = jsonl.AppendKey(dst, record.Key, record.Version)
		} else {
			dst = jsonl.AppendRecord(dst, record.Key, record.Value, record.Version)
		}
	}
	return dst, count
}
