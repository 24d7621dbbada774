package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

const (
	// maxRoundSize bounds the memory of the pages of one commit.
	maxRoundSize = 32 << 20
	// maxJoinedKeyBytes keeps a section of many pages below maxSectionSize.
	maxJoinedKeyBytes = 1 << 20
	// maxTakeoverAttempts bounds the races against a writer that is still running.
	maxTakeoverAttempts = 5
)

// StartContinuous opens the continuous backup in store, or creates one with header. It passes the stored header to checkResume.
func StartContinuous(ctx context.Context, store blob.Store, header Header, checkResume func(Header) error) (*Continuous, error) {
	backup, err := OpenContinuous(ctx, store)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		if err := createContinuous(ctx, store, header); err != nil {
			return nil, err
		}
		backup, err = OpenContinuous(ctx, store)
	}
	if err != nil {
		return nil, err
	}
	return backup, checkResume(backup.Header)
}

// createContinuous also succeeds if the process of another segment is first.
func createContinuous(ctx context.Context, store blob.Store, header Header) error {
	lock, err := lockStore(store) // It creates a directory. The segments share that, so they hold no lock.
	if lock != nil {
		lock.Close()
	} else if err != nil && !errors.Is(err, blob.ErrLocked) {
		return err
	}
	listing, err := store.List(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return newRefusal("the destination is not an existing bucket or directory: %v", err)
	}
	if _, isCreated := listing[ContinuousName]; isCreated || err != nil {
		return err
	}
	for name := range listing {
		if IsReservedName(name) || anyMarkerName.MatchString(name) {
			// A listing is not atomic, so it can have a round of another segment and lack the header.
			if _, err := OpenContinuous(ctx, store); err == nil {
				return nil
			}
			return newRefusal("%s holds %s, which belongs to no continuous backup: choose a new --output", store, name)
		}
	}
	header.FormatVersion = formatVersion
	if err := createExclusively(ctx, store, ContinuousName, encodeDocument(header)); !errors.Is(err, ErrFenced) {
		return err
	}
	return nil
}

// RoundWriter appends to one segment of a continuous backup. It is not safe for concurrent use.
//
// Whoever creates the next round owns the segment. No round is replaced or deleted, so a writer that was taken over fails
// its next commit, however long it was paused. A round commits pages and their watermarks together, and after its change file.
type RoundWriter struct {
	log *roundLog
	run string
	// last is the last committed round, and group holds those since the last index.
	last  round
	group []round

	// holds is what the next round has, and so is hostEndTime unless it is zero.
	holds       roundHolds
	hostEndTime time.Time

	// The other fields describe the pages since the last commit.
	marks    watermark.Collector
	hasPages bool
	pages    []bufferedPage
	buffered recordBuffer
	// proofSize is the memory of the deletions of pages.
	proofSize int
	encoder   Encoder
}

// bufferedPage is a page that changes something.
type bufferedPage struct {
	interval  position.Interval
	records   []page.Record
	deletions page.Deletions
}

// TakeOver returns the only writer of part. base is the export that the header names.
func (c *Continuous) TakeOver(ctx context.Context, part segment.Segment, base *Export) (w *RoundWriter, err error) {
	if err := c.getLog(part.Index).checkListing(ctx); err != nil {
		return nil, DescribeUnrestorable(err)
	}
	w = &RoundWriter{}
	for range maxTakeoverAttempts {
		// Reading the whole group again could always take longer than a round of the running writer.
		w = &RoundWriter{log: c.getLog(part.Index), run: rand.Text(), group: w.group}
		if err = w.claimNextRound(ctx, base); !errors.Is(err, ErrFenced) {
			break
		}
	}
	if err != nil {
		return nil, err
	}
	markers, err := c.Store.ListPrefix(ctx, markerName) // A prune that has missed the claim has written it by now.
	if err := cmp.Or(err, checkUnmarked(c.Store, markers)); err != nil {
		return nil, err
	}
	return w, w.deleteUncommittedFiles(ctx)
}

// DescribeUnrestorable adds advice to err if that reports damage to a continuous backup or its base.
func DescribeUnrestorable(err error) error {
	if errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w; no later state could be restored, so choose a new --output", err)
	}
	return err
}

// CheckFiles returns ErrCorrupt if the segment lacks a committed round, a hold file or bytes of its change files. It lists nameCount names.
func (w *RoundWriter) CheckFiles(ctx context.Context) (nameCount int, err error) {
	return w.log.checkFiles(ctx, w.last)
}

