package server

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
)

const (
	defaultGCPercent = 100
	// Each new setting stops the world, so settings are multiples of gcPercentStep, and rise by at least 1/gcHysteresisDivisor.
	gcPercentStep       = 50
	gcHysteresisDivisor = 4
)

// gcTuner lets at least minHeadroom bytes of garbage accumulate between collections, each of which
// delays writes: the live heap alone is only about 20 MiB. Unlike a ballast, it adds nothing once
// the live heap is larger, as under many scans.
type gcTuner struct {
	minHeadroom uint64
	percent     int
}

// tune adjusts the setting now and after every later collection.
func (t *gcTuner) tune() {
	sample := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	runtimemetrics.Read(sample)
	if percent := computeGCPercent(t.minHeadroom, sample[0].Value.Uint64()); percent > t.percent+t.percent/gcHysteresisDivisor || percent < t.percent {
		t.percent = percent
		debug.SetGCPercent(percent)
	}
	// An object with a pointer shares its allocation with no other, so the next collection frees it.
	runtime.AddCleanup(new(*byte), (*gcTuner).tune, t)
}

func computeGCPercent(minHeadroom, liveSize uint64) int {
	const minLiveSize = 8 << 20
	percent := int(minHeadroom * 100 / max(liveSize, minLiveSize))
	return max(percent-percent%gcPercentStep, defaultGCPercent)
}
