// Package limits holds the size limits of requests, which clients and servers both enforce.
package limits

import "github.com/telwick/telwick/position"

const (
	// MaxKeySize is the largest key, in bytes.
	MaxKeySize = position.MaxKeySize
	// MaxValueSize is the largest value, in bytes.
	MaxValueSize = 1 << 20
	// MaxContainsSize is the longest text that a scan searches values for, in bytes.
	MaxContainsSize = 1 << 10
	// MaxEncodedValueSize is the largest value that a write may hold as codes of a symbol table, in bytes.
	MaxEncodedValueSize = 16 << 10
	// MaxBatchMutations is the largest number of mutations in a user's batch.
	MaxBatchMutations = 10_000
	// MaxBatchSize is the largest sum of key and value bytes in a user's batch.
	MaxBatchSize = 16 << 20
	// MaxAtomicMutations is the largest number of mutations in an atomic batch.
	MaxAtomicMutations = 1000
	// MaxAtomicSize is the largest sum of key and value bytes in an atomic batch, and so bounds a Raft entry.
	MaxAtomicSize = 4 << 20
	// MaxWriteRequestSize is the largest sum of key and value bytes in any other request to one
	// partition. It admits one mutation of the largest size.
	MaxWriteRequestSize = MaxKeySize + MaxValueSize
)

// MaxSegmentCount is the most segments of one job.
const MaxSegmentCount = 4096

// MaxUnacknowledgedDeletionCount bounds the key hashes in the record of one job. Each segment has an equal share.
const MaxUnacknowledgedDeletionCount = 1 << 15
