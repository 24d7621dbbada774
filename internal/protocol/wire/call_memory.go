package wire

// admitFrame implements frameAdmitter. It admits a frame of any size while no other is arriving.
func (c *serverConn) admitFrame(prefix []byte, size int) bool {
	c.admittedSize = int64(size)
	if total := c.server.requestSize.Add(c.admittedSize); total <= c.server.config.CallMemory || total == c.admittedSize {
		return true
	}
	c.releaseFrame()
	_, c.skippedCallID, _, _ = decodeCallFrame(prefix) // The prefix holds the header.
	return false
}

// refuseFrame implements frameAdmitter. A refusal before the checksum could name another call, and
// so claim that a write had no effect.
func (c *serverConn) refuseFrame() {
	c.mu.Lock()
	c.callCount++
	c.mu.Unlock()
	c.queueResult(c.skippedCallID, nil, newOverloadError("the node has no memory for more large requests"))
}

func (c *serverConn) releaseFrame() {
	if c.admittedSize > 0 {
		c.server.requestSize.Add(-c.admittedSize)
		c.admittedSize = 0
	}
}

// countOutputLocked updates the connection's part of Server.responseSize.
func (c *serverConn) countOutputLocked() {
	size := int64(len(c.output)) + c.sendingSize
	if c.conn.isClosed.Load() {
		size = 0
	}
	c.server.responseSize.Add(size - c.countedSize)
	c.countedSize = size
}

// isOutOfResponseMemoryLocked gives one connection a quarter of the memory, so that a caller that
// stops reading does not block the others.
func (c *serverConn) isOutOfResponseMemoryLocked() bool {
	limit := c.server.config.CallMemory
	return c.server.responseSize.Load() > limit || c.countedSize > limit/4
}