// claimNextRound commits a round that repeats the last state.
func (w *RoundWriter) claimNextRound(ctx context.Context, base *Export) error {
	sequence, err := w.log.findLastSequence(ctx)
	if err != nil {
		return err
	}
	w.last = round{Sequence: -1, Marks: clipMarks(base.ListMarks(), w.log.segment.Interval())}
	if sequence >= 0 {
		w.last, err = w.log.readRound(ctx, sequence)
		if err == nil {
			w.group, err = w.log.readGroup(ctx, sequence/groupSize, sequence, w.group...)
		}
		if err != nil {
			return DescribeUnrestorable(err)
		}
	}
	w.holds = w.last.roundHolds
	claim := w.startRound()
	if err := w.commitRound(ctx, claim); err != nil {
		return err
	}
	return checkCreationIsExclusive(ctx, w.log.store, w.log.formatRoundName(claim.Sequence), encodeRounds([]round{claim}))
}

// deleteUncommittedFiles removes what a killed writer has left of the round that w has claimed, and its record of the last round.
func (w *RoundWriter) deleteUncommittedFiles(ctx context.Context) error {
	stem := w.log.formatStem(w.last.Sequence)
	// Such files only take space, so a store that cannot list them does not fail the backup.
	_ = w.log.store.DiscardStaged(ctx, func(name string) bool { return strings.HasPrefix(name, stem) })
	listing, err := w.log.store.ListPrefix(ctx, stem+"-")
	if err == nil {
		err = deleteFiles(ctx, w.log.store, listing, roundDataName.MatchString)
	}
	if err == nil {
		listing, err = w.log.store.ListPrefix(ctx, w.log.formatLastRoundPrefix())
	}
	if err != nil {
		return err
	}
	_ = deleteFiles(ctx, w.log.store, listing, func(name string) bool { return name < w.log.formatLastRoundName(w.last.Sequence) }) // As in commitRound.
	return nil
}

// GetMarks returns the watermarks of the committed state.
func (w *RoundWriter) GetMarks() watermark.Marks { return w.last.Marks }

// GetSyncTime returns zero, or the time before which the committed state has every acknowledged write.
func (w *RoundWriter) GetSyncTime() time.Time { return w.last.SyncTime }

// GetEndTime returns zero, or the time after which no write of the committed state was sent.
func (w *RoundWriter) GetEndTime() time.Time { return w.last.EndTime }

// GetHoldSummary returns the last argument of SetHolds, of this or an earlier writer.
func (w *RoundWriter) GetHoldSummary() hold.Summary { return w.holds.HoldSummary }

// SetHolds makes a result of WriteHolds the legal holds of the next commit, which must be whole.
func (w *RoundWriter) SetHolds(file File, summary hold.Summary) {
	w.holds = roundHolds{HoldSummary: summary, HasEarlierHoldFiles: w.last.HasEarlierHoldFiles || w.last.HoldFile != nil}
	if file.Name != "" {
		w.holds.HoldFile = &file
	}
}

// SetHostEndTime records hostTime in the next commits, for a host whose clock is far ahead of the cluster's.
func (w *RoundWriter) SetHostEndTime(hostTime time.Time) { w.hostEndTime = hostTime.UTC() }

// IsFull reports whether the caller must Commit before it adds another page.
func (w *RoundWriter) IsFull() bool { return w.buffered.size+w.proofSize >= maxRoundSize }

// AddPage copies a change page since GetMarks. The pages of one commit must be disjoint.
func (w *RoundWriter) AddPage(p *kvclient.Page) {
	w.hasPages = true
	if p.Watermark.Interval.IsEmpty() { // The prefix selects nothing there.
		return
	}
	w.marks.Add(p.Interval, p.Watermark)
	if p.Deletions.Proof == page.ProofDeletedKeys && len(p.Deletions.Keys)+len(p.Records) == 0 {
		return
	}
	deletions := page.Deletions{Proof: p.Deletions.Proof, Versions: slices.Clone(p.Deletions.Versions)}
	w.proofSize += recordOverhead + 8*len(deletions.Versions)
	for _, key := range p.Deletions.Keys {
		deletions.Keys, w.proofSize = append(deletions.Keys, bytes.Clone(key)), w.proofSize+recordOverhead+len(key)
	}
	firstIndex := len(w.buffered.records)
	for _, record := range p.Records {
		w.buffered.add(record)
	}
	w.pages = append(w.pages, bufferedPage{p.Interval, slices.Clip(w.buffered.records[firstIndex:]), deletions})
}

