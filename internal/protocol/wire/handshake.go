package wire

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// protocolVersion is the newest version that this build supports, and minProtocolVersion the oldest.
	protocolVersion    = 2
	minProtocolVersion = 1
	// checkedProtocolVersion is the first version with checksums.
	checkedProtocolVersion = 2

	// preamble starts each direction of a connection. No HTTP request or TLS record starts so.
	preamble = "\x89TWK"
	// grpcPreamble is the start of the HTTP/2 connection preface.
	grpcPreamble = "PRI "
	// applicationProtocol is the ALPN name of this protocol.
	applicationProtocol = "telwick"

	maxHandshakeSize = 4 << 10
)

// A handshake precedes the choice of a version, so it is a frame of version 2 that version 1 can
// read. There the checksums are an unknown field of the message, which the size includes:
//
//	preamble size:u32 checksumFieldTag:u8 bodyChecksum:u32 headerChecksum:u32 message
const (
	checksumFieldTag  = 15<<3 | byte(protowire.Fixed64Type)
	checksumFieldSize = 1 + FrameHeaderSize - bodyChecksumOffset
)

func checkVersion(version uint32) error {
	if version < minProtocolVersion || version > protocolVersion {
		return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the peer uses protocol version %d; this build supports versions %d to %d",
			version, minProtocolVersion, protocolVersion)
	}
	return nil
}

func (c *Conn) writeHandshake(handshake *pb.Handshake) error {
	frame, err := appendMessageFrame(nil, nil, handshake)
	if err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(frame, binary.LittleEndian.Uint32(frame)+checksumFieldSize)
	c.queued = slices.Concat([]byte(preamble), slices.Insert(frame, bodyChecksumOffset, checksumFieldTag))
	return c.WriteBuffers(nil)
}

func (c *Conn) readHandshake() (*pb.Handshake, error) {
	start, err := c.reader.Peek(len(preamble))
	if err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	}
	if string(start) != preamble {
		return nil, fmt.Errorf("the peer sent %q instead of a handshake; is this a node's --listen address?", start)
	}
	_, _ = c.reader.Discard(len(preamble))
	handshake := &pb.Handshake{}
	body, err := c.readHandshakeHeader()
	if err == nil {
		err = c.readMessageBody(handshake, body)
	}
	if err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	}
	if body.format == formatUnchecked && !isVersion1Handshake(handshake) {
		return nil, fmt.Errorf("handshake: %w: version %d without a checksum", ErrCorruptFrame, handshake.Version)
	}
	c.remote = handshake.Identity
	if c.remote == nil {
		c.remote = &pb.Identity{}
	}
	return handshake, nil
}

func (c *Conn) readHandshakeHeader() (bodyChecker, error) {
	input, err := c.reader.Peek(bodyChecksumOffset + 1)
	if err != nil {
		return bodyChecker{}, err
	}
	if input[bodyChecksumOffset] != checksumFieldTag {
		return c.readFrameHeader(formatUnchecked, maxHandshakeSize)
	}
	input, err = c.reader.Peek(FrameHeaderSize + 1)
	if err != nil {
		return bodyChecker{}, err
	}
	header := binary.LittleEndian.AppendUint32(nil, binary.LittleEndian.Uint32(input)-checksumFieldSize)
	header = append(header, input[bodyChecksumOffset+1:]...)
	_, _ = c.reader.Discard(len(input))
	return formatChecked.decodeHeader(header, maxHandshakeSize)
}

// isVersion1Handshake tells a handshake that never had checksums from one with a corrupt
// checksumFieldTag. A refusal that precedes the dialer's handshake has version 0.
func isVersion1Handshake(handshake *pb.Handshake) bool {
	isEarlyRefusal := handshake.Version == 0 && handshake.Error != nil
	return (handshake.Version == 1 || isEarlyRefusal) && len(handshake.ProtoReflect().GetUnknown()) == 0
}

// IsVersion1 reports whether the other end is of the first release.
func (c *Conn) IsVersion1() bool { return c.format == formatUnchecked }

// selectProtocol applies the result of the handshake.
func (c *Conn) selectProtocol(version uint32, channel pb.Channel) {
	c.format = selectFrameFormat(version)
	c.isStreamFramed = c.format == formatChecked && channel == pb.Channel_CHANNEL_SNAPSHOT
}
