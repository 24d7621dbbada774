package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// suspensionThreshold is below callTimeout, which `node declare-lost` spends on a suspended
	// node, and above checkInTimeout.
	suspensionThreshold = 2500 * time.Millisecond
	renewalInterval     = 500 * time.Millisecond
)

var errLeaseExpired = pb.Errorf(pb.Code_CODE_UNAVAILABLE,
	"the node has not reached half of the cluster within the last %s; reconnect or start the other nodes; see `telwick cluster recover` if they never return", leaseDuration)

// deliveryGate withholds Raft messages from a process that has started or was suspended, until it
// has checked in with its peers. Every read and write needs a Raft message from a peer, or asks Member.MayServe, so the
// process serves nothing meanwhile. Without the gate, two replicas that resume together would still
// form a quorum after their partition was recovered without them. It also closes while the lease of leaseRenewer has expired.
type deliveryGate struct {
	// renewalTime is the last time at which the process is known to have missed nothing.
	renewalTime atomic.Pointer[time.Time]
	// leaseTime is nil until the process has first reached half of the cluster.
	leaseTime atomic.Pointer[time.Time]
	// hasConfirmation is that of the directory, and counts only with the lease.
	hasConfirmation atomic.Bool
	stoppedSignal   chan struct{}

	mu sync.Mutex
	// renewalSignal is closed and replaced at each renewal.
	renewalSignal chan struct{}
}

func newDeliveryGate() *deliveryGate {
	return &deliveryGate{stoppedSignal: make(chan struct{}), renewalSignal: make(chan struct{})}
}

// measureElapsed also consults the wall clock, since the monotonic one can stop with a suspended machine.
func measureElapsed(start, now time.Time) time.Duration {
	return max(now.Sub(start), now.Round(0).Sub(start))
}

// measureAge is measureElapsed, and returns the longest duration if start is nil.
func measureAge(start *time.Time, now time.Time) time.Duration {
	return measureElapsed(*cmp.Or(start, &time.Time{}), now)
}

func (g *deliveryGate) isOpen(now time.Time) bool {
	return g.hasCheckedIn(now) && !g.isLeaseExpired(now)
}

func (g *deliveryGate) hasCheckedIn(now time.Time) bool {
	renewalTime := g.renewalTime.Load()
	return renewalTime != nil && measureElapsed(*renewalTime, now) < suspensionThreshold
}

func (g *deliveryGate) getLeaseAge(now time.Time) time.Duration {
	return measureAge(g.leaseTime.Load(), now)
}

func (g *deliveryGate) isLeaseExpired(now time.Time) bool { return g.getLeaseAge(now) >= leaseDuration }

// wait returns nil once the gate is open.
func (g *deliveryGate) wait() error {
	if g.isOpen(time.Now()) {
		return nil
	}
	timeout := time.After(admissionTimeout)
	for {
		g.mu.Lock()
		renewalSignal := g.renewalSignal
		g.mu.Unlock()
		if g.isOpen(time.Now()) {
			return nil
		}
		select {
		case <-renewalSignal:
		case <-g.stoppedSignal:
			return errors.New("the node is stopping")
		case <-timeout:
			return fmt.Errorf("the node has not checked in with its peers within %s", admissionTimeout)
		}
	}
}

// run opens the gate, whose caller has checked in, and keeps it open until ctx ends or checkIn fails.
func (g *deliveryGate) run(ctx context.Context, checkIn func(context.Context) error) {
	defer close(g.stoppedSignal)
	g.renew(time.Now())
	for wakeup.Sleep(ctx, renewalInterval) == nil {
		now := time.Now()
		// A check-in counts from its start, because the process can be suspended again during it.
		for ; !g.hasCheckedIn(now); now = time.Now() {
			if err := checkIn(ctx); err != nil || ctx.Err() != nil {
				return
			}
			g.renew(now)
		}
		g.renew(now)
	}
}

func (g *deliveryGate) renew(now time.Time) {
	g.renewalTime.Store(&now)
	g.wakeWaiters()
}

// renewLease takes a lease from contactTime, if that is valid and ends later than the last. Only one goroutine may call it.
func (g *deliveryGate) renewLease(contactTime time.Time) {
	if now := time.Now(); measureElapsed(contactTime, now) < min(g.getLeaseAge(now), leaseDuration) {
		if g.isLeaseExpired(now) {
			g.hasConfirmation.Store(false)
		}
		g.leaseTime.Store(&contactTime)
		g.wakeWaiters()
	}
}

func (g *deliveryGate) wakeWaiters() {
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.renewalSignal)
	g.renewalSignal = make(chan struct{})
}
