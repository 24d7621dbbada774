package kvclient

import (
	"context"
	"errors"
	"fmt"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// MaxDeletionPageSize bounds the key bytes of one page of a deletion by prefix.
const MaxDeletionPageSize = 1 << 20

// ErrDeletionLimit reports that DeletePrefix has stopped before a page that would exceed its limit.
var ErrDeletionLimit = errors.New("the prefix has more keys than the limit")

// DeleteResult counts the keys of a deletion by prefix.
type DeleteResult struct {
	DeletedCount int
	// HeldCount is the number of keys that a legal hold has kept.
	HeldCount int
}

// ValidateDeletionPrefix returns ErrInvalidArgument unless prefix contains a whole tag. Any other prefix
// would read the whole cluster, and a mistyped one could empty it.
func ValidateDeletionPrefix(prefix []byte) error {
	if _, hasTag := position.FindTag(prefix); !hasTag {
		return wrapf(ErrInvalidArgument, "the prefix %.80q must contain a whole tag, as {u42}/ does", prefix)
	}
	return nil
}

func newDeletionScanOptions(prefix []byte) ScanOptions {
	return ScanOptions{Prefix: prefix, KeysOnly: true, PageRecords: MaxBatchMutations, PageBytes: MaxDeletionPageSize, ListingMode: pb.ListingMode_LISTING_MODE_NEVER}
}

// DeletePrefix deletes the keys under prefix, up to maxCount with the held ones. They are ordinary deletes, so
// holds, locks, change scans and cuts all see them. If it has skipped held keys, it ends with ErrHeld.
// After an error, the result counts the keys that are known to be deleted.
func (c *Client) DeletePrefix(ctx context.Context, prefix []byte, maxCount int) (total DeleteResult, err error) {
	if err := ValidateDeletionPrefix(prefix); err != nil {
		return total, err
	}
	for page, err := range c.ScanPages(ctx, newDeletionScanOptions(prefix)) {
		if err == nil && len(page.Records) > maxCount-total.DeletedCount-total.HeldCount {
			return total, fmt.Errorf("%w of %d", ErrDeletionLimit, maxCount)
		}
		if err == nil {
			err = c.deleteRecords(ctx, page, &total)
		}
		if err != nil {
			return total, markOutcomeUnknown(err, total.DeletedCount > 0)
		}
	}
	if total.HeldCount > 0 {
		return total, wrapf(ErrHeld, "%d keys under %.80q remain, and %d were deleted", total.HeldCount, prefix, total.DeletedCount)
	}
	return total, nil
}

// DeletePrefixPage is one step of DeletePrefix: it deletes the keys of the page that starts at from, and returns its end.
// Held keys are no error.
func (c *Client) DeletePrefixPage(ctx context.Context, prefix []byte, from position.Position) (result DeleteResult, next position.Position, err error) {
	if err := ValidateDeletionPrefix(prefix); err != nil {
		return result, from, err
	}
	options := newDeletionScanOptions(prefix)
	options.Interval = new(position.OfPrefix(prefix))
	page, err := c.ReadPage(ctx, from, options)
	if err != nil {
		return result, from, err
	}
	err = c.deleteRecords(ctx, page, &result)
	return result, page.Interval.End, err
}

// deleteRecords releases page, and adds its keys to total.
func (c *Client) deleteRecords(ctx context.Context, page *Page, total *DeleteResult) error {
	defer page.Release()
	mutations := make([]Mutation, len(page.Records))
	for i, record := range page.Records {
		mutations[i] = Mutation{Key: record.Key, Delete: true}
	}
	// A page of large records has few keys. As an ordinary write, its batch would make the node slow the others.
	result, err := Writer{Client: c}.WriteBulkBatch(ctx, mutations)
	if err != nil && !IsHeld(err) {
		return err
	}
	total.DeletedCount += len(mutations) - len(result.Failures)
	total.HeldCount += len(result.Failures)
	return nil
}
