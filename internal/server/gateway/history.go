package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// A history is an opaque value that a caller presents later, and so notices a restore of every disk.
const (
	historyHeader = "Telwick-History"
	// emptyHistory is that of a scan without a page.
	emptyHistory = "none"
	// historyTimeout bounds how long an unavailable partition delays the page of another.
	historyTimeout = time.Second
	// witnessRenewalInterval only keeps the witnesses useful. An uptime that began earlier covers any later history.
	witnessRenewalInterval = 30 * time.Second
)

var (
	errLostWrites error = pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the cluster has lost writes that the scan has seen, as after a restore of every disk")
	errRebooted   error = pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
		"a partition was unavailable at the start of the scan, and most of its voters or the witnesses have rebooted since, which cannot be told from a restore of every disk that held a write")
)

// fetchedWitnesses are those that the gateway puts into histories.
type fetchedWitnesses struct {
	watermark.Witnesses
	// startTime is the moment that Witnesses name, and fetchTime that of the last attempt to renew them.
	startTime, fetchTime time.Time
}

func (f *fetchedWitnesses) advanceTo(now time.Time) watermark.Witnesses {
	return f.Advance(kvclient.SubtractClockDrift(max(now.Sub(f.startTime), 0)))
}

// getWitnesses returns none only if no node has ever answered. One caller at a time renews them.
func (g *Gateway) getWitnesses(ctx context.Context, store *kvclient.Client) watermark.Witnesses {
	cached, now := g.witnesses.Load(), time.Now()
	if cached == nil {
		cached = &fetchedWitnesses{}
	} else if now.Sub(cached.fetchTime) < witnessRenewalInterval || !g.witnesses.CompareAndSwap(cached, &fetchedWitnesses{cached.Witnesses, cached.startTime, now}) {
		return cached.advanceTo(now)
	}
	fetched := store.FetchWitnesses(ctx, now)
	if fetched == (watermark.Witnesses{}) {
		return cached.advanceTo(now)
	}
	g.witnesses.Store(&fetchedWitnesses{fetched, now, now})
	return fetched
}

// newScanCall verifies request.History, and returns the call, without caller and coding, that answers request through encode.
func (g *Gateway) newScanCall(ctx context.Context, request *telwickv1.ScanRequest, encode pageEncoder) (scanCall, error) {
	if request.History == "" || request.Cut != "" { // No later loss of writes changes a cut.
		return scanCall{request: request, encode: encode}, nil
	}
	if err := g.verifyPageHistory(ctx, request.History); err != nil {
		return scanCall{}, err
	}
	var witnesses watermark.Witnesses
	if store, err := g.getClient(); err == nil {
		witnesses = g.getWitnesses(ctx, store)
	}
	return scanCall{request: request, hasHistory: true, encode: func(page *kvclient.Page, metadata pageMetadata, yield func()) (*[]byte, error) {
		metadata.history = request.History
		if page.Watermark.IsHeadShared {
			metadata.history = formatPageHistory(page.Watermark, page.ClusterID, witnesses)
		}
		return encode(page, metadata, yield)
	}}, nil
}

// verifyPageHistory is verifyHistory for the history of a page.
func (g *Gateway) verifyPageHistory(ctx context.Context, text string) error {
	if text == emptyHistory {
		return nil
	}
	h, err := parsePageHistory(text)
	if err != nil {
		return err
	}
	return g.verifyHistory(ctx, h, position.All(), historyTimeout)
}

// listGaps returns the parts of h.interval that are in interval, and that no head covers.
func (h seenHistory) listGaps(interval position.Interval) []position.Interval {
	rest := position.NewSet(h.interval.Intersect(interval))
	for _, head := range h.heads {
		rest.Remove(head.Interval)
	}
	return rest.Intervals()
}

func (h seenHistory) isCompleteIn(interval position.Interval) bool {
	return len(h.listGaps(interval)) == 0
}

// verifyHistory fails if the cluster may have lost writes in interval that preceded h.
//
// Witnesses stand in for a partition without a head. In the history of a page, one also does for a partition that gives no verdict within timeout.
// Without a witness, the available partitions outside interval can show a restore too.
func (g *Gateway) verifyHistory(ctx context.Context, h seenHistory, interval position.Interval, timeout time.Duration) error {
	store, err := g.getClient()
	if err != nil {
		return err
	}
	if clusterID, err := store.GetClusterID(ctx); err != nil {
		return err
	} else if clusterID != h.clusterID {
		return newInvalidError("the history is of another cluster, %.40q", h.clusterID)
	}
	var needed, others []watermark.SeenHead
	isComplete := h.isCompleteIn(interval)
	for _, head := range h.heads {
		if head.Interval.Overlaps(interval) || (!isComplete && head == h.marker) {
			needed = append(needed, head)
		} else {
			others = append(others, head)
		}
	}
	silent, err := verifyAvailableHeads(ctx, store, needed, timeout)
	if err != nil || (isComplete && len(silent)+len(others) == 0) {
		return err
	}
	witnessCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	hasWitness, witnessErr := store.HasWitness(witnessCtx, watermark.Start{Witnesses: h.witnesses})
	if hasWitness {
		unwitnessed, err := store.ListUnwitnessed(witnessCtx, watermark.Start{Witnesses: h.witnesses}, h.listGaps(interval))
		if len(unwitnessed) > 0 {
			return errRebooted
		} else if err != nil || h.isOfPage {
			return err
		}
	} else if _, err := verifyAvailableHeads(ctx, store, others, timeout); err != nil {
		return err
	} else if !isComplete && h.witnesses != (watermark.Witnesses{}) {
		return cmp.Or(witnessErr, errRebooted)
	}
	requests, ctx := errgroup.WithContext(ctx)
	for _, head := range silent {
		requests.Go(func() error { return verifyHead(ctx, store, head) })
	}
	return requests.Wait()
}

// verifyAvailableHeads returns errLostWrites, or else the heads without a verdict within timeout.
func verifyAvailableHeads(ctx context.Context, store *kvclient.Client, heads []watermark.SeenHead, timeout time.Duration) (silent []watermark.SeenHead, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var requests sync.WaitGroup
	errs := make([]error, len(heads))
	for i, head := range heads {
		if errs[i] = kvclient.ErrUnavailable; !store.LacksQuorum(head.Interval.Start) {
			requests.Go(func() { errs[i] = verifyHead(ctx, store, head) })
		}
	}
	requests.Wait()
	for i, err := range errs {
		if errors.Is(err, errLostWrites) {
			return nil, err
		} else if err != nil {
			silent = append(silent, heads[i])
		}
	}
	return silent, nil
}

// verifyHead leaves a recovery to the list of recoveries.
func verifyHead(ctx context.Context, store *kvclient.Client, head watermark.SeenHead) error {
	current, verdict, err := store.VerifyHead(ctx, head.Interval.Start, head.Head)
	if verdict == pb.HeadVerdict_HEAD_VERDICT_LOST && current.RecoveryEpoch <= head.RecoveryEpoch {
		return errLostWrites
	}
	return err
}
