package quarantine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/offline"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	// StatePrefix starts the name of a quarantined state directory.
	StatePrefix     = "set-aside-"
	stateTimeLayout = "20060102T150405.000Z"
	// workName is the directory, beside the quarantined states, in which one of them is opened.
	workName = "quarantine-work"
	// workMemorySize is that of the store in the work directory.
	workMemorySize = 16 << 20
)

// FormatStateName returns the name of a state that is quarantined at now.
func FormatStateName(now time.Time) string { return StatePrefix + now.UTC().Format(stateTimeLayout) }

// stateItem is a quarantined state directory.
type stateItem struct {
	eraser    *Eraser
	directory string
	time      time.Time
	names     []string
}

func (e *Eraser) listStates() (items []item, err error) {
	layout := e.Layout
	names, err := listNames(layout.FS, layout.DataDirectory)
	for _, name := range names {
		digits, isState := strings.CutPrefix(name, StatePrefix)
		quarantineTime, parseErr := time.Parse(stateTimeLayout, digits)
		if !isState || parseErr != nil {
			continue
		}
		s := &stateItem{eraser: e, directory: layout.FS.PathJoin(layout.DataDirectory, name), time: quarantineTime}
		var listErr error
		s.names, listErr = listNames(layout.FS, s.directory)
		isEmpty := !slices.ContainsFunc([]string{layout.StoreName, layout.LogName, layout.MemberName}, s.hasEntry) && !s.hasRemainder()
		if listErr == nil && !isEmpty {
			items = append(items, s)
		}
	}
	return items, err
}

func (s *stateItem) hasEntry(name string) bool { return slices.Contains(s.names, name) }
func (s *stateItem) joinPath(name string) string {
	return s.eraser.Layout.FS.PathJoin(s.directory, name)
}
func (s *stateItem) getPath() string          { return s.directory }
func (s *stateItem) getRemainderPath() string { return s.directory }
func (s *stateItem) getStem() string          { return s.joinPath(offline.StateStem) }
func (s *stateItem) getTime() time.Time       { return s.time }
func (s *stateItem) hasRemainder() bool {
	return s.hasEntry(offline.StateStem + offline.LostWritesSuffix)
}

// adoptReplicas moves the replicas that the state had quarantined to the node's own, where each is an item.
func (s *stateItem) adoptReplicas() error {
	layout := s.eraser.Layout
	directory := layout.FS.PathJoin(s.joinPath(layout.StoreName), storage.QuarantineDirectory)
	names, err := listNames(layout.FS, directory)
	if len(names) == 0 {
		return err
	}
	if err := durable.EnsureDurableDirectory(layout.FS, layout.ReplicaDirectory); err != nil {
		return err
	}
	for _, name := range names {
		if err := layout.FS.Rename(layout.FS.PathJoin(directory, name), layout.FS.PathJoin(layout.ReplicaDirectory, name)); err != nil {
			return err
		}
	}
	s.eraser.Logger.Warn("quarantined replicas moved", "from", directory, "to", layout.ReplicaDirectory)
	return durable.SyncDirectory(layout.FS, layout.ReplicaDirectory)
}

func (s *stateItem) removeOriginals() error {
	layout := s.eraser.Layout
	if err := s.adoptReplicas(); err != nil {
		return err
	}
	return removePaths(layout.FS, s.directory, s.joinPath(layout.StoreName), s.joinPath(layout.LogName))
}

// removeRemainder leaves the directory if an operator has put a file into it.
func (s *stateItem) removeRemainder() error {
	layout := s.eraser.Layout
	paths := []string{s.joinPath(layout.MemberName)}
	for _, name := range layout.MarkerNames {
		paths = append(paths, s.joinPath(name))
	}
	if err := removePaths(layout.FS, s.directory, append(paths, listRemainderPaths(s.getStem())...)...); err != nil {
		return err
	}
	if names, err := listNames(layout.FS, s.directory); err != nil || len(names) > 0 {
		return err
	}
	return removePaths(layout.FS, layout.DataDirectory, s.directory)
}

