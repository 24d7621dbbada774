package pb

import (
	"bytes"

	"github.com/telwick/telwick/position"
)

// A listing is a page of one tag within these bounds. It does not wait behind the pages of jobs.
const (
	MaxListingRecords = 200
	MaxListingBytes   = 256 << 10
)

// MayBeListing reports whether the page is worth trying as a listing: its prefix has a whole tag, and
// it either has a small record limit or is the first page of the prefix, which may be short.
func (r *PageRequest) MayBeListing() bool {
	if r.ListingMode == ListingMode_LISTING_MODE_NEVER || r.Changes != nil || r.CutId != 0 {
		return false
	}
	matching := position.OfPrefix(r.Prefix)
	return matching != position.All() && (r.HasListingLimit() || bytes.Equal(r.From, matching.Start.Encode()))
}

// HasListingLimit reports whether MaxRecords is from 1 to MaxListingRecords.
func (r *PageRequest) HasListingLimit() bool {
	return r.MaxRecords > 0 && r.MaxRecords <= MaxListingRecords
}
