package transport

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A large value in an entry would delay the later entries of its partition for as long as its
// transfer takes, and fill the link's queue. So it is preloaded: sent before the entry exists, with
// few bytes in flight. The envelope then names the part that the peer has, instead of containing it.

const (
	// A preload's window is minPreloadWindow, plus the bytes of one round trip at preloadRate per second.
	minPreloadWindow = 2 * fragmentSize
	preloadRate      = 64 << 20
)

// preload is a value on its way to one peer.
type preload struct {
	id, partitionID            uint64
	value                      []byte
	sentSize, acknowledgedSize int
	windowSize                 int
	// onEnd is nil once it has been called.
	onEnd func()
}

func (p *preload) end() {
	if p.onEnd != nil {
		p.onEnd()
	}
	p.onEnd = nil
}

func (p *preload) canSend() bool {
	return p.sentSize < len(p.value) && p.sentSize+fragmentSize <= p.acknowledgedSize+p.windowSize
}

// preloadQueue holds the preloads for one peer that no envelope has used.
type preloadQueue struct {
	preloads []*preload
	lastID   uint64
	// takenSize counts the bytes of the fragments that have left the queue.
	takenSize int
	// frames holds releases, and the acknowledgements of the peer's preloads.
	frames []byte
}

func (q *preloadQueue) add(partitionID uint64, value []byte, minRoundTripTime time.Duration, onEnd func()) *preload {
	q.lastID++
	added := &preload{id: q.lastID, partitionID: partitionID, value: value,
		windowSize: minPreloadWindow + int(minRoundTripTime.Seconds()*preloadRate), onEnd: onEnd}
	q.preloads = append(q.preloads, added)
	return added
}

func (q *preloadQueue) remove(p *preload) {
	p.end()
	q.preloads = slices.DeleteFunc(q.preloads, func(other *preload) bool { return other == p })
}

// release makes the peer free p with the next flush, unless an envelope has used it.
func (q *preloadQueue) release(p *preload) {
	if p.sentSize > 0 && slices.Contains(q.preloads, p) {
		q.frames = appendFrame(q.frames, framePreloadRelease, nil, p.id)
	}
	q.remove(p)
}

func (q *preloadQueue) discardAll() {
	for _, p := range q.preloads {
		p.end()
	}
	q.preloads, q.frames = nil, nil
}

// queueAcknowledgement drops the frame if the peer does not read. Its preload then times out.
func (q *preloadQueue) queueAcknowledgement(id, receivedSize uint64) {
	if len(q.frames) < reservedDirectSize {
		q.frames = appendFrame(q.frames, framePreloadAcknowledgement, nil, id, receivedSize)
	}
}

// acknowledge notes that the peer has size bytes of a preload. 0 means that it has refused it.
func (q *preloadQueue) acknowledge(id, size uint64) {
	index := slices.IndexFunc(q.preloads, func(p *preload) bool { return p.id == id })
	if index < 0 {
		return
	}
	p := q.preloads[index]
	p.acknowledgedSize = int(min(size, uint64(p.sentSize)))
	switch p.acknowledgedSize {
	case 0:
		q.remove(p)
	case len(p.value):
		p.end()
	}
}

// appendFrames appends the waiting frames, and one fragment of the oldest preload whose window is open.
func (q *preloadQueue) appendFrames(batch []byte) (extended []byte, hasMore bool) {
	batch, q.frames = append(batch, q.frames...), q.frames[:0]
	if index := slices.IndexFunc(q.preloads, (*preload).canSend); index >= 0 {
		p := q.preloads[index]
		fragment := p.value[p.sentSize:min(p.sentSize+fragmentSize, len(p.value))]
		batch = appendFrame(batch, framePreload, fragment, p.id, uint64(p.sentSize), uint64(len(p.value)))
		p.sentSize, q.takenSize = p.sentSize+len(fragment), q.takenSize+len(fragment)
	}
	return batch, slices.ContainsFunc(q.preloads, (*preload).canSend)
}

// omitPreloaded returns e without the bytes that the peer has, and the insertions that restore them.
func (q *preloadQueue) omitPreloaded(e Envelope) (shortened Envelope, insertions []insertion) {
	if len(q.preloads) == 0 {
		return e, nil
	}
	for entryIndex, entry := range e.Raft.GetEntries() {
		p, offset := q.findInEntry(e.PartitionID, entry.Data)
		if p == nil {
			continue
		}
		m := e.Raft
		e.Raft = &raftpb.Message{Type: m.Type, To: m.To, From: m.From, Term: m.Term, LogTerm: m.LogTerm, Index: m.Index,
			Commit: m.Commit, RejectHint: m.RejectHint, Context: m.Context, Entries: slices.Clone(m.Entries)}
		e.Raft.Entries[entryIndex] = &raftpb.Entry{Type: entry.Type, Term: entry.Term, Index: entry.Index,
			Data: slices.Concat(entry.Data[:offset], entry.Data[offset+p.sentSize:])}
		insertions = append(insertions, insertion{preloadID: p.id, size: uint64(p.sentSize), entryIndex: uint64(entryIndex), offset: uint64(offset)})
		q.remove(p)
	}
	return e, insertions
}

// findInEntry returns an accepted preload whose sent part occurs in data, or nil.
func (q *preloadQueue) findInEntry(partitionID uint64, data []byte) (found *preload, offset int) {
	// maxOffset exceeds the size of the writes that can precede a value in its entry.
	const maxOffset = 192 << 10
	for _, p := range q.preloads {
		if p.partitionID != partitionID || p.acknowledgedSize == 0 {
			continue
		}
		if offset := bytes.Index(data[:min(len(data), maxOffset+p.sentSize)], p.value[:p.sentSize]); offset >= 0 {
			return p, offset
		}
	}
	return nil, 0
}
