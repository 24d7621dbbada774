package node

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/fence"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/storage"
)

const (
	vacatedFileName = "vacated"
	maxVacatedSpans = 1024
)

// vacatedSpanStore remembers the replicas that gave up a span, to a snapshot or by their removal,
// without applying the splits in it. The right side of such a split arrives by a snapshot, and
// inherits its fence as if the split had been replayed. Otherwise it would wait for every voter.
//
// The loop changes the spans, and other goroutines save them.
type vacatedSpanStore struct {
	config *Config
	// current is replaced rather than modified.
	current  atomic.Pointer[pb.VacatedSpans]
	saveLock chanlock.Lock
}

// openVacatedSpanStore continues with no spans after an error, which can only cost availability.
func openVacatedSpanStore(config *Config) *vacatedSpanStore {
	stored := &pb.VacatedSpans{}
	err := config.Files.ReadFile(vacatedFileName, stored)
	if errors.Is(err, fs.ErrNotExist) {
		encoded, readErr := config.Engine.ReadRevocable(storage.VacatedSpansKey)
		err = errors.Join(readErr, proto.Unmarshal(encoded, stored))
	}
	if err != nil {
		config.Logger.Warn("the vacated spans are unreadable", "error", err)
		stored.Reset()
	}
	s := &vacatedSpanStore{config: config, saveLock: chanlock.New()}
	s.current.Store(stored)
	return s
}

func (s *vacatedSpanStore) add(former *group.Group) {
	descriptor, formerFence, spans := former.Descriptor(), former.Fence(), s.current.Load().Spans
	if descriptor.IsSystem() {
		return
	}
	added := &pb.VacatedSpan{Start: descriptor.Start, End: descriptor.End, ReplicaId: former.ReplicaID(), CompleteSequence: formerFence.GetCompleteSequence()}
	s.current.Store(&pb.VacatedSpans{Spans: append(slices.Clone(spans[max(len(spans)+1-maxVacatedSpans, 0):]), added)})
}

// forget removes the spans whose fence the replica with replicaID of a partition could inherit. descriptor is that partition's
// at any epoch, or nil if none is known.
func (s *vacatedSpanStore) forget(replicaID uint64, descriptor *pb.Descriptor) {
	spans := slices.DeleteFunc(slices.Clone(s.current.Load().Spans), func(span *pb.VacatedSpan) bool {
		return span.ReplicaId == replicaID && (descriptor == nil || isAncestorSpan(span, descriptor))
	})
	s.current.Store(&pb.VacatedSpans{Spans: spans})
}

// save stores the current spans durably.
func (s *vacatedSpanStore) save() error {
	s.saveLock.Lock()
	defer s.saveLock.Unlock()
	if err := s.config.Files.WriteFile(vacatedFileName, s.current.Load()); err != nil {
		return fmt.Errorf("save the vacated spans: %w", err)
	}
	return s.config.Engine.DeleteRevocable(storage.VacatedSpansKey)
}

// findFence returns the fence that this node's replica of descriptor inherits, or nil.
func (s *vacatedSpanStore) findFence(descriptor *pb.Descriptor) *fence.Fence {
	if descriptor.IsSystem() {
		return nil
	}
	replicaID := descriptor.FindMemberOnNode(s.config.NodeID).GetReplicaId()
	for _, span := range slices.Backward(s.current.Load().Spans) {
		if span.ReplicaId == replicaID && isAncestorSpan(span, descriptor) {
			return new(fence.New(s.config.NodeID, descriptor, span.CompleteSequence))
		}
	}
	return nil
}

// isAncestorSpan reports whether span contains the start of descriptor's partition, which is the same at every epoch.
func isAncestorSpan(span *pb.VacatedSpan, descriptor *pb.Descriptor) bool {
	return (&pb.Descriptor{Start: span.Start, End: span.End}).Interval().Contains(descriptor.Interval().Start)
}
