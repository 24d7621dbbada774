package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// An encoded envelope is a payload kind, three IDs and the payload. Integers are varints, and
// byte strings have a length prefix.
const (
	payloadControl = iota
	// payloadCompact is a Raft message without a snapshot or responses, field by field. It decodes
	// with two allocations, where raftpb's optional fields cost one each.
	payloadCompact
	_ // Kind 2 is retired.
	// payloadInsertion is not an envelope, but the fields of an insertion into the next one.
	payloadInsertion
)

// maxMessageEntries bounds what the decoder allocates for one message.
const maxMessageEntries = 1 << 17

var errMalformed = errors.New("malformed envelope")

func appendEnvelope(buffer []byte, e Envelope, insertions ...insertion) ([]byte, error) {
	m := e.Raft
	switch {
	case m == nil:
		return appendBytes(appendIntegers(buffer, payloadControl, e.PartitionID, e.FromReplicaID, e.ToReplicaID), e.Control), nil
	case len(m.Entries) > maxMessageEntries:
		return buffer, fmt.Errorf("message has %d entries; the limit is %d", len(m.Entries), maxMessageEntries)
	case m.Snapshot != nil || len(m.Responses) > 0:
		return buffer, fmt.Errorf("%v has a snapshot or responses, which the transport does not encode", m.GetType())
	}
	for _, i := range insertions {
		buffer = appendIntegers(buffer, payloadInsertion, i.preloadID, i.size, i.entryIndex, i.offset)
	}
	var reject uint64
	if m.GetReject() {
		reject = 1
	}
	buffer = appendIntegers(buffer, payloadCompact, e.PartitionID, e.FromReplicaID, e.ToReplicaID,
		uint64(m.GetType()), m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetVote(),
		reject, m.GetRejectHint(), uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		buffer = appendBytes(appendIntegers(buffer, uint64(entry.GetType()), entry.GetTerm(), entry.GetIndex()), entry.GetData())
	}
	return appendBytes(buffer, m.Context), nil
}

// estimateSize returns about the encoded size of e.
func estimateSize(e Envelope) int {
	size := 32 + len(e.Control) + len(e.Raft.GetContext())
	for _, entry := range e.Raft.GetEntries() {
		size += 12 + len(entry.GetData())
	}
	return size
}

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// decodeEnvelopes appends the envelopes of d to envelopes.
func decodeEnvelopes(envelopes []Envelope, d decoder, preloads *preloadStore) ([]Envelope, error) {
	var insertions []insertion
	for len(d.data) > 0 {
		var kind uint64
		insertions, kind = d.readInsertions(insertions[:0])
		e := Envelope{PartitionID: d.readInteger(), FromReplicaID: d.readInteger(), ToReplicaID: d.readInteger()}
		switch kind {
		case payloadControl:
			e.Control = d.readBytes()
			if e.Control == nil {
				e.Control = []byte{}
			}
		case payloadCompact:
			e.Raft = d.readMessage()
		default:
			d.fail()
		}
		for _, i := range insertions {
			isInserted := preloads.insert(e, i)
			if !isInserted {
				d.fail()
			}
		}
		if d.hasFailed {
			return envelopes, errMalformed
		}
		envelopes = append(envelopes, e)
	}
	return envelopes, nil
}

// decoder yields zero values after a failure.
type decoder struct {
	data []byte
	// isBorrowed makes the first byte string copy the rest of data. A frame of acknowledgements has none.
	isBorrowed bool
	hasFailed  bool
}

func (d *decoder) fail() { d.data, d.hasFailed = nil, true }

func (d *decoder) readInteger() uint64 {
	value, n := binary.Uvarint(d.data)
	if n <= 0 {
		d.fail()
		return 0
	}
	d.data = d.data[n:]
	return value
}

// readInsertions appends the insertions that precede an envelope, and reads its payload kind.
func (d *decoder) readInsertions(insertions []insertion) (extended []insertion, kind uint64) {
	for kind = d.readInteger(); kind == payloadInsertion; kind = d.readInteger() {
		insertions = append(insertions, insertion{d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger()})
	}
	return insertions, kind
}

// readBytes returns a part of d.data, or nil for an empty string.
func (d *decoder) readBytes() []byte {
	size := d.readInteger()
	if size > uint64(len(d.data)) {
		d.fail()
	}
	if size == 0 || d.hasFailed {
		return nil
	}
	if d.isBorrowed {
		d.data, d.isBorrowed = bytes.Clone(d.data), false
	}
	data := d.data[:size:size]
	d.data = d.data[size:]
	return data
}

// messageStorage holds a message and the targets of its pointer fields.
type messageStorage struct {
	message     raftpb.Message
	messageType raftpb.MessageType
	reject      bool

	to, from, term, logTerm, index, commit, vote, rejectHint uint64
}

// entryStorage holds an entry and the targets of its pointer fields.
type entryStorage struct {
	entry       raftpb.Entry
	entryType   raftpb.EntryType
	term, index uint64
}

func (d *decoder) readMessage() *raftpb.Message {
	s := &messageStorage{}
	s.messageType = raftpb.MessageType(d.readInteger())
	s.to, s.from, s.term, s.logTerm = d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger()
	s.index, s.commit, s.vote = d.readInteger(), d.readInteger(), d.readInteger()
	s.reject, s.rejectHint = d.readInteger() != 0, d.readInteger()
	m := &s.message
	m.Type, m.To, m.From, m.Term, m.LogTerm = &s.messageType, &s.to, &s.from, &s.term, &s.logTerm
	m.Index, m.Commit, m.Vote, m.Reject, m.RejectHint = &s.index, &s.commit, &s.vote, &s.reject, &s.rejectHint
	m.Entries = d.readEntries()
	m.Context = d.readBytes()
	return m
}

func (d *decoder) readEntries() []*raftpb.Entry {
	const minEntrySize = 4
	count := d.readInteger()
	if count > uint64(min(len(d.data)/minEntrySize, maxMessageEntries)) {
		d.fail()
	}
	if count == 0 || d.hasFailed {
		return nil
	}
	entries, storage := allocateEntries(count)
	for i := range storage {
		s := &storage[i]
		s.entryType, s.term, s.index = raftpb.EntryType(d.readInteger()), d.readInteger(), d.readInteger()
		s.entry.Type, s.entry.Term, s.entry.Index, s.entry.Data = &s.entryType, &s.term, &s.index, d.readBytes()
		entries[i] = &s.entry
	}
	return entries
}

// allocateEntries takes one allocation for one entry, which is what most appends have.
func allocateEntries(count uint64) ([]*raftpb.Entry, []entryStorage) {
	if count > 1 {
		return make([]*raftpb.Entry, count), make([]entryStorage, count)
	}
	single := &struct {
		entries [1]*raftpb.Entry
		storage [1]entryStorage
	}{}
	return single.entries[:], single.storage[:]
}
