package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// modelGroup keeps every entry since the last Reset.
type modelGroup struct {
	state               hardState
	baseIndex, baseTerm uint64
	entries             []*raftpb.Entry
	appliedIndex        uint64
}

func (m modelGroup) getLastIndex() uint64 { return m.baseIndex + uint64(len(m.entries)) }

type model map[GroupID]modelGroup

// compare returns an error unless l holds m, less a prefix of applied entries in each group.
func (m model) compare(l *Log) error {
	if len(l.ListGroups()) != len(m) {
		return fmt.Errorf("groups: actual %v, expected %d", l.ListGroups(), len(m))
	}
	for _, id := range l.ListGroups() {
		expected, exists := m[id]
		if !exists {
			return fmt.Errorf("unexpected group %v", id)
		}
		if err := expected.compare(l.OpenGroup(id)); err != nil {
			return fmt.Errorf("group %v: %w", id, err)
		}
	}
	return nil
}

func (m modelGroup) compare(group *Group) error {
	first, _ := group.FirstIndex()
	last, _ := group.LastIndex()
	if first <= m.baseIndex || first > m.appliedIndex+1 || last != m.getLastIndex() {
		return fmt.Errorf("entries: actual [%d, %d], expected base %d, applied %d, last %d", first, last, m.baseIndex, m.appliedIndex, m.getLastIndex())
	}
	if !proto.Equal(group.HardState(), newHardState(m.state)) {
		return fmt.Errorf("hard state: actual %v, expected %v", group.HardState(), m.state)
	}
	expectedTerm := m.baseTerm
	if first > m.baseIndex+1 {
		base := m.entries[first-m.baseIndex-2]
		if expectedTerm = base.GetTerm(); group.HasDifferentData(base) {
			return fmt.Errorf("the checksum of base entry %d differs", base.GetIndex())
		}
	} else if _, isKnown := group.GetChecksum(m.baseIndex, m.baseTerm); isKnown {
		return fmt.Errorf("base entry %d has a checksum after a Reset", m.baseIndex)
	}
	if term, err := group.Term(first - 1); err != nil || term != expectedTerm {
		return errors.Join(fmt.Errorf("base term: actual %d, expected %d", term, expectedTerm), err)
	}
	if _, err := group.Entries(first-1, last+1, 1); !errors.Is(err, raft.ErrCompacted) {
		return errors.Join(errors.New("entry before the first: expected ErrCompacted"), err)
	}
	actual, err := group.Entries(first, last+1, math.MaxUint64)
	if err != nil || !slices.EqualFunc(actual, m.entries[first-m.baseIndex-1:], func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
		return errors.Join(errors.New("entries differ"), err)
	}
	return nil
}

// modelRun applies random changes to a log and a model, and crashes at random I/O operations.
type modelRun struct {
	t      *testing.T
	random *rand.Rand
	disk   *vfs.MemFS
	log    *Log
	// history holds the model after each change since the last Sync, and at that Sync.
	history []model
	// crashes receives disk images that were taken in the middle of I/O.
	crashes      chan *vfs.MemFS
	releaseCount int
}

func cloneWithPartialWrites(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rand.IntN(3) * 50, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
}

// restart continues on disk, which must hold one of the models in the history.
func (r *modelRun) restart(disk *vfs.MemFS) {
	replayed := r.findReplayedModel(disk)
	injector := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && rand.IntN(20) == 0 {
			select {
			case r.crashes <- cloneWithPartialWrites(disk):
			default:
			}
		}
		return nil
	})
	r.disk, r.log, r.history = disk, requireOpen(r.t, errorfs.Wrap(disk, injector)), []model{replayed}
}

