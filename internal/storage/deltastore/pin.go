package deltastore

import "github.com/cockroachdb/pebble/v2"

// Pin is the rows of a store at one moment, for as long as a cut lasts. Unlike a View, it holds no
// memtable: after the next flush it holds only tables. OpenView is thread-safe.
type Pin struct {
	snapshot   *pebble.EventuallyFileOnlySnapshot
	tables     symbolTables
	dictionary *dictionary
}

// OpenPin captures the rows. It does no I/O, but takes the mutex of Pebble's flushes and compactions.
func (s *Store) OpenPin() (*Pin, error) {
	if err := s.Err(); err != nil {
		return nil, err
	}
	snapshot := s.db.NewEventuallyFileOnlySnapshot([]pebble.KeyRange{{Start: []byte{prefixRow}, End: []byte{prefixRow + 1}}})
	// A commit publishes its symbols before its rows.
	return &Pin{snapshot: snapshot, tables: *s.dictionary.tables.Load(), dictionary: s.dictionary}, nil
}

// OpenView returns a view of the pinned rows, which may outlive the pin.
func (p *Pin) OpenView() (View, error) {
	iterator, err := p.snapshot.NewIter(&pebble.IterOptions{UseL6Filters: true})
	return View{first: iterator, tables: p.tables, dictionary: p.dictionary}, err
}

// Close must be called once, and not during OpenView. Pebble removes the tables that only the pin held at its next flush.
func (p *Pin) Close() error { return p.snapshot.Close() }

// MeasureTables returns the bytes of the current tables, of those that only pins and views hold, and of those that await removal.
func (s *Store) MeasureTables() (currentBytes, heldBytes, obsoleteBytes int64) {
	metrics := s.GetMetrics()
	return metrics.Total().TablesSize, int64(metrics.Table.ZombieSize), int64(metrics.Table.ObsoleteSize)
}
