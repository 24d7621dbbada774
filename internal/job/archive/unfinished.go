package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// A segmented export starts with two checkpoints that all segments share. The claim fixes the
// parameters, and competes for its name with the first checkpoint of an unsegmented export. The plan
// adds the cut and the state of all partitions, which only the winner of the claim has to obtain.
const (
	claimSequence = 1
	planSequence  = 2
	// planTimeout is how long a process waits for the plan of the winner.
	planTimeout = 2 * leaseDuration
)

// JoinOptions configures Join.
type JoinOptions struct {
	// Segment is that of the process.
	Segment segment.Segment
	// Header starts a new export, after Plan has set its Cut and its Watermarks.
	Header Header
	Plan   func(*Header) error
	// CheckHeader refuses an existing export.
	CheckHeader func(Header) error
	// MaxStartTimeDifference bounds how far the start of a segment from another directory is from that of the export.
	MaxStartTimeDifference time.Duration
	HeartbeatInterval      time.Duration
}

// Unfinished is one process's access to an export that has no manifest yet.
//
// An export without segments is its only segment. The log of its pass then also serves as its claim, its plan, its heartbeat
// and the manifest of that pass, so the process keeps that session until the end.
type Unfinished struct {
	store                  blob.Store
	header                 Header
	segment                segment.Segment
	maxStartTimeDifference time.Duration
	// Exactly one of heartbeat and whole is nil.
	heartbeat *heartbeat
	whole     *Session
	// mutex guards whole once its pass is finished.
	mutex chanlock.Lock
	// knownUpdateNumber is that of the last plan with parts that ReadStatus has read.
	knownUpdateNumber atomic.Int64
}

// Join opens the export in store, or starts one. The caller must Close the result.
func Join(ctx context.Context, store blob.Store, options JoinOptions) (u *Unfinished, err error) {
	u = &Unfinished{store: store, mutex: chanlock.New(), segment: options.Segment, maxStartTimeDifference: options.MaxStartTimeDifference}
	if options.Segment.IsWhole() {
		u.whole = newSession(store, options.Header)
		u.whole.plan = options.Plan
		err = u.whole.start(ctx, options.CheckHeader)
		u.header = u.whole.Header
	} else if u.header, err = joinSegments(ctx, store, options); err == nil {
		u.heartbeat, err = startHeartbeat(ctx, store, options.Segment.Index, options.HeartbeatInterval)
	}
	if err != nil {
		return nil, err
	}
	return u, nil
}

// joinSegments returns the header of the plan.
func joinSegments(ctx context.Context, store blob.Store, options JoinOptions) (Header, error) {
	// The lock only creates the directory.
	lock, err := lockStore(store)
	if err != nil && !errors.Is(err, blob.ErrLocked) {
		return Header{}, err
	}
	if lock != nil {
		lock.Close()
	}
	own := checkpoint{Header: options.Header, Owner: newOwner()}
	own.FormatVersion = checkpointFormatVersion
	claim, err := readOrCreateCheckpoint(ctx, store, claimSequence, 0, func() (checkpoint, error) {
		return own, checkUnclaimed(ctx, store, options.CheckHeader)
	})
	if err == nil {
		err = options.CheckHeader(claim.Header)
	}
	if err != nil {
		return Header{}, err
	}
	timeout := planTimeout
	if claim.Owner == own.Owner || claim.Owner.hasExited(own.Owner) {
		timeout = 0
	}
	plan, err := readOrCreateCheckpoint(ctx, store, planSequence, timeout, func() (checkpoint, error) {
		err := options.Plan(&own.Header)
		return own, err
	})
	if err == nil {
		err = options.CheckHeader(plan.Header)
	}
	if err != nil {
		return Header{}, err
	}
	// A process that was killed after writing the manifest leaves the checkpoints.
	isFinished, err := hasFile(ctx, store, ManifestName)
	if isFinished {
		return Header{}, newFinishedError(store)
	}
	plan.FormatVersion = plan.getVersion()
	return plan.Header, err
}

// GetCutID names the cut that the passes read, or is empty.
func (u *Unfinished) GetCutID() string { return cmp.Or(u.header.Cut, &Cut{}).ID }

// Close shows that the process has left.
func (u *Unfinished) Close(ctx context.Context) {
	if u.whole == nil {
		u.heartbeat.stop()
		return
	}
	if !u.whole.hasEnded {
		_ = u.whole.Release(ctx, nil) // The next process then only waits for the lease.
	}
	u.whole.Close()
}

