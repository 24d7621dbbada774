package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// minPartCount lets the readers of a state work in parallel even if its base has few files.
	minPartCount = 32
	// maxUsualLag is how far a state may be behind without a notice.
	maxUsualLag = 15 * time.Second
)

// continuousState is one state of a continuous backup.
type continuousState struct {
	*Continuous
	// logEnds holds the last round of each segment, newestRounds the last up to requestedTime, and lastRounds
	// the last that the state includes. A segment without one has the zero round.
	logEnds, newestRounds, lastRounds []round
	// requestedTime is zero in the latest state.
	requestedTime time.Time
	folds         *foldCache
	// skipsDamage is set by OpenPartial.
	skipsDamage bool
}

// openLatestState returns an export without a base and without Files. Its error wraps fs.ErrNotExist as that of OpenContinuous.
func openLatestState(ctx context.Context, store blob.Store) (*Export, error) {
	backup, err := OpenContinuous(ctx, store)
	if err != nil {
		return nil, err
	}
	return backup.openLatestState(ctx)
}

func (c *Continuous) openLatestState(ctx context.Context) (*Export, error) {
	logEnds, err := c.readLogEnds(ctx)
	lastRounds := logEnds
	if err == nil && ctx.Value(requestedTimeKey{}) == nil {
		lastRounds, err = c.selectRounds(ctx, logEnds)
	}
	if err != nil {
		return nil, err
	}
	export := &Export{Manifest: Manifest{Header: c.Header}, Protection: c.Protection, Store: c.Store, state: &continuousState{Continuous: c, logEnds: logEnds}}
	return export.withRounds(logEnds, lastRounds, time.Time{}), nil
}

func (c *Continuous) readLogEnds(ctx context.Context) ([]round, error) {
	if err := c.checkSegmentCount(ctx); err != nil {
		return nil, err
	}
	return mapLogs(ctx, c, func(ctx context.Context, log *roundLog) (round, error) {
		sequence, err := log.findLastSequence(ctx)
		if err != nil || sequence < 0 {
			return round{}, err
		}
		return log.readLastRound(ctx, sequence)
	})
}

type requestedTimeKey struct{}

// WithRequestedTime lets Open accept a continuous backup whose last rounds are damaged, if the state at t
// does not need them. The caller must then read only the result of At for t.
func WithRequestedTime(ctx context.Context, t time.Time) context.Context {
	return context.WithValue(ctx, requestedTimeKey{}, t)
}

// readLastRound returns the round lastSequence or, as WithRequestedTime allows, the last intact one.
func (l *roundLog) readLastRound(ctx context.Context, lastSequence int) (round, error) {
	var corruption error
	last, err := l.readRound(ctx, lastSequence)
	for sequence := lastSequence - 1; sequence >= 0 && errors.Is(err, ErrCorrupt); sequence-- {
		corruption = err
		last, err = l.readRound(ctx, sequence)
	}
	if corruption == nil || err != nil {
		return last, err
	}
	if t, isRequested := ctx.Value(requestedTimeKey{}).(time.Time); isRequested && !t.After(last.EndTime) && last.isWhole() {
		return last, nil
	}
	return round{}, describeLastIntact(corruption, &last)
}

// IsContinuous reports whether e is a state of a continuous backup. Its Files then only divide the order: each has an
// interval, the watermarks of the state there, and the record count of the base as an estimate.
func (e *Export) IsContinuous() bool { return e.state != nil }

// At returns the last state of the continuous backup e that holds no write sent after t: see selectRounds.
func (e *Export) At(ctx context.Context, t time.Time) (*Export, error) {
	if !e.IsContinuous() {
		return nil, newRefusal("--at applies to a continuous backup, and %s is none", e.Store)
	}
	s := e.state
	for index, last := range s.logEnds {
		if t.After(last.EndTime) { // A later commit could still change the answer.
			return nil, s.newRangeError(ctx, t, index)
		}
	}
	newestRounds, err := s.findRoundsAt(ctx, t, s.logEnds)
	if err != nil {
		return nil, err
	}
	lastRounds, err := s.selectRounds(ctx, newestRounds)
	if err != nil {
		return nil, err
	}
	if index := findUnfinishedSegment(lastRounds); index >= 0 {
		return nil, s.newRangeError(ctx, t, index)
	}
	return e.withRounds(newestRounds, lastRounds, t), nil
}

// CheckCut refuses a state of a continuous backup that is not a cut, unless release 0.3.0 wrote it. It accepts any other export.
func (e *Export) CheckCut(ctx context.Context) error {
	if !e.IsContinuous() || !e.IsFinished() || e.IsConsistent || slices.ContainsFunc(e.state.lastRounds, round.precedesCuts) {
		return nil
	}
	var alternative string
	if cutTime, isFound := e.FindLastCutTime(ctx); isFound {
		alternative = fmt.Sprintf(", or --at %s for the last cut before it, which lacks the later writes", FormatTime(cutTime))
	}
	return newRefusal("the state of %s at %s was stored without a cut, so a record that moved between keys can be missing or repeated: pass --allow-inconsistent%s",
		e.Store, FormatTime(cmp.Or(e.state.requestedTime, e.EndTime)), alternative)
}

