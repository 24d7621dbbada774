package deltastore

import "github.com/cockroachdb/pebble/v2"

// EstimatePinnedSize returns about the bytes of large rows that one read can pin. A read holds one block of each table
// at its position, which the cache cannot evict, and a block contains a whole row. It takes none of Pebble's locks.
func (s *Store) EstimatePinnedSize() int64 { return s.pinnedSize.Load() }

// estimatePinnedSize counts only the tables whose mean row exceeds a block. A read has one position in each epoch.
func estimatePinnedSize(levels [][]pebble.SSTableInfo) (size int64) {
	tablesByEpoch, maxRowSizes := map[Epoch][]pebble.SSTableInfo{}, map[Epoch]int64{}
	for _, tables := range levels {
		for _, table := range tables {
			key, rowSize := table.Smallest.UserKey, int64(table.TableStats.RawValueSize/max(table.TableStats.NumEntries, 1))
			if rowSize > tableBlockSize && len(key) >= rowPrefixSize && key[0] == prefixRow {
				epoch := decodeGeneration(key).GetEpoch()
				tablesByEpoch[epoch], maxRowSizes[epoch] = append(tablesByEpoch[epoch], table), max(maxRowSizes[epoch], rowSize)
			}
		}
	}
	for epoch, tables := range tablesByEpoch {
		size += int64(computeMaxOverlap(tables)) * maxRowSizes[epoch]
	}
	return size
}
