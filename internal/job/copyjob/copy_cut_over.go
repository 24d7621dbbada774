package copyjob

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

var errCutOverAborted = errors.New("the source has left read-only mode since the last round")

// newCutOver identifies the state of the source in interval. watermarks are disjoint, and in any order. A split does not change the result.
func newCutOver(watermarks []watermark.Watermark, interval position.Interval) *pb.CutOver {
	var versions, writes watermark.Marks
	hasWriteDigests := true
	for _, w := range watermarks {
		if w.Interval.Overlaps(interval) {
			versions = append(versions, w.ToMark(w.Interval))
			writes = append(writes, watermark.Mark{Interval: w.Interval, RecoveryEpoch: w.RecoveryEpoch, Version: w.WriteDigest})
			hasWriteDigests = hasWriteDigests && w.WriteDigest != 0
		}
	}
	cutOver := &pb.CutOver{Start: interval.Start.Encode(), End: interval.End.Encode(), VersionDigest: hashMarks(versions, interval)}
	if hasWriteDigests {
		cutOver.WriteDigest = hashMarks(writes, interval)
	}
	return cutOver
}

// hashMarks sorts marks, and hashes their versions and recovery epochs in interval.
func hashMarks(marks watermark.Marks, interval position.Interval) uint64 {
	slices.SortFunc(marks, func(a, b watermark.Mark) int { return a.Interval.Start.Compare(b.Interval.Start) })
	var encoded []byte
	for previous := (watermark.Mark{}); !interval.IsEmpty(); {
		mark := marks.Find(interval.Start)
		if mark.Version != previous.Version || mark.RecoveryEpoch != previous.RecoveryEpoch {
			encoded = binary.BigEndian.AppendUint64(append(encoded, interval.Start.Encode()...), mark.Version)
			encoded = binary.BigEndian.AppendUint64(encoded, mark.RecoveryEpoch)
		}
		previous, interval.Start = mark, mark.Interval.End
	}
	return xxh3.Hash(encoded)
}

// isUnchangedSince reports whether watermarks rule out a write since cutOver. Either digest proves that, but
// a refused write can change the versions: it may be the first of its term.
func isUnchangedSince(cutOver *pb.CutOver, watermarks []watermark.Watermark) bool {
	current := newCutOver(watermarks, cutOver.Interval())
	return current.VersionDigest == cutOver.VersionDigest || (current.WriteDigest != 0 && current.WriteDigest == cutOver.WriteDigest)
}

// confirmCutOver fails if the source has changed since this segment, or one that has finished, last read it.
// Its last request is to the source.
func (r *copyRun) confirmCutOver(ctx context.Context, cutOver *pb.CutOver) error {
	own := r.options.Segment.Interval()
	others, err := r.lock.fetchOtherCutOvers(ctx)
	if err != nil {
		return err
	}
	checked := position.NewSet(own)
	for _, other := range others {
		checked.Add(other.Interval())
	}
	watermarks, err := r.source.FetchWatermarks(ctx, checked.Intervals()...)
	if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	if slices.ContainsFunc(watermarks, func(w watermark.Watermark) bool { return !w.IsReadOnly }) || !isUnchangedSince(cutOver, watermarks) {
		return errCutOverAborted
	}
	for _, other := range others {
		if !isUnchangedSince(other, watermarks) {
			return fmt.Errorf("the source has taken writes since another segment finished its cut-over, as in the interval %s: "+
				"repeat the command of each finished segment, and then this one", archive.FormatInterval(other.Interval()))
		}
	}
	return nil
}

// fetchOtherCutOvers returns those of the other segments to which nothing has written since.
func (l *destinationLock) fetchOtherCutOvers(ctx context.Context) (cutOvers []*pb.CutOver, err error) {
	locks, err := l.fetchOtherLocks(ctx)
	for _, lock := range locks {
		if l.isFinishedCopyOfSource(lock) && lock.CutOver != nil {
			cutOvers = append(cutOvers, lock.CutOver)
		}
	}
	return slices.CompactFunc(cutOvers, func(a, b *pb.CutOver) bool { return proto.Equal(a, b) }), err
}
