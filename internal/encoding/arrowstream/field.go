package arrowstream

import (
	"encoding/binary"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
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
type Field struct {
	Name, Type string
	// text is the argument that Name and Type are from, if that differs from Name.
	text string
}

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

// ParseFields parses lists of NAME or NAME:TYPE, each a line of CSV. The default type is string. Only a quoted name keeps the white space around it.
func ParseFields(lists []string) (fields []Field, err error) {
	for _, list := range lists {
		reader := csv.NewReader(strings.NewReader(list))
		texts, err := reader.Read()
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		lines := strings.Split(list, "\n")
		for index, text := range texts {
			line, column := reader.FieldPos(index)
			if fields, err = appendField(fields, text, strings.HasPrefix(lines[line-1][column-1:], `"`)); err != nil {
				return nil, err
			}
		}
	}
	return fields, nil
}

func appendField(fields []Field, text string, isQuoted bool) ([]Field, error) {
	field := Field{Name: text, Type: "string"}
	if colon := strings.LastIndexByte(text, ':'); colon >= 0 {
		field = Field{Name: text[:colon], Type: strings.ToLower(strings.TrimSpace(text[colon+1:]))}
	}
	if !isQuoted {
		field.Name = strings.TrimSpace(field.Name)
	}
	if text != field.Name {
		field.text = text
	}
	switch _, isKnown := fieldTypes[field.Type]; {
	case len(fields) == maxFieldCount:
		return nil, fmt.Errorf("too many fields; the limit is %d", maxFieldCount)
	case !isKnown:
		return nil, fmt.Errorf("field %q has the type %q; expected %s", field.Name, field.Type, strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", "))
	case field.Name == "" || !utf8.ValidString(field.Name):
		return nil, errors.New("a field name is empty or not UTF-8")
	case slices.ContainsFunc(fields, func(other Field) bool { return strings.EqualFold(other.getColumnName(), field.getColumnName()) }):
		return nil, fmt.Errorf("two fields have the column name %q, whose letter case SQL ignores", field.getColumnName())
	}
	return append(fields, field), nil
}

// getColumnName avoids the names of the record's own columns, in any letter case.
func (f Field) getColumnName() string {
	if strings.EqualFold(f.Name, keyColumn) || strings.EqualFold(f.Name, versionColumn) {
		return valueColumn + "_" + f.Name
	}
	return f.Name
}
