package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// groupSize is the number of rounds of one index. Their names differ in the last two digits.
const groupSize = 100

var (
	roundName     = regexp.MustCompile(`^round-\d{4}-(\d{10})\.json$`)
	roundDataName = regexp.MustCompile(`^round-\d{4}-(\d{10})-[0-9A-Z]+\.native$`)
	indexName     = regexp.MustCompile(`^rounds-\d{4}-(\d{8})\.json$`)
	// lastRoundName is an empty file that a writer replaces after each round, so that the loss of the newest rounds is noticed.
	lastRoundName = regexp.MustCompile(`^rounds-\d{4}-last-\d+-(\d{10})$`)
)

// round is one commit of a segment of a continuous backup. The rounds up to it, applied to the base, are a state.
type round struct {
	// BackupTime is the start time of the backup. With Segment and Sequence, it exposes a file from elsewhere.
	BackupTime time.Time `json:"backup_time"`
	Segment    int       `json:"segment"`
	Sequence   int       `json:"sequence"`
	// Run identifies the process that wrote the round, and PreviousRun that of the one before.
	Run         string `json:"run"`
	PreviousRun string `json:"previous_run,omitempty"`
	// The state has every write that was acknowledged before SyncTime, and none that was sent after EndTime.
	// SyncTime is zero until the whole segment has been read once. EndTime rises with each round that changes the state.
	SyncTime time.Time `json:"sync_time,omitzero"`
	EndTime  time.Time `json:"end_time,omitzero"`
	// HostEndTime is the time on the writer's host of the last commit at which that clock was far ahead of the cluster's.
	HostEndTime time.Time `json:"host_end_time,omitzero"`
	cutHistory
	// RecordCount and Size, the stored bytes of the change files, include the earlier rounds.
	RecordCount int64 `json:"record_count"`
	Size        int64 `json:"size"`
	// File is nil if nothing has changed. Filter holds the hashes of its records and deleted keys. Complete and
	// Listed hold the intervals of its sections with page.ProofComplete and page.ProofUnchangedVersions.
	File     *File               `json:"file,omitempty"`
	Filter   hashFilter          `json:"filter,omitempty"`
	Complete []position.Interval `json:"complete,omitempty"`
	Listed   []position.Interval `json:"listed,omitempty"`
	roundHolds
	// Marks is nil in an index.
	Marks watermark.Marks `json:"watermarks,omitempty"`
}

// cutHistory is inherited by each round. It is zero in the rounds of release 0.3.0, which reads the others correctly without it.
type cutHistory struct {
	// CutID names the last cut that the segment has completed, and CutTime is the EndTime of the round that did.
	CutID   string    `json:"cut_id,omitempty"`
	CutTime time.Time `json:"cut_time,omitzero"`
	// UncutTime is the EndTime of the last round that was read without a cut.
	UncutTime time.Time `json:"uncut_time,omitzero"`
}

// roundHolds describes the legal holds of the segment at its last whole round. Each round inherits it.
type roundHolds struct {
	// HoldFile is nil if there are none.
	HoldFile *File `json:"hold_file,omitempty"`
	// HoldSummary lets the next round tell whether they have changed.
	HoldSummary hold.Summary `json:"hold_summary,omitzero"`
	// HasEarlierHoldFiles reports that an earlier round has another hold file.
	HasEarlierHoldFiles bool `json:"has_earlier_hold_files,omitempty"`
}

// isCut reports whether the state equals the cut CutID in the round's segment.
func (r round) isCut() bool { return r.CutID != "" && r.CutTime.Equal(r.EndTime) }

// isWhole reports whether the segment has been read once.
func (r round) isWhole() bool { return !r.SyncTime.IsZero() }

// precedesCuts reports whether the last whole round was written by release 0.3.0.
func (r round) precedesCuts() bool { return r.isWhole() && r.CutID == "" && r.UncutTime.IsZero() }

// roundsDocument is the stored form of one round, or of an index. Its other fields repeat those of the last round.
type roundsDocument struct {
	FormatVersion int       `json:"format_version"`
	SyncTime      time.Time `json:"start_time,omitzero"`
	EndTime       time.Time `json:"end_time,omitzero"`
	HostEndTime   time.Time `json:"host_end_time,omitzero"`
	cutHistory
	RecordCount int64 `json:"record_count"`
	Size        int64 `json:"size"`
	// HoldFiles has the names and sizes of those of all its rounds, for a reader without a key.
	HoldFiles           []File `json:"hold_files,omitempty"`
	HasEarlierHoldFiles bool   `json:"has_earlier_hold_files,omitempty"`
	// Content is a Zstandard frame, with its checksum, of a JSON array of rounds.
	Content []byte `json:"content"`
}

// Neither constructor fails with these options.
var (
	getRoundsEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<17))
		return encoder
	})
	getRoundsDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxDocumentSize))
		return decoder
	})
)

