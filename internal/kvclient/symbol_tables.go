package kvclient

import (
	"slices"
	"sync"

	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// maxCachedTables take at most about 20 MiB.
	maxCachedTables = 256
	// maxOfferedTables keeps a request with the longest keys within the server's limit.
	maxOfferedTables = 3
)

// symbolTableCache holds the symbols that pages have carried, so that later pages can leave them out.
// Correctness does not depend on its contents. It is safe for concurrent use.
type symbolTableCache struct {
	mutex sync.Mutex
	// entries is ordered from the least to the most recently used. Entries with one table ID have the same table.
	entries []nodeTable
}

type nodeTable struct {
	address string
	table   *symbols.Table
}

// listRecent returns the tables of the last pages from the node at address, and the last one from any node,
// because the nodes of a cluster converge on one table.
func (c *symbolTableCache) listRecent(address string) (tables []*symbols.Table) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range slices.Backward(c.entries) {
		if entry.address == address && len(tables) < maxOfferedTables {
			tables = append(tables, entry.table)
		}
	}
	if last := len(c.entries) - 1; last >= 0 && len(tables) < maxOfferedTables && !slices.Contains(tables, c.entries[last].table) {
		tables = append(tables, c.entries[last].table)
	}
	return tables
}

// add records the table of a page, which may be nil.
func (c *symbolTableCache) add(address string, table *symbols.Table) {
	if table == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasSameID := func(entry nodeTable) bool { return entry.table.ID() == table.ID() }
	if index := slices.IndexFunc(c.entries, hasSameID); index >= 0 {
		table = table.Extend(c.entries[index].table)
	}
	for i := range c.entries {
		if hasSameID(c.entries[i]) {
			c.entries[i].table = table
		}
	}
	c.entries = slices.DeleteFunc(c.entries, func(entry nodeTable) bool { return entry == nodeTable{address, table} })
	if len(c.entries) == maxCachedTables {
		c.entries = slices.Delete(c.entries, 0, 1)
	}
	c.entries = append(c.entries, nodeTable{address: address, table: table})
}

func describeKnownSymbols(tables []*symbols.Table) (known []*pb.KnownSymbols) {
	for _, table := range tables {
		codes := table.Codes()
		known = append(known, &pb.KnownSymbols{TableId: uint64(table.ID()), Codes: codes[:]})
	}
	return known
}
