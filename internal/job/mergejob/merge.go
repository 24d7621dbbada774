// Package mergejob merges a chain of exports into one full export, without a cluster.
package mergejob

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/progress"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/job/textfile"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// maxMergeWorkers bounds the cursors of a merge, and so its memory and open files.
	maxMergeWorkers = 8
	// An erased key takes the watermark from one of 2^erasureCellBits equal cells of the order, so the next increment
	// stores that cell whole. Bounds around the key itself would put it in the manifest, and have no limit.
	erasureCellBits = 16
)

// MergeOptions configures MergeBackup.
type MergeOptions struct {
	// AllowInconsistent accepts a state of a continuous backup that is not a cut.
	AllowInconsistent bool
	// Exclusions lists the keys and prefixes to erase.
	Exclusions []textfile.Hold
	// TitleExclusions lists those of the lines that were skipped as a title. One that matches a record is refused.
	TitleExclusions []textfile.Hold
	// AllowEmpty finishes a merge whose exclusions erase every record.
	AllowEmpty bool
	Progress   io.Writer
}

// MergeResult describes a finished merge.
type MergeResult struct {
	Manifest *archive.Manifest
	// IsResumed reports that an earlier process wrote some files. The other fields then describe only this one.
	IsResumed     bool
	ExcludedCount int64
	// UnmatchedLines holds the line numbers of the exclusions that matched no record.
	UnmatchedLines []int32
}

// MergeBackup writes the state of requested, which must be complete, to store as a full export, or resumes doing so.
func MergeBackup(ctx context.Context, requested *archive.Export, store blob.Store, options MergeOptions) (result MergeResult, err error) {
	if err := auditjob.CheckTitleHolds(ctx, nil, requested, options.TitleExclusions); err != nil {
		return result, fmt.Errorf("--exclude: %w", err)
	}
	for _, title := range options.TitleExclusions {
		job.PrintTitleNotice(options.Progress, fmt.Sprintf("line %d of --exclude", title.LineNumber), title.Key)
	}
	if !options.AllowInconsistent {
		if err := requested.CheckMergedCut(ctx, store); err != nil {
			return result, err
		}
	}
	session, input, err := requested.StartMerge(ctx, store, hashExclusions(options.Exclusions))
	if err != nil {
		return result, err
	}
	defer session.Close()
	if input.ManifestSHA256 != requested.ManifestSHA256 {
		fmt.Fprintln(options.Progress, "resuming the merge of an earlier state:", input.DescribeState())
	}
	result.IsResumed = len(session.Files) > 0
	m := &backupMerge{input: input, exclusions: auditjob.NewHoldIndex(options.Exclusions), progress: options.Progress, marks: input.ListMarks()}
	for _, exclusion := range m.exclusions.InFileOrder {
		exclusion.IsUnmatched = true
	}
	holdFile, err := m.writeFiles(ctx, session, store)
	if err != nil {
		return result, err
	}
	saveCtx := context.WithoutCancel(ctx)
	if len(options.Exclusions) > 0 && !options.AllowEmpty && archive.CountRecords(session.Files) == 0 {
		return result, cmp.Or(session.DeleteExport(saveCtx), exportjob.ErrEmptyExport)
	}
	result.Manifest, err = session.FinishMerge(saveCtx, input, holdFile)
	result.ExcludedCount = m.excludedCount
	for _, exclusion := range m.exclusions.InFileOrder {
		if exclusion.IsUnmatched {
			result.UnmatchedLines = append(result.UnmatchedLines, exclusion.GetLineNumber())
		}
	}
	return result, err
}

