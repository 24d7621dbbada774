package client

import (
	"context"
	"math"

	"github.com/telwick/telwick/internal/kvclient"
)

// The limits of keys, values and batches. Sizes are in bytes.
const (
	MaxKeySize         = 4 << 10
	MaxValueSize       = 1 << 20
	MaxBatchMutations  = 10_000
	MaxBatchSize       = 16 << 20 // Of keys and values.
	MaxAtomicMutations = 1000
	MaxAtomicSize      = 4 << 20 // Of keys and values.
	MaxGetManyKeys     = 1000
	MaxGetManySize     = 16 << 20 // Of values.
)

// Record is a key with its value and version.
type Record struct {
	// Key holds 1 to MaxKeySize bytes.
	Key []byte
	// Value holds up to MaxValueSize bytes. A key with an empty value is present.
	Value []byte
	// Version increases with every write of the key, also across deletes.
	Version uint64
}

// Get returns the record of key, or ErrNotFound. It sees every write that was acknowledged before
// the call.
func (c *Client) Get(ctx context.Context, key []byte) (Record, error) {
	record, err := c.inner.Get(ctx, key)
	return Record(record), err
}

// GetMany returns the record of each of keys, in their order, or nil if it is absent. Each is read as by
// Get, and the keys of one tag at one moment, unless that tag spans partitions. It fails with
// ErrTooLarge above MaxGetManyKeys or MaxGetManySize.
func (c *Client) GetMany(ctx context.Context, keys [][]byte) ([]*Record, error) {
	records, err := c.inner.GetMany(ctx, keys)
	if err != nil {
		return nil, err
	}
	present := make([]*Record, len(records))
	for i := range records {
		if records[i].Version != 0 {
			present[i] = (*Record)(&records[i])
		}
	}
	return present, nil
}

// WriteOption makes a write conditional. A write takes at most one.
type WriteOption struct {
	inner kvclient.WriteOption
}

// IfVersion applies the write only if the key is present with version.
func IfVersion(version uint64) WriteOption { return WriteOption{inner: kvclient.IfVersion(version)} }

// IfAbsent applies the write only if the key is absent.
func IfAbsent() WriteOption { return WriteOption{inner: kvclient.IfAbsent()} }

// Put stores value under key, and returns the new version once a majority of replicas has it on
// disk. See ErrConditionFailed and ErrOutcomeUnknown.
func (c *Client) Put(ctx context.Context, key, value []byte, options ...WriteOption) (version uint64, err error) {
	return c.inner.Put(ctx, key, value, convertWriteOptions(options)...)
}

// Delete removes key. Without a condition, it succeeds whether or not the key is present.
func (c *Client) Delete(ctx context.Context, key []byte, options ...WriteOption) error {
	return c.inner.Delete(ctx, key, convertWriteOptions(options)...)
}

// DeleteResult counts the keys of a DeletePrefix.
type DeleteResult struct {
	DeletedCount int
	// HeldCount is the number of keys that a legal hold has kept.
	HeldCount int
}

// DeletePrefix deletes the keys that start with prefix, which must contain a whole {tag}. It is not atomic:
// a key that is written meanwhile may remain. It skips held keys, and then ends with ErrHeld.
// After any error, the result counts the keys that are known to be deleted, and another call continues.
func (c *Client) DeletePrefix(ctx context.Context, prefix []byte) (DeleteResult, error) {
	result, err := c.inner.DeletePrefix(ctx, prefix, math.MaxInt)
	return DeleteResult(result), err
}