func (e *Eraser) getWorkDirectory() string {
	return e.Layout.FS.PathJoin(e.Layout.DataDirectory, workName)
}

func (e *Eraser) removeWorkDirectory() error { return e.Layout.FS.RemoveAll(e.getWorkDirectory()) }

// stateSource is the recordSource of a stateItem.
type stateSource struct {
	eraser *Eraser
	copy   *offline.Copy
	// failure is the first problem that another attempt may not have.
	failure error
}

func (s *stateItem) open(ctx context.Context) (recordSource, error) {
	e, layout := s.eraser, s.eraser.Layout
	if err := cmp.Or(s.adoptReplicas(), e.removeWorkDirectory()); err != nil {
		return nil, err
	}
	source := &stateSource{eraser: e}
	var err error
	source.copy, err = offline.Open(ctx, offline.Options{LogDirectory: s.joinPath(layout.LogName), SalvageOptions: storage.SalvageOptions{
		FS: unsyncedFS{layout.FS}, Link: layout.FS.Link, MemorySize: workMemorySize, SourceDirectory: s.joinPath(layout.StoreName), WorkDirectory: e.getWorkDirectory(),
		IsSystemKey: e.IsSystemKey, OnProblem: source.recordProblem,
		CheckMerge: func() error { return cmp.Or(ctx.Err(), checkFreeSpace(layout.FS, s.directory, 0)) },
	}})
	if err != nil {
		return nil, errors.Join(err, e.removeWorkDirectory())
	}
	if source.failure != nil {
		return nil, source.close()
	}
	return source, nil
}

func (s *stateSource) recordProblem(problem error) {
	if !offline.IsDamage(problem) {
		s.failure = cmp.Or(s.failure, problem)
	}
}

func (s *stateSource) listSpans() []*pb.SpanHistory {
	spans, unknown := slices.Clone(s.copy.Histories), s.copy.Owned.Clone()
	for _, span := range spans {
		unknown.Remove(span.Interval())
	}
	for _, interval := range unknown.Intervals() {
		spans = append(spans, newUnknownHistory(interval))
	}
	return spans
}

func (s *stateSource) visitRecords(ctx context.Context, interval position.Interval, j *spanJudge) error {
	j.isLoggedWriteIn = s.copy.IsLoggedWriteIn
	view, err := s.copy.Engine.OpenView(storage.Span{Keyspace: storage.KeyspaceData, Interval: interval})
	if err != nil {
		return err
	}
	defer view.Close() // It only repeats a read error.
	if err := view.VisitReadable(ctx, &judgingSink{source: s, judge: j}); err != nil || j.hasHistory() {
		return err
	}
	return j.judgeLoggedDeletions(s.copy)
}

// close returns the failure, which makes the verdict void.
func (s *stateSource) close() error {
	return errors.Join(s.failure, s.copy.Engine.Close(), s.eraser.removeWorkDirectory())
}

// judgingSink is the storage.ReadableSink that feeds a spanJudge.
type judgingSink struct {
	source  *stateSource
	judge   *spanJudge
	records []page.Record
}

func (s *judgingSink) AddRecord(row *page.Row) {
	s.records = append(s.records, page.Record{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Version: row.Version})
}

func (s *judgingSink) Flush() error {
	for _, record := range s.records {
		if err := s.judge.judgeRecord(record); err != nil {
			return err
		}
	}
	s.records = s.records[:0]
	return nil
}

func (s *judgingSink) SkipInterval(interval position.Interval, cause error) error {
	s.source.recordProblem(cause)
	s.judge.unreadable.Add(interval)
	// `salvage` reads such an interval from the other files.
	s.judge.verdict.isInseparable = s.judge.verdict.isInseparable || errors.Is(cause, storage.ErrUnreadableDelta)
	return nil
}
