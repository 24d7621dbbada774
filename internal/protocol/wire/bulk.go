package wire

// MarkBulk is SetBulk for a connection that carries only bulk data.
func (c *Conn) MarkBulk() { SetBulk(c.socket.Conn, true) }
