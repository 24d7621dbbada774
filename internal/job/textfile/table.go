package textfile

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// tableLayout says which columns a reader uses.
type tableLayout struct {
	// A row has a key in one of keyColumns. exactColumns includes them, and holds every column whose bytes matter.
	keyColumns, exactColumns []int
	// minCellCount is the fewest cells of a line that has all that the reader needs.
	minCellCount int
	// isTyped is set for a file that people edit, which may have short rows and unbalanced quotes.
	isTyped bool
}

// table reads the rows below a header.
type table struct {
	header  *header
	layout  tableLayout
	dialect Dialect
	source  *rowRecorder
	parser  *csv.Reader
	cells   []string
	// rowText is the current row as the parser has read it, which shows whether a cell is quoted.
	rowText []byte
	// rowCount counts the rows since the last header or footer.
	rowCount int
	// totalLineNumber is 0 unless the last row reads as a total.
	totalLineNumber int
	quoteEvidence
}

func newTable(text *textReader, header *header, layout tableLayout, dialect Dialect) (*table, error) {
	if dialect.HeaderLine == 0 {
		if err := header.checkTitle(layout, dialect); err != nil {
			return nil, err
		}
	}
	if hasInnerCarriageReturn(header.head[header.startOffset:header.endOffset], false) {
		return nil, header.newError(carriageReturnRefusal)
	}
	if _, err := text.Discard(header.endOffset); err != nil {
		return nil, err
	}
	t := &table{header: header, layout: layout, dialect: dialect, quoteEvidence: findQuoteEvidence(header)}
	t.source = &rowRecorder{source: convertQuotes(text, header, dialect.Quoting), separator: string(header.separator)}
	t.parser = header.newParser(t.source)
	t.parser.ReuseRecord = true
	return t, nil
}

// checkDistinctColumns refuses a header that repeats the name of one of columns.
func (h *header) checkDistinctColumns(columns []int) error {
	for _, index := range columns {
		if slices.Contains(h.names[:index], h.names[index]) {
			return h.newError("the header has two %q columns", h.names[index])
		}
	}
	return nil
}

// readRow advances to the next row of data, or returns io.EOF.
func (t *table) readRow() (err error) {
	for {
		t.cells, err = t.parser.Read()
		if errors.Is(err, io.EOF) && t.totalLineNumber != 0 {
			return newLineError(t.totalLineNumber, "the last row reads as a total: "+decorationAdvice)
		} else if err != nil {
			return t.describeParseError(err)
		}
		t.rowText = trimEmptyLines(t.source.takeUntil(t.parser.InputOffset()))
		t.restoreCarriageReturns()
		cellCount := countFilledCells(t.cells)
		switch {
		case cellCount == 0 && !t.hasQuotedSpace():
			continue
		case t.mayHideRow():
			err = t.newRowError(carriageReturnRefusal)
		case t.isRuleRow(cellCount):
			err = t.skipRuleRow()
		case t.isHeaderRow(cellCount):
			err = t.checkRepeatedHeader(cellCount)
		case t.isOtherHeaderRow():
			err = t.newRowError("the row is a header with other columns: split the file, or pass --repeated-headers keep if the row is data")
		case len(t.cells) == 1 && strings.HasPrefix(t.cells[0], "(") && footer.MatchString(t.cells[0]):
			err = t.checkFooter()
		default:
			t.rowCount++
			t.recordTotalRow()
			return cmp.Or(t.checkQuotes(), t.resolveEscapes(), t.checkCellCount(cellCount))
		}
		if err != nil {
			return err
		}
		t.rowCount = 0
	}
}

// trimEmptyLines removes the lines that the parser skips before a row.
func trimEmptyLines(text []byte) []byte {
	for {
		rest, isEmptyLine := bytes.CutPrefix(bytes.TrimPrefix(text, []byte("\r")), []byte("\n"))
		if !isEmptyLine {
			return text
		}
		text = rest
	}
}

// restoreCarriageReturns undoes the parser's conversion of CRLF to LF. The line feeds of the cells are those of rowText, in order.
func (t *table) restoreCarriageReturns() {
	remainingText := t.rowText
	for i, content := range t.cells {
		if !strings.Contains(content, "\n") {
			continue
		}
		var restored strings.Builder
		for _, character := range []byte(content) {
			if character == '\n' {
				var line []byte
				line, remainingText, _ = bytes.Cut(remainingText, []byte("\n"))
				if bytes.HasSuffix(line, []byte("\r")) {
					restored.WriteByte('\r')
				}
			}
			restored.WriteByte(character)
		}
		t.cells[i] = restored.String()
	}
}

const carriageReturnRefusal = "a carriage return is inside the line, but other lines end with a line feed: " +
	"use one kind of line end, or quote the cell that contains it. To import the text output of a database, pass --quoting escaped"

// mayHideRow reports a carriage return that may be the end of a line. A database's text output writes one as data.
func (t *table) mayHideRow() bool {
	hasOrdinaryQuotes := t.dialect.Quoting.hasOrdinaryQuotes()
	return (t.layout.isTyped || !hasOrdinaryQuotes) && hasInnerCarriageReturn(t.rowText, hasOrdinaryQuotes)
}

