package archive

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
)

// CheckRounds returns ErrCorrupt if a segment has a missing, damaged or foreign round, or lacks a hold file or bytes of its change files.
// It reads few rounds besides those that no index repeats, and their outlines suffice.
func (c *Continuous) CheckRounds(ctx context.Context) error {
	_, err := mapLogs(ctx, c, func(ctx context.Context, log *roundLog) (struct{}, error) { return struct{}{}, log.checkListing(ctx) })
	return err
}

// ListHoldFilesWithEarlier returns ListHoldFiles. If e is a state of a continuous backup, it adds the hold files of the earlier states.
func (e *Export) ListHoldFilesWithEarlier(ctx context.Context) ([]File, error) {
	if !e.IsContinuous() {
		return e.ListHoldFiles(), nil
	}
	filesBySegment, err := mapLogs(ctx, e.state.Continuous, func(ctx context.Context, log *roundLog) (files []File, _ error) {
		last := e.state.lastRounds[log.segment.Index]
		for group := 0; last.Run != "" && group <= last.Sequence/groupSize; group++ {
			rounds, err := log.readGroup(ctx, group, last.Sequence, last)
			if err != nil {
				return nil, err
			}
			for _, r := range rounds {
				if r.HoldFile != nil && (len(files) == 0 || files[len(files)-1].Name != r.HoldFile.Name) {
					files = append(files, *r.HoldFile)
				}
			}
		}
		return files, nil
	})
	return slices.Concat(filesBySegment...), err
}

func (l *roundLog) checkListing(ctx context.Context) error {
	lastSequence, err := l.findLastSequence(ctx)
	if err != nil || lastSequence < 0 {
		return err
	}
	last, err := l.readRound(ctx, lastSequence)
	if err != nil {
		return err
	}
	indexes, err := l.store.ListPrefix(ctx, l.formatIndexPrefix())
	if err == nil {
		_, err = l.checkFiles(ctx, last)
	}
	for sequence := 0; sequence < lastSequence && err == nil; sequence++ {
		if _, isIndexed := indexes[l.formatIndexName(sequence/groupSize)]; !isIndexed {
			_, err = l.readRound(ctx, sequence)
		}
	}
	return err
}

// checkFiles returns ErrCorrupt unless every round up to last is listed, with its change file and its hold file.
func (l *roundLog) checkFiles(ctx context.Context, last round) (nameCount int, err error) {
	listing, err := l.store.ListPrefix(ctx, l.formatRoundPrefix())
	if err != nil {
		return 0, err
	}
	for sequence := range last.Sequence + 1 {
		if _, isPresent := listing[l.formatRoundName(sequence)]; !isPresent {
			return len(listing), newCorruptionError(l.store.String()+"/"+l.formatRoundName(sequence), "the file is missing")
		}
	}
	switch size, err := l.sumCommittedSizes(ctx, listing, last.Sequence); {
	case err != nil:
		return len(listing), err
	case size < last.Size:
		return len(listing), newCorruptionError(l.store.String(), "the change files of segment %s have %d bytes, expected %d", l.segment, size, last.Size)
	}
	return len(listing), l.checkHoldFiles(ctx, last)
}

// sumCommittedSizes returns the bytes of the listed change files that the rounds up to lastSequence have. A process ends once it
// has lost a round to the first one of its successor, which has no file. So only the last file of each process can be uncommitted.
func (l *roundLog) sumCommittedSizes(ctx context.Context, listing map[string]int64, lastSequence int) (totalSize int64, err error) {
	lastNamesByRun := map[string]string{}
	for name, size := range listing {
		if sequence, isData := parseNumber(roundDataName, name); isData && sequence <= lastSequence {
			run := strings.TrimPrefix(name, l.formatStem(sequence))
			totalSize, lastNamesByRun[run] = totalSize+size, max(lastNamesByRun[run], name)
		}
	}
	for _, name := range slices.Sorted(maps.Values(lastNamesByRun)) {
		sequence, _ := parseNumber(roundDataName, name)
		r, err := l.readRound(ctx, sequence)
		var previous round
		if err == nil && sequence > 0 {
			previous, err = l.readRound(ctx, sequence-1)
		}
		if err != nil {
			return 0, err
		}
		if r.Size == previous.Size { // An outline has only the sizes.
			totalSize -= listing[name]
		}
	}
	return totalSize, nil
}

// checkHoldFiles returns ErrCorrupt if the hold file of a round up to last is missing or has another size.
func (l *roundLog) checkHoldFiles(ctx context.Context, last round) error {
	files, err := l.listHoldFiles(ctx, last)
	if len(files) == 0 || err != nil {
		return err
	}
	listing, err := l.store.ListPrefix(ctx, holdFilePrefix)
	if err != nil {
		return err
	}
	for _, file := range files {
		switch {
		case file.Name == "" && len(listing) == 0:
			return newCorruptionError(l.store.String(), "the hold file of segment %s is missing", l.segment)
		case file.Name != "" && !file.isIn(listing):
			return newCorruptionError(l.store.String()+"/"+file.Name, "the file is missing or truncated")
		}
	}
	return nil
}

// listHoldFiles returns those of the rounds up to last. It reads nothing unless a hold file has been replaced.
func (l *roundLog) listHoldFiles(ctx context.Context, last round) (files []File, err error) {
	rounds := []round{last}
	for first := 0; first < last.Sequence && last.HasEarlierHoldFiles; first += groupSize {
		if first+groupSize <= last.Sequence {
			index, err := l.readDocument(ctx, l.formatIndexName(first/groupSize))
			if err == nil {
				files = append(files, index.HoldFiles...)
				continue
			} else if !errors.Is(err, ErrCorrupt) {
				return nil, err
			}
		}
		for sequence := first; sequence < min(first+groupSize, last.Sequence); sequence++ {
			r, err := l.readRound(ctx, sequence)
			if err != nil {
				return nil, err
			}
			rounds = append(rounds, round{roundHolds: r.roundHolds})
		}
	}
	return append(files, collectHoldFiles(rounds)...), nil
}

// collectHoldFiles returns the name and the sizes of each hold file of consecutive rounds.
func collectHoldFiles(rounds []round) (files []File) {
	for _, r := range rounds {
		if r.HoldFile != nil && (len(files) == 0 || files[len(files)-1].Name != r.HoldFile.Name) {
			files = append(files, File{Name: r.HoldFile.Name, Size: r.HoldFile.Size, EncryptedSize: r.HoldFile.EncryptedSize})
		}
	}
	return files
}