func hashExclusions(exclusions []textfile.Hold) string {
	digest := sha256.New()
	for _, exclusion := range exclusions {
		fmt.Fprintf(digest, "%t%q", exclusion.IsPrefix, exclusion.Key)
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

type backupMerge struct {
	input      *archive.Export
	exclusions *auditjob.HoldIndex
	progress   io.Writer
	marks      watermark.Marks

	// mutex also guards hold.isUnmatched.
	mutex         sync.Mutex
	excludedCount int64
	// staged holds the files that no checkpoint names yet.
	staged []archive.StagedFile
}

// writeFiles commits files for every interval that session lacks, and writes the holds to its store. An error ends the session.
func (m *backupMerge) writeFiles(ctx context.Context, session *archive.Session, store blob.Store) (holdFile archive.File, err error) {
	workerCount := min(runtime.GOMAXPROCS(0), maxMergeWorkers)
	var intervals []position.Interval
	for index := range workerCount {
		intervals = append(intervals, archive.FindMissingIn(session.Files, position.Segment(uint64(index), uint64(workerCount))).Intervals()...)
	}
	meter := job.StartMeter(m.progress, "merge", segment.Segment{}, intervals...)
	defer meter.Stop()
	saveCtx := context.WithoutCancel(ctx)
	workErr, saveErr := job.RunWithCheckpoints(ctx, func(ctx context.Context) error {
		err := job.ProcessConcurrently(ctx, workerCount, intervals, func(ctx context.Context, interval position.Interval) error {
			cursor := m.input.NewCursor(interval)
			defer cursor.Close()
			writer := &mergeWriter{backupMerge: m, session: session, meter: meter, start: interval.Start, unmarked: m.findUnmarked()}
			return writer.copyRecords(ctx, cursor, interval)
		})
		if err == nil {
			holdFile, err = m.writeHolds(ctx, store)
		}
		return err
	}, func() error { return session.Commit(saveCtx, m.takeStaged()) })
	if workErr == nil && saveErr == nil {
		if saveErr = session.Commit(saveCtx, m.takeStaged()); saveErr == nil {
			return holdFile, nil
		}
	}
	return holdFile, exportjob.AbandonSession(saveCtx, session, m.takeStaged(), workErr, saveErr)
}

func (m *backupMerge) takeStaged() []archive.StagedFile {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	staged := m.staged
	m.staged = nil
	return staged
}

// findUnmarked returns the positions that get no watermark: those of a catch-up, whose writes the watermarks do not cover,
// and the cells in which the bound of a watermark has bytes of a key, if keys are to be erased.
func (m *backupMerge) findUnmarked() *position.Set {
	cells := archive.FindMissing(m.input.CatchUpFiles).Complement(position.All())
	for _, mark := range m.marks {
		for _, bound := range []position.Position{mark.Interval.Start, mark.Interval.End} {
			if bound.Key() != "" && len(m.exclusions.InFileOrder) > 0 {
				cells.Add(getErasureCell(bound.Hash()))
			}
		}
	}
	return cells
}

func getErasureCell(hash uint64) position.Interval {
	return position.Segment(hash>>(64-erasureCellBits), 1<<erasureCellBits)
}

// mergeWriter writes the files of one interval. Each bound that it chooses is derived from a record that it keeps.
type mergeWriter struct {
	*backupMerge
	session *archive.Session
	meter   *progress.Meter
	encoder archive.Encoder
	// unmarked holds the positions that get no watermark.
	unmarked *position.Set

	// file is nil between two files. It has every record before start, and records follow.
	file    *archive.FileWriter
	start   position.Position
	records []page.Record
	// buffer holds the keys and values of records.
	buffer []byte
}

func (w *mergeWriter) copyRecords(ctx context.Context, cursor archive.Cursor, interval position.Interval) error {
	defer func() {
		if w.file != nil {
			w.file.Abort()
		}
	}()
	excludedKeys := w.exclusions.NewKeyCursor(interval)
	for {
		row, err := cursor.Next(ctx)
		switch {
		case err != nil:
			return err
		case row == nil:
			return w.flush(ctx, interval.End, true)
		case w.excludeRow(row, excludedKeys.AdvanceTo(row)):
			w.unmarked.Add(getErasureCell(row.Hash))
			continue
		case len(w.buffer) >= job.PageSize:
			end := position.FindSeparator(position.OfKey(w.records[len(w.records)-1].Key), row.Position())
			if err := w.flush(ctx, end, false); err != nil {
				return err
			}
		}
		offset := len(w.buffer)
		w.buffer = append(append(w.buffer, row.Key...), row.Value...)
		w.records = append(w.records, page.Record{Key: w.buffer[offset:][:len(row.Key)], Value: w.buffer[offset+len(row.Key):], Version: row.Version})
	}
}

// excludeRow reports whether row is to be erased, and counts it. keyHold is its hold, or nil.
func (m *backupMerge) excludeRow(row *page.Row, keyHold *auditjob.Hold) bool {
	if keyHold == nil && !m.exclusions.HasPrefixOf(row.Key) {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.excludedCount++
	if keyHold != nil {
		keyHold.IsUnmatched = false
	}
	for prefix := range m.exclusions.FindPrefixesOf(row.Key) {
		prefix.IsUnmatched = false
	}
	return true
}

// flush writes the buffered records, which are all before end, and stages the file if it is full or the last.
func (w *mergeWriter) flush(ctx context.Context, end position.Position, isLast bool) (err error) {
	if w.file == nil {
		if w.file, err = w.session.CreateFile(w.start); err != nil {
			return err
		}
	}
	if err := w.file.Append(&w.encoder, end, w.records, nil); err != nil {
		return err
	}
	w.meter.AddInterval(position.Interval{Start: w.start, End: end}, len(w.records))
	w.start, w.records, w.buffer = end, w.records[:0], w.buffer[:0]
	if !isLast && w.file.Size() < exportjob.TargetFileSize {
		return nil
	}
	file, err := w.file.FinishWithMarks(ctx, w.marks, w.unmarked)
	w.file = nil
	if err == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.staged = append(w.staged, file)
	}
	return err
}
