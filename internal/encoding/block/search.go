package block

import (
	"sort"

	"github.com/telwick/telwick/position"
)

// getRow returns a record of the open block without its value. It is valid until the next call.
func (d *Decoder) getRow(index int) (*Row, error) {
	if d.hasRows {
		return &d.rows[index], nil
	}
	return &d.probe[0], d.decodeSymbolKeys(d.probe[:], index)
}

// searchRecords returns the first index in [first, limit) of the open block for which compareKey is not
// positive, and whether it is 0 there. It decodes only the keys that it compares.
func (d *Decoder) searchRecords(first, limit int, compareKey func(hash uint64, key []byte) int) (index int, isFound bool, err error) {
	arenaSize := len(d.arena)
	index = sort.Search(limit-first, func(i int) bool {
		row, rowErr := d.getRow(first + i)
		d.arena = d.arena[:min(arenaSize, len(d.arena))]
		if rowErr != nil {
			err = rowErr
			return true
		}
		order := compareKey(row.Hash, row.Key)
		isFound = isFound || order == 0
		return order <= 0
	})
	return first + index, isFound, err
}

// maxInterpolationCount bounds the probes that an uneven block, such as one of large tags, can waste.
const maxInterpolationCount = 4

// interpolateRow is SearchRow in fewer probes, if the hashes of the records in [first, limit) are spread evenly from
// minHash to maxHash. Other bounds only make it slower.
func (d *Decoder) interpolateRow(first, limit int, row *Row, minHash, maxHash uint64) (index int, isFound bool, err error) {
	for arenaSize, count := len(d.arena), 0; count < maxInterpolationCount && first < limit && minHash <= row.Hash && row.Hash < maxHash; count++ {
		index = min(first+int(float64(row.Hash-minHash)/float64(maxHash-minHash)*float64(limit-first)), limit-1)
		probed, err := d.getRow(index)
		d.arena = d.arena[:min(arenaSize, len(d.arena))]
		if err != nil {
			return 0, false, err
		}
		switch order := row.Compare(probed); {
		case order == 0:
			return index, true, nil
		case order < 0:
			limit, maxHash = index, probed.Hash
		default:
			first, minHash = index+1, probed.Hash
		}
	}
	return d.searchRecords(first, limit, row.compareKey)
}

// FindRange returns the indexes of the records of the open block that are in interval.
func (d *Decoder) FindRange(interval position.Interval) (first, limit int, err error) {
	limit = d.header.RecordCount
	if interval.Start != position.Start() {
		first, _, err = d.searchRecords(0, limit, interval.Start.CompareKey)
	}
	if err == nil && !interval.End.IsEnd() {
		limit, _, err = d.searchRecords(first, limit, interval.End.CompareKey)
	}
	return first, limit, err
}

// FindRow returns a record of the open block, or nil. If data is not nil, it starts with the whole
// block, and the row has its value.
func (d *Decoder) FindRow(hash uint64, key, data []byte) (*Row, error) {
	target := Row{Hash: hash, Record: Record{Key: key}}
	index, isFound, err := d.searchRecords(0, d.header.RecordCount, target.compareKey)
	if !isFound || err != nil {
		return nil, err
	}
	row, err := d.getRow(index)
	switch {
	case err != nil || data == nil:
	case d.hasRows:
		err = d.DecodeValues(data)
	default:
		err = d.CheckValues(data)
		if err == nil {
			err = d.decodeSymbolValues(d.probe[:], index)
		}
	}
	if err != nil {
		return nil, err
	}
	return row, nil
}
