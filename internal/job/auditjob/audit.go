// Package auditjob checks the keys under legal holds in a cluster against a baseline export.
package auditjob

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	// DefaultAuditWorkers is high because scattered holds cost one round trip each.
	DefaultAuditWorkers = 16
	// auditPartCount divides an audit that reads no baseline.
	auditPartCount = 256
	// maxExpectedKeys bounds the held keys that a worker collects before it reads the cluster.
	maxExpectedKeys = 4096
	// maxConfirmations bounds the point reads that a worker has in flight.
	maxConfirmations = 64
)

// AuditOptions configures Audit.
type AuditOptions struct {
	// Baseline, which may be nil, must be complete.
	Baseline *archive.Export
	// AllowForeignBaseline accepts a baseline of another cluster.
	AllowForeignBaseline bool
	// CheckValues also compares the values of held keys with the baseline, and their versions if it is of the same cluster.
	CheckValues bool
	// RequireEnforced makes a listed hold that the cluster does not enforce a finding. If it is nil, any hold of the cluster or the baseline does.
	RequireEnforced *bool
	// CutID, unless it is empty, names the cut to audit in place of the live records.
	CutID string
	// Dialect applies to the holds. The audit sets its OnTitle and OnTitleHold.
	Dialect textfile.Dialect
	Workers int
	job.Process
}

// expectedKey is a held key, and what the audit found out about it.
type expectedKey struct {
	position position.Position
	// keyHold is nil if only prefixes hold the key.
	keyHold      *Hold
	isInBaseline bool
	// valueDigest is the SHA-256 of the baseline's value, if isValueKnown is set.
	valueDigest  [sha256.Size]byte
	isValueKnown bool
	// version is that of the baseline, or 0 if it cannot be compared with the cluster's.
	version uint64
	finding finding
}

// finding is what the audit prints about a key. It is empty for an intact one.
type finding string

const (
	findingMissing     finding = "missing"
	findingChanged     finding = "changed"
	findingRewritten   finding = "rewritten"
	findingUnmatched   finding = "unmatched_hold"
	findingNotEnforced finding = "not_enforced"
)

// compareRecord returns the finding for the cluster's record of k.
func (k *expectedKey) compareRecord(value []byte, version uint64) finding {
	switch {
	case k.isValueKnown && sha256.Sum256(value) != k.valueDigest:
		return findingChanged
	case k.version != 0 && version != k.version: // After a restore of the disks, a later write can have a lower version.
		return findingRewritten
	}
	return ""
}

type auditor struct {
	cluster *kvclient.Client
	holds   *HoldIndex
	options AuditOptions
	meter   *progress.Meter
	// readable is the range of the cut, or the whole order.
	readable position.Interval
	// checksVersions is set if the baseline's versions are those of cluster.
	checksVersions bool

	// resultMutex guards output, totals and the counts of the holds.
	resultMutex sync.Mutex
	output      *bufio.Writer
	totals      HoldCounts
}

