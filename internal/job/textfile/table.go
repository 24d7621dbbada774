package textfile

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	separators   = ",;\t|"
	base64Suffix = "_base64"
)

// header is the line of a CSV file that names its columns. The lines above it are ignored.
type header struct {
	names         []string // In lower case, without surrounding space.
	originalNames []string // Without surrounding space.
	separator     rune
	isSpaced      bool // A space follows every separator, and so is no part of a cell.
	lineNumber    int
	endOffset     int
}

// findHeader returns the first line of head that isHeader accepts with some separator, or nil.
func findHeader(head []byte, isHeader func(*header) bool) *header {
	lineNumber, endOffset := 0, 0
	for line := range strings.Lines(string(head)) {
		lineNumber, endOffset = lineNumber+1, endOffset+len(line)
		if endOffset == headSize && !strings.HasSuffix(line, "\n") {
			break // The line continues after head.
		}
		for _, separator := range separators {
			candidate := &header{separator: separator, lineNumber: lineNumber, endOffset: endOffset}
			separatorCount := strings.Count(line, string(separator))
			candidate.isSpaced = separator != '\t' && separatorCount > 0 && strings.Count(line, string(separator)+" ") == separatorCount
			parser := csv.NewReader(strings.NewReader(line))
			parser.Comma, parser.TrimLeadingSpace = separator, candidate.isSpaced
			names, _ := parser.Read() // A line that is not CSV is no header.
			for _, name := range names {
				candidate.names = append(candidate.names, normalizeName(name))
				candidate.originalNames = append(candidate.originalNames, strings.TrimSpace(name))
			}
			if isHeader(candidate) {
				return candidate
			}
		}
	}
	return nil
}

func normalizeName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

func (h *header) hasColumn(name string) bool {
	return slices.Contains(h.names, name) || slices.Contains(h.names, name+base64Suffix)
}

func (h *header) newError(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "line %d: %s", h.lineNumber, fmt.Sprintf(format, arguments...))
}

// table reads the rows below a header.
type table struct {
	header *header
	source *rowRecorder
	parser *csv.Reader
	cells  []string
	// rowText is the current row as it stands in the file, which shows whether a cell is quoted.
	rowText []byte
}

// newTable refuses a header that repeats one of columns.
func newTable(text *bufio.Reader, header *header, columns ...string) (*table, error) {
	for i, name := range header.names {
		if slices.Contains(columns, strings.TrimSuffix(name, base64Suffix)) && slices.Contains(header.names[:i], name) {
			return nil, header.newError("the header has two %q columns", name)
		}
	}
	if _, err := text.Discard(header.endOffset); err != nil {
		return nil, err
	}
	t := &table{header: header, source: &rowRecorder{source: text, separator: string(header.separator)}}
	t.parser = csv.NewReader(t.source)
	t.parser.Comma, t.parser.TrimLeadingSpace = header.separator, header.isSpaced
	t.parser.FieldsPerRecord, t.parser.ReuseRecord = -1, true
	return t, nil
}

// readRow advances to the next row that is not blank, or returns io.EOF.
func (t *table) readRow() (err error) {
	for {
		if t.cells, err = t.parser.Read(); err != nil {
			return t.describeParseError(err)
		}
		t.rowText = bytes.TrimLeft(t.source.takeUntil(t.parser.InputOffset()), "\r\n")
		cellCount := len(t.cells)
		for cellCount > 0 && strings.TrimSpace(t.cells[cellCount-1]) == "" {
			cellCount--
		}
		if cellCount > len(t.header.names) {
			return t.newRowError("the row has %d cells, but the header has %d: quote a cell that contains %q", cellCount, len(t.header.names), t.header.separator)
		}
		if cellCount > 0 {
			return nil
		}
	}
}

func (t *table) describeParseError(err error) error {
	if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
		return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, `line %d: %v: enclose the whole cell in quotes, and double each quote in it`, t.header.lineNumber+parseErr.StartLine, parseErr.Err)
	}
	if errors.Is(err, errRowTooLong) || errors.Is(err, errRowTooWide) {
		return pb.Errorf(pb.Code_CODE_TOO_LARGE, "line %d: %v", t.header.lineNumber+t.source.takenLineCount+1, err)
	}
	return err
}

func (t *table) getLineNumber() int {
	lineNumber, _ := t.parser.FieldPos(0)
	return t.header.lineNumber + lineNumber
}

