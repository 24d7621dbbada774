package gateway

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// A history is the head of a page, as a token whose Version is the time of the page in Unix microseconds.
// A scanner sends it with its next request, and so notices a restore of every disk.
const (
	historyHeader = "Telwick-History"
	// emptyHistory is that of a scan without a page.
	emptyHistory = "none"
	// The scope of a history is historyScopePrefix and the cluster ID.
	historyScopePrefix = "/history/"
	// historyTimeout bounds how long an unavailable partition delays the page of another.
	historyTimeout = time.Second
)

// seenHistory holds heads that the partitions of a cluster had at time.
type seenHistory struct {
	clusterID string
	time      time.Time
	heads     []watermark.SeenHead
	// markerPosition is the start of the partition with a restore marker, or nil.
	markerPosition *position.Position
}

func (h seenHistory) isMarker(head watermark.SeenHead) bool {
	return h.markerPosition != nil && head.Interval.Start == *h.markerPosition
}

func (h seenHistory) coversInterval(interval position.Interval) bool {
	var covered position.Set
	for _, head := range h.heads {
		covered.Add(head.Interval)
	}
	return covered.Covers(interval)
}

// verifyHistory is verifyHeads for the history of a page.
func (g *Gateway) verifyHistory(ctx context.Context, history string) error {
	if history == "" || history == emptyHistory {
		return nil
	}
	mark, scope, err := watermark.ParseToken(history)
	historyClusterID, isHistory := strings.CutPrefix(string(scope), historyScopePrefix)
	if err != nil || !isHistory {
		return newInvalidError("%s is %.40q; expected %s, or the history of a page", historyHeader, history, emptyHistory)
	}
	owned := position.Interval{Start: mark.Interval.Start, End: position.End()}
	heads := []watermark.SeenHead{{Interval: owned, RecoveryEpoch: mark.RecoveryEpoch, Head: mark.Head}}
	return g.verifyHeads(ctx, seenHistory{clusterID: historyClusterID, time: time.UnixMicro(int64(mark.Version)), heads: heads}, position.All(), historyTimeout)
}

// verifyHeads fails if the cluster has lost the writes of h.
//
// A restore of every disk restarts this node too. So only a node that is younger than h needs verdicts: those in interval,
// and that of the restore marker if h lacks a part of interval. It waits at most timeout for any other, so that a scan can
// continue while a partition is unavailable.
func (g *Gateway) verifyHeads(ctx context.Context, h seenHistory, interval position.Interval, timeout time.Duration) error {
	store, err := g.getClient()
	if err != nil {
		return err
	}
	if clusterID, err := store.GetClusterID(ctx); err != nil {
		return err
	} else if clusterID != h.clusterID {
		return newInvalidError("the history is of another cluster, %.40q", h.clusterID)
	}
	hasRestarted := time.Since(g.startTime) < time.Since(h.time).Abs()
	requests, ctx := errgroup.WithContext(ctx)
	optionalCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, head := range h.heads {
		requests.Go(func() error {
			isInInterval := head.Interval.Overlaps(interval)
			needsVerdict, headCtx := hasRestarted && (isInInterval || (h.isMarker(head) && !h.coversInterval(interval))), optionalCtx
			if needsVerdict {
				headCtx = ctx
			} else if (!hasRestarted && !isInInterval) || store.LacksQuorum(head.Interval.Start) {
				return nil
			}
			current, verdict, err := store.VerifyHead(headCtx, head.Interval.Start, head.Head)
			if verdict == pb.HeadVerdict_HEAD_VERDICT_LOST && current.RecoveryEpoch <= head.RecoveryEpoch {
				return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the cluster has lost writes that the scan has seen, as after a restore of every disk")
			}
			if needsVerdict {
				return err
			}
			return nil
		})
	}
	return requests.Wait()
}

func formatHistory(w watermark.Watermark, clusterID string) string {
	mark := w.ToMark(position.Interval{Start: w.HeadPosition, End: w.HeadPosition})
	mark.Version = uint64(w.SendTime.UnixMicro())
	return mark.FormatToken(watermark.Scope(historyScopePrefix + clusterID))
}