func encodeRounds(rounds []round) []byte {
	content, _ := json.Marshal(rounds) // No field can fail.
	document := roundsDocument{FormatVersion: formatVersion, HoldFiles: collectHoldFiles(rounds), Content: getRoundsEncoder().EncodeAll(content, nil)}
	for _, r := range rounds {
		document.SyncTime, document.EndTime, document.RecordCount, document.Size = r.SyncTime, r.EndTime, r.RecordCount, r.Size
		document.HostEndTime, document.cutHistory, document.HasEarlierHoldFiles = r.HostEndTime, r.cutHistory, r.HasEarlierHoldFiles
		if r.HoldFile != nil {
			document.FormatVersion = holdsVersion
		}
	}
	return encodeDocument(document)
}

func (d *roundsDocument) decodeRounds(name string) (rounds []round, err error) {
	content, err := getRoundsDecoder().DecodeAll(d.Content, nil)
	if err == nil {
		err = checkDocumentSize(name, content)
	}
	if err == nil {
		err = json.Unmarshal(content, &rounds)
	}
	if err != nil {
		return nil, newCorruptionError(name, "%v", err)
	}
	return rounds, nil
}

// roundLog reads the rounds of one segment. They are numbered from 0 without gaps, and never change.
type roundLog struct {
	store      blob.Store
	backupTime time.Time
	segment    segment.Segment
	// isOutline is true if only the public fields of the rounds can be read.
	isOutline bool
}

func (l *roundLog) formatRoundPrefix() string { return fmt.Sprintf("round-%04d-", l.segment.Index) }

func (l *roundLog) formatStem(sequence int) string {
	return fmt.Sprintf("%s%010d", l.formatRoundPrefix(), sequence)
}

func (l *roundLog) formatRoundName(sequence int) string { return l.formatStem(sequence) + ".json" }

func (l *roundLog) formatIndexPrefix() string { return fmt.Sprintf("rounds-%04d-", l.segment.Index) }

func (l *roundLog) formatIndexName(group int) string {
	return fmt.Sprintf("%s%08d.json", l.formatIndexPrefix(), group)
}

// formatLastRoundPrefix has the time of the backup, because a paused writer can outlast its deletion.
func (l *roundLog) formatLastRoundPrefix() string {
	return fmt.Sprintf("%slast-%d-", l.formatIndexPrefix(), uint64(l.backupTime.UnixNano()))
}

func (l *roundLog) formatLastRoundName(sequence int) string {
	return fmt.Sprintf("%s%010d", l.formatLastRoundPrefix(), sequence)
}

// findLastSequence returns -1 if there is no round. It asks for the next round too, because a server that is shutting down can list no key.
func (l *roundLog) findLastSequence(ctx context.Context) (int, error) {
	sequence, err := l.findLastListedSequence(ctx)
	// The loop needs a bound, because a running writer can be ahead of every listing.
	const maxConfirmationCount = 3
	for i := 0; err == nil && i < maxConfirmationCount; i++ {
		earlier, name := sequence, l.formatRoundName(sequence+1)
		_, readErr := readDocument(ctx, l.store, name)
		if errors.Is(readErr, fs.ErrNotExist) {
			break
		}
		if sequence, err = l.findLastListedSequence(ctx); err == nil && sequence <= earlier {
			return 0, cmp.Or(readErr, fmt.Errorf("the listing of %s lacks %s", l.store, name))
		}
	}
	return sequence, err
}

// findLastListedSequence returns the last round that any file shows to have been committed, even if it is lost. It lists only
// the indexes and the rounds after them.
func (l *roundLog) findLastListedSequence(ctx context.Context) (int, error) {
	indexes, err := l.store.ListPrefix(ctx, l.formatIndexPrefix())
	if err != nil {
		return 0, err
	}
	last := (findHighestNumber(indexes, indexName)+1)*groupSize - 1
	maps.DeleteFunc(indexes, func(name string, _ int64) bool { return !strings.HasPrefix(name, l.formatLastRoundPrefix()) })
	for {
		stem := l.formatStem(last + 1)
		listing, err := l.store.ListPrefix(ctx, stem[:len(stem)-2])
		highest := max(findHighestNumber(listing, roundName), findHighestNumber(listing, roundDataName)-1)
		if highest < last+groupSize || err != nil {
			return max(last, highest, findHighestNumber(indexes, lastRoundName)), err
		}
		last = highest
	}
}

// findHighestNumber returns -1 if no name matches.
func findHighestNumber(listing map[string]int64, pattern *regexp.Regexp) int {
	highest := -1
	for name := range listing {
		if number, isMatch := parseNumber(pattern, name); isMatch {
			highest = max(highest, number)
		}
	}
	return highest
}

// readDocument returns ErrCorrupt for a missing file.
func (l *roundLog) readDocument(ctx context.Context, name string) (*roundsDocument, error) {
	content, err := readDocument(ctx, l.store, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newCorruptionError(l.store.String()+"/"+name, "the file is missing")
	} else if err != nil {
		return nil, err
	}
	return decodeDocument[roundsDocument](l.store.String()+"/"+name, content, holdsVersion)
}

