package archive

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// A reader folds the rounds of a segment into a few runs: each group of rounds into one, and then runFanIn runs
// into one until no more than that remain. So it reads each round once, and its memory and open files have a bound.
const (
	runFanIn = 16
	// A merge has up to groupSize open files, with a buffer and a block for each.
	maxConcurrentMerges = 4
	// maxConcurrentSubtrees is the number of merges of runs of groups that are prepared at once.
	maxConcurrentSubtrees = 2
)

// foldCache shares the runs of each scope, which lies in one segment, among the cursors of a state.
type foldCache struct {
	// mergeSlots has an element for each merge in progress.
	mergeSlots chan struct{}

	mutex sync.Mutex
	folds map[position.Interval]*fold
	// skipped stays empty unless the state skips damage.
	skipped []SkippedRound
}

func newFoldCache() *foldCache {
	return &foldCache{mergeSlots: make(chan struct{}, min(runtime.GOMAXPROCS(0), maxConcurrentMerges)), folds: map[position.Interval]*fold{}}
}

// fold is the work and the result for one scope.
type fold struct {
	// source supplies the change files.
	source       *Export
	log          *roundLog
	lastSequence int
	scope        position.Interval
	mergeSlots   chan struct{}
	// skipRound is nil unless the fold does without damaged rounds.
	skipRound func(SkippedRound)
	// decidingGroup has a put or a deletion of the only key of scope, or is 0. Earlier groups do not matter.
	decidingGroup atomic.Int64

	// mutex is held while runs is built.
	mutex  sync.Mutex
	isDone bool
	// runs has the newest first.
	runs []*run
	err  error
}

// getHashInterval returns the positions with the hash of the start of interval, and whether those include all of it.
func getHashInterval(interval position.Interval) (position.Interval, bool) {
	hash := interval.Start.Hash()
	whole := position.Interval{Start: position.New(hash, nil), End: position.End()}
	if hash < math.MaxUint64 {
		whole.End = position.New(hash+1, nil)
	}
	return whole, !whole.End.Less(interval.End)
}

// foldChanges returns a finished fold for each segment that overlaps interval.
func (e *Export) foldChanges(ctx context.Context, interval position.Interval) (folds []*fold, err error) {
	scope := position.All()
	if oneHash, isOneHash := getHashInterval(interval); e.focus.Intersect(interval) == interval {
		scope = e.focus
	} else if isOneHash {
		scope = oneHash
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxConcurrentSubtrees)
	for index, last := range e.state.lastRounds {
		log := e.state.getLog(index)
		if log.segment.Interval().Overlaps(interval) && last.isWhole() {
			f := e.state.folds.getFold(log, last.Sequence, scope.Intersect(log.segment.Interval()), e.state.skipsDamage)
			folds = append(folds, f)
			workers.Go(func() error { return f.build(ctx) })
		}
	}
	return folds, workers.Wait()
}

func (c *foldCache) getFold(log *roundLog, lastSequence int, scope position.Interval, skipsDamage bool) *fold {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.folds[scope] == nil {
		c.folds[scope] = &fold{source: &Export{Store: log.store}, log: log, lastSequence: lastSequence, scope: scope, mergeSlots: c.mergeSlots}
		if skipsDamage {
			c.folds[scope].skipRound = c.addSkipped
		}
	}
	return c.folds[scope]
}

// build repeats the work after any error other than ErrCorrupt.
func (f *fold) build(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isDone {
		f.runs, f.err = f.foldGroups(ctx, 0, f.lastSequence/groupSize+1)
		f.isDone = f.err == nil || errors.Is(f.err, ErrCorrupt)
	}
	return f.err
}

// foldGroups returns at most runFanIn runs for the groups from first to before limit, the newest first.
func (f *fold) foldGroups(ctx context.Context, first, limit int) ([]*run, error) {
	step, workerCount := 1, runFanIn
	for ; step*runFanIn < limit-first; step *= runFanIn {
		workerCount = max(min(workerCount/maxConcurrentSubtrees, maxConcurrentSubtrees), 1)
	}
	runs := make([]*run, (limit-first+step-1)/step)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	for i := range slices.Backward(runs) {
		workers.Go(func() (err error) {
			if start := first + i*step; step == 1 {
				runs[i], err = f.foldGroup(ctx, start)
			} else {
				runs[i], err = f.foldSubtree(ctx, start, min(start+step, limit))
			}
			return err
		})
	}
	err := workers.Wait()
	runs = slices.DeleteFunc(runs, func(r *run) bool { return r == nil })
	if err != nil {
		closeRuns(runs)
		return nil, err
	}
	slices.Reverse(runs)
	return runs, nil
}

