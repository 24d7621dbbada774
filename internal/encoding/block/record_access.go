package block

// These methods read single records of the open block, for a caller that skips most of them.

// GetVersion returns the version of a record without decoding its key.
func (d *Decoder) GetVersion(index int) uint64 {
	if d.hasRows {
		return d.rows[index].Version
	}
	return d.entries[index].version
}

// GetSizes returns the raw sizes of a record of a symbol block.
func (d *Decoder) GetSizes(index int) (keySize, valueSize int) {
	e, next := &d.entries[index], &d.entries[index+1]
	return int(next.rawKeyOffset - e.rawKeyOffset), int(next.rawValueOffset - e.rawValueOffset)
}

// DecodeKey returns a record without its value. It is valid until the next call.
func (d *Decoder) DecodeKey(index int) (*Row, error) { return d.getRow(index) }

// DecodeRecord is DecodeKey with the value. data starts with the whole block.
func (d *Decoder) DecodeRecord(index int, data []byte) (*Row, error) {
	row, err := d.getRow(index)
	switch {
	case err != nil || d.storedValues != nil:
	case d.hasRows:
		err = d.DecodeValues(data)
	default:
		err = d.CheckValues(data)
	}
	if err == nil && !d.hasRows {
		err = d.decodeSymbolValues(d.probe[:], index)
	}
	return row, err
}

// DecodeSymbolValue fills in the value of Rows()[index]. It requires a symbol block, DecodeKeys and CheckValues.
func (d *Decoder) DecodeSymbolValue(index int) error {
	if d.rows[index].Value != nil {
		return nil
	}
	return d.decodeSymbolValues(d.rows[index:index+1], index)
}

// SearchRow returns the first index in [first, limit) that does not precede row, and whether it has row's key.
func (d *Decoder) SearchRow(first, limit int, row *Row) (index int, isFound bool, err error) {
	return d.searchRecords(first, limit, row.compareKey)
}
