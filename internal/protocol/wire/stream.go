package wire

import (
	"net"
	"slices"
)

// Write writes bytes that carry checksums of their own, such as blocks. On the SNAPSHOT channel they
// are framed as well, because nothing else there protects their sizes.
func (c *Conn) Write(p []byte) (int, error) {
	buffers := net.Buffers{p}
	if c.isStreamFramed {
		buffers = buffers[:0]
		for body := range slices.Chunk(p, MaxFrameSize) {
			header := BeginFrame(nil)
			encodeFrameHeader(header, body)
			buffers = append(buffers, header, body)
		}
	}
	if err := c.WriteBuffers(buffers); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Read reads what Write wrote. On the SNAPSHOT channel, it fails instead of returning the last
// bytes of a corrupt Write.
func (c *Conn) Read(p []byte) (size int, err error) {
	if !c.isStreamFramed {
		return c.reader.Read(p)
	}
	if c.streamBody.remainingSize == 0 {
		c.streamBody, err = c.readFrameHeader(MaxFrameSize)
		if err != nil {
			return 0, err
		}
	}
	size, err = c.reader.Read(p[:min(len(p), c.streamBody.remainingSize)])
	if err := c.streamBody.consume(p[:size]); err != nil {
		return 0, err
	}
	return size, err
}
