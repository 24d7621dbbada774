package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// bufferSize bounds the bytes that one direction of a connection holds.
const bufferSize = 256 << 10

// packetSize is the number of bytes that arrive together on a link with a rate.
const packetSize = 1400

// conn is one end of a connection. Its fields are guarded by the network's mutex.
type conn struct {
	host    *Host
	address address
	peer    *conn
	changed *sync.Cond

	input                       []segment
	inputSize                   int
	readDeadline, writeDeadline time.Time
	isClosed, isReset           bool
	// busyUntil is when the output so far has left at LinkLimits.BytesPerSecond.
	busyUntil time.Time
}

// segment is the bytes of one write, or the end of the stream. It waits behind earlier ones.
type segment struct {
	arrivalTime time.Time
	data        []byte
	isEnd       bool
}

func newConn(host *Host, localAddress address) *conn {
	c := &conn{host: host, address: localAddress, changed: sync.NewCond(&host.network.mu)}
	host.network.conns[c] = struct{}{}
	return c
}

func (c *conn) Read(p []byte) (int, error) {
	n := c.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for {
		if err := c.checkLocked(c.readDeadline); err != nil {
			return 0, err
		}
		wakeTime := c.readDeadline
		switch {
		case c.host.isKilled || c.host.isPaused || c.peer.isOutputBlockedLocked():
		case len(c.input) == 0:
			if c.isReset {
				return 0, syscall.ECONNRESET
			}
		case c.isInputOversizedLocked():
		case c.input[0].arrivalTime.After(time.Now()):
			if wakeTime.IsZero() || c.input[0].arrivalTime.Before(wakeTime) {
				wakeTime = c.input[0].arrivalTime
			}
		case c.input[0].isEnd:
			return 0, io.EOF
		default:
			return c.takeInputLocked(p), nil
		}
		c.waitLocked(wakeTime)
	}
}

func (c *conn) takeInputLocked(p []byte) (count int) {
	for now := time.Now(); count < len(p) && len(c.input) > 0 && !c.input[0].isEnd && !c.input[0].arrivalTime.After(now) && !c.isInputOversizedLocked(); {
		head := &c.input[0]
		copied := copy(p[count:], head.data)
		count += copied
		head.data = head.data[copied:]
		if len(head.data) == 0 {
			c.input = c.input[1:]
		}
	}
	if c.inputSize >= bufferSize {
		c.peer.changed.Broadcast()
	}
	c.inputSize -= count
	return count
}

func (c *conn) Write(p []byte) (count int, err error) {
	n := c.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for count < len(p) {
		if err := c.checkLocked(c.writeDeadline); err != nil {
			return count, err
		}
		chunk := p[count:min(len(p), count+max(bufferSize-c.peer.inputSize, 0))]
		switch {
		case c.host.isKilled:
			return len(p), nil
		case c.host.isPaused:
			c.waitLocked(c.writeDeadline)
		case c.isReset:
			return count, syscall.ECONNRESET
		case c.isPeerGoneLocked():
			c.resetLocked()
			return len(p), nil
		case len(chunk) == 0:
			c.waitLocked(c.writeDeadline)
		case n.random.Float64() < n.conditions.ResetProbability:
			c.sendLocked(segment{data: bytes.Clone(chunk[:1+n.random.IntN(len(chunk))])})
			c.resetLocked()
			return len(p), nil
		default:
			if rate := c.getOutputLimitsLocked().BytesPerSecond; rate > 0 {
				chunk = chunk[:min(len(chunk), packetSize)]
				c.busyUntil = time.Now().Add(c.getQueueDelayLocked() + time.Duration(len(chunk))*time.Second/time.Duration(rate))
			}
			c.sendLocked(segment{data: bytes.Clone(chunk)})
			count += len(chunk)
		}
	}
	return count, nil
}

// GetUnacknowledgedSize returns the written bytes that have not reached the other host. Acknowledgements take no time.
func (c *conn) GetUnacknowledgedSize() (size int) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	if c.isOutputBlockedLocked() {
		return c.peer.inputSize
	}
	size = c.peer.inputSize
	for _, s := range c.peer.input {
		if s.arrivalTime.After(time.Now()) {
			break
		}
		size -= len(s.data)
	}
	return size
}

func (c *conn) getOutputLimitsLocked() LinkLimits {
	return c.host.network.linkLimits[link{c.host.name, c.peer.host.name}]
}

func (c *conn) isInputOversizedLocked() bool {
	maxSize := c.peer.getOutputLimitsLocked().MaxWriteSize
	return maxSize > 0 && len(c.input[0].data) > maxSize
}

func (c *conn) isOutputBlockedLocked() bool {
	n := c.host.network
	return n.blockedLinks[link{c.host.name, c.peer.host.name}] || n.blockedPorts[c.address] || n.blockedPorts[c.peer.address]
}

// isPeerGoneLocked reports whether the other host would answer a write with a reset.
func (c *conn) isPeerGoneLocked() bool {
	n, remote := c.host.network, c.peer.host
	if c.isOutputBlockedLocked() || n.hosts[remote.name].isPoweredOff {
		return false
	}
	return remote.isKilled || c.peer.isClosed
}

func (c *conn) getQueueDelayLocked() time.Duration { return max(time.Until(c.busyUntil), 0) }

func (c *conn) sendLocked(s segment) {
	n := c.host.network
	if len(s.data) > 0 && n.random.Float64() < n.conditions.BitFlipProbability {
		s.data[n.random.IntN(len(s.data))] ^= 1 << n.random.IntN(8)
	}
	s.arrivalTime = time.Now().Add(c.getQueueDelayLocked() + n.drawDelayLocked())
	c.peer.input = append(c.peer.input, s)
	c.peer.inputSize += len(s.data)
	if len(c.peer.input) == 1 {
		c.peer.changed.Broadcast()
	}
}

// resetLocked fails writes at both ends, and reads after the bytes in transit.
func (c *conn) resetLocked() {
	c.isReset, c.peer.isReset = true, true
	c.changed.Broadcast()
	c.peer.changed.Broadcast()
}

func (c *conn) checkLocked(deadline time.Time) error {
	if c.isClosed {
		return net.ErrClosed
	}
	if !deadline.IsZero() && !deadline.After(time.Now()) {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitLocked returns after a change or at wakeTime, unless that is zero.
func (c *conn) waitLocked(wakeTime time.Time) {
	if !wakeTime.IsZero() {
		defer time.AfterFunc(time.Until(wakeTime), func() { c.update(func() {}) }).Stop()
	}
	c.changed.Wait()
}

func (c *conn) update(change func()) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	change()
	c.changed.Broadcast()
}

func (c *conn) Close() error {
	c.update(c.closeLocked)
	return nil
}

func (c *conn) closeLocked() {
	if !c.isClosed && !c.host.isKilled {
		c.sendLocked(segment{isEnd: true})
		c.peer.changed.Broadcast()
	}
	c.isClosed = true
	delete(c.host.network.conns, c)
}

func (c *conn) LocalAddr() net.Addr  { return c.address }
func (c *conn) RemoteAddr() net.Addr { return c.peer.address }

func (c *conn) SetDeadline(t time.Time) error {
	c.update(func() { c.readDeadline, c.writeDeadline = t, t })
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.update(func() { c.readDeadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.update(func() { c.writeDeadline = t })
	return nil
}
