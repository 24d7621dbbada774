package pb

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// DecodeCommand is proto.Unmarshal, except that keys and values may alias data. Followers decode
// every write, and proto.Unmarshal would copy each value only for storage to copy it again.
func DecodeCommand(data []byte) (*Command, error) {
	storage := &commandStorage{}
	command := &storage.command
	if decodeFields(data, storage.decodeField) {
		return command, nil
	}
	// The command is malformed, or has a field that puts and deletes do not use.
	return command, proto.Unmarshal(data, command)
}

// maxUnusedSize bounds the bytes that a decoded request retains beyond its encoded size.
const maxUnusedSize = 128

// DecodeWriteRequest is proto.Unmarshal, except that keys and values may share one copy of data.
func DecodeWriteRequest(data []byte) (*WriteRequest, error) {
	storage := &writeStorage{}
	request := &storage.request
	// The copy would also retain the earlier occurrences of a field that data repeats.
	if decodeFields(bytes.Clone(data), storage.decodeField) && proto.Size(request) >= len(data)-maxUnusedSize {
		return request, nil
	}
	return request, proto.Unmarshal(data, request)
}

// commandStorage makes one allocation hold a command with one write.
type commandStorage struct {
	command    Command
	writes     [1]*WriteRequest
	firstWrite writeStorage
}

// writeStorage makes one allocation hold a request with one mutation.
type writeStorage struct {
	request       WriteRequest
	mutations     [1]*Mutation
	firstMutation Mutation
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
			f.bytes = slices.Clip(f.bytes)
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

func (s *commandStorage) decodeField(f field) bool {
	c := &s.command
	switch f.tag {
	case 1<<3 | varintTag:
		c.ProposalId = f.integer
	case 2<<3 | varintTag:
		c.Time = int64(f.integer)
	case 13<<3 | varintTag:
		c.StartsBranch = f.integer != 0
	case 45<<3 | varintTag:
		c.VersionJump = f.integer
	case 3<<3 | bytesTag:
		write := &s.firstWrite
		if c.Writes == nil {
			c.Writes = s.writes[:0]
		} else {
			write = &writeStorage{}
		}
		c.Writes = append(c.Writes, &write.request)
		return decodeFields(f.bytes, write.decodeField)
	default:
		return false
	}
	return true
}

func (s *writeStorage) decodeField(f field) bool {
	r := &s.request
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
		mutation := &s.firstMutation
		if r.Mutations == nil {
			r.Mutations = s.mutations[:0]
		} else {
			mutation = &Mutation{}
		}
		r.Mutations = append(r.Mutations, mutation)
		return decodeFields(f.bytes, mutation.decodeField)
	case 6<<3 | bytesTag:
		r.Run = cmp.Or(r.Run, &Run{})
		return decodeFields(f.bytes, r.Run.decodeField)
	case 7<<3 | varintTag:
		r.IsSequential = f.integer != 0
	case 8<<3 | varintTag:
		r.IsBulk = f.integer != 0
	case 9<<3 | varintTag:
		r.LockGeneration = f.integer
	case 11<<3 | bytesTag:
		r.OtherPartKeys = append(r.OtherPartKeys, f.bytes)
	case 12<<3 | varintTag:
		r.IsAtomic = f.integer != 0
	case 76<<3 | fixed64Tag:
		r.GrantToken = f.integer
	case 95<<3 | varintTag:
		r.IsRedirected = f.integer != 0
	case 105<<3 | fixed64Tag:
		r.TableId = f.integer
	case 106<<3 | fixed64Tag:
		r.ValueChecksum = f.integer
	case 120<<3 | varintTag:
		r.TimeoutMs = uint32(f.integer)
	case 121<<3 | varintTag:
		r.SilentNodeId = f.integer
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
	case 7<<3 | varintTag:
		m.CheckOnly = f.integer != 0
	case 8<<3 | varintTag:
		m.Add = new(protowire.DecodeZigZag(f.integer))
	case 105<<3 | varintTag:
		m.RawSize = uint32(f.integer)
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
