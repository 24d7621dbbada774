package wire

import (
	"cmp"
	"sync/atomic"
)

const (
	minBufferSize = 4 << 10
	maxBufferSize = 128 << 10
	// defaultSharedBufferSize is the bufferShare.totalSize of a Dialer.
	defaultSharedBufferSize = 16 << 20
)

// bufferShare sizes the buffers that connections in frame mode keep between frames, so that a few
// connections make few system calls, and thousands take little memory.
type bufferShare struct {
	totalSize       int64
	connectionCount atomic.Int64
}

// getBufferSize returns the size to which a buffer may grow ahead of need. One of more than twice that
// size is dropped after its use.
func (s *bufferShare) getBufferSize() int {
	size := cmp.Or(s.totalSize, defaultSharedBufferSize) / max(s.connectionCount.Load(), 1)
	return int(min(max(size, minBufferSize), maxBufferSize))
}
