package statemachine

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

// The metadata name of a chunk of holds ends with the XXH3-128 of its content.
const holdChunkNamePrefix = "holds/"

// holdState has the holds that overlap a partition. Invariant: a key that exists keeps its version while one covers it.
type holdState struct {
	current atomic.Pointer[hold.Table]
	filter  hold.Filter
	// stored is the table of the last Store.
	stored *hold.Table
}

// set takes a table that may only differ from the current one by removals and by added.
func (h *holdState) set(table *hold.Table, added []hold.Hold) {
	h.current.Store(table)
	h.filter.Update(table, added)
}

// divide leaves h with the holds that overlap interval, and gives right those that overlap rightInterval.
func (h *holdState) divide(interval position.Interval, right *holdState, rightInterval position.Interval) {
	whole := h.current.Load()
	right.filter = h.filter.Clone()
	right.set(whole.Clip(rightInterval), nil)
	h.set(whole.Clip(interval), nil)
}

func (h *holdState) covers(key []byte) bool {
	return h.filter.MayCover(key) && h.current.Load().Covers(key, false)
}

func (h *holdState) encodeChanges(setMetadata func(name string, value []byte), deleteMetadata func(name string)) {
	current := h.current.Load()
	if current == h.stored {
		return
	}
	formatName := func(chunk []byte) string {
		digest := xxh3.Hash128(chunk).Bytes()
		return holdChunkNamePrefix + string(digest[:])
	}
	current.VisitChangedChunks(h.stored, func(chunk []byte) { deleteMetadata(formatName(chunk)) }, func(chunk []byte) { setMetadata(formatName(chunk), chunk) })
	h.stored = current
}

func listHoldChunks(metadata map[string][]byte) (chunks [][]byte) {
	for name, value := range metadata {
		if strings.HasPrefix(name, holdChunkNamePrefix) {
			chunks = append(chunks, value)
		}
	}
	return chunks
}

// GetHolds returns the holds that overlap the partition after the applied entries. It is thread-safe.
func (s *State) GetHolds() *hold.Table { return s.holds.current.Load() }

// GetHolds returns State.GetHolds. It is thread-safe.
func (a *Applier) GetHolds() *hold.Table { return a.state.GetHolds() }

// applyHoldChange uses a version, so that the history shows whether a restore has undone the change.
func (s *State) applyHoldChange(request *pb.WriteRequest) (rejection *pb.Error) {
	change := request.HoldChange
	holds, err := hold.DecodeChange(change)
	next := s.GetHolds()
	switch {
	case err != nil:
	case change.IsRemoval:
		next, holds = next.Remove(holds), nil
	default:
		for i := range holds {
			if holds[i].SourceID == 0 {
				holds[i].Generation = uint32(s.applied.NextVersion)
			}
		}
		if s.locks.renewsHolds(request) {
			next, err = next.Renew(holds)
		} else {
			next, err = next.Add(holds)
		}
	}
	if err != nil {
		return pb.ToError(err)
	}
	s.holds.set(next, holds)
	s.applied.NextVersion++
	return nil
}

// endSuspensions precedes change, so that a suspension admits only the generation of the lock that has made it.
// Below feature level 3 no lock has RenewsHolds, and it has no effect.
func (s *State) endSuspensions(change *pb.LockChange) {
	next := change.Next
	for _, lock := range pb.CoverWithLocks(s.locks.list, next.Interval()) {
		if (lock.RenewsHolds || next.RenewsHolds) && (lock.State != next.State || lock.Generation != next.Generation) {
			s.holds.set(s.GetHolds().EndSuspensions(lock.Interval()), nil)
		}
	}
}

// involvesHolds reports whether request changes the holds, or has a key for which checkHolds reads the store.
func (s *State) involvesHolds(request *pb.WriteRequest) bool {
	return request.HoldChange != nil ||
		(s.GetHolds() != nil && slices.ContainsFunc(request.Mutations, func(mutation *pb.Mutation) bool { return s.holds.covers(mutation.Key) }))
}

// checkHolds rejects a request that would overwrite or delete a held key, and lists those mutations, so that the client can send the others again.
// A mutation without effect is never listed: a check, one whose condition fails, or the delete of an absent key.
func (s *State) checkHolds(batch *storage.Batch, request *pb.WriteRequest) (rejection *pb.Error, err error) {
	holds := s.GetHolds()
	if holds == nil {
		return nil, nil
	}
	var heldOrdinals []uint32
	// createdVersions has the covered keys that earlier mutations of request create.
	var createdVersions map[string]uint64
	renewsHolds := s.locks.renewsHolds(request)
	checkMutation := func(mutation *pb.Mutation) (err error) {
		if mutation.CheckOnly || !s.holds.covers(mutation.Key) || (renewsHolds && holds.IsSuspendedAt(mutation.Key)) {
			return nil
		}
		version := createdVersions[string(mutation.Key)]
		if version == 0 {
			version, err = batch.GetVersion(s.span.Keyspace, position.HashKey(mutation.Key), mutation.Key)
		}
		switch {
		case !isConditionSatisfied(mutation, version):
		case version != 0:
			heldOrdinals = append(heldOrdinals, mutation.Ordinal)
		case !mutation.Delete:
			if createdVersions == nil {
				createdVersions = map[string]uint64{}
			}
			createdVersions[string(mutation.Key)] = s.applied.NextVersion + uint64(mutation.Ordinal)
		}
		return err
	}
	for i := 0; i < len(request.Mutations) && err == nil; i++ {
		err = checkMutation(request.Mutations[i])
	}
	if run := request.Run; run != nil && !run.IfAbsent && holds.MayOverlap(run.Interval()) {
		err = visitRunKeys(run, checkMutation)
	}
	if err != nil {
		return nil, fmt.Errorf("read a held key of partition %d: %w", s.descriptor.PartitionId, err)
	}
	if len(heldOrdinals) == 0 {
		return nil, nil
	}
	return pb.NewHeldError(heldOrdinals), nil
}

// visitRunKeys passes each record of run as a put without its value.
func visitRunKeys(run *pb.Run, visit func(put *pb.Mutation) error) error {
	var decoder block.Decoder
	var put pb.Mutation
	return decoder.VisitBlocks(run.Blocks, func(_ []byte, rows []block.Row) error {
		for i := range rows {
			put.Key = rows[i].Key
			if err := visit(&put); err != nil {
				return err
			}
			put.Ordinal++
		}
		return nil
	})
}
