package arrowstream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow"

	"github.com/telwick/telwick/internal/encoding/jsonfields"
)

// maxFieldCount bounds the memory of a batch, which has a cell for each field of each record.
const maxFieldCount = 256

// Field selects a top-level field of each value.
type Field struct{ Name, Type string }

// fieldType appends JSON text other than null to a column, and returns false if the text has another type.
type fieldType struct {
	arrowType arrow.DataType
	append    func(c *column, text []byte) bool
}

var fieldTypes = map[string]fieldType{
	"string": {arrow.BinaryTypes.String, func(c *column, text []byte) bool {
		if text[0] == '"' {
			text = jsonfields.Unquote(text)
		}
		c.appendBytes(text)
		return true
	}},
	"json": {arrow.BinaryTypes.String, func(c *column, text []byte) bool {
		c.appendBytes(text)
		return true
	}},
	"int64": {arrow.PrimitiveTypes.Int64, func(c *column, text []byte) bool {
		number, err := strconv.ParseInt(string(text), 10, 64)
		c.data = binary.LittleEndian.AppendUint64(c.data, uint64(number))
		return err == nil
	}},
	"uint64": {arrow.PrimitiveTypes.Uint64, func(c *column, text []byte) bool {
		number, err := strconv.ParseUint(string(text), 10, 64)
		c.data = binary.LittleEndian.AppendUint64(c.data, number)
		return err == nil
	}},
	"float64": {arrow.PrimitiveTypes.Float64, func(c *column, text []byte) bool {
		number, err := strconv.ParseFloat(string(text), 64)
		c.data = binary.LittleEndian.AppendUint64(c.data, math.Float64bits(number))
		return err == nil
	}},
	"bool": {arrow.FixedWidthTypes.Boolean, func(c *column, text []byte) bool {
		c.data = appendBit(c.data, c.rowCount, text[0] == 't')
		return text[0] == 't' || text[0] == 'f'
	}},
}

// ParseFields parses NAME or NAME:TYPE for each field. The default type is string.
func ParseFields(texts []string) ([]Field, error) {
	if len(texts) > maxFieldCount {
		return nil, fmt.Errorf("%d fields; the limit is %d", len(texts), maxFieldCount)
	}
	var fields []Field
	for _, text := range texts {
		field := Field{Name: strings.TrimSpace(text), Type: "string"}
		if colon := strings.LastIndexByte(text, ':'); colon >= 0 {
			field = Field{strings.TrimSpace(text[:colon]), strings.ToLower(strings.TrimSpace(text[colon+1:]))}
		}
		switch _, isKnown := fieldTypes[field.Type]; {
		case !isKnown:
			return nil, fmt.Errorf("field %q has the type %q; expected %s", field.Name, field.Type, strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", "))
		case field.Name == "" || !utf8.ValidString(field.Name):
			return nil, errors.New("a field name is empty or not UTF-8")
		case slices.ContainsFunc(fields, func(other Field) bool { return other.getColumnName() == field.getColumnName() }):
			return nil, fmt.Errorf("two fields have the column name %q", field.getColumnName())
		}
		fields = append(fields, field)
	}
	return fields, nil
}

// getColumnName avoids the names of the record's own columns.
func (f Field) getColumnName() string {
	if f.Name == keyColumn || f.Name == versionColumn {
		return valueColumn + "_" + f.Name
	}
	return f.Name
}