func (r *modelRun) findReplayedModel(disk *vfs.MemFS) model {
	log := requireOpen(r.t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer func() { require.NoError(r.t, log.Close()) }()
	var mismatches error
	for _, candidate := range slices.Backward(r.history) {
		err := candidate.compare(log)
		if err == nil {
			return candidate
		}
		mismatches = errors.Join(mismatches, err)
	}
	require.FailNow(r.t, "the replayed log is no prefix of the changes", "%v", mismatches)
	return nil
}

// checkCrashes replays every disk image taken since the last call.
func (r *modelRun) checkCrashes() {
	synctest.Wait()
	for len(r.crashes) > 0 {
		r.findReplayedModel(<-r.crashes)
	}
}

func (r *modelRun) change() {
	next := maps.Clone(r.history[len(r.history)-1])
	id := GroupID{PartitionID: uint64(r.random.ExpFloat64()), ReplicaID: 1}
	group, expected := r.log.OpenGroup(id), next[id]
	expected.state.term++
	switch choice := r.random.IntN(100); {
	case choice < 1:
		group.Drop()
		delete(next, id)
		r.history = append(r.history, next)
		return
	case choice < 3:
		index := r.random.Uint64N(1000)
		expected = modelGroup{state: expected.state, baseIndex: index, baseTerm: expected.state.term, appliedIndex: index}
		group.Reset(index, expected.baseTerm, newHardState(expected.state))
	case choice < 25:
		expected.state.commit++
		group.Append(newHardState(expected.state), nil)
		if id.PartitionID != 2 { // Partition 2 never applies.
			expected.appliedIndex += r.random.Uint64N(expected.getLastIndex() - expected.appliedIndex + 1)
			group.SetDurableApplied(expected.appliedIndex)
		}
	default:
		previous := expected.getLastIndex() - min(uint64(r.random.ExpFloat64()/2), expected.getLastIndex()-expected.appliedIndex)
		entries := newEntries(previous+1, expected.state.term, 1+r.random.IntN(3), int(r.random.ExpFloat64()*400))
		expected.entries = slices.Concat(expected.entries[:previous-expected.baseIndex], entries)
		group.Append(newHardState(expected.state), entries)
	}
	next[id] = expected
	r.history = append(r.history, next)
}

func (r *modelRun) step() {
	switch choice := r.random.IntN(200); {
	case choice < 1:
		r.checkCrashes()
		image := cloneWithPartialWrites(r.disk)
		require.NoError(r.t, r.log.Close())
		r.checkCrashes()
		r.restart(image)
	case choice < 3:
		require.NoError(r.t, r.history[len(r.history)-1].compare(r.log))
	case choice < 15:
		firstSequence := r.log.logFiles[0].sequence
		// The archive grows and shrinks at random.
		r.log.RetainEntries(newAbsenceRetention(r.log.getArchiveAddress(min(len(r.log.archivedFiles), int(r.random.ExpFloat64()/2)))))
		reclaimWithRewrites(r.t, r.log)
		r.releaseCount += int(r.log.logFiles[0].sequence - firstSequence)
	case choice < 45:
		require.NoError(r.t, r.log.Sync())
		r.checkCrashes()
		r.history = r.history[len(r.history)-1:]
	default:
		r.change()
	}
}

func TestCrashKeepsSyncedChangesAndPrefixOfOthers(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				run := &modelRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), history: []model{{}}, crashes: make(chan *vfs.MemFS, 4)}
				run.restart(vfs.NewCrashableMem())
				for range 2000 {
					run.step()
				}
				require.NoError(t, run.log.Close())
				require.Positive(t, run.releaseCount)
			})
		})
	}
}

func newHardState(state hardState) *raftpb.HardState {
	return &raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit}
}

func newEntries(firstIndex, term uint64, count, dataSize int) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, count)
	for i := range entries {
		index := firstIndex + uint64(i)
		entries[i] = &raftpb.Entry{Index: &index, Term: &term, Type: raftpb.EntryType(index % 3).Enum()}
		for j := range dataSize {
			entries[i].Data = append(entries[i].Data, byte(uint64(j)*term+index))
		}
	}
	return entries
}
