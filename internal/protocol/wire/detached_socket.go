package wire

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// pastTime is a deadline that has passed.
var pastTime = time.Unix(1, 0)

// detachedSocket is the descriptor of a socket that has left the runtime's poller, so that its input wakes no thread.
type detachedSocket struct {
	file *os.File
	fd   int
	// ctx ends with the cause that must close the connection.
	ctx          context.Context
	end          context.CancelCauseFunc
	readDeadline *time.Timer
}

// detach replaces the descriptor of s. Nothing may be reading or writing. After an error, s is unchanged.
func (s *socket) detach() (*detachedSocket, error) {
	fd, err := s.duplicateDescriptor()
	if err != nil {
		return nil, err
	}
	// The runtime does not poll a descriptor that blocks when its file is created. Neither call fails on a valid one.
	_ = unix.SetNonblock(fd, false)
	d := &detachedSocket{file: os.NewFile(uintptr(fd), "socket"), fd: fd}
	_ = unix.SetNonblock(fd, true)
	d.ctx, d.end = context.WithCancelCause(context.Background())
	d.readDeadline = time.AfterFunc(serverIdleTimeout, func() { d.end(os.ErrDeadlineExceeded) })
	s.raw, _ = d.file.SyscallConn() // It fails only for a nil file.
	s.detached.Store(d)
	_ = s.Conn.Close()
	return d, nil
}

func (s *socket) duplicateDescriptor() (duplicate int, err error) {
	controlErr := s.raw.Control(func(fd uintptr) { duplicate, err = unix.FcntlInt(fd, syscall.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

// writeWithin writes all of p, and waits up to timeout for the socket to accept it.
func (c *Conn) writeWithin(p []byte, timeout time.Duration) error {
	detached := c.socket.detached.Load()
	if detached == nil {
		_ = c.SetWriteDeadline(time.Now().Add(timeout))
		_, err := c.socket.Conn.Write(p)
		return err
	}
	fd, err := c.socket.duplicateDescriptor()
	if err != nil {
		return err
	}
	// The runtime polls the duplicate until it is closed.
	file := os.NewFile(uintptr(fd), "socket")
	defer file.Close()
	defer context.AfterFunc(detached.ctx, func() { _ = file.Close() })()
	_ = file.SetWriteDeadline(time.Now().Add(timeout))
	_, err = file.Write(p)
	return err
}

// setReadDeadline takes no zero time.
func (d *detachedSocket) setReadDeadline(t time.Time) {
	if timeout := time.Until(t); timeout > 0 {
		d.readDeadline.Reset(timeout)
	} else {
		d.end(os.ErrDeadlineExceeded)
	}
}

func (d *detachedSocket) close() {
	d.readDeadline.Stop()
	_ = d.file.Close()
}
