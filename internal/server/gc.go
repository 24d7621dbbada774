package server

import (
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	defaultGCPercent = 100
	// Each new setting stops the world, so settings are multiples of gcPercentStep, and rise by at least 1/gcHysteresisDivisor.
	gcPercentStep       = 50
	gcHysteresisDivisor = 4
	// gcInterval keeps mark phases of about 20 ms to a quarter of the 1% of writes that may be slow. More garbage is not free: the
	// kernel closes the sockets of a killed process only after it has freed the memory, which takes 0.2 ms for each MiB.
	gcInterval    = 8 * time.Second
	minGCHeadroom = 56 << 20
)

// gcTuner lets the garbage of gcInterval accumulate between collections, each of which delays writes: the live
// heap alone is only about 20 MiB. Unlike a ballast, it adds nothing once the live heap is larger, as under many scans.
type gcTuner struct {
	maxHeadroom uint64
	percent     int
	// allocatedSize is the total at tuneTime.
	allocatedSize uint64
	tuneTime      time.Time
}

// tune adjusts the setting now and after every later collection.
func (t *gcTuner) tune() {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	runtimemetrics.Read(samples)
	liveSize, allocatedSize, now := samples[0].Value.Uint64(), samples[1].Value.Uint64(), time.Now()
	headroom := computeGCHeadroom(allocatedSize-t.allocatedSize, now.Sub(t.tuneTime), t.maxHeadroom)
	t.allocatedSize, t.tuneTime = allocatedSize, now
	if percent := computeGCPercent(headroom, liveSize); percent > t.percent+t.percent/gcHysteresisDivisor || percent < t.percent {
		t.percent = percent
		debug.SetGCPercent(percent)
	}
	// An object with a pointer shares its allocation with no other, so the next collection frees it.
	runtime.AddCleanup(new(*byte), (*gcTuner).tune, t)
}

// computeGCHeadroom takes the bytes that were allocated in duration.
func computeGCHeadroom(allocatedSize uint64, duration time.Duration, maxHeadroom uint64) uint64 {
	headroom := float64(allocatedSize) * gcInterval.Seconds() / max(duration, time.Millisecond).Seconds()
	return uint64(min(max(headroom, minGCHeadroom), float64(maxHeadroom)))
}

func computeGCPercent(headroom, liveSize uint64) int {
	const minLiveSize = 8 << 20
	percent := int(headroom * 100 / max(liveSize, minLiveSize))
	return max(percent-percent%gcPercentStep, defaultGCPercent)
}