// Audit writes one line to output for each finding about the holds in holdsFile. The report is
// not nil once the input has been accepted, and is marked incomplete if there is an error.
func Audit(ctx context.Context, cluster *kvclient.Client, holdsFile io.Reader, output io.Writer, options AuditOptions) (*AuditReport, error) {
	digest := sha256.New()
	options.Dialect.OnTitle = func(lineNumber int, text string) {
		job.PrintTitleNotice(options.Progress, fmt.Sprintf("line %d of the holds", lineNumber), text)
	}
	var titleHolds []textfile.Hold
	options.Dialect.OnTitleHold = func(hold textfile.Hold) { titleHolds = append(titleHolds, hold) }
	holds, err := textfile.ReadHolds(io.TeeReader(holdsFile, digest), options.Dialect)
	if err != nil {
		return nil, fmt.Errorf("holds: %w", err)
	}
	options.Baseline = options.Baseline.Focus(options.Segment.Interval())
	a := &auditor{cluster: cluster, holds: NewHoldIndex(holds), options: options, readable: position.All(), output: bufio.NewWriter(output)}
	if options.Baseline == nil && options.CheckValues {
		return nil, job.NewInputError("--check-values needs --baseline, which supplies the expected values")
	}
	for _, hold := range a.holds.InFileOrder {
		if options.Baseline != nil && !strings.HasPrefix(hold.GetKey(), string(options.Baseline.Prefix)) {
			return nil, job.NewInputError("holds: line %d: the baseline cannot cover %q, because %s",
				hold.GetLineNumber(), hold.GetKey(), options.Baseline.DescribePrefix())
		}
		if options.Baseline == nil && hold.isPrefix() {
			return nil, job.NewInputError("holds: line %d: the prefix %q needs --baseline, which says what keys it holds", hold.GetLineNumber(), hold.GetKey())
		}
	}
	report := newAuditReport(fmt.Sprintf("%x", digest.Sum(nil)), a.holds, options)
	connected, err := job.ConnectCluster(ctx, cluster, options.Segment)
	report.ClusterID = connected.ID
	if err == nil {
		if baseline := options.Baseline; baseline != nil && baseline.ClusterID != report.ClusterID && !options.AllowForeignBaseline {
			return nil, job.NewInputError("the baseline is of cluster %s, not %s: if the records were moved, pass --allow-foreign-baseline",
				baseline.ClusterID, report.ClusterID)
		}
		err = CheckTitleHolds(ctx, cluster, options.Baseline, titleHolds)
		if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
			return nil, fmt.Errorf("holds: %w", err)
		}
	}
	if err == nil && options.CutID != "" {
		err = a.selectCut(ctx, report)
	}
	if err == nil {
		a.checksVersions = options.CheckValues && options.Baseline.ClusterID == report.ClusterID
		report.CheckVersions = a.checksVersions
		err = job.RunMonitored(ctx, []job.ConnectedCluster{connected}, options.Segment, func() error {
			if err := a.checkHolds(ctx); err != nil {
				return err
			}
			return a.checkEnforcement(ctx, report)
		})
	}
	if err == nil {
		report.UnmatchedHoldCount, err = a.reportUnmatchedHolds(ctx)
	}
	report.EndTime, report.IsComplete, report.Totals = time.Now().UTC(), err == nil, a.totals
	return report, err
}

func (a *auditor) checkHolds(ctx context.Context) error {
	interval := a.options.Segment.Interval()
	a.meter = job.StartMeter(a.options.Progress, "audit", a.options.Segment, interval)
	defer a.meter.Stop()
	a.meter.CountTagsWith(ctx, a.countRows)
	// With the files of the baseline as parts, each file is read at most once.
	parts := a.options.Segment.Split(auditPartCount)
	if a.options.CheckValues || len(a.holds.prefixes) > 0 {
		parts = nil
		for _, file := range a.options.Baseline.FindFiles(interval) {
			parts = append(parts, file.Interval.Intersect(interval))
		}
	}
	return job.ProcessConcurrently(ctx, cmp.Or(a.options.Workers, DefaultAuditWorkers), parts, a.checkPart)
}

// countRows returns about how many rows checkPart merges in interval.
func (a *auditor) countRows(ctx context.Context, interval position.Interval) (int64, error) {
	if a.options.Baseline != nil {
		return job.Source{Export: a.options.Baseline}.NewRecordCounter(nil)(ctx, interval)
	}
	return int64(len(a.holds.NewKeyCursor(interval).remaining)), nil
}

