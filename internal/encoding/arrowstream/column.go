package arrowstream

import (
	"encoding/binary"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

// column holds the buffers of one Arrow array. Unlike the library's builders, it reuses them without clearing.
type column struct {
	dataType            arrow.DataType
	rowCount, nullCount int
	// validity is empty for a column without a field, and offsets for one of fixed width.
	validity, offsets, data []byte
}

func (c *column) reset() {
	*c = column{dataType: c.dataType, validity: c.validity[:0], offsets: c.offsets[:0], data: c.data[:0]}
	if arrow.IsBaseBinary(c.dataType.ID()) {
		c.appendBytes(nil)
	}
}

func (c *column) appendBytes(cell []byte) {
	c.data = append(c.data, cell...)
	c.offsets = binary.LittleEndian.AppendUint32(c.offsets, uint32(len(c.data)))
}

// appendField appends the JSON text of a field, which is nil if it is missing. It returns false if that has another type.
func (c *column) appendField(fieldType fieldType, text []byte) (isValid bool) {
	isNull := text == nil || text[0] == 'n'
	isValid = isNull || fieldType.append(c, text)
	if isNull {
		c.appendNull()
	}
	c.validity = appendBit(c.validity, c.rowCount, !isNull)
	c.rowCount++
	return isValid
}

func (c *column) appendNull() {
	c.nullCount++
	switch c.dataType.ID() {
	case arrow.STRING:
		c.appendBytes(nil)
	case arrow.BOOL:
		c.data = appendBit(c.data, c.rowCount, false)
	default:
		c.data = binary.LittleEndian.AppendUint64(c.data, 0)
	}
}

// appendBit takes a bitmap of index bits.
func appendBit(bitmap []byte, index int, isSet bool) []byte {
	if index%8 == 0 {
		bitmap = append(bitmap, 0)
	}
	if isSet {
		bitmap[index/8] |= 1 << (index % 8)
	}
	return bitmap
}

// newArray shares the buffers of c.
func (c *column) newArray(rowCount int) arrow.Array {
	buffers := []*memory.Buffer{nil}
	if c.nullCount > 0 {
		buffers[0] = memory.NewBufferBytes(c.validity)
	}
	if len(c.offsets) > 0 {
		buffers = append(buffers, memory.NewBufferBytes(c.offsets))
	}
	return array.MakeFromData(array.NewData(c.dataType, rowCount, append(buffers, memory.NewBufferBytes(c.data)), nil, c.nullCount, 0))
}