// FindLastCutTime returns the argument of At for the last cut up to e, which is a state of a continuous backup.
func (e *Export) FindLastCutTime(ctx context.Context) (_ time.Time, isFound bool) {
	rounds, err := e.state.findLastCut(ctx, e.state.lastRounds)
	if err != nil || !isOneCut(rounds) {
		return time.Time{}, false
	}
	return rounds[0].EndTime, true
}

// PreferNewest returns e, unless it is a stale cut of a continuous backup: then the newest state of each segment, which may be no cut.
func (e *Export) PreferNewest() *Export {
	if !e.IsContinuous() || !e.IsStale() {
		return e
	}
	return e.withRounds(e.state.newestRounds, e.state.newestRounds, e.state.requestedTime)
}

// findRoundAt returns the last round that ends at t or before, or the zero round. Damage after the next round does not matter.
func (l *roundLog) findRoundAt(ctx context.Context, t time.Time, lastSequence int) (found round, err error) {
	var nextErr error
	err = searchSequences(lastSequence+1, func(sequence int) (bool, error) {
		r, err := l.readRound(ctx, sequence)
		switch {
		case errors.Is(err, ErrCorrupt) || r.EndTime.After(t):
			nextErr = err
			return true, nil
		case err != nil:
			return false, err
		}
		found = r
		return false, nil
	})
	if err == nil && nextErr != nil && !found.EndTime.Equal(t) {
		err = describeLastIntact(nextErr, &found)
	}
	return found, err
}

// describeLastIntact adds to cause, which is about the round after intact, the time that can still be restored.
func describeLastIntact(cause error, intact *round) error {
	if !intact.isWhole() {
		return cause
	}
	return fmt.Errorf("%w; the state --at %s precedes it", cause, FormatTime(intact.EndTime))
}

func (s *continuousState) newRangeError(ctx context.Context, t time.Time, index int) error {
	recorded, err := s.ReadRange(ctx)
	if err != nil {
		return err
	}
	var cause string
	if s.SegmentCount > 0 {
		cause = fmt.Sprintf(", because segment %s has no state at that time", s.getLog(index).segment)
	}
	return newRefusal("--at %s is outside the recorded range of %s, %s to %s%s",
		FormatTime(t), s.Store, FormatTime(recorded.StartTime), FormatTime(recorded.EndTime), cause)
}

// ListSequences identifies the state e of a continuous backup, for AtSequences.
func (e *Export) ListSequences() (sequences []int) {
	for _, last := range e.state.lastRounds {
		sequences = append(sequences, last.Sequence)
	}
	return sequences
}

// AtSequences returns the state of the continuous backup e whose ListSequences is sequences.
func (e *Export) AtSequences(ctx context.Context, sequences []int) (*Export, error) {
	if len(sequences) != len(e.state.lastRounds) {
		return nil, newRefusal("%s has %d segments, expected %d", e.Store, len(e.state.lastRounds), len(sequences))
	}
	lastRounds, err := mapLogs(ctx, e.state.Continuous, func(ctx context.Context, log *roundLog) (round, error) {
		if last := e.state.lastRounds[log.segment.Index]; last.Sequence == sequences[log.segment.Index] {
			return last, nil
		}
		return log.readRound(ctx, sequences[log.segment.Index])
	})
	return e.withRounds(lastRounds, lastRounds, e.state.requestedTime), err
}

// GetRequestedTime returns the argument of At, or zero.
func (e *Export) GetRequestedTime() time.Time { return e.state.requestedTime }

// GetSyncTime returns the time before which e, a state of a continuous backup or a merge of one, has every
// acknowledged write. It is zero for any other export.
func (e *Export) GetSyncTime() time.Time {
	switch {
	case e.IsContinuous():
		return e.state.lastRounds[findOldestSegment(e.state.lastRounds)].SyncTime
	case e.Merge != nil:
		return e.Merge.SyncTime
	}
	return time.Time{}
}

func (s *continuousState) checkWhole() error {
	if index := findUnfinishedSegment(s.lastRounds); index >= 0 {
		return s.newUnfinishedError(index)
	}
	return nil
}

