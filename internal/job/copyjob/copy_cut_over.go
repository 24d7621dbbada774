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

// newCutOver identifies the version counters of marks in interval. A split does not change the result.
func newCutOver(marks watermark.Marks, interval position.Interval) *pb.CutOver {
	cutOver := &pb.CutOver{Start: interval.Start.Encode(), End: interval.End.Encode()}
	var encoded []byte
	for previous := (watermark.Mark{}); !interval.IsEmpty(); {
		mark := marks.Find(interval.Start)
		if mark.Version != previous.Version || mark.RecoveryEpoch != previous.RecoveryEpoch {
			encoded = binary.BigEndian.AppendUint64(append(encoded, interval.Start.Encode()...), mark.Version)
			encoded = binary.BigEndian.AppendUint64(encoded, mark.RecoveryEpoch)
		}
		previous, interval.Start = mark, mark.Interval.End
	}
	cutOver.VersionDigest = xxh3.Hash(encoded)
	return cutOver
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
	var collector watermark.Collector
	for _, w := range watermarks {
		if !w.IsReadOnly {
			return errCutOverAborted
		}
		collector.Add(w.Interval, w)
	}
	marks := collector.ListMarks()
	if newCutOver(marks, own).VersionDigest != cutOver.VersionDigest {
		return errCutOverAborted
	}
	for _, other := range others {
		if newCutOver(marks, other.Interval()).VersionDigest != other.VersionDigest {
			return fmt.Errorf("the source has taken writes since another segment finished its cut-over, as in the interval %s: "+
				"run each finished segment with a new --checkpoint and --delete, and then repeat this command", archive.FormatInterval(other.Interval()))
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
