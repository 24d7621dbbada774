package pageserver

import (
	"cmp"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	// maxListingReadBytes exceeds pb.MaxListingBytes, so that a page which this limit has cut short is too large for a listing.
	maxListingReadBytes = 2 * pb.MaxListingBytes
	// listingBuildSize admits one record of the largest size, because only the read shows the size of a page.
	listingBuildSize = limits.MaxWriteRequestSize
)

var errExceedsListing = pb.Errorf(pb.Code_CODE_TOO_LARGE, "the page exceeds the %d records or %d bytes of a listing", pb.MaxListingRecords, pb.MaxListingBytes)

func limitToListing(options *storage.PageOptions) {
	options.MaxRecords = min(cmp.Or(options.MaxRecords, pb.MaxListingRecords), pb.MaxListingRecords)
	options.MaxBytes = min(cmp.Or(options.MaxBytes, maxListingReadBytes), maxListingReadBytes)
}

// exceedsListing reports whether body is too large, or limitToListing has made it shorter than the request allows.
func (b *pageBuild) exceedsListing(body *page.Body, next position.Position) bool {
	isCutShort := body.RecordCount() == pb.MaxListingRecords && !b.request.HasListingLimit() && next != b.interval.End
	return isCutShort || body.Size() > pb.MaxListingBytes
}
