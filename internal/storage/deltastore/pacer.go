package deltastore

import (
	"context"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/telwick/telwick/internal/admission"
)

// tableWritesPerSlice blocks are as much work as one slice of a rewrite.
const tableWritesPerSlice = (1 << 20) / tableBlockSize

// pacer makes Pebble's flushes and compactions yield to foreground work. Pebble's own hook for that
// covers neither flushes nor the rows that a compaction drops. So they yield in three calls in which
// they hold no lock: the write of a table, the read of a block, and the addition of a key to a filter.
type pacer struct {
	ctx context.Context
	// scheduler may be nil.
	scheduler       *admission.Scheduler
	tableWriteCount atomic.Uint32
}

func (p *pacer) yieldIfDue() {
	if p.scheduler != nil {
		p.scheduler.YieldIfDue()
	}
}

func (p *pacer) paceTableWrite() {
	// One write can be a value of 1 MiB.
	p.yieldIfDue()
	if p.scheduler != nil && p.tableWriteCount.Add(1)%tableWritesPerSlice == 0 {
		// An error means shutdown, and the write then proceeds at once.
		_ = p.scheduler.Yield(p.ctx, admission.ClassCompaction)
	}
}

// getProfilerLabels returns the labels of the calling goroutine. Only Pebble's background work sets
// any. The runtime exports this function for other packages, and promises to keep its signature.
//
//go:linkname getProfilerLabels runtime/pprof.runtime_getProfLabel
func getProfilerLabels() unsafe.Pointer

// yieldBeforeBlocks makes a compaction yield before each block that it reads. One that drops the
// rows of merged deltas finds them in the cache and writes nothing, so it makes no other call.
func yieldBeforeBlocks(options *pebble.Options, yield func()) {
	schema := *options.KeySchemas[options.KeySchema]
	getKeySeeker := schema.KeySeeker
	schema.KeySeeker = func(metadata *colblk.KeySeekerMetadata) colblk.KeySeeker {
		if getProfilerLabels() != nil {
			yield()
		}
		return getKeySeeker(metadata)
	}
	options.KeySchemas[options.KeySchema] = &schema
}

// keysPerYieldCheck small rows take about 20 µs to compact. A table block can hold thousands.
const keysPerYieldCheck = 32

// yieldingFilterPolicy builds the filters of its FilterPolicy, and yields between their keys.
type yieldingFilterPolicy struct {
	pebble.FilterPolicy
	yield func()
}

func (p yieldingFilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	return &yieldingFilterWriter{FilterWriter: p.FilterPolicy.NewWriter(filterType), yield: p.yield}
}

type yieldingFilterWriter struct {
	pebble.FilterWriter
	yield    func()
	keyCount int
}

func (w *yieldingFilterWriter) AddKey(key []byte) {
	w.keyCount++
	if w.keyCount%keysPerYieldCheck == 0 {
		w.yield()
	}
	w.FilterWriter.AddKey(key)
}
