// Package scanrange turns the range parameters of a scan, which the command line, HTTP and gRPC
// share, into an interval.
package scanrange

import (
	"bytes"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// Parameters holds the text that a user gave. An empty field has its default.
type Parameters struct {
	Token    string
	End      string
	Segment  string
	Prefix   []byte
	StartKey []byte
}

// Resolve returns the unread part of the range. If that is empty, its End is still a position whose
// token Resolve accepts with the same parameters. Every error is INVALID_ARGUMENT.
//
// A token outside the range is refused, because it comes from another scan. With an explicit End,
// the range is not narrowed to a tagged Prefix for that check, so that the bounds of any partition
// can be combined with any prefix.
func (p Parameters) Resolve() (position.Interval, error) {
	requested, err := p.parseRange()
	if err != nil {
		return position.Interval{}, err
	}
	unread := requested.Intersect(position.OfPrefix(p.Prefix))
	if p.End == "" && !unread.IsEmpty() {
		requested = unread
	}
	if unread, err = ApplyStartKey(unread, p.Prefix, p.StartKey); err != nil {
		return position.Interval{}, err
	}
	if p.Token != "" {
		from, err := position.ParseToken(p.Token)
		if err != nil {
			return position.Interval{}, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "token: %v", err)
		}
		if !requested.Contains(from) && from != requested.End {
			return position.Interval{}, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT,
				"token is outside the requested range; repeat the end, segment and prefix of the scan that returned it")
		}
		unread.Start = position.Max(unread.Start, from)
	}
	if unread.IsEmpty() {
		return position.Interval{Start: requested.End, End: requested.End}, nil
	}
	return unread, nil
}

// ApplyStartKey returns the part of interval from the position of startKey, or all of it if startKey is empty.
//
// A key without the tag of prefix is refused: its hash would select either all keys of that tag or none.
func ApplyStartKey(interval position.Interval, prefix, startKey []byte) (position.Interval, error) {
	if len(startKey) == 0 {
		return interval, nil
	}
	if len(startKey) > limits.MaxKeySize {
		return interval, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the start key has %d bytes; the limit is %d", len(startKey), limits.MaxKeySize)
	}
	prefixTag, hasTag := position.FindTag(prefix)
	if keyTag, _ := position.FindTag(startKey); hasTag && !bytes.Equal(keyTag, prefixTag) {
		return interval, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the start key %.80q lacks the tag of the prefix %.80q; give the whole key", startKey, prefix)
	}
	interval.Start = position.Min(position.Max(interval.Start, position.OfKey(startKey)), interval.End)
	return interval, nil
}

// parseRange returns the part of the segment that precedes the end.
func (p Parameters) parseRange() (requested position.Interval, err error) {
	if len(p.Prefix) > limits.MaxKeySize {
		return requested, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "prefix has %d bytes; the limit is %d", len(p.Prefix), limits.MaxKeySize)
	}
	requested = position.All()
	if p.Segment != "" {
		requested, err = position.ParseSegment(p.Segment)
		if err != nil {
			return requested, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "%v", err)
		}
	}
	if p.End != "" {
		end, err := position.ParseToken(p.End)
		if err != nil {
			return requested, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "end: %v", err)
		}
		requested.End = position.Min(requested.End, end)
	}
	return requested, nil
}
