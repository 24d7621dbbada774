package deltastore

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/encoding/block"
)

// VisitAllRows calls visit for every row, used or not, by generation and then by position.
func (s *Store) VisitAllRows(visit func(Generation, *block.Row) error) error {
	var row block.Row
	return s.visitPrefix(prefixRow, pebble.IterOptions{}, func(key, value []byte) error {
		if err := decodeRow(key, value, &row); err != nil {
			return err
		}
		return visit(decodeGeneration(key), &row)
	})
}

// ListRowTables returns the file names of the tables of rows, for tests that damage them.
func (s *Store) ListRowTables() (names []string, err error) {
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter([]byte{prefixRow}, []byte{prefixRow + 1}))
	for _, table := range slices.Concat(levels...) {
		names = append(names, table.BackingSSTNum.String()+tableSuffix)
	}
	return names, err
}

// GetMetrics returns Pebble's statistics, for tests and benchmarks.
func (s *Store) GetMetrics() *pebble.Metrics { return s.db.Metrics() }