// checkUnclaimed accepts a store without data files, and one whose segments were copied into it without their claim.
func checkUnclaimed(ctx context.Context, store blob.Store, checkHeader func(Header) error) error {
	log, listing, err := readWritableLog(ctx, store, 0)
	if err != nil {
		return err
	}
	if log.header != nil {
		if err := checkHeader(*log.header); err != nil {
			return err
		}
	}
	return checkForeignFiles(store, listing, log.header != nil)
}

// readOrCreateCheckpoint waits up to timeout for a checkpoint, and then competes to create it.
func readOrCreateCheckpoint(ctx context.Context, store blob.Store, sequence int, timeout time.Duration, build func() (checkpoint, error)) (*checkpoint, error) {
	name := formatCheckpointName(sequence)
	content, err := waitForFile(ctx, store, name, timeout)
	if errors.Is(err, fs.ErrNotExist) {
		entry, buildErr := build()
		if buildErr != nil {
			return nil, buildErr
		}
		content = encodeDocument(entry)
		err = blob.WriteFile(ctx, store, name, content)
		if errors.Is(err, fs.ErrExist) {
			content, err = readDocument(ctx, store, name)
		}
	}
	if err != nil {
		return nil, err
	}
	return decodeDocument[checkpoint](name, content, checkpointFormatVersion)
}

// StartPass takes over the pass of the process's segment, or returns ErrPartFinished. FinishPart or an error ends the session.
func (u *Unfinished) StartPass(ctx context.Context) (*Session, error) {
	if u.whole != nil {
		if isReplaced, err := u.isPassReplaced(ctx); isReplaced || err != nil {
			return nil, cmp.Or(err, ErrPartFinished)
		}
		return u.whole, nil
	}
	session, err := u.startPart(ctx, partID{segmentIndex: u.segment.Index}, u.header)
	if errors.Is(err, ErrPartFinished) {
		return nil, cmp.Or(u.heartbeat.deleteOthers(ctx), err)
	}
	return session, err
}

// FinishPart ends a session of StartPass or StartUpdate, even if its files do not cover its segment.
func (u *Unfinished) FinishPart(ctx context.Context, session *Session) (*Manifest, error) {
	if err := session.publishFragments(ctx); err != nil {
		return nil, err
	}
	manifest := session.BuildManifest()
	if session == u.whole {
		return manifest, nil
	}
	listing, err := manifest.checkFiles(ctx, session.store, position.Interval{})
	if err == nil {
		err = session.discardLeftovers(ctx, listing)
	}
	if err != nil {
		return nil, err
	}
	manifest.FormatVersion = updateVersion // Earlier releases would follow the pass with a catch-up.
	if err := manifest.write(ctx, session.store, listing, manifest.encode(), nil); err != nil || u.heartbeat == nil {
		return manifest, err
	}
	return manifest, u.heartbeat.deleteOthers(ctx)
}

// KeepLease must be called every MaxCommitInterval after the pass. It is safe beside the other methods.
func (u *Unfinished) KeepLease(ctx context.Context) error {
	if u.whole == nil {
		return nil
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.whole.hasEnded {
		return nil
	}
	return u.whole.Commit(ctx, nil)
}

func (u *Unfinished) buildWholePass() *Manifest {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.whole.BuildManifest()
}

func (u *Unfinished) getSegment(index int) segment.Segment {
	return segment.Segment{Index: index, Count: u.header.SegmentCount}
}

// clipWatermarks accepts nil.
func clipWatermarks(watermarks *watermark.Set, interval position.Interval) *watermark.Set {
	clipped := &watermark.Set{}
	if watermarks != nil {
		clipped.Append(watermarks, interval)
	}
	return clipped
}

// checkMember refuses the document called name if its header is that of another export, or lacks format. Segments that were
// written to different directories have different start times.
func (u *Unfinished) checkMember(name string, header Header, format Format) error {
	own := &u.header
	if header.ClusterID != own.ClusterID || header.Format != format || header.SegmentCount != own.SegmentCount || header.Watermarks == nil ||
		!bytes.Equal(header.Prefix, own.Prefix) || header.Base.ManifestSHA256 != own.Base.ManifestSHA256 {
		return newRefusal("%s holds %s of another export: choose a new --output", u.store, name)
	}
	if header.StartTime.Sub(own.StartTime).Abs() > u.maxStartTimeDifference {
		return newRefusal("%s holds %s from %s, and the export started at %s: the difference exceeds --max-checkpoint-age",
			u.store, name, header.StartTime.Format(time.RFC3339), own.StartTime.Format(time.RFC3339))
	}
	return nil
}
