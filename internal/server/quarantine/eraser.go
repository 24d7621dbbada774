// Package quarantine judges and erases the data that a node has quarantined.
//
// A quarantined record is a lost write unless the cluster's history contains its write, or the cluster has the same value. Lost
// writes are reported at once, and stay until an operator deletes them. Everything else is erased before `purge-after` has
// passed, once the cluster's replicas of it have been compared. Until then, `salvage` reads all of it.
package quarantine

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	pollInterval  = time.Second
	maxRetryDelay = 5 * time.Minute
	// verificationInterval is how often the heads of a verdict are verified.
	verificationInterval = time.Minute
	// The last 1/erasureTimeDivisor of `purge-after` is for the comparisons and the erasure.
	erasureTimeDivisor = 4
	// retriesPerPurgeAfter bounds the delay of a retry under a short `purge-after`.
	retriesPerPurgeAfter = 16
)

// Node is the running node that has quarantined the data.
type Node interface {
	// IsQuarantining reports whether a replica's files are being written to the quarantine.
	IsQuarantining() bool
	SetLostWrites([]*pb.LostWrites)
}

// Settings is the cluster's configuration.
type Settings interface {
	GetPurgeAfter() time.Duration
	GetFeatureLevel() feature.Level
}

// Eraser judges and erases the quarantined data of one node. Its exported fields are required.
type Eraser struct {
	Layout   Layout
	Node     Node
	Settings Settings
	Cluster  Cluster
	// IsSystemKey recognizes the keys of the system partition.
	IsSystemKey func(key []byte) bool
	// Now is the wall clock.
	Now    func() time.Time
	Logger *slog.Logger

	// progress has an element for the path of each listed item.
	progress map[string]*itemProgress
}

// Layout locates quarantined data.
type Layout struct {
	FS vfs.FS
	// DataDirectory holds the quarantined states, and ReplicaDirectory the files of quarantined replicas.
	DataDirectory, ReplicaDirectory string
	// These are the subdirectories of a state.
	StoreName, LogName, MemberName string
	MarkerNames                    []string
}

// itemProgress is what this process has done with an item. A new process judges it again.
type itemProgress struct {
	// firstListTime bounds the age of an item that a fast clock has dated.
	firstListTime time.Time
	// verdict is nil until the item is judged.
	verdict *verdict
	// checked holds the intervals whose live replicas have since been found equal.
	checked position.Set
	// verificationTime is when the cluster last had the heads of verdict.
	verificationTime time.Time
	retryTime        time.Time
	retryDelay       time.Duration
}

// Run returns when ctx ends.
func (e *Eraser) Run(ctx context.Context) {
	_ = e.removeWorkDirectory() // A crash leaves it. The next use repeats the removal.
	for wakeup.Sleep(ctx, pollInterval) == nil {
		e.visitItems(ctx)
	}
}

func (e *Eraser) visitItems(ctx context.Context) {
	_ = e.eraseKeyLists() // The next poll repeats it, and the alert on quarantined data lasts meanwhile.
	items, err := e.listItems()
	if err != nil || e.Node.IsQuarantining() {
		return // The next poll repeats the listing.
	}
	previous := e.progress
	e.progress = make(map[string]*itemProgress, len(items))
	for _, listed := range items {
		e.progress[listed.getStem()] = cmp.Or(previous[listed.getStem()], &itemProgress{firstListTime: time.Now()})
	}
	e.publishLostWrites()
	for _, listed := range items {
		progress := e.progress[listed.getStem()]
		if time.Now().Before(progress.retryTime) {
			continue
		}
		if err := e.advanceItem(ctx, listed, progress); err != nil && ctx.Err() == nil {
			progress.retryDelay = min(max(2*progress.retryDelay, pollInterval), maxRetryDelay, e.Settings.GetPurgeAfter()/retriesPerPurgeAfter)
			progress.retryTime = time.Now().Add(progress.retryDelay)
			e.Logger.Warn("quarantined data is not judged or erased yet", "path", listed.getPath(), "error", err)
		}
		e.publishLostWrites()
	}
}

func (e *Eraser) publishLostWrites() {
	var reports []*pb.LostWrites
	for _, stem := range slices.Sorted(maps.Keys(e.progress)) {
		if v := e.progress[stem].verdict; v != nil && v.hasLostWrites() {
			reports = append(reports, &pb.LostWrites{Path: v.path, RecordCount: v.recordCount, DeletionCount: v.deletionCount, IsInseparable: v.isInseparable, IsUnproven: v.isUnproven})
		}
	}
	e.Node.SetLostWrites(reports)
}

