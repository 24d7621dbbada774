// Package workload generates and verifies the load of the nightly benchmark.
//
// The load runs in worker processes, so that scans cannot delay the open-loop writes. A writer owns
// one shard of the record indexes and keeps the history of its keys. A scanner runs jobs, reduces
// each pass to a bitmap and the revisions that differ from the loaded ones, and sends each writer
// its part to check. No process holds the whole history, and none keeps a pass after its check.
package workload

import (
	"time"

	"github.com/telwick/telwick/internal/bench/photo"
)

const (
	// randomValueSize makes a random record as large as an average photo record.
	randomValueSize = 930
	// deletedRunPrefix starts the keys of the deleted run. Its tag makes them adjacent.
	deletedRunPrefix = "{telwick-bench-deleted}/"
	bitsPerWord      = 64
)

// Parameters describes the whole load. Rates and counts are totals over all workers.
type Parameters struct {
	KeyCount        int  `json:"keys"`
	DeletedKeyCount int  `json:"deleted_keys"`
	RandomValues    bool `json:"random_values"`
	// AgeShare is the mean number of overwrites of a key between the load and the first phase.
	AgeShare float64 `json:"age_share"`

	WriteRate float64 `json:"write_rate"`
	ReadRate  float64 `json:"read_rate"`
	// ListingRate is in listings per second, which use ListingInterface.
	ListingRate      float64 `json:"listing_rate"`
	ListingInterface string  `json:"listing_interface"`
	// WritingClientCount is the number of clients, each with its own connections, that share the writes and point reads.
	WritingClientCount int `json:"writing_clients"`
	// ClosedLoopWriters, if not 0, replaces WriteRate with that many writes in flight.
	ClosedLoopWriters int `json:"closed_loop_writers"`
	// ZipfExponent is below 1; 0 selects keys uniformly.
	ZipfExponent     float64 `json:"zipf_exponent"`
	InsertShare      float64 `json:"insert_share"`
	DeleteShare      float64 `json:"delete_share"`
	ConditionalShare float64 `json:"conditional_share"`
	HotKeyShare      float64 `json:"hot_key_share"`
	LargeValueShare  float64 `json:"large_value_share"`

	JobCount      int    `json:"jobs"`
	WorkersPerJob int    `json:"workers_per_job"`
	PageRecords   int    `json:"page_records"`
	PageBytes     int    `json:"page_bytes"`
	ScanInterface string `json:"scan_interface"`
	// ScanCompression names the encoding that a job requests for its pages; empty means none.
	ScanCompression string `json:"scan_compression"`
	// ScanDuration paces each pass; 0 means unpaced.
	ScanDuration time.Duration `json:"scan_duration_ns"`
	// SpreadJobs starts the first pass of the job with index I at I/JobCount of its interval.
	SpreadJobs bool `json:"spread_jobs"`
	// SinglePass ends each job after its first pass.
	SinglePass bool `json:"single_pass"`
	// Stagger is the time over which the jobs start.
	Stagger time.Duration `json:"stagger_ns"`

	OperationTimeout time.Duration `json:"operation_timeout_ns"`
	ScanTimeout      time.Duration `json:"scan_timeout_ns"`
	// CheckLinearizability keeps the point reads for the final read.
	CheckLinearizability bool   `json:"linearizability"`
	Seed                 uint64 `json:"seed"`

	// PeriodLength is that of each of Result.Periods. With 0, there is only one.
	PeriodLength time.Duration `json:"period_length_ns"`

	// HasForeignKeys makes jobs skip the keys that the benchmark cannot have written.
	HasForeignKeys bool `json:"-"`
	// IsUnordered describes another store, whose pages have no interval and may be stale. Its passes
	// must still return each key that was never deleted once, with a value that was written.
	IsUnordered bool `json:"-"`
}

// CountSegments returns the number of scanners that share each job, one hash segment each.
func (p *Parameters) CountSegments(scannerCount int) int {
	return max(1, scannerCount/max(1, p.JobCount))
}

// Assignment is the part of the load that one worker runs.
type Assignment struct {
	Parameters
	IsWriter bool
	// Index counts from 0 among the writers, or among the scanners.
	Index           int
	WriterAddresses []string
	ScannerCount    int
}

// Layout divides the record indexes into one shard per writer. A shard starts with the keys that
// are loaded and ends with a reserve for inserts. Its size is a whole number of bitmap words.
type Layout struct{ keyCount, shardCount, shardSize int }

// NewLayout returns the layout of keyCount loaded keys for writerCount writers.
func NewLayout(keyCount, writerCount int) Layout {
	loadedCount := keyCount/writerCount + 1
	wordCount := (loadedCount+loadedCount/10)/bitsPerWord + 1
	return Layout{keyCount: keyCount, shardCount: writerCount, shardSize: wordCount * bitsPerWord}
}

// IsLeftover reports whether key is a benchmark record that loading this layout does not replace,
// and isForeign whether it is not a benchmark record at all.
func (l Layout) IsLeftover(key []byte) (isLeftover, isForeign bool) {
	index, ok := photo.ParseKey(key)
	if !ok {
		isOwn := isInDeletedRun(key) || isListedKey(key)
		return isOwn, !isOwn
	}
	shard, offset := int(index)/l.shardSize, int(index)%l.shardSize
	return shard >= l.shardCount || offset >= l.countLoadedKeys(shard), false
}

func (l Layout) countLoadedKeys(shard int) int { return computeShare(l.keyCount, shard, l.shardCount) }

// computeShare returns the size of part index when total is divided into partCount parts.
func computeShare(total, index, partCount int) int {
	return (total + partCount - 1 - index) / partCount
}

func isInDeletedRun(key []byte) bool {
	return len(key) > len(deletedRunPrefix) && string(key[:len(deletedRunPrefix)]) == deletedRunPrefix
}

func (p *Parameters) generateValue(index, revision uint64) []byte {
	const typicalCapacity = 1280
	if p.RandomValues {
		return photo.AppendRandomValue(make([]byte, 0, randomValueSize), index, revision, randomValueSize)
	}
	return photo.AppendValue(make([]byte, 0, typicalCapacity), index, revision)
}

// bitmap is a set of small integers.
type bitmap []uint64

func (b bitmap) contains(index int) bool {
	return b[uint(index)/bitsPerWord]>>(uint(index)%bitsPerWord)&1 != 0
}
func (b bitmap) add(index int) { b[uint(index)/bitsPerWord] |= 1 << (uint(index) % bitsPerWord) }
