package node

import (
	"runtime"
	"syscall"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

// Machine is the part of the operating system that the event loop uses.
type Machine interface {
	NewWaiter() (wakeup.Waiter, error)
	// HasIdleCore reports whether the process has left a whole core unused since the last call.
	HasIdleCore() bool
}

// LocalMachine is the Machine of this process.
type LocalMachine struct {
	sampleTime time.Time
	cpuTime    time.Duration
}

// NewWaiter implements Machine.
func (*LocalMachine) NewWaiter() (wakeup.Waiter, error) { return wakeup.NewPolledWaiter() }

// HasIdleCore implements Machine.
func (m *LocalMachine) HasIdleCore() bool {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	previous := *m
	*m = LocalMachine{sampleTime: time.Now(), cpuTime: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	usedCores := (m.cpuTime - previous.cpuTime).Seconds() / m.sampleTime.Sub(previous.sampleTime).Seconds()
	return usedCores < float64(min(runtime.GOMAXPROCS(0), runtime.NumCPU())-1)
}

// simulatedMachine has one core, and works on simulated time.
type simulatedMachine struct{}

func (simulatedMachine) NewWaiter() (wakeup.Waiter, error) { return wakeup.NewWaiter(), nil }

func (simulatedMachine) HasIdleCore() bool { return false }
