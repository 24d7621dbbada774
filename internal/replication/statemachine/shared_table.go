package statemachine

import (
	"sync/atomic"

	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/writecodec"
	"github.com/telwick/telwick/internal/storage"
)

// SharedTable is the symbol table of a partition's encoded writes. It is immutable.
type SharedTable struct {
	*symbols.Shared
	// SampleTime is as in pb.SharedTable.
	SampleTime int64
}

// ParseSharedTable returns nil if exported has no valid symbols.
func ParseSharedTable(exported *pb.SharedTable) *SharedTable {
	shared, err := symbols.ParseShared(exported.GetSymbols())
	if err != nil {
		return nil
	}
	return &SharedTable{Shared: shared, SampleTime: exported.SampleTime}
}

// Export returns nil if t is nil.
func (t *SharedTable) Export() *pb.SharedTable {
	if t == nil {
		return nil
	}
	return &pb.SharedTable{Symbols: t.Encoded, SampleTime: t.SampleTime}
}

// GetTable returns nil if t is nil.
func (t *SharedTable) GetTable() *symbols.Table {
	if t == nil {
		return nil
	}
	return t.Table
}

// sharedTableState is the part of the replicated state that decodes the log. Its symbols can be parts of dead values, so only
// a state whose leader can remove it has one: the right side of a split, a retained span and a rebuilt partition have none.
type sharedTableState struct {
	current   atomic.Pointer[SharedTable]
	isChanged bool
}

func (t *sharedTableState) set(exported *pb.SharedTable) {
	next := ParseSharedTable(exported)
	if t.current.Swap(next) != next {
		t.isChanged = true
	}
}

// checkRequest rejects a request whose values the table cannot decode. The leader has verified them with a table of the same
// ID, but the partition's table can change before the request applies.
func (t *sharedTableState) checkRequest(request *pb.WriteRequest) *pb.Error {
	if request.TableId == 0 || writecodec.HasSymbols(request, t.current.Load().GetTable()) {
		return nil
	}
	return pb.NewUnusableTableError(request.TableId)
}

func (s *State) applySharedTable(batch *storage.Batch, command *pb.Command) {
	s.table.set(command.SharedTable)
	batch.ObserveWriteTime(command.Time)
}

// GetSharedTable returns the table after the applied entries, or nil. It is thread-safe.
func (s *State) GetSharedTable() *SharedTable { return s.table.current.Load() }

// GetSharedTable returns State.GetSharedTable. It is thread-safe.
func (a *Applier) GetSharedTable() *SharedTable { return a.state.GetSharedTable() }