// withRounds returns another state of the backup of e.
func (e *Export) withRounds(newestRounds, lastRounds []round, requestedTime time.Time) *Export {
	other := *e
	other.state = &continuousState{
		Continuous: e.state.Continuous, logEnds: e.state.logEnds, newestRounds: newestRounds, lastRounds: lastRounds, requestedTime: requestedTime, folds: newFoldCache(),
		skipsDamage: e.state.skipsDamage,
	}
	other.EndTime, other.ManifestSHA256, other.IsConsistent, other.Cut = findEndTime(lastRounds), "", isOneCut(lastRounds), nil
	other.HostEndTime, other.HoldFiles = findHostEndTime(lastRounds), nil
	for _, last := range lastRounds {
		if last.HoldFile != nil {
			other.HoldFiles = append(other.HoldFiles, *last.HoldFile)
		}
	}
	if other.IsConsistent {
		other.Cut = &Cut{ID: lastRounds[0].CutID, Time: lastRounds[0].SyncTime}
	}
	if other.state.checkWhole() == nil {
		other.ManifestSHA256 = computeDigest(fmt.Appendf(nil, "%s %s %v", e.ClusterID, FormatTime(e.StartTime), other.ListSequences()))
	}
	other.divideState()
	return &other
}

// DescribeState tells a user which writes the state e of a continuous backup holds, or that e is the merge of a stale one.
// It is empty for any other export.
func (e *Export) DescribeState() string {
	if e.Merge != nil && e.IsStale() {
		return fmt.Sprintf("warning: %s is the merge of a stale state, and may lack every write since %s", e.Store, FormatTime(e.GetSyncTime()))
	}
	if !e.IsContinuous() || !e.IsFinished() {
		return ""
	}
	text := fmt.Sprintf("the state of %s is the cut of %s", e.Store, FormatTime(e.EndTime))
	if !e.IsConsistent {
		text = fmt.Sprintf("the state of %s has every write acknowledged before %s, and none sent after %s", e.Store, FormatTime(e.GetSyncTime()), FormatTime(e.EndTime))
	}
	if !e.IsStale() {
		return text
	}
	text += fmt.Sprintf("; warning: segment %s was %v behind, because it was stopped or could not keep up",
		e.state.getLog(findOldestSegment(e.state.newestRounds)).segment, e.getLag().Round(time.Second))
	if findEndTime(e.state.newestRounds).After(e.EndTime) {
		text += "; --allow-inconsistent adds the later writes that the backup has"
	}
	return text
}

// IsStale reports whether e is a state of a continuous backup, or a merge of one, that may lack writes from over maxUsualLag before its time.
func (e *Export) IsStale() bool {
	if e.Merge != nil {
		return e.Merge.IsStale
	}
	return e.IsContinuous() && e.IsFinished() && e.getLag() > maxUsualLag
}

// LagsBehind reports whether e may lack writes from over maxUsualLag before the end of later. Both are states of one continuous backup.
func (e *Export) LagsBehind(later *Export) bool {
	return later.EndTime.Sub(e.GetSyncTime()) > maxUsualLag
}

func (e *Export) getLag() time.Duration {
	return findLater(e.state.requestedTime, findEndTime(e.state.newestRounds)).Sub(e.GetSyncTime())
}

// divideState sets the Files of a state, so that each lies in one segment and in one file of the base. It leaves out
// the segments that have no whole round.
func (e *Export) divideState() {
	baseFiles := []File{{Interval: position.All()}}
	if e.base != nil {
		baseFiles = e.base.Files
	}
	e.Files = nil
	for index, last := range e.state.lastRounds {
		if !last.isWhole() {
			continue
		}
		splitCount := 1
		if len(baseFiles) < minPartCount {
			splitCount = max(minPartCount/len(e.state.lastRounds), 1)
		}
		for _, share := range e.state.getLog(index).segment.Split(splitCount) {
			for _, file := range findOverlapping(baseFiles, share) {
				part := File{Interval: file.Interval.Intersect(share), RecordCount: file.RecordCount}
				if fraction := file.Interval.Fraction(); fraction > 0 {
					part.RecordCount = int64(float64(file.RecordCount) * part.Interval.Fraction() / fraction)
				}
				part.Marks = clipMarks(last.Marks, part.Interval)
				e.Files = append(e.Files, part)
			}
		}
	}
	e.RecordCount = CountRecords(e.Files)
}

// clipMarks returns the parts of marks in interval that claim anything.
func clipMarks(marks watermark.Marks, interval position.Interval) (clipped watermark.Marks) {
	for rest := interval; !rest.IsEmpty(); {
		mark := marks.Find(rest.Start)
		mark.Interval = mark.Interval.Intersect(rest)
		if mark.Version != 0 {
			clipped = append(clipped, mark)
		}
		rest.Start = mark.Interval.End
	}
	return clipped
}

// Focus returns e, or for a continuous backup a copy that merges only the changes in interval for the cursors in it.
func (e *Export) Focus(interval position.Interval) *Export {
	if e == nil || !e.IsContinuous() {
		return e
	}
	focused := *e
	focused.focus = interval
	return &focused
}

// CheckChanges reads and checks every round of a continuous backup that cursors over interval need, which those
// then do not repeat. It does nothing for any other export.
func (e *Export) CheckChanges(ctx context.Context, interval position.Interval) error {
	if !e.IsContinuous() {
		return nil
	}
	_, err := e.foldChanges(ctx, interval)
	return err
}