func (f *fold) foldSubtree(ctx context.Context, first, limit int) (*run, error) {
	runs, err := f.foldGroups(ctx, first, limit)
	if len(runs) == 1 {
		return runs[0], nil
	} else if err != nil {
		return nil, err
	}
	defer closeRuns(runs)
	f.mergeSlots <- struct{}{}
	defer func() { <-f.mergeSlots }()
	return writeRun(ctx, openRuns(runs, f.scope), f.scope)
}

func (f *fold) foldGroup(ctx context.Context, group int) (*run, error) {
	f.mergeSlots <- struct{}{}
	defer func() { <-f.mergeSlots }()
	if err := interruption.GetError(ctx); err != nil || int64(group) < f.decidingGroup.Load() {
		return nil, err
	}
	var merged *run
	rounds, err := f.log.readGroup(ctx, group, f.lastSequence)
	if err == nil {
		merged, err = f.mergeRounds(ctx, group, rounds)
	}
	if f.skipRound == nil || !errors.Is(err, ErrCorrupt) {
		return merged, err
	}
	if rounds, err = f.readIntactRounds(ctx, group); err != nil {
		return nil, err
	}
	return f.mergeRounds(ctx, group, rounds)
}

func (f *fold) mergeRounds(ctx context.Context, group int, rounds []round) (*run, error) {
	var layers []*layer
	for _, file := range selectFiles(rounds, f.scope) {
		layers = append(layers, f.source.newLayer([]File{file}, f.scope))
		if isDeciding, err := f.hasOnlyKey(ctx, file); err != nil {
			return nil, err
		} else if isDeciding {
			f.decidingGroup.Store(max(f.decidingGroup.Load(), int64(group))) // After a race, only fewer groups are skipped.
			break
		}
	}
	return writeRun(ctx, layers, f.scope)
}

func isOneKey(interval position.Interval) bool { return interval.End == interval.Start.Successor() }

// hasOnlyKey reports whether the scope is one key, and file puts or deletes it.
func (f *fold) hasOnlyKey(ctx context.Context, file File) (bool, error) {
	if !isOneKey(f.scope) {
		return false, nil
	}
	merge := newLayerMerge([]*layer{f.source.newLayer([]File{file}, f.scope)}, f.scope)
	defer merge.close()
	l, err := merge.next(ctx)
	return l != nil, err
}

// selectFiles returns the files of rounds that can affect scope, the newest first.
func selectFiles(rounds []round, scope position.Interval) (files []File) {
	_, isOneHash := getHashInterval(scope)
	hash, isListedLater := scope.Start.Hash(), false
	if isOneKey(scope) {
		hash = xxh3.HashString(scope.Start.Key())
	}
	for _, r := range slices.Backward(rounds) {
		if r.File == nil || !r.File.Interval.Overlaps(scope) {
			continue
		}
		if !isOneHash || r.Filter.mayContain(hash) || slices.ContainsFunc(r.Complete, scope.Overlaps) ||
			(!isListedLater && slices.ContainsFunc(r.Listed, scope.Overlaps)) {
			files = append(files, *r.File)
		}
		isListedLater = isListedLater || slices.ContainsFunc(r.Listed, func(listed position.Interval) bool { return listed.Intersect(scope) == scope })
	}
	return files
}

// stateCursor is the Cursor of a state of a continuous backup. It reads one segment at a time.
type stateCursor struct {
	export *Export
	// unread follows the interval of merge, which may be nil.
	unread position.Interval
	merge  *layerMerge
}

func (c *stateCursor) Next(ctx context.Context) (*page.Row, error) {
	for c.merge != nil || !c.unread.IsEmpty() {
		if c.merge == nil {
			if err := c.openNextSegment(ctx); err != nil {
				return nil, err
			}
		}
		switch l, err := c.merge.next(ctx); {
		case err != nil:
			return nil, err
		case l == nil:
			c.Close()
		case !l.isDeletion():
			return l.row, nil
		}
	}
	return nil, nil
}

func (c *stateCursor) openNextSegment(ctx context.Context) error {
	state, index := c.export.state, 0
	for !state.getLog(index).segment.Interval().Contains(c.unread.Start) {
		index++
	}
	interval := c.unread.Intersect(state.getLog(index).segment.Interval())
	folds, err := c.export.foldChanges(ctx, interval)
	if err != nil {
		return err
	} else if len(folds) == 0 {
		return state.newUnfinishedError(index)
	}
	layers := openRuns(folds[0].runs, interval)
	// As for an increment, the rounds start from the watermarks of the base's pass, and so repeat its catch-up.
	if base := c.export.base; base != nil {
		layers = append(layers, &layer{records: base.newPassCursor(interval)})
	}
	c.merge, c.unread.Start = newLayerMerge(layers, interval), interval.End
	return nil
}

func (c *stateCursor) NextChunk(ctx context.Context, _ int) (Chunk, error) {
	return readRowChunk(ctx, c)
}

func (c *stateCursor) Close() {
	if c.merge != nil {
		c.merge.close()
		c.merge = nil
	}
}