// checkPart merges the key holds and the baseline in part into held keys, and looks those up.
func (a *auditor) checkPart(ctx context.Context, part position.Interval) error {
	keyHolds := a.holds.NewKeyCursor(part)
	var baseline job.Cursor = &KeyHoldCursor{}
	if a.holds.prefixIntervals.Overlaps(part) || (a.options.CheckValues && len(keyHolds.remaining) > 0) {
		baseline = a.options.Baseline.NewCursor(part)
	}
	var expected []expectedKey
	tracker := job.IntervalTracker{Meter: a.meter, Remaining: part}
	err := job.MergeCursors(ctx, keyHolds, baseline, func(keyHoldRow, baselineRow *page.Row) error {
		row := cmp.Or(baselineRow, keyHoldRow)
		if err := tracker.AdvanceAtRate(ctx, row, a.options.Limiter); err != nil {
			return err
		}
		if keyHoldRow == nil && !a.holds.HasPrefixOf(row.Key) {
			return nil
		}
		key := expectedKey{position: row.Position(), isInBaseline: baselineRow != nil}
		if keyHoldRow != nil {
			key.keyHold = keyHolds.current
		}
		key.isValueKnown = a.options.CheckValues && key.isInBaseline
		if key.isValueKnown {
			key.valueDigest = sha256.Sum256(row.Value)
		}
		if key.isInBaseline && a.checksVersions {
			key.version = row.Version
		}
		expected = append(expected, key)
		if len(expected) < maxExpectedKeys {
			return nil
		}
		defer func() { expected = expected[:0] }()
		return a.checkKeys(ctx, expected)
	})
	if err == nil {
		err = a.checkKeys(ctx, expected)
	}
	tracker.Finish()
	return err
}

// checkKeys reads the pages that hold keys, confirms each live discrepancy with a point read, and then
// reports and counts keys.
func (a *auditor) checkKeys(ctx context.Context, keys []expectedKey) error {
	suspects, err := findDiscrepancies(ctx, a.cluster, keys, kvclient.ScanOptions{KeysOnly: !a.options.CheckValues, Cut: a.options.CutID})
	if err != nil {
		return err
	}
	if a.options.CutID != "" {
		return a.recordResults(keys)
	}
	err = job.ProcessConcurrently(ctx, maxConfirmations, suspects, func(ctx context.Context, key *expectedKey) error {
		record, err := a.cluster.Get(ctx, []byte(key.position.Key()))
		if errors.Is(err, kvclient.ErrNotFound) {
			key.finding = findingMissing
			return nil
		}
		key.finding = key.compareRecord(record.Value, record.Version)
		return err
	})
	if err != nil {
		return err
	}
	return a.recordResults(keys)
}

func (a *auditor) recordResults(keys []expectedKey) error {
	a.resultMutex.Lock()
	defer a.resultMutex.Unlock()
	var holds []*Hold
	for i := range keys {
		key := &keys[i]
		holds = holds[:0]
		if key.keyHold != nil {
			holds = append(holds, key.keyHold)
		}
		if key.isInBaseline {
			holds = slices.AppendSeq(holds, a.holds.FindPrefixesOf([]byte(key.position.Key())))
		}
		a.totals.add(key)
		for _, hold := range holds {
			hold.counts.add(key)
		}
		if key.finding != "" {
			writeFinding(a.output, key.position.Key(), key.finding, holds)
		}
	}
	return a.output.Flush()
}

// markUnmatchedHolds finds the prefixes that match nothing in the whole baseline. Only the segment
// that holds the first position of a prefix decides that, so that the finding is printed once.
func (a *auditor) markUnmatchedHolds(ctx context.Context) error {
	own, undecidedCount := a.options.Segment.Interval(), 0
	for prefix, hold := range a.holds.prefixes {
		interval := position.OfPrefix([]byte(prefix))
		hold.IsUnmatched = hold.counts.Checked == 0 && own.Contains(interval.Start)
		if hold.IsUnmatched && own.End.Less(interval.End) {
			undecidedCount++
		}
	}
	if undecidedCount == 0 {
		return nil
	}
	_, err := job.SearchExport(ctx, a.options.Baseline, position.Interval{Start: own.End, End: position.End()}, func(key []byte) bool {
		for hold := range a.holds.FindPrefixesOf(key) {
			if hold.IsUnmatched {
				hold.IsUnmatched = false
				undecidedCount--
			}
		}
		return undecidedCount == 0
	})
	return err
}

func (a *auditor) reportUnmatchedHolds(ctx context.Context) (count int64, err error) {
	if err := a.markUnmatchedHolds(ctx); err != nil {
		return 0, err
	}
	for i, hold := range a.holds.InFileOrder {
		if hold.IsUnmatched {
			writeFinding(a.output, hold.GetKey(), findingUnmatched, a.holds.InFileOrder[i:i+1])
			count++
		}
	}
	return count, a.output.Flush()
}
