// Package arrowstream writes records as an Arrow IPC stream. A stream that is not closed ends inside a message,
// even if its process is killed, so that readers fail on it.
package arrowstream

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/telwick/telwick/internal/encoding/jsonfields"
	"github.com/telwick/telwick/internal/encoding/page"
)

const keyColumn, valueColumn, versionColumn = "key", "value", "version"

// ErrFieldType reports a field that does not fit the type of its column.
var ErrFieldType = errors.New("a field has another type than its column")

// Options selects the columns between key and version. The zero value selects the whole value.
type Options struct {
	KeysOnly bool
	Fields   []Field
}

// Writer writes one stream. Only BuildBatch is safe for concurrent use.
type Writer struct {
	options Options
	schema  *arrow.Schema
	// fieldNames holds the name of each field, and then another reading of each field that textIndexes names: as typed, or trimmed.
	fieldNames  []string
	textIndexes []int
	// isFieldPresent is true for each field that has a cell other than null in a written batch.
	isFieldPresent []bool
	hasRows        bool
	fieldTypes     []fieldType
	batches        sync.Pool
	framer         *framer
	stream         *ipc.Writer
}

// Batch holds a copy of some records until WriteBatch.
type Batch struct {
	// NonObjectCount counts the values that have no fields because they are not JSON objects.
	NonObjectCount int
	rowCount       int
	columns        []column
}

// NewWriter returns a writer, on which the caller must call Close or Abort.
func NewWriter(output io.Writer, options Options) *Writer {
	w := &Writer{options: options, framer: &framer{output: output}}
	columns := []arrow.Field{{Name: keyColumn, Type: arrow.BinaryTypes.Binary}}
	if w.hasValueColumn() {
		columns = append(columns, arrow.Field{Name: valueColumn, Type: arrow.BinaryTypes.Binary})
	}
	for _, field := range options.Fields {
		w.fieldNames, w.fieldTypes = append(w.fieldNames, field.Name), append(w.fieldTypes, fieldTypes[field.Type])
		columns = append(columns, arrow.Field{Name: field.getColumnName(), Type: fieldTypes[field.Type].arrowType, Nullable: true})
	}
	for index, field := range options.Fields {
		for _, text := range []string{field.text, strings.TrimSpace(field.Name)} {
			if text != "" && !slices.Contains(w.fieldNames, text) {
				w.fieldNames, w.textIndexes = append(w.fieldNames, text), append(w.textIndexes, index)
			}
		}
	}
	w.isFieldPresent = make([]bool, len(options.Fields))
	w.schema = arrow.NewSchema(append(columns, arrow.Field{Name: versionColumn, Type: arrow.PrimitiveTypes.Uint64}), nil)
	w.stream = ipc.NewWriterWithPayloadWriter(w.framer, ipc.WithSchema(w.schema))
	w.batches.New = func() any {
		batch := &Batch{}
		for _, field := range w.schema.Fields() {
			batch.columns = append(batch.columns, column{dataType: field.Type})
		}
		return batch
	}
	return w
}

func (w *Writer) hasValueColumn() bool { return !w.options.KeysOnly && len(w.options.Fields) == 0 }

// BuildBatch takes records of less than 2 GiB. It fails with ErrFieldType, or for a record that makes the name of a field ambiguous.
func (w *Writer) BuildBatch(records []page.Record) (*Batch, error) {
	batch := w.batches.Get().(*Batch)
	batch.rowCount, batch.NonObjectCount = len(records), 0
	for i := range batch.columns {
		batch.columns[i].reset()
	}
	keys, values, versions := &batch.columns[0], batch.columns[1:len(batch.columns)-1], &batch.columns[len(batch.columns)-1]
	texts := make([][]byte, len(w.fieldNames))
	for i := range records {
		record := &records[i]
		keys.appendBytes(record.Key)
		versions.data = binary.LittleEndian.AppendUint64(versions.data, record.Version)
		if w.hasValueColumn() {
			values[0].appendBytes(record.Value)
		} else if len(texts) > 0 && !jsonfields.Find(record.Value, w.fieldNames, texts) {
			batch.NonObjectCount++
		}
		for offset, index := range w.textIndexes {
			if field := &w.options.Fields[index]; texts[index] == nil && texts[len(values)+offset] != nil {
				return nil, fmt.Errorf("the key %q has a field %q, and none named %q: to select the former, quote its exact name and append its type",
					record.Key, w.fieldNames[len(values)+offset], field.Name)
			}
		}
		for index, text := range texts[:len(w.options.Fields)] {
			if !values[index].appendField(w.fieldTypes[index], text) {
				field := w.options.Fields[index]
				return nil, fmt.Errorf("%w: %q of the key %q is %.80s, expected %s; the type string accepts every value", ErrFieldType, field.Name, record.Key, text, field.Type)
			}
		}
	}
	return batch, nil
}

// WriteBatch consumes batch. Its last bytes leave with the next call, Close or Abort.
func (w *Writer) WriteBatch(batch *Batch, metadata map[string]string) error {
	defer w.batches.Put(batch)
	arrays := make([]arrow.Array, len(batch.columns))
	for i := range arrays {
		arrays[i] = batch.columns[i].newArray(batch.rowCount)
	}
	for index := range w.isFieldPresent {
		w.isFieldPresent[index] = w.isFieldPresent[index] || batch.columns[1+index].nullCount < batch.rowCount
	}
	w.hasRows = w.hasRows || batch.rowCount > 0
	return w.stream.Write(array.NewRecordBatchWithMetadata(w.schema, arrays, int64(batch.rowCount), arrow.MetadataFrom(metadata)))
}

// ListNullFields returns the names of the fields that are null in each written row, if there is a row.
func (w *Writer) ListNullFields() (names []string) {
	for index, isPresent := range w.isFieldPresent {
		if w.hasRows && !isPresent {
			names = append(names, w.fieldNames[index])
		}
	}
	return names
}

// Close marks the stream as complete. It must not follow an error.
func (w *Writer) Close() error { return w.stream.Close() }

// Abort ends the stream so that a reader gets every batch, and then an error. It must not follow an error of WriteBatch.
func (w *Writer) Abort() error { return w.framer.abort() }