// hasInnerCarriageReturn reports one between other text, which is outside quotes unless ignoresQuotes is true.
func hasInnerCarriageReturn(line []byte, ignoresQuotes bool) bool {
	if line = bytes.TrimSpace(line); bytes.IndexByte(line, '\r') < 0 {
		return false
	} else if ignoresQuotes {
		return bytes.IndexByte(bytes.Trim(line, "\"\r\t "), '\r') >= 0
	}
	isQuoted := false
	for text := range bytes.SplitSeq(line, []byte(`"`)) {
		if !isQuoted && bytes.IndexByte(text, '\r') >= 0 {
			return true
		}
		isQuoted = !isQuoted
	}
	return false
}

// hasQuotedSpace reports whether the row, whose cells are all white space, encloses some of that in quotes.
func (t *table) hasQuotedSpace() bool {
	isQuoted := false
	for text := range bytes.SplitSeq(t.rowText, []byte(`"`)) {
		if isQuoted && len(text) > 0 {
			return !t.dialect.Quoting.hasOrdinaryQuotes()
		}
		isQuoted = !isQuoted
	}
	return false
}

func (t *table) checkCellCount(filledCount int) error {
	switch columnCount := len(t.header.names); {
	case filledCount > columnCount:
		return t.newRowError("the row has %d cells, but the header has %d: quote a cell that contains %q", filledCount, columnCount, t.header.separator)
	case t.layout.isTyped || len(t.cells) >= countFilledCells(t.header.names):
		return nil
	case !bytes.HasSuffix(t.rowText, []byte("\n")):
		return t.newRowError("the file ends after %d of the row's %d cells: if it is not truncated, end the line and pass --allow-short-rows",
			len(t.cells), columnCount)
	case !t.dialect.AllowShortRows:
		return t.newRowError("the row has %d cells, but the header has %d: complete it, or pass --allow-short-rows if its last cells are empty",
			len(t.cells), columnCount)
	}
	return nil
}

// isHeaderRow reports whether the row consists of the names of the columns, in any order.
func (t *table) isHeaderRow(cellCount int) bool {
	names := t.header.originalNames
	if t.dialect.RepeatedHeaders == RepeatedHeadersKeep || cellCount != countFilledCells(names) {
		return false
	}
	hasOtherCell := slices.ContainsFunc(t.cells[:cellCount], func(content string) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return isColumnName(content, name) })
	})
	return !hasOtherCell && !slices.ContainsFunc(names[:cellCount], func(name string) bool {
		return !slices.ContainsFunc(t.cells, func(content string) bool { return isColumnName(content, name) })
	})
}

// isOtherHeaderRow reports whether the row names both the key and the value column. One name alone is ordinary data.
func (t *table) isOtherHeaderRow() bool {
	isAbsent := func(index int) bool {
		return !slices.ContainsFunc(t.cells, func(content string) bool { return isColumnName(content, t.header.originalNames[index]) })
	}
	columns := t.layout.exactColumns
	return t.dialect.RepeatedHeaders != RepeatedHeadersKeep && len(columns) > 1 && !slices.ContainsFunc(columns, isAbsent)
}

// isColumnName ignores the byte-order mark that each of several concatenated files may start with.
func isColumnName(content, name string) bool {
	return strings.EqualFold(strings.TrimSpace(strings.TrimPrefix(content, "\ufeff")), name)
}

func (t *table) checkRepeatedHeader(cellCount int) error {
	switch {
	case !slices.EqualFunc(t.cells[:cellCount], t.header.originalNames[:cellCount], isColumnName):
		return t.newRowError("the row repeats the header with its columns in another order: split the file, or pass --repeated-headers keep if the row is data")
	case t.dialect.RepeatedHeaders != RepeatedHeadersSkip:
		return t.newRowError("the row repeats the header: pass --repeated-headers skip if files were concatenated, or keep if the row is data")
	}
	return nil
}

// footer matches the count of rows with which psql and sqlcmd end a result.
var footer = regexp.MustCompile(`^\((\d+) rows?(?: affected)?\)\s*$`)

func (t *table) checkFooter() error {
	if footer.FindStringSubmatch(t.cells[0])[1] != strconv.Itoa(t.rowCount) {
		return t.newRowError("the footer states %s, but %d rows precede it: remove it if no row is missing", t.cells[0], t.rowCount)
	}
	return nil
}

func (t *table) describeParseError(err error) error {
	if parseErr, ok := errors.AsType[*csv.ParseError](err); ok {
		return newLineError(t.header.lineNumber+parseErr.StartLine, "%v: enclose the whole cell in quotes and double each quote in it, "+
			`or pass --quoting escaped for the text output of a database, --quoting none if quotes and backslashes are ordinary characters, `+
			`or --quoting backslash if quotes are written \" as by Spark`, parseErr.Err)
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
	return newLineError(t.getLineNumber(), format, arguments...)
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
