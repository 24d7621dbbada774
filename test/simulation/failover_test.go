package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/checker"
)

const (
	// maxChangeDuration bounds the splits and moves that precede the failure of a healthy cluster's node.
	maxChangeDuration = 2 * time.Second
	// failoverTimeout is the promised 3 s, and the injected delays of a snapshot that a quorum needs.
	failoverTimeout = 8 * time.Second
)

// nodeFailure fails one machine until the returned function is called.
type nodeFailure struct {
	name  string
	begin func(*injector, *machine) (end func())
}

var nodeFailures = []nodeFailure{
	{"crash", func(i *injector, m *machine) func() { m.crash(i.drawCrashKind()); return m.start }},
	{"graceful stop", func(_ *injector, m *machine) func() { m.terminate(); return m.start }},
	{"pause", func(_ *injector, m *machine) func() { m.process.pause(); return m.process.resume }},
	{"isolation", func(i *injector, m *machine) func() { i.blockBetween([]*machine{m}); return i.network.Heal }},
	{"no input", func(i *injector, m *machine) func() {
		for _, other := range i.machines {
			i.blockLink(other.name, m.name)
		}
		return i.network.Heal
	}},
	{"no output", func(i *injector, m *machine) func() {
		for _, other := range i.machines {
			i.blockLink(m.name, other.name)
		}
		return i.network.Heal
	}},
	{"disk stall", func(_ *injector, m *machine) func() {
		stallEnd := time.Now().Add(maxChangeDuration + failoverTimeout)
		m.process.diskFault.Store(&diskFault{stallEnd: stallEnd})
		return func() { time.Sleep(time.Until(stallEnd)) }
	}},
	{"write errors", func(_ *injector, m *machine) func() {
		m.process.diskFault.Store(&diskFault{writeErrorShare: 1})
		return func() { m.process.diskFault.Store(nil) }
	}},
}

// failDuringChanges calls fail in the middle of splits and moves.
func (i *injector) failDuringChanges(fail func()) {
	ctx, cancel := context.WithCancel(i.t.Context())
	var administrators sync.WaitGroup
	defer administrators.Wait()
	defer cancel()
	for range 3 {
		administrators.Go(func() { i.runAdministrator(ctx, 50*time.Millisecond) })
	}
	time.Sleep(drawDuration(i.random, maxChangeDuration))
	fail()
}

// checkFailureOfOneNode requires that one failed node of a healthy cluster costs no availability.
func (i *injector) checkFailureOfOneNode() error {
	failure, m := pick(i.random, nodeFailures...), pick(i.random, i.machines...)
	var end func()
	i.failDuringChanges(func() {
		i.logger.Info("FAULT single "+failure.name, "host", m.name)
		end = failure.begin(i, m)
	})
	err := i.checkFailover()
	if end(); err != nil {
		return fmt.Errorf("%s of %s: %w", failure.name, m.name, err)
	}
	i.count("failovers after " + failure.name)
	return i.checkRecovery(recoveryTimeout, func() {})
}

// checkFailover writes every key with a new client.
func (i *injector) checkFailover() error {
	w := i.workload
	ctx, cancel := context.WithTimeout(i.t.Context(), failoverTimeout)
	defer cancel()
	c := w.newClient("verifier", client.DefaultTimeout)
	defer c.Close()
	for {
		err := w.writeBatch(ctx, c, slices.Concat(w.stableKeys, w.churnKeys), checker.Put)
		if err == nil {
			return nil
		}
		// A leader with a wrong clock may refuse to deduplicate a retry: see docs/guarantees.md.
		if ctx.Err() != nil || !errors.Is(err, client.ErrOutcomeUnknown) || !slices.ContainsFunc(i.machines, (*machine).hasWrongClock) {
			return fmt.Errorf("write every key within %v: %w", failoverTimeout, err)
		}
	}
}
