package workload

import (
	"context"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/bench/checker"
)

// driftDivisor bounds the rate difference of two monotonic clocks at 0.05%, the most that NTP slews.
const driftDivisor = 2000

// clock counts the nanoseconds since its origin, whatever happens to the wall clock.
type clock struct{ origin time.Time }

func (c clock) read() int64 { return int64(time.Since(c.origin)) }

// ClockOffset bounds a writer's clock minus a scanner's clock, at Time on the scanner's clock.
type ClockOffset struct{ Min, Max, Time int64 }

var unknownOffset = ClockOffset{Min: math.MinInt64 / 2, Max: math.MaxInt64 / 2}

// refine narrows the bounds with a reading of the writer's clock that was taken during call.
func (o ClockOffset) refine(call checker.Window, reading int64) ClockOffset {
	drift, callDrift := (call.End-o.Time)/driftDivisor, (call.End-call.Start)/driftDivisor
	return ClockOffset{Min: max(o.Min-drift, reading-call.End), Max: min(o.Max+drift, reading-call.Start+callDrift), Time: call.End}
}

// convert returns a window on the writer's clock that contains window, which ended before Time.
func (o ClockOffset) convert(window checker.Window) checker.Window {
	return checker.Window{
		Start: max(0, window.Start+o.Min-(o.Time-window.Start)/driftDivisor),
		End:   window.End + o.Max + (o.Time-window.End)/driftDivisor,
	}
}

// sleepUntil reports whether deadline came before the end of ctx. It sleeps in a system call,
// because the runtime's timers wake up to a millisecond late, which would count as write latency.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	const maxSleep = 20 * time.Millisecond
	for ctx.Err() == nil {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		timeout := unix.NsecToTimeval(int64(min(remaining, maxSleep)))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // An interrupted sleep is repeated.
	}
	return false
}
