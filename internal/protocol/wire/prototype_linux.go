package wire

import (
	"context"
	"errors"
	"math"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/base/experiment"
)

var peers writerSet

// GetPeerPoller returns the epoll instance of the peers that the event loop reads.
var GetPeerPoller = sync.OnceValue(func() int {
	peers.poller, _ = newPoller()
	peers.poller.setWakeups(false)
	return peers.poller.socketsFD
})

var peerTimeout unix.Timespec

// ReadPeers holds its processor while it waits.
func ReadPeers(timeout time.Duration, onWake func()) {
	p := peers.poller
	peerTimeout = unix.NsecToTimespec(int64(max(timeout, 0)))
	count, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.socketsFD), uintptr(unsafe.Pointer(&p.events)), maxPolledEventCount, uintptr(unsafe.Pointer(&peerTimeout)), 0, 0)
	if onWake != nil {
		onWake()
	}
	peers.readMu.Lock()
	defer peers.readMu.Unlock()
	for _, event := range p.events[:max(int(count), 0)] {
		if peers.readers[int(event.Fd)] != nil {
			peers.readConnLocked(int(event.Fd), false)
		}
	}
}

// DetachForLoop precedes ReadPeerFrames.
func (c *Conn) DetachForLoop() {
	if experiment.IsActive() {
		GetPeerPoller()
		_, _ = c.socket.detach()
	}
}

// ReadPeerFrames alternates between the event loop and the runtime's poller.
func (c *Conn) ReadPeerFrames(handler FrameHandler) error {
	detached := c.socket.detached.Load()
	if detached == nil {
		return c.ReadFrames(handler)
	}
	defer detached.close()
	return c.runFrameMode(handler, func(reader *connReader) error {
		for detached.ctx.Err() == nil {
			ctx, cancel := context.WithCancel(experiment.GetPeriod())
			stop := context.AfterFunc(detached.ctx, cancel)
			if experiment.Has("own") {
				peers.add(detached, reader)
				<-ctx.Done()
				peers.remove(detached)
			} else {
				fd, _ := c.socket.duplicateDescriptor()
				file := os.NewFile(uintptr(fd), "socket")
				context.AfterFunc(ctx, func() { _ = file.Close() })
				raw, _ := file.SyscallConn()
				_ = raw.Read(func(fd uintptr) bool {
					c.socket.startBurst(fd, math.MaxInt)
					if err := reader.consume(); !errors.Is(err, errWouldBlock) {
						detached.end(err)
					}
					return false
				})
			}
			stop()
			cancel()
		}
		return context.Cause(detached.ctx)
	})
}
