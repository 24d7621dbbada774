package bench

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/bench/workload"
)

// ExportReport describes the export of the measured phase, and its restore.
type ExportReport struct {
	Seconds        float64 `json:"seconds"`
	RestoreSeconds float64 `json:"restore_seconds"`
	// RestoredRecordCount records were checked.
	RestoredRecordCount int64 `json:"restored_records"`
}

// exportState holds the results of runExport, once isRunning is false. The measured phase lasts until then.
type exportState struct {
	isRunning atomic.Bool
	window    checker.Window
	err       error
}

// runExport paces the export to half of the measured phase. It returns its start and end on the clock of the first scanner.
func (r *run) runExport(ctx context.Context) (window checker.Window, err error) {
	if err := wakeup.Sleep(ctx, r.Stagger); err != nil {
		return window, err
	}
	scanner := r.workers.scanners[0]
	window.Start, err = scanner.ReadClock(ctx)
	if err != nil {
		return window, err
	}
	rate := max(r.ExportSegmentCount, int(2*float64(r.KeyCount)/r.Duration.Seconds()))
	if err := r.runSegments(ctx, "export", "--output", r.ExportDestination, "--max-rate", strconv.Itoa(rate)); err != nil {
		return window, err
	}
	window.End, err = scanner.ReadClock(ctx)
	return window, err
}

// checkRestore replaces the cluster's records with those of the export, which ran during window, and checks them.
func (r *run) checkRestore(ctx context.Context, window checker.Window, report *ExportReport) (workload.Findings, error) {
	r.Logger.Info("restoring the export")
	startTime := time.Now()
	// The inserts of a run stay below the number of its keys.
	err := r.runSegments(ctx, "import", r.ExportDestination, "--delete", "--max-deletes", strconv.Itoa(2*r.KeyCount),
		"--job-id", fmt.Sprint("bench-", startTime.UnixNano()))
	if err != nil {
		return workload.Findings{}, err
	}
	report.Seconds, report.RestoreSeconds = time.Duration(window.End-window.Start).Seconds(), time.Since(startTime).Seconds()
	r.Logger.Info("checking the restored records")
	result, err := r.workers.scanners[0].CheckRestore(ctx, window)
	report.RestoredRecordCount = result.AuditedKeys
	return result.Findings, err
}

// runSegments runs one process of the job with arguments for each segment, on this machine.
func (r *run) runSegments(ctx context.Context, arguments ...string) error {
	const maxQuotedSize = 2000
	group, ctx := errgroup.WithContext(ctx)
	for index := range r.ExportSegmentCount {
		group.Go(func() error {
			segment := fmt.Sprintf("%d/%d", index, r.ExportSegmentCount)
			command := exec.CommandContext(ctx, r.Binary, slices.Concat(arguments, []string{
				"--segment", segment, "--endpoints", strings.Join(r.Endpoints, ","), "--timeout", r.ScanTimeout.String(),
			})...)
			// The checkpoint of an import belongs to this run.
			command.Env = append(command.Environ(), "XDG_CACHE_HOME="+r.target.Directory, "TELWICK_CERTS_DIR="+r.CertsDirectory)
			output, err := command.CombinedOutput()
			output = bytes.TrimSpace(output[max(0, len(output)-maxQuotedSize):])
			if err != nil {
				return fmt.Errorf("%s, segment %s: %w: %s", arguments[0], segment, err, output)
			}
			r.Logger.Info("a segment has finished", "job", arguments[0], "segment", segment, "output", string(output[bytes.LastIndexByte(output, '\n')+1:]))
			return nil
		})
	}
	return group.Wait()
}
