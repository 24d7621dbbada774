package page

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/position"
)

// Decoder decodes bodies and reuses its memory between calls. The zero value is ready for use.
// It is not safe for concurrent use.
type Decoder struct {
	records []Record
}

// Decode returns the records of body, which claims interval, in position order. They alias body
// and d until the next call. Damage is reported as ErrChecksum.
func (d *Decoder) Decode(body []byte, interval position.Interval) ([]Record, error) {
	if len(body) < headerSize {
		return nil, fmt.Errorf("%w: body of %d bytes has no header", ErrChecksum, len(body))
	}
	if body[0] != formatVersion {
		return nil, fmt.Errorf("page format version %d is not supported: expected %d", body[0], formatVersion)
	}
	rows := body[headerSize:]
	if xxh3.Hash(rows) != binary.LittleEndian.Uint64(body[5:]) {
		return nil, fmt.Errorf("%w: row checksum mismatch", ErrChecksum)
	}
	d.records = d.records[:0]
	for len(rows) >= rowHeaderSize {
		keyEnd := rowHeaderSize + int(binary.LittleEndian.Uint16(rows[16:]))
		valueEnd := keyEnd + int(binary.LittleEndian.Uint32(rows[18:]))
		if valueEnd > len(rows) {
			break
		}
		key := rows[rowHeaderSize:keyEnd:keyEnd]
		if !interval.ContainsKey(binary.LittleEndian.Uint64(rows), key) {
			return nil, fmt.Errorf("%w: row %d is outside the interval %v", ErrChecksum, len(d.records), interval)
		}
		d.records = append(d.records, Record{Key: key, Value: rows[keyEnd:valueEnd:valueEnd], Version: binary.LittleEndian.Uint64(rows[8:])})
		rows = rows[valueEnd:]
	}
	if expectedCount := int(binary.LittleEndian.Uint32(body[1:])); len(rows) != 0 || len(d.records) != expectedCount {
		return nil, fmt.Errorf("%w: %d rows and %d trailing bytes, expected %d rows", ErrChecksum, len(d.records), len(rows), expectedCount)
	}
	return d.records, nil
}
