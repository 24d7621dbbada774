package archive

import (
	"context"
	"io"
	"maps"
	"regexp"
	"slices"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/watermark"
)

// passManifestName captures the index of the segment.
var passManifestName = regexp.MustCompile(`^segment-(\d{4})\.json$`)

// catchUpLog is the log of one segment's catch-up in an export that an earlier release has left unfinished. The names
// of its files include prefix.
type catchUpLog struct {
	*checkpointLog
	prefix string
	// segmentIndex is 0 in an export without segments.
	segmentIndex int
}

// catchUpStore opens the documents of the catch-up with prefix.
type catchUpStore struct {
	blob.Store
	prefix string
}

func (s catchUpStore) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	return s.Store.Open(ctx, s.prefix+name)
}

// readCatchUpLogs returns the logs in listing, ordered by prefix and then by segment.
func readCatchUpLogs(ctx context.Context, store blob.Store, listing map[string]int64) (logs []catchUpLog, err error) {
	for _, prefix := range listCatchUpPrefixes(listing) {
		documentsBySegment := groupCatchUpDocuments(listing, prefix)
		for _, index := range slices.Sorted(maps.Keys(documentsBySegment)) {
			log, err := readCatchUpLog(ctx, catchUpStore{store, prefix}, documentsBySegment[index])
			if err != nil {
				return nil, err
			}
			logs = append(logs, catchUpLog{log, prefix, index})
		}
	}
	return logs, nil
}

func listCatchUpPrefixes(listing map[string]int64) []string {
	prefixes := map[string]bool{}
	for name := range listing {
		if prefix := catchUpPrefix.FindString(name); prefix != "" {
			prefixes[prefix] = true
		}
	}
	return slices.Sorted(maps.Keys(prefixes))
}

// groupCatchUpDocuments returns the checkpoints and manifests with prefix, without it, as a listing for each segment index.
func groupCatchUpDocuments(listing map[string]int64, prefix string) map[int]map[string]int64 {
	groups := map[int]map[string]int64{}
	for fullName, size := range listing {
		name := trimCatchUpPrefix(fullName)
		sequence, isCheckpoint := parseNumber(checkpointName, name)
		index, isSegmentManifest := parseNumber(passManifestName, name)
		switch {
		case fullName != prefix+name:
			continue
		case isCheckpoint:
			index = max(findPart(sequence).segmentIndex, 0)
		case !isSegmentManifest && name != ManifestName:
			continue
		}
		if groups[index] == nil {
			groups[index] = map[string]int64{}
		}
		groups[index][name] = size
	}
	return groups
}

func readCatchUpLog(ctx context.Context, store catchUpStore, documents map[string]int64) (*checkpointLog, error) {
	log, err := readCheckpoints(ctx, store, documents, 0)
	if _, isFinished := documents[ManifestName]; isFinished && err == nil {
		err = log.addManifests(ctx, store, []string{ManifestName})
	}
	if err != nil {
		return nil, err
	}
	for i := range log.files {
		log.files[i].Name = store.prefix + log.files[i].Name
	}
	return log, nil
}

// readCatchUpWatermarks returns one set for each catch-up in listing. Those are later than the watermarks of the passes.
func (u *Unfinished) readCatchUpWatermarks(ctx context.Context, listing map[string]int64) (sets []*watermark.Set, err error) {
	logs, err := readCatchUpLogs(ctx, u.store, listing)
	for i, log := range logs {
		if i == 0 || log.prefix != logs[i-1].prefix {
			sets = append(sets, &watermark.Set{})
		}
		if seen := log.header.Watermarks; seen != nil { // A catch-up that had nothing to read has none.
			sets[len(sets)-1].Append(seen, u.getSegment(log.segmentIndex).Interval())
		}
	}
	return sets, err
}