// GetEndTime returns the time after which no write of the cut was sent. The controller truncates Time to milliseconds.
func (c Cut) GetEndTime() time.Time { return c.Time.Add(time.Millisecond).UTC() }

// CommitCut stores the added pages, which are of cut, as the next round, if there are any or isWhole. isWhole means that the pages
// of cut, with those of earlier commits, cover the segment. cut must end after GetEndTime. After an error w must end.
func (w *RoundWriter) CommitCut(ctx context.Context, cut Cut, isWhole bool) error {
	if !isWhole {
		return w.commitPages(ctx, w.startRoundAt(cut.Time), false)
	}
	next := w.startRoundAt(cut.GetEndTime())
	next.SyncTime, next.CutID, next.CutTime = cut.Time.UTC(), cut.ID, next.EndTime
	return w.commitPages(ctx, next, true)
}

// Commit is CommitCut for pages that are of no cut. endTime must follow the arrival of every page. syncTime is zero
// unless the pages that were requested after it cover the segment.
func (w *RoundWriter) Commit(ctx context.Context, syncTime, endTime time.Time) error {
	next := w.startRoundAt(endTime)
	next.SyncTime, next.UncutTime = cmp.Or(syncTime, next.SyncTime).UTC(), next.EndTime
	return w.commitPages(ctx, next, !syncTime.IsZero())
}

// startRoundAt is startRound with a later EndTime, so that each time selects one state for good.
func (w *RoundWriter) startRoundAt(endTime time.Time) round {
	next := w.startRound()
	next.EndTime = findLater(next.EndTime.Add(time.Nanosecond), endTime.UTC())
	return next
}

func (w *RoundWriter) commitPages(ctx context.Context, next round, isWhole bool) error {
	if !w.hasPages && !isWhole {
		return nil
	}
	next.Marks = next.Marks.Replace(w.marks.ListMarks())
	if err := w.writeChangeFile(ctx, &next); errors.Is(err, blob.ErrDiscarded) {
		return ErrFenced
	} else if err != nil {
		return err
	}
	w.marks, w.hasPages, w.pages, w.proofSize = watermark.Collector{}, false, nil, 0
	w.buffered.reset()
	err := w.commitRound(ctx, next)
	if errors.Is(err, ErrFenced) && next.File != nil {
		// A round that cannot be read may be this writer's own.
		if stored, readErr := w.log.readRound(ctx, next.Sequence); readErr == nil && stored.Run != w.run {
			return errors.Join(err, w.log.store.Delete(ctx, next.File.Name))
		}
	}
	return err
}

// startRound returns the next round, without changes.
func (w *RoundWriter) startRound() round {
	return round{
		BackupTime: w.log.backupTime, Segment: w.log.segment.Index, Sequence: w.last.Sequence + 1, Run: w.run, PreviousRun: w.last.Run,
		SyncTime: w.last.SyncTime, EndTime: w.last.EndTime, HostEndTime: cmp.Or(w.hostEndTime, w.last.HostEndTime), cutHistory: w.last.cutHistory,
		RecordCount: w.last.RecordCount, Size: w.last.Size, Marks: w.last.Marks, roundHolds: w.holds,
	}
}

func (w *RoundWriter) commitRound(ctx context.Context, next round) error {
	if len(w.group) == groupSize {
		// Every writer has the same rounds for an index.
		err := blob.WriteFile(ctx, w.log.store, w.log.formatIndexName(w.last.Sequence/groupSize), encodeRounds(w.group))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		w.group = nil
	}
	if err := createExclusively(ctx, w.log.store, w.log.formatRoundName(next.Sequence), encodeRounds([]round{next})); err != nil {
		return err
	}
	w.last, next.Marks = next, nil
	w.group = append(w.group, next)
	if err := w.deleteOrphanedRound(ctx, w.log.formatRoundName(next.Sequence)); err != nil {
		return err
	}
	if err := blob.WriteFile(ctx, w.log.store, w.log.formatLastRoundName(next.Sequence), nil); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if next.Run == next.PreviousRun { // Otherwise see deleteUncommittedFiles.
		_ = w.log.store.Delete(ctx, w.log.formatLastRoundName(next.Sequence-1)) // An earlier one does no harm.
	}
	return nil
}

