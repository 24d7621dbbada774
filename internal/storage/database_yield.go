package storage

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// Pebble has no hook for a flush or a compaction to yield. They yield in calls in which they hold
// no lock: table writes (see admitOperation), and the two below.

// getProfilerLabels returns the labels of the calling goroutine. Only Pebble's background work sets
// any. The runtime exports this function for other packages, and promises to keep its signature.
//
//go:linkname getProfilerLabels runtime/pprof.runtime_getProfLabel
func getProfilerLabels() unsafe.Pointer

// yieldBeforeBlocks makes a compaction yield before each block that it reads. One that drops the
// rows of merged deltas finds them in the cache and writes nothing, so it makes no other call.
func (e *Engine) yieldBeforeBlocks(options *pebble.Options) {
	schema := *options.KeySchemas[options.KeySchema]
	getKeySeeker := schema.KeySeeker
	schema.KeySeeker = func(metadata *colblk.KeySeekerMetadata) colblk.KeySeeker {
		if getProfilerLabels() != nil {
			e.yieldIfDue()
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
	engine *Engine
}

func (p yieldingFilterPolicy) NewWriter(filterType pebble.FilterType) pebble.FilterWriter {
	return &yieldingFilterWriter{FilterWriter: p.FilterPolicy.NewWriter(filterType), engine: p.engine}
}

type yieldingFilterWriter struct {
	pebble.FilterWriter
	engine   *Engine
	keyCount int
}

func (w *yieldingFilterWriter) AddKey(key []byte) {
	if w.keyCount++; w.keyCount%keysPerYieldCheck == 0 {
		w.engine.yieldIfDue()
	}
	w.FilterWriter.AddKey(key)
}
