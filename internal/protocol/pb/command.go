package pb

import (
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// DecodeCommand is proto.Unmarshal, except that keys and values may alias data. Followers decode
// every write, and proto.Unmarshal would copy each value only for storage to copy it again.
func DecodeCommand(data []byte) (*Command, error) {
	command := &Command{}
	if decodeFields(data, command.decodeField) {
		return command, nil
	}
	// The command is malformed, or has a field that writes do not use.
	return command, proto.Unmarshal(data, command)
}

// field is one decoded field. It has an integer or bytes, as its type says.
type field struct {
	tag     uint64
	integer uint64
	bytes   []byte
}

// decodeFields reports whether data is well-formed and decode accepted each of its fields.
func decodeFields(data []byte, decode func(field) bool) bool {
	for len(data) > 0 {
		tag, tagSize := protowire.ConsumeVarint(data)
		if tagSize < 0 {
			return false
		}
		f, size := field{tag: tag}, -1
		switch _, wireType := protowire.DecodeTag(tag); wireType {
		case protowire.VarintType:
			f.integer, size = protowire.ConsumeVarint(data[tagSize:])
		case protowire.Fixed64Type:
			f.integer, size = protowire.ConsumeFixed64(data[tagSize:])
		case protowire.BytesType:
			f.bytes, size = protowire.ConsumeBytes(data[tagSize:])
		}
		if size < 0 || !decode(f) {
			return false
		}
		data = data[tagSize+size:]
	}
	return true
}

// A tag is the field number, shifted left by 3 bits, plus one of these.
const (
	varintTag  = uint64(protowire.VarintType)
	fixed64Tag = uint64(protowire.Fixed64Type)
	bytesTag   = uint64(protowire.BytesType)
)

func (c *Command) decodeField(f field) bool {
	switch f.tag {
	case 1<<3 | varintTag:
		c.ProposalId = f.integer
	case 2<<3 | varintTag:
		c.Time = int64(f.integer)
	case 3<<3 | bytesTag:
		request := &WriteRequest{}
		c.Writes = append(c.Writes, request)
		return decodeFields(f.bytes, request.decodeField)
	default:
		return false
	}
	return true
}

func (r *WriteRequest) decodeField(f field) bool {
	switch f.tag {
	case 1<<3 | varintTag:
		r.PartitionId = f.integer
	case 2<<3 | fixed64Tag:
		r.ClientId = f.integer
	case 3<<3 | varintTag:
		r.Sequence = f.integer
	case 4<<3 | varintTag:
		r.IssuedAt = int64(f.integer)
	case 5<<3 | bytesTag:
		mutation := &Mutation{}
		r.Mutations = append(r.Mutations, mutation)
		return decodeFields(f.bytes, mutation.decodeField)
	case 6<<3 | bytesTag:
		r.Run = cmp.Or(r.Run, &Run{})
		return decodeFields(f.bytes, r.Run.decodeField)
	case 7<<3 | varintTag:
		r.IsSequential = f.integer != 0
	case 8<<3 | varintTag:
		r.IsBulk = f.integer != 0
	default:
		return false
	}
	return true
}

func (m *Mutation) decodeField(f field) bool {
	switch f.tag {
	case 1<<3 | bytesTag:
		m.Key = f.bytes
	case 2<<3 | bytesTag:
		m.Value = f.bytes
	case 3<<3 | varintTag:
		m.Delete = f.integer != 0
	case 4<<3 | varintTag:
		m.Condition = Condition(f.integer)
	case 5<<3 | varintTag:
		m.ExpectedVersion = f.integer
	case 6<<3 | varintTag:
		m.Ordinal = uint32(f.integer)
	default:
		return false
	}
	return true
}

func (r *Run) decodeField(f field) bool {
	switch f.tag {
	case 1<<3 | bytesTag:
		r.Start = f.bytes
	case 2<<3 | bytesTag:
		r.End = f.bytes
	case 3<<3 | bytesTag:
		r.Blocks = f.bytes
	case 4<<3 | varintTag:
		r.RecordCount = uint32(f.integer)
	case 5<<3 | varintTag:
		r.IfAbsent = f.integer != 0
	default:
		return false
	}
	return true
}
