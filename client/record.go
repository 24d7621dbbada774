package client

import (
	"context"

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