func (t *table) newRowError(format string, arguments ...any) error {
	return pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "line %d: %s", t.getLineNumber(), fmt.Sprintf(format, arguments...))
}

type cell struct {
	content   []byte
	isPresent bool // The row is long enough to have the cell.
	isExact   bool // The cell is quoted or in base64, so that its white space is deliberate.
}

func (c cell) isPadded() bool { return !c.isExact && len(bytes.TrimSpace(c.content)) != len(c.content) }

// getCell returns the current row's cell in the column name, or in its base64 form.
func (t *table) getCell(name string) (result cell, err error) {
	if index := t.findCell(name); index >= 0 {
		if !utf8.ValidString(t.cells[index]) {
			return cell{}, t.newRowError("the %s is not UTF-8: save the file as UTF-8, or use a %s%s column", name, name, base64Suffix)
		}
		result = cell{content: []byte(t.cells[index]), isPresent: true, isExact: t.isQuoted(index)}
	}
	index := t.findCell(name + base64Suffix)
	if index < 0 || (result.isPresent && t.cells[index] == "") {
		return result, nil
	}
	if len(result.content) > 0 {
		return cell{}, t.newRowError("both %s and %s%s are set", name, name, base64Suffix)
	}
	content, err := base64.StdEncoding.DecodeString(strings.TrimSpace(t.cells[index]))
	if err != nil {
		return cell{}, t.newRowError("%s%s: %v", name, base64Suffix, err)
	}
	return cell{content: content, isPresent: true, isExact: true}, nil
}

// getKeyCell is getCell for a key, in which white space may or may not be deliberate.
func (t *table) getKeyCell(name string) ([]byte, error) {
	key, err := t.getCell(name)
	if err == nil && key.isPadded() {
		return nil, t.newRowError("key %q starts or ends with white space: remove it, or quote the cell to keep it", key.content)
	}
	return key.content, err
}

// findCell returns the index of the column name, or -1 if the header or the current row lacks it.
func (t *table) findCell(name string) int {
	return slices.Index(t.header.names[:min(len(t.header.names), len(t.cells))], name)
}

func (t *table) isQuoted(index int) bool {
	firstLine, _ := t.parser.FieldPos(0)
	line, column := t.parser.FieldPos(index)
	text := t.rowText
	for range line - firstLine {
		_, text, _ = bytes.Cut(text, []byte("\n"))
	}
	return column <= len(text) && text[column-1] == '"'
}

// maxCellCount exceeds the columns of any header. The parser needs 40 bytes for even an empty cell.
const maxCellCount = headSize

var (
	errRowTooLong = fmt.Errorf("the row exceeds the limit of %d bytes, or a quote is never closed", jsonl.MaxLineSize)
	errRowTooWide = fmt.Errorf("the row exceeds the limit of %d cells", maxCellCount)
)

// rowRecorder keeps the bytes that a parser has read, until they are taken. It bounds
// them, and with them the memory of the parser.
type rowRecorder struct {
	separator      string // Empty if rows have no cells.
	source         io.Reader
	pending        bytes.Buffer
	takenSize      int64
	takenLineCount int
	// countedSize is the size of pending at the last countSeparators of this row.
	countedSize int
}

func (r *rowRecorder) Read(buffer []byte) (int, error) {
	if r.pending.Len() > jsonl.MaxLineSize {
		return 0, errRowTooLong
	}
	// Counting each time that the row has doubled keeps the cost linear.
	if r.separator != "" && r.pending.Len() > max(2*r.countedSize, maxCellCount) {
		r.countedSize = r.pending.Len()
		if r.countSeparators() >= maxCellCount {
			return 0, errRowTooWide
		}
	}
	size, err := r.source.Read(buffer)
	r.pending.Write(buffer[:size])
	return size, err
}

// countSeparators counts the pending separators that are outside quotes.
func (r *rowRecorder) countSeparators() (count int) {
	isQuoted := false
	for text := range bytes.SplitSeq(r.pending.Bytes(), []byte(`"`)) {
		if !isQuoted {
			count += bytes.Count(text, []byte(r.separator))
		}
		isQuoted = !isQuoted
	}
	return count
}

// takeUntil returns the bytes up to offset, which are valid until the next Read.
func (r *rowRecorder) takeUntil(offset int64) []byte {
	taken := r.pending.Next(int(offset - r.takenSize))
	r.takenSize, r.countedSize = offset, 0
	r.takenLineCount += bytes.Count(taken, []byte("\n"))
	return taken
}