// deleteOrphanedRound undoes the round called name, and returns a refusal, if that name was free because a prune
// deleted the backup while this process was paused.
func (w *RoundWriter) deleteOrphanedRound(ctx context.Context, name string) error {
	store := w.log.store
	backup, err := OpenContinuous(ctx, store)
	isOrphaned := false
	if errors.Is(err, fs.ErrNotExist) {
		// A failing server can report a false absence. A listing confirms it only if it has the round.
		listing, listErr := store.List(ctx)
		if listErr != nil && !errors.Is(listErr, fs.ErrNotExist) {
			return listErr
		}
		if _, hasHeader := listing[ContinuousName]; !hasHeader {
			_, isOrphaned = listing[name]
		} else if backup, err = OpenContinuous(ctx, store); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s lists %s, but reports it as absent", store, ContinuousName)
		}
	}
	if err == nil {
		isOrphaned = !backup.StartTime.Equal(w.log.backupTime)
	}
	if !isOrphaned && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = newRefusal("the backup in %s was deleted, as by `backup prune`: choose a new --output", store)
	if isOrphaned {
		err = errors.Join(err, store.Delete(ctx, name))
	}
	return err
}

// writeChangeFile stores the buffered pages, and describes them in next.
func (w *RoundWriter) writeChangeFile(ctx context.Context, next *round) error {
	if len(w.pages) == 0 {
		return nil
	}
	slices.SortFunc(w.pages, func(a, b bufferedPage) int { return a.interval.Start.Compare(b.interval.Start) })
	name := fmt.Sprintf("%s-%s.native", w.log.formatStem(next.Sequence), w.run)
	output, err := w.log.store.Create(name)
	if err != nil {
		return err
	}
	writer := &FileWriter{
		file:   File{Name: name, Interval: position.Interval{Start: w.pages[0].interval.Start}},
		output: output, checksum: xxh3.New(), isIncremental: true, prefersSize: true,
	}
	var hashes []uint64
	for _, p := range joinPages(w.pages) {
		header := section{end: p.interval.End, recordCount: uint64(len(p.records)), Deletions: p.deletions}
		if err := writer.appendSection(&w.encoder, &header, p.records, nil); err != nil {
			writer.Abort()
			return err
		}
		hashes = p.describe(next, hashes)
	}
	err = output.Commit(ctx)
	if errors.Is(err, fs.ErrExist) { // The name has the random ID of the run, so a retry has met its own first attempt.
		err = nil
	}
	file := writer.file
	file.Checksum, file.EncryptedSize = formatChecksum(writer.checksum), encryption.GetEncryptedSize(output)
	next.File, next.Filter = &file, newHashFilter(hashes)
	next.RecordCount, next.Size = next.RecordCount+file.RecordCount, next.Size+file.GetStoredSize()
	return err
}

// describe adds the interval of p to r if p has no list of deleted keys, and the hashes of its keys to hashes.
func (p *bufferedPage) describe(r *round, hashes []uint64) []uint64 {
	appendInterval := func(intervals []position.Interval) []position.Interval {
		if last := len(intervals) - 1; last >= 0 && intervals[last].End == p.interval.Start {
			intervals[last].End = p.interval.End
			return intervals
		}
		return append(intervals, p.interval)
	}
	if p.deletions.Proof == page.ProofComplete {
		r.Complete = appendInterval(r.Complete)
	}
	if p.deletions.Proof == page.ProofUnchangedVersions {
		r.Listed = appendInterval(r.Listed)
	}
	for _, record := range p.records {
		hashes = appendKeyHashes(hashes, record.Key)
	}
	for _, key := range p.deletions.Keys {
		hashes = appendKeyHashes(hashes, key)
	}
	return hashes
}

// joinPages returns pages with consecutive intervals for sorted ones. A partition has few changes in a round, and
// those compress well only in one block with the changes of its neighbours.
func joinPages(sorted []bufferedPage) (joined []bufferedPage) {
	keyBytes := 0
	add := func(p bufferedPage) {
		last := len(joined) - 1
		if last < 0 || p.deletions.Proof != page.ProofDeletedKeys || joined[last].deletions.Proof != page.ProofDeletedKeys || keyBytes >= maxJoinedKeyBytes {
			joined, keyBytes = append(joined, p), 0
		} else {
			open := &joined[last]
			open.interval.End, open.records = p.interval.End, append(open.records, p.records...)
			open.deletions.Keys = append(open.deletions.Keys, p.deletions.Keys...)
		}
		for _, key := range p.deletions.Keys {
			keyBytes += len(key) + 2
		}
	}
	for i, p := range sorted {
		if i > 0 && sorted[i-1].interval.End != p.interval.Start {
			gap := position.Interval{Start: sorted[i-1].interval.End, End: p.interval.Start}
			add(bufferedPage{interval: gap, deletions: page.Deletions{Proof: page.ProofDeletedKeys}})
		}
		add(p)
	}
	return joined
}
