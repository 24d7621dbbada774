package membership

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

const (
	// suspensionThreshold is below callTimeout, which `node declare-lost` spends on a suspended
	// node, and above checkInTimeout.
	suspensionThreshold = 2500 * time.Millisecond
	renewalInterval     = 500 * time.Millisecond
)

// deliveryGate withholds Raft messages from a process that has started or was suspended, until it
// has checked in with its peers. Every read and write needs a Raft message from a peer, so the
// process serves nothing meanwhile. Without the gate, two replicas that resume together would still
// form a quorum after their partition was recovered without them.
type deliveryGate struct {
	// renewalTime is the last time at which the process is known to have missed nothing.
	renewalTime   atomic.Pointer[time.Time]
	stoppedSignal chan struct{}

	mu sync.Mutex
	// renewalSignal is closed and replaced at each renewal.
	renewalSignal chan struct{}
}

func newDeliveryGate() *deliveryGate {
	return &deliveryGate{stoppedSignal: make(chan struct{}), renewalSignal: make(chan struct{})}
}

// isOpen also consults the wall clock, since the monotonic one can stop with a suspended machine.
func (g *deliveryGate) isOpen(now time.Time) bool {
	renewalTime := g.renewalTime.Load()
	return renewalTime != nil && now.Sub(*renewalTime) < suspensionThreshold && now.UnixNano()-renewalTime.UnixNano() < int64(suspensionThreshold)
}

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
		for ; !g.isOpen(now); now = time.Now() {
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
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.renewalSignal)
	g.renewalSignal = make(chan struct{})
}
