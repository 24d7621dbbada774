package blockfile

import (
	"maps"
	"sync"
	"weak"

	"github.com/telwick/telwick/internal/encoding/symbols"
)

// tableRegistry lets the files whose symbol tables have one ID share one table in memory.
type tableRegistry struct {
	mutex sync.Mutex
	byID  map[symbols.ID]weak.Pointer[symbols.Table]
}

// share returns a table with at least the symbols of table.
func (r *tableRegistry) share(table *symbols.Table) *symbols.Table {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.byID, func(_ symbols.ID, shared weak.Pointer[symbols.Table]) bool { return shared.Value() == nil })
	table = table.Extend(r.byID[table.ID()].Value())
	r.byID[table.ID()] = weak.Make(table)
	return table
}
