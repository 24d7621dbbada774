package archive

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"time"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// A segmented export starts with two checkpoints that all segments share. The claim fixes the
// parameters, and competes for its name with the first checkpoint of an unsegmented export. The plan
// adds the state of all partitions, which only the winner of the claim has to fetch.
const (
	claimSequence = 1
	planSequence  = 2
)

// ErrSegmentFinished reports that an earlier run has finished the segment.
var ErrSegmentFinished = errors.New("the segment is finished")

// Segmented is an unfinished export that several processes write, each with a log of its own.
type Segmented struct {
	store  blob.Store
	header Header
}

// JoinSegmented opens the export in store, whose header must pass checkHeader, or starts one with
// header and the result of fetchWatermarks.
func JoinSegmented(ctx context.Context, store blob.Store, header Header, checkHeader func(Header) error, fetchWatermarks func() *watermark.Set) (*Segmented, error) {
	// The lock only creates the directory.
	lock, err := lockStore(store)
	if err != nil && !errors.Is(err, blob.ErrLocked) {
		return nil, err
	}
	if lock != nil {
		lock.Close()
	}
	own := checkpoint{Header: header, Owner: newOwner()}
	own.FormatVersion = checkpointFormatVersion
	claim, err := readOrCreateCheckpoint(ctx, store, claimSequence, 0, func() (checkpoint, error) {
		_, _, err := readWritableLog(ctx, store)
		return own, err
	})
	if err == nil {
		err = checkHeader(claim.Header)
	}
	if err != nil {
		return nil, err
	}
	timeout := leaseDuration
	if claim.Owner == own.Owner {
		timeout = 0
	}
	plan, err := readOrCreateCheckpoint(ctx, store, planSequence, timeout, func() (checkpoint, error) {
		own.Watermarks = fetchWatermarks()
		return own, context.Cause(ctx)
	})
	if err != nil {
		return nil, err
	}
	// A process that was killed after writing the manifest leaves the checkpoints.
	isFinished, err := hasFile(ctx, store, ManifestName)
	if isFinished {
		return nil, newFinishedError(store)
	}
	plan.FormatVersion = plan.getVersion()
	return &Segmented{store: store, header: plan.Header}, err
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
		content, _ = json.Marshal(entry) // No field can fail.
		err = blob.WriteFile(ctx, store, name, content)
		if errors.Is(err, fs.ErrExist) {
			content, err = blob.ReadFile(ctx, store, name)
		}
	}
	if err != nil {
		return nil, err
	}
	return decodeDocument[checkpoint](name, content, checkpointFormatVersion)
}

// StartRun takes over the segment with index, or returns ErrSegmentFinished. The caller must Close the run.
func (s *Segmented) StartRun(ctx context.Context, index int) (*Run, error) {
	store := segmentStore{s.store, index}
	run := newRun(store, s.header)
	run.segment, run.baseSequence = s.getSegment(index), store.getBaseSequence()
	run.Header.Watermarks = &watermark.Set{}
	if s.header.Watermarks != nil {
		run.Header.Watermarks.Append(s.header.Watermarks, run.segment.Interval())
	}
	err := run.start(ctx, func(existing Header) error { return s.checkMember("checkpoints", existing) })
	if errors.As(err, new(finishedError)) {
		return nil, ErrSegmentFinished
	}
	return run, err
}

func (s *Segmented) getSegment(index int) segment.Segment {
	return segment.Segment{Index: index, Count: s.header.SegmentCount}
}

// checkMember refuses the document called name if its header is that of another export.
func (s *Segmented) checkMember(name string, header Header) error {
	if header.ClusterID != s.header.ClusterID || header.Format != s.header.Format || header.SegmentCount != s.header.SegmentCount ||
		!header.StartTime.Equal(s.header.StartTime) || header.Watermarks == nil {
		return newRefusal("%s holds %s of another export: choose a new --output", s.store, name)
	}
	return nil
}

// Finish writes the manifest if every segment is finished and checkWatermarks accepts what they have
// seen. It returns the number of unfinished segments. Any number of processes may call it at once:
// each writes its own segment's manifest first, so the last of them sees all.
// While another process runs the catch-up, that counts as one unfinished segment.
func (s *Segmented) Finish(ctx context.Context, checkWatermarks func(*watermark.Set) error, catchUp CatchUpFunc) (unfinishedCount int, err error) {
	listing, err := s.store.ListPrefix(ctx, segmentManifestPrefix)
	if err != nil {
		return 0, err
	}
	names := listSegmentManifests(listing)
	unfinishedCount = max(s.header.SegmentCount-len(names), 0)
	if unfinishedCount == 0 {
		err = s.writeManifest(ctx, names, checkWatermarks, catchUp)
	}
	if errors.As(err, new(busyError)) || errors.Is(err, ErrFenced) {
		unfinishedCount, err = 1, nil
	}
	// Another process may have written the manifest, and deleted what this one was reading.
	isFinished, listErr := hasFile(ctx, s.store, ManifestName)
	if isFinished {
		return 0, nil
	}
	return unfinishedCount, errors.Join(err, listErr)
}

func (s *Segmented) writeManifest(ctx context.Context, names []string, checkWatermarks func(*watermark.Set) error, catchUp CatchUpFunc) error {
	parts, err := readDocuments[Manifest](ctx, s.store, names, formatVersion)
	if err != nil {
		return err
	}
	manifest, watermarks := &Manifest{Header: s.header}, &watermark.Set{}
	for index, part := range parts {
		if err := s.checkMember(names[index], part.Header); err != nil {
			return err
		}
		watermarks.Append(part.Watermarks, s.getSegment(index).Interval())
		manifest.Files = append(manifest.Files, part.Files...)
		if part.EndTime.After(manifest.EndTime) {
			manifest.EndTime = part.EndTime
		}
	}
	manifest.RecordCount, manifest.Watermarks = CountRecords(manifest.Files), new(watermarks.Summarize())
	if err := checkWatermarks(watermarks); err != nil {
		return err
	}
	manifest.CatchUpFiles, err = catchUp(ctx, s.header, manifest.Files)
	if err != nil {
		return err
	}
	if len(manifest.CatchUpFiles) > 0 {
		manifest.EndTime = time.Now().UTC()
	}
	listing, err := manifest.checkFiles(ctx, s.store, position.All())
	if err != nil {
		return err
	}
	return manifest.write(ctx, s.store, listing)
}
