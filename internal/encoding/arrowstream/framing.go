package arrowstream

import (
	"encoding/binary"
	"io"

	"github.com/apache/arrow-go/v18/arrow/ipc"
)

const (
	// writeAlignment divides the pages and blocks at which a killed process, a full pipe or a full disk interrupts a write.
	writeAlignment = 512
	// prefixSize is that of a message's continuation marker and metadata size. The format aligns everything to it.
	prefixSize         = 8
	continuationMarker = 0xffffffff
)

// framer is an ipc.PayloadWriter whose output cannot end between two messages before Close. Arrow's readers
// take such an end for the end of the stream.
//
// Invariant: the size of the output is a multiple of writeAlignment, and no part of a message starts at one.
type framer struct {
	output io.Writer
	// size includes pending, which is shorter than writeAlignment.
	size    int64
	pending []byte
}

func (*framer) Start() error { return nil }

func (f *framer) WritePayload(payload ipc.Payload) error {
	metadata := payload.Meta()
	defer metadata.Release()
	var bodySize sizeCounter
	if err := payload.SerializeBody(&bodySize); err != nil {
		return err
	}
	paddedSize := (metadata.Len() + prefixSize - 1) / prefixSize * prefixSize
	for !isSafeLayout(f.size+prefixSize+int64(paddedSize), int64(bodySize)) {
		paddedSize += prefixSize
	}
	header := append(appendPrefix(nil, paddedSize), metadata.Bytes()...)
	if _, err := f.Write(append(header, make([]byte, paddedSize-metadata.Len())...)); err != nil {
		return err
	}
	return payload.SerializeBody(f)
}

// isSafeLayout reports whether a body, the next message and its metadata all start between multiples of writeAlignment.
func isSafeLayout(bodyOffset, bodySize int64) bool {
	end := bodyOffset + bodySize
	return bodyOffset%writeAlignment != 0 && end%writeAlignment != 0 && (end+prefixSize)%writeAlignment != 0
}

func appendPrefix(dst []byte, metadataSize int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, continuationMarker), uint32(metadataSize))
}

// Write copies less than 2*writeAlignment bytes of data, whatever its size.
func (f *framer) Write(data []byte) (int, error) {
	f.size += int64(len(data))
	headSize := min(len(data), writeAlignment-len(f.pending))
	f.pending = append(f.pending, data[:headSize]...)
	if len(f.pending) < writeAlignment {
		return len(data), nil
	}
	tailOffset := len(data) - int(f.size%writeAlignment)
	_, err := f.output.Write(f.pending)
	if err == nil && tailOffset > headSize {
		_, err = f.output.Write(data[headSize:tailOffset])
	}
	f.pending = append(f.pending[:0], data[tailOffset:]...)
	return len(data), err
}

// Close writes the end-of-stream marker.
func (f *framer) Close() error {
	_, err := f.output.Write(appendPrefix(f.pending, 0))
	return err
}

// abort completes the last message, and starts another that it leaves truncated.
func (f *framer) abort() error {
	_, err := f.output.Write(append(appendPrefix(f.pending, writeAlignment), make([]byte, prefixSize)...))
	return err
}

type sizeCounter int64

func (c *sizeCounter) Write(data []byte) (int, error) {
	*c += sizeCounter(len(data))
	return len(data), nil
}