func (e *Eraser) advanceItem(ctx context.Context, listed item, progress *itemProgress) error {
	if listed.hasRemainder() {
		return e.finishErasure(listed, progress)
	}
	if err := e.updateVerdict(ctx, listed, progress); err != nil {
		return err
	}
	if !e.isErasable(progress.verdict) || (!e.isDue(listed.getTime()) && !e.isDue(e.Now().Add(-time.Since(progress.firstListTime)))) {
		return nil
	}
	if err := e.checkLiveReplicas(ctx, progress); err != nil {
		return err
	}
	return e.eraseItem(ctx, listed, progress)
}

// updateVerdict judges the item, unless it has a verdict and the cluster has lost no write since.
func (e *Eraser) updateVerdict(ctx context.Context, listed item, progress *itemProgress) error {
	if progress.verdict != nil {
		if time.Since(progress.verificationTime) < verificationInterval {
			return nil
		}
		heads, isContained, err := verifyHeads(ctx, e.Cluster, progress.verdict.heads)
		if err != nil {
			return err
		}
		if isContained {
			progress.verdict.heads, progress.verificationTime = heads, time.Now()
			return nil
		}
	}
	v, err := e.judgeItem(ctx, listed, discardingSink{})
	if err != nil {
		return err
	}
	*progress = itemProgress{firstListTime: progress.firstListTime, verdict: v, verificationTime: time.Now()}
	if v.hasLostWrites() {
		e.Logger.Error("quarantined data holds writes that the cluster lacks", "path", v.path, "records", v.recordCount, "deletions", v.deletionCount, "is_unproven", v.isUnproven)
	}
	return nil
}

// isDue reports whether the erasure of data that was quarantined at quarantineTime must start.
func (e *Eraser) isDue(quarantineTime time.Time) bool {
	purgeAfter := e.Settings.GetPurgeAfter()
	return e.Now().Sub(quarantineTime) >= purgeAfter-purgeAfter/erasureTimeDivisor
}

// isErasable is false for lost writes at feature level 1, because release 0.3.0 could not salvage their remainder.
func (e *Eraser) isErasable(v *verdict) bool {
	return !v.isInseparable && (!v.hasLostWrites() || e.Settings.GetFeatureLevel() >= feature.Level2)
}

// checkLiveReplicas returns an error unless three equal, readable replicas hold each interval of the item.
// The quarantined data could otherwise have the last intact copy of a write that the history contains.
func (e *Eraser) checkLiveReplicas(ctx context.Context, progress *itemProgress) error {
	for _, interval := range progress.verdict.intervals.Intervals() {
		for unchecked := progress.checked.Complement(interval); !unchecked.IsEmpty(); unchecked = progress.checked.Complement(interval) {
			checked, err := e.Cluster.CheckReplicas(ctx, unchecked.Intervals()[0].Start)
			if err != nil {
				return err
			}
			progress.checked.Add(checked)
		}
	}
	return nil
}

// eraseItem judges the item again, since a recovery may have lost more writes, and replaces it by its remainder.
func (e *Eraser) eraseItem(ctx context.Context, listed item, progress *itemProgress) error {
	writer := newRemainderWriter(e.Layout.FS, listed.getStem(), e.Settings.GetFeatureLevel())
	defer writer.close()
	renewed, err := e.judgeItem(ctx, listed, writer)
	if err != nil {
		return err
	}
	if progress.verdict = renewed; !e.isErasable(renewed) {
		return nil
	}
	if err := writer.commit(renewed.isUnproven); err != nil {
		return err
	}
	e.Logger.Info("quarantined data erased", "path", listed.getPath(), "kept_records", renewed.recordCount, "kept_deletions", renewed.deletionCount)
	return e.finishErasure(listed, progress)
}

// finishErasure removes what the committed remainder of the item replaces, and the remainder itself if it is empty.
func (e *Eraser) finishErasure(listed item, progress *itemProgress) error {
	if progress.verdict != nil && progress.verdict.isRemainder {
		return nil
	}
	remainder, err := readRemainder(e.Layout.FS, listed.getStem())
	if err != nil {
		return err
	}
	if err := listed.removeOriginals(); err != nil {
		return err
	}
	if !remainder.hasLostWrites() {
		progress.verdict = nil
		return listed.removeRemainder()
	}
	remainder.path, progress.verdict = listed.getRemainderPath(), remainder
	return nil
}