// readFile returns those of count rounds from first on that the file called name holds. The others have no Run.
func (l *roundLog) readFile(ctx context.Context, name string, first, count int) ([]round, error) {
	document, err := l.readDocument(ctx, name)
	if err != nil {
		return nil, err
	}
	name = l.store.String() + "/" + name
	stored, err := document.decodeRounds(name)
	rounds := make([]round, count)
	for _, r := range stored {
		if !r.BackupTime.Equal(l.backupTime) || r.Segment != l.segment.Index || r.Sequence < first || r.Sequence >= first+count {
			return nil, newCorruptionError(name, "it holds round %d of segment %d of the backup from %s", r.Sequence, r.Segment, FormatTime(r.BackupTime))
		}
		if r.File != nil && (!roundDataName.MatchString(r.File.Name) || r.File.Interval.IsEmpty()) {
			return nil, newCorruptionError(name, "file %q has an invalid name or an empty interval", r.File.Name)
		}
		if r.HoldFile != nil && !holdFileName.MatchString(r.HoldFile.Name) {
			return nil, newCorruptionError(name, "hold file %q has an invalid name", r.HoldFile.Name)
		}
		rounds[r.Sequence-first] = r
	}
	return rounds, err
}

// readOutline returns the times, the totals and the hold file of a round. That has no name if release 0.4.0 wrote it.
func (l *roundLog) readOutline(ctx context.Context, sequence int) (round, error) {
	d, err := l.readDocument(ctx, l.formatRoundName(sequence))
	if err != nil {
		return round{}, err
	}
	r := round{Sequence: sequence, SyncTime: d.SyncTime, EndTime: d.EndTime, HostEndTime: d.HostEndTime, cutHistory: d.cutHistory, RecordCount: d.RecordCount, Size: d.Size}
	if r.HasEarlierHoldFiles = d.HasEarlierHoldFiles; d.FormatVersion == holdsVersion {
		r.HoldFile = &append(d.HoldFiles, File{})[0]
	}
	return r, nil
}

// readRound falls back on the index, whose rounds have no Marks.
func (l *roundLog) readRound(ctx context.Context, sequence int) (round, error) {
	if l.isOutline {
		return l.readOutline(ctx, sequence)
	}
	name := l.formatRoundName(sequence)
	rounds, err := l.readFile(ctx, name, sequence, 1)
	if err == nil && rounds[0].Run != "" {
		return rounds[0], nil
	} else if err == nil {
		err = newCorruptionError(l.store.String()+"/"+name, "it holds no round")
	}
	if errors.Is(err, ErrCorrupt) {
		if indexed, indexErr := l.readIndex(ctx, sequence/groupSize); indexErr == nil && indexed[sequence%groupSize].Run != "" {
			return indexed[sequence%groupSize], nil
		}
	}
	return round{}, err
}

// readIndex returns groupSize rounds. An index is a cache, so a missing or damaged one counts as empty.
func (l *roundLog) readIndex(ctx context.Context, group int) ([]round, error) {
	rounds, err := l.readFile(ctx, l.formatIndexName(group), group*groupSize, groupSize)
	if errors.Is(err, ErrCorrupt) {
		return make([]round, groupSize), nil
	}
	return rounds, err
}

// readGroup returns the rounds of group up to lastSequence, without Marks, provided that each continues the one before.
// It does not download known again.
func (l *roundLog) readGroup(ctx context.Context, group, lastSequence int, known ...round) ([]round, error) {
	rounds, err := l.readIndex(ctx, group)
	if err != nil {
		return nil, err
	}
	for _, r := range known {
		if r.Sequence/groupSize == group {
			rounds[r.Sequence%groupSize] = r
		}
	}
	first, previous := group*groupSize, round{}
	if group > 0 {
		previous, err = l.readRound(ctx, first-1)
	}
	rounds = rounds[:min(groupSize, lastSequence+1-first)]
	for i := 0; i < len(rounds) && err == nil; i++ {
		if rounds[i].Run == "" {
			rounds[i], err = l.readRound(ctx, first+i)
		}
		if err == nil {
			err = l.checkFollows(rounds[i], previous)
		}
		rounds[i].Marks, previous = nil, rounds[i]
	}
	return rounds, err
}

func (l *roundLog) checkFollows(r, previous round) error {
	if r.PreviousRun != previous.Run {
		return newCorruptionError(l.store.String()+"/"+l.formatRoundName(r.Sequence), "it follows another round %d, as in a mix of two copies", r.Sequence-1)
	}
	return nil
}

// searchSequences is a binary search below limit. For each result of isReached, the last call with it is the one next to the change.
func searchSequences(limit int, isReached func(sequence int) (bool, error)) error {
	for low := 0; low < limit; {
		middle := (low + limit) / 2
		switch isTrue, err := isReached(middle); {
		case err != nil:
			return err
		case isTrue:
			limit = middle
		default:
			low = middle + 1
		}
	}
	return nil
}

// FormatTime returns t in the form that --at accepts, without loss.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
