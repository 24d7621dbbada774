package gateway

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// listingBuildSize holds a listing and its encoded copy.
const listingBuildSize = (1 + pageEncodingFactor) * pb.MaxListingBytes

// tryListing leaves a body and its lease in reply if the page is a listing, which waits for no other kind of page.
func (g *Gateway) tryListing(ctx context.Context, call scanCall, options kvclient.ScanOptions, reply *scanReply) (isListing bool, err error) {
	options.PageRecords, options.PageBytes = lowerLimit(call.request.Limit, maxPageSize/minRecordCost), lowerLimit(call.request.MaxBytes, maxPageSize)
	if options.Interval.IsEmpty() || !options.MayBeListing() {
		return false, nil
	}
	options.ListingMode, reply.class, reply.coding = pb.ListingMode_LISTING_MODE_ONLY, admission.ClassListing, call.coding
	reply.lease, err = g.listingMemory.acquire(ctx, call.caller, listingBuildSize)
	if err != nil {
		return false, err
	}
	err = g.buildReply(ctx, call, options, reply)
	// A node of release 0.3.0 ignores ListingMode.
	if err == nil && cap(*reply.body) <= listingBuildSize {
		reply.lease.shrink(cap(*reply.body))
		return true, nil
	}
	if err == nil {
		g.buffers.Put(reply.body)
	}
	reply.lease.release()
	if errors.Is(err, kvclient.ErrTooLarge) {
		err = nil
	}
	return false, err
}
