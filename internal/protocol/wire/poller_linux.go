package wire

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller finds the detached sockets that have new input.
//
// The runtime polls the epoll instance outer, whose only member is the instance of the sockets. So one system call
// decides whether input to any socket wakes a thread.
type poller struct {
	sockets, outer     *os.File
	socketsFD, outerFD int
	events             [maxPolledEventCount]unix.EpollEvent
}

func newPoller() (p *poller, err error) {
	p = &poller{}
	p.socketsFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p.sockets = os.NewFile(uintptr(p.socketsFD), "epoll")
	p.outerFD, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, p.sockets.Close())
	}
	// The runtime polls only a descriptor that does not block.
	err = unix.SetNonblock(p.outerFD, true)
	p.outer = os.NewFile(uintptr(p.outerFD), "epoll")
	if err := errors.Join(err, unix.EpollCtl(p.outerFD, unix.EPOLL_CTL_ADD, p.socketsFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET})); err != nil {
		return nil, errors.Join(err, p.outer.Close(), p.sockets.Close())
	}
	return p, nil
}

func (p *poller) control(operation, fd int) error {
	return unix.EpollCtl(p.socketsFD, operation, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

func (p *poller) add(fd int) error { return p.control(unix.EPOLL_CTL_ADD, fd) }

func (p *poller) remove(fd int) { _ = p.control(unix.EPOLL_CTL_DEL, fd) }

// requeue makes visitReady report fd again if it still has input.
func (p *poller) requeue(fd int) error { return p.control(unix.EPOLL_CTL_MOD, fd) }

// setWakeups decides whether input calls the function of run.
func (p *poller) setWakeups(isEnabled bool) {
	event := unix.EpollEvent{Events: unix.EPOLLET}
	if isEnabled {
		event.Events |= unix.EPOLLIN
	}
	_ = unix.EpollCtl(p.outerFD, unix.EPOLL_CTL_MOD, p.socketsFD, &event) // It cannot fail for a member.
}

// takeEvents does not wait, so its system call is raw.
func takeEvents(fd int, events []unix.EpollEvent) []unix.EpollEvent {
	count, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(fd), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return events[:max(int(count), 0)]
}

// visitReady visits up to maxPolledEventCount sockets, in the order in which their input began, and returns their count.
func (p *poller) visitReady(visit func(fd int, hasEnded bool)) (count int) {
	events := takeEvents(p.socketsFD, p.events[:])
	for _, event := range events {
		visit(int(event.Fd), event.Events&^unix.EPOLLIN != 0)
	}
	return len(events)
}

// run calls handleInput after each wakeup, until interrupt.
func (p *poller) run(handleInput func()) {
	conn, _ := p.outer.SyscallConn() // It fails only for a nil file.
	events := make([]unix.EpollEvent, 1)
	_ = conn.Read(func(uintptr) bool {
		takeEvents(p.outerFD, events)
		handleInput()
		return false
	})
}

func (p *poller) interrupt() { _ = p.outer.SetReadDeadline(pastTime) }

func (p *poller) close() { _, _ = p.outer.Close(), p.sockets.Close() }
