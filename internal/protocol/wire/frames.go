package wire

import (
	"errors"
	"net"
	"slices"
)

// maxReadBufferSize bounds the read buffer between frames that need more.
const maxReadBufferSize = 128 << 10

// largeFrameSize is the size above which a frame of a call counts against ServerConfig.CallMemory.
const largeFrameSize = 64 << 10

// FrameHandler receives the input of a connection in frame mode.
type FrameHandler interface {
	// HandleFrame receives a frame without its length prefix, valid until it returns. An error
	// ends the connection.
	HandleFrame(frame []byte) error
	// FinishBurst follows the frames, possibly none, that one read completed.
	FinishBurst()
}

// frameAdmitter is a FrameHandler that bounds the memory of frames over largeFrameSize.
type frameAdmitter interface {
	// admitFrame receives at least callHeaderSize bytes of a frame that is arriving. If it returns
	// true, that frame is the next for HandleFrame. Otherwise the frame is skipped.
	admitFrame(prefix []byte, size int) bool
}

// ReadFrames passes all further input to handler until the connection fails, is closed or passes
// its read deadline. It closes the connection and returns the cause.
func (c *Conn) ReadFrames(handler FrameHandler) error {
	c.isInFrameMode.Store(true)
	defer c.socket.Close()
	defer c.isClosed.Store(true)
	reader := frameReader{buffer: make([]byte, 0, minReadBufferSize), handler: handler}
	return c.socket.poll(func() error {
		for !c.isClosed.Load() {
			n, err := c.reader.Read(reader.buffer[len(reader.buffer):cap(reader.buffer)])
			if n > 0 {
				if err := reader.advance(n); err != nil {
					return err
				}
			}
			if err != nil {
				return err
			}
		}
		return net.ErrClosed
	})
}

// frameReader splits a stream into frames.
type frameReader struct {
	// buffer holds the start of an incomplete frame, and always has spare capacity.
	buffer  []byte
	handler FrameHandler
	// isAdmitted describes the incomplete frame, and skipSize is the rest of a refused one.
	isAdmitted bool
	skipSize   int
}

// advance consumes n bytes that were read into the spare capacity of the buffer.
func (r *frameReader) advance(n int) error {
	input := r.buffer[:len(r.buffer)+n]
	rest, neededSize, err := r.dispatch(input)
	r.handler.FinishBurst()
	if err != nil {
		// A handler's error must not pass for the end of a burst.
		return errors.New(err.Error())
	}
	capacity := cap(input)
	switch {
	case r.isAdmitted && capacity <= neededSize:
		r.buffer = append(make([]byte, 0, neededSize+1), rest...)
	case len(input) == capacity && (capacity < maxReadBufferSize || len(rest) == capacity):
		// The buffer grows with the bytes that arrive, not with the size that the peer claims.
		r.buffer = slices.Grow(slices.Clip(rest), min(4*capacity, max(neededSize, maxReadBufferSize))-len(rest)+1)
	case capacity > 2*maxReadBufferSize && neededSize < maxReadBufferSize:
		r.buffer = append(make([]byte, 0, maxReadBufferSize), rest...)
	case len(rest) == len(input):
		r.buffer = input
	default:
		r.buffer = input[:copy(input, rest)]
	}
	return nil
}

// dispatch handles the complete frames of input. It returns the rest, and the size that the rest
// must reach to be a complete frame, if known.
func (r *frameReader) dispatch(input []byte) (rest []byte, neededSize int, err error) {
	skippedSize := min(r.skipSize, len(input))
	input, r.skipSize = input[skippedSize:], r.skipSize-skippedSize
	for len(input) >= FrameHeaderSize {
		size, err := decodeFrameSize(input, MaxFrameSize)
		if err != nil {
			return nil, 0, err
		}
		end := FrameHeaderSize + size
		if len(input) < end {
			if admitter, ok := r.handler.(frameAdmitter); ok && size > largeFrameSize && !r.isAdmitted && len(input) >= FrameHeaderSize+callHeaderSize {
				if r.isAdmitted = admitter.admitFrame(input[FrameHeaderSize:], size); !r.isAdmitted {
					r.skipSize = end - len(input)
					return nil, 0, nil
				}
			}
			return input, end, nil
		}
		r.isAdmitted = false
		if err := r.handler.HandleFrame(input[FrameHeaderSize:end:end]); err != nil {
			return nil, 0, err
		}
		input = input[end:]
	}
	return input, 0, nil
}
