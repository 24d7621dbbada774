package offline

import (
	"fmt"
	"slices"

	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/writecodec"
	"github.com/telwick/telwick/internal/replication/raftlog"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

// tableFinder decodes logged writes whose partition may have lost its symbol table. All tables of an ID agree on their
// symbols, so those of any log, state and block file serve.
type tableFinder struct {
	byID map[symbols.ID]*symbols.Table
	// listFileTables reads every block file, and is nil after its call.
	listFileTables func() []*symbols.Table
}

func newTableFinder(options Options, logs []*raftlog.SalvagedGroup, states map[uint64]*statemachine.State) *tableFinder {
	f := &tableFinder{byID: map[symbols.ID]*symbols.Table{}, listFileTables: options.ListSymbolTables}
	for _, log := range logs {
		for _, entry := range log.Entries {
			if logged := statemachine.DecodeEntry(entry).Command.GetSharedTable(); logged != nil {
				f.addTables(statemachine.ParseSharedTable(logged).GetTable())
			}
		}
	}
	for _, state := range states {
		if state != nil {
			f.addTables(state.GetSharedTable().GetTable())
		}
	}
	return f
}

func (f *tableFinder) addTables(tables ...*symbols.Table) {
	for _, table := range slices.DeleteFunc(tables, func(table *symbols.Table) bool { return table == nil }) {
		f.byID[table.ID()] = table.Extend(f.byID[table.ID()])
	}
}

// decodeWrites gives the writes of entry plain values. It removes those that it cannot decode, and then returns an error.
func (f *tableFinder) decodeWrites(entry statemachine.Entry) error {
	removedCount := 0
	for _, request := range entry.Command.GetWrites() {
		id := symbols.ID(request.TableId)
		if id != 0 && f.listFileTables != nil && !writecodec.HasSymbols(request, f.byID[id]) {
			f.addTables(f.listFileTables()...)
			f.listFileTables = nil
		}
		removedCount += writecodec.Decode(request, f.byID[id])
	}
	if removedCount > 0 {
		return fmt.Errorf("the symbols of %d values are lost, so their records may be missing or outdated", removedCount)
	}
	return nil
}
