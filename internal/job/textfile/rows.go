package textfile

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// keySeparator joins the values of several key fields.
const keySeparator = '/'

// jsonRowsStart matches a file that is empty, or starts with a JSON object or an array of objects.
var jsonRowsStart = regexp.MustCompile(`^\s*($|\[\s*\]|(\[\s*)?\{\s*["}])`)

// RowReader yields a record for each row: its key fields are the key, and the row in JSON the value.
type RowReader interface {
	RecordReader
	// GetLineNumber returns the line on which the last row starts, counted from 1.
	GetLineNumber() int
}

// NewRowReader reads CSV, a sequence of JSON objects or an array of them, which may be compressed.
// Each row gets those of pathColumns that it lacks.
func NewRowReader(source io.Reader, keyFields []string, pathColumns []PathColumn) (RowReader, error) {
	text, head, err := openText(source)
	if err != nil {
		return nil, err
	}
	if jsonRowsStart.Match(head) {
		return newJSONRows(text, keyFields, pathColumns), nil
	}
	rows := &csvRows{pathColumns: pathColumns}
	for _, field := range keyFields {
		rows.keyColumns = append(rows.keyColumns, normalizeName(field))
	}
	header := findHeader(head, func(candidate *header) bool {
		isMissing := func(name string) bool { return !candidate.hasColumn(name) && rows.findPathColumn(name) < 0 }
		return slices.ContainsFunc(rows.keyColumns, candidate.hasColumn) && !slices.ContainsFunc(rows.keyColumns, isMissing)
	})
	if header == nil {
		return nil, newMissingHeaderError(head, fmt.Sprintf("JSON objects, or CSV with a header that names the key columns %q", keyFields))
	}
	if hasRowAbove(header, head) {
		return nil, header.newError("this line names the key columns, but a line above it has as many cells: add a header as the first line, or remove the title")
	}
	rows.memberPrefixes, err = encodeMemberPrefixes(header)
	if err != nil {
		return nil, err
	}
	rows.pathColumns = slices.DeleteFunc(slices.Clone(pathColumns), func(column PathColumn) bool { return header.hasColumn(normalizeName(column.name)) })
	rows.table, err = newTable(text, header, rows.keyColumns...)
	return rows, err
}

// hasRowAbove detects a file without a header in which a cell equals the name of the key column.
func hasRowAbove(header *header, head []byte) bool {
	for _, line := range bytes.SplitN(head, []byte("\n"), header.lineNumber)[:header.lineNumber-1] {
		parser := csv.NewReader(bytes.NewReader(line))
		parser.Comma = header.separator
		cells, _ := parser.Read() // A line that is not CSV is no row.
		if len(cells) == len(header.names) && strings.Join(cells[1:], "") != "" {
			return true
		}
	}
	return false
}

// encodeMemberPrefixes returns `"name":` for each column.
func encodeMemberPrefixes(header *header) (prefixes []string, err error) {
	for i, name := range header.originalNames {
		if name == "" {
			name = fmt.Sprintf("column_%d", i+1)
		}
		quoted, err := jsontext.AppendQuote(nil, name)
		if err != nil {
			return nil, header.newError("the name of column %d is not UTF-8: save the file as UTF-8", i+1)
		}
		prefix := string(quoted) + ":"
		if slices.Contains(prefixes, prefix) {
			return nil, header.newError("the header has two %q columns", name)
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, nil
}

// csvRows encodes each row as a JSON object of strings.
type csvRows struct {
	*table
	keyColumns     []string
	memberPrefixes []string
	pathColumns    []PathColumn
	key, value     []byte
}

func (r *csvRows) GetLineNumber() int { return r.getLineNumber() }

func (r *csvRows) Read() (page.Record, error) {
	if err := r.readRow(); err != nil {
		return page.Record{}, err
	}
	if len(r.cells) < len(r.header.names) && !bytes.HasSuffix(r.rowText, []byte("\n")) {
		return page.Record{}, r.newRowError("the file ends after %d of the row's %d cells: end the line if the file is not truncated", len(r.cells), len(r.header.names))
	}
	if err := r.encodeValue(); err != nil {
		return page.Record{}, err
	}
	if err := r.encodeKey(); err != nil {
		return page.Record{}, err
	}
	if err := pb.ValidateRecord(r.key, r.value); err != nil {
		return page.Record{}, r.newRowError("%v", err)
	}
	return page.Record{Key: r.key, Value: r.value}, nil
}

func (r *csvRows) encodeKey() error {
	r.key = r.key[:0]
	for _, column := range r.keyColumns {
		part, err := r.getKeyPart(column)
		if err != nil {
			return err
		}
		if len(part) == 0 {
			return r.newRowError("the key column %q is empty", column)
		}
		r.key = appendKeyPart(r.key, part)
	}
	return nil
}

func (r *csvRows) getKeyPart(name string) ([]byte, error) {
	if index := r.findPathColumn(name); index >= 0 {
		return []byte(r.pathColumns[index].value), nil
	}
	return r.getKeyCell(name)
}

func (r *csvRows) findPathColumn(name string) int {
	return slices.IndexFunc(r.pathColumns, func(column PathColumn) bool { return strings.EqualFold(column.name, name) })
}

func (r *csvRows) encodeValue() (err error) {
	r.value = append(r.value[:0], '{')
	for i, prefix := range r.memberPrefixes {
		content := ""
		if i < len(r.cells) {
			content = r.cells[i]
		}
		if content == "" && r.header.names[i] == "" {
			continue
		}
		r.value, err = jsontext.AppendQuote(append(r.value, prefix...), content)
		if err != nil {
			return r.newRowError("column %d is not UTF-8: save the file as UTF-8", i+1)
		}
		r.value = append(r.value, ',')
	}
	r.value[len(r.value)-1] = '}'
	for _, column := range r.pathColumns {
		r.value = column.appendTo(r.value)
	}
	return nil
}

func appendKeyPart(key, part []byte) []byte {
	if len(key) > 0 {
		key = append(key, keySeparator)
	}
	return append(key, part...)
}
