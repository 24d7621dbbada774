package kvclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// ChangeOptions makes a scan omit the records that its caller already has. Where Since has no mark that
// the partition trusts, pages are complete.
type ChangeOptions struct {
	// ClusterID names the cluster that Since is from.
	ClusterID string
	Since     watermark.Marks
	// Fallback is the proof of a page whose node does not know the deleted keys.
	Fallback page.Proof
	// AcceptsUnchanged admits a complete page wherever that is cheaper.
	AcceptsUnchanged bool
	// IsAppliedInPlace states that the caller applies pages to its records before it stores their marks, so that
	// a crash leaves it with Since and with records that Since does not describe. See checkCutOrder.
	IsAppliedInPlace bool
}

// newRequest returns the request for the first page of unread, and the end of its mark. o may be nil.
func (o *ChangeOptions) newRequest(unread position.Interval) (request *pb.ChangeRequest, end position.Position) {
	if o == nil {
		return nil, unread.End
	}
	mark := o.Since.Find(unread.Start)
	return &pb.ChangeRequest{
		ClusterId: o.ClusterID, RecoveryEpoch: mark.RecoveryEpoch, SinceVersion: mark.Version, HeadBranchId: mark.Head.BranchID, HeadVersion: mark.Head.Version,
		FallbackProof: uint32(o.Fallback), AcceptsUnchanged: o.AcceptsUnchanged,
	}, position.Min(unread.End, mark.Interval.End)
}

// checkCutOrder refuses the page of a cut that starts at from and has the watermark cut, if that precedes a mark which the live partition
// trusts. After a crash, the caller would present that mark again, and never get the writes between the cut and the mark.
func (c *Client) checkCutOrder(ctx context.Context, options *ChangeOptions, from position.Position, cut watermark.Watermark) error {
	if options == nil || !options.IsAppliedInPlace {
		return nil
	}
	mark := options.Since.Find(from)
	if mark.Version == 0 || cmp.Or(cmp.Compare(cut.RecoveryEpoch, mark.RecoveryEpoch), cmp.Compare(cut.MinVersion, mark.Version)) >= 0 {
		return nil
	}
	if mark.IsExtended() {
		mark.Head.Version = mark.Version
	}
	live, verdict, err := c.VerifyHead(ctx, from, mark.Head)
	if err != nil || live.RecoveryEpoch != mark.RecoveryEpoch || verdict == pb.HeadVerdict_HEAD_VERDICT_LOST {
		return err
	}
	return wrapf(ErrInvalidArgument, "the cut precedes the watermark of the interval %v: use a later cut, or discard the watermark", mark.Interval)
}

// checkChangeClaim returns the deletions of the page p, if claim answers request. Either may be nil.
func checkChangeClaim(request *pb.ChangeRequest, claim *pb.ChangeClaim, p *Page) (page.Deletions, error) {
	if claim == nil {
		return page.Deletions{Proof: page.ProofComplete}, nil
	}
	if request.GetSinceVersion() == 0 || (claim.Proof != uint32(page.ProofDeletedKeys) && claim.Proof != request.FallbackProof) {
		return page.Deletions{}, fmt.Errorf("the page has changes with the proof %d, which were not requested", claim.Proof)
	}
	if slices.ContainsFunc(p.Records, func(record Record) bool { return record.Version < request.SinceVersion }) ||
		slices.ContainsFunc(claim.Versions, func(version uint64) bool { return version >= request.SinceVersion }) {
		return page.Deletions{}, fmt.Errorf("the page does not divide its records at the version %d", request.SinceVersion)
	}
	var previous page.Row
	for i, key := range claim.Keys {
		row := page.Row{Hash: position.HashKey(key), Record: Record{Key: key}}
		if !p.Interval.ContainsKey(row.Hash, key) || (i > 0 && previous.Compare(&row) >= 0) {
			return page.Deletions{}, fmt.Errorf("key %d of the page's proof is outside %v or out of order", i, p.Interval)
		}
		previous = row
	}
	return page.Deletions{Proof: page.Proof(claim.Proof), Keys: claim.Keys, Versions: claim.Versions}, nil
}

// ScanChanges is ScanParallel for the changes since marks of this cluster, with deletions by key. It
// returns the marks for the next call, also with an error: they cover each page whose handler has returned nil.
func (c *Client) ScanChanges(ctx context.Context, options ParallelOptions, since watermark.Marks,
	handle func(context.Context, *Page) error) (watermark.Marks, error) {
	clusterID, err := c.GetClusterID(ctx)
	if err != nil {
		return since, err
	}
	options.Changes = &ChangeOptions{ClusterID: clusterID, Since: since, Fallback: page.ProofUnchangedKeys, IsAppliedInPlace: true}
	var mutex sync.Mutex
	var handled watermark.Collector
	err = c.ScanParallel(ctx, options, func(ctx context.Context, p *Page) error {
		err := handle(ctx, p)
		reached := p.Watermark
		// A failed handler may have applied any part of the page, so the head advances and the version does not.
		if err != nil && p.Deletions.Proof == page.ProofComplete {
			reached.MinVersion = 0
		} else if err != nil {
			reached.MinVersion = since.Find(p.Interval.Start).Version
		}
		mutex.Lock()
		defer mutex.Unlock()
		handled.Add(p.Interval, reached)
		return err
	})
	return since.Replace(handled.ListMarks()), err
}

// LimitToPrefix returns the part of p.Interval in which keys can have prefix, or an empty interval at its start.
func (p *Page) LimitToPrefix(prefix []byte) position.Interval {
	if matching := p.Interval.Intersect(position.OfPrefix(prefix)); !matching.IsEmpty() {
		return matching
	}
	return position.Interval{Start: p.Interval.Start, End: p.Interval.Start}
}
