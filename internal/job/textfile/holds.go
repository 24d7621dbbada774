package textfile

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// The limits of a holds file bound the memory of an audit. The size is that after decompression.
const (
	maxHoldCount = 4_000_000
	maxHoldsSize = 256 << 20
)

// Hold is one key, or one prefix of keys, that is under legal hold.
type Hold struct {
	Key string
	// Columns holds the other cells of the row that are not blank, as a JSON object, or is empty if there are none.
	Columns string
	// LineNumber counts from 1.
	LineNumber int32
	IsPrefix   bool
}

var holdColumns = []string{"key", "prefix"}

// These match column names in lower case and without punctuation.
var (
	punctuation = regexp.MustCompile(`[^\pL\pN]`)
	// holdColumnName captures "key" or "prefix", and "base64".
	holdColumnName = regexp.MustCompile(`^(?:held|hold|object|photo|record)?(?:(key)s?|(?:key)?(prefix)(?:es)?)(?:names?)?(base64)?\d*$`)
	// similarColumnNames match the columns that may or may not contain holds, misspelled ones included.
	similarColumnNames = map[string]*regexp.Regexp{"key": regexp.MustCompile(`keys?$`), "prefix": regexp.MustCompile(`prefi[xc]|p[refi]{3,5}x`)}
)

// ReadHolds reads CSV with a key column, a prefix column or both. It ignores empty cells, and trims
// unquoted cells. It refuses a row without a hold, and a file without rows.
func ReadHolds(source io.Reader, dialect Dialect) ([]Hold, error) {
	text, head, err := openText(source)
	if err != nil {
		return nil, err
	}
	header, err := findHoldsHeader(head, dialect)
	if err != nil {
		return nil, err
	}
	columns := header.findColumns(holdColumns...)
	if err := header.checkDistinctColumns(columns); err != nil {
		return nil, err
	}
	reader := &holdReader{memberPrefixes: header.encodeMemberPrefixes()}
	for index, name := range header.names {
		if !slices.Contains(columns, index) && findSimilarColumn(name) != "" {
			reader.doubtfulColumns = append(reader.doubtfulColumns, index)
		}
	}
	reader.table, err = newTable(text, header, tableLayout{keyColumns: columns, exactColumns: columns, isTyped: true}, dialect)
	for err == nil {
		err = reader.readHolds()
	}
	switch {
	case !errors.Is(err, io.EOF):
		return nil, err
	case reader.holdCount == 0:
		return nil, header.newError("there is no hold below the header")
	}
	return slices.Concat(reader.chunks...), nil
}

// HasHoldsHeader reports whether source is CSV whose header names holds, even if ReadHolds would refuse its rows.
func HasHoldsHeader(source io.Reader) bool {
	_, head, err := openText(source)
	if err != nil || jsonRowsStart.Match(head) {
		return false
	}
	_, err = findHoldsHeader(head, Dialect{})
	return err == nil
}

// findHoldsHeader returns the header, with each column of holds under its standard name.
func findHoldsHeader(head []byte, dialect Dialect) (*header, error) {
	namesHolds := func(candidate *header) bool {
		return slices.ContainsFunc(candidate.names, func(name string) bool { return getHoldColumn(name) != "" })
	}
	// One cell such as "Held keys" is a title if a header follows.
	found := cmp.Or(findHeader(head, dialect, func(candidate *header) bool {
		hasSeveralNames := len(slices.DeleteFunc(slices.Clone(candidate.names), func(name string) bool { return name == "" })) > 1
		return slices.ContainsFunc(holdColumns, candidate.hasColumn) || (hasSeveralNames && namesHolds(candidate))
	}), findHeader(head, dialect, namesHolds))
	if found == nil {
		return nil, newMissingHeaderError(head, dialect, `CSV with a header that names a "key" or a "prefix" column`)
	}
	for i, name := range found.names {
		found.names[i] = cmp.Or(getHoldColumn(name), name)
	}
	for _, name := range found.names {
		if column := findSimilarColumn(name); column != "" && !found.hasColumn(column) {
			return nil, found.newError("column %q is ambiguous: name it %q if it lists holds, and otherwise remove that word", name, column)
		}
	}
	return found, nil
}

// findSimilarColumn returns the column of holds that name resembles, or "".
func findSimilarColumn(name string) string {
	for _, column := range slices.Backward(holdColumns) {
		if similarColumnNames[column].MatchString(punctuation.ReplaceAllString(name, "")) || slices.Contains(punctuation.Split(name, -1), column+"s") {
			return column
		}
	}
	return ""
}

// getHoldColumn returns the standard name of a column of holds, or "" for another column.
func getHoldColumn(name string) string {
	match := holdColumnName.FindStringSubmatch(punctuation.ReplaceAllString(name, ""))
	switch {
	case match == nil:
		return ""
	case match[3] != "":
		return match[1] + match[2] + base64Suffix
	}
	return match[1] + match[2]
}

type holdReader struct {
	*table
	memberPrefixes []string
	// doubtfulColumns resemble a column of holds that the header also has, and must be empty.
	doubtfulColumns []int
	// chunks grows without the copies of one large slice.
	chunks      [][]Hold
	holdCount   int
	lastColumns string
	// encodedSize counts the bytes of Hold.Columns, which repeats the names of the columns.
	encodedSize int
	buffer      []byte
}

// readHolds appends the holds of the next row.
func (r *holdReader) readHolds() error {
	if err := r.readRow(); err != nil {
		return err
	}
	for _, index := range r.doubtfulColumns {
		if index < len(r.cells) && strings.TrimSpace(r.cells[index]) != "" {
			return r.newRowError("column %q is ambiguous: move %.80q to the column %[3]q if it is a hold, and otherwise remove %[3]q from the column's name",
				r.header.originalNames[index], r.cells[index], findSimilarColumn(r.header.names[index]))
		}
	}
	earlierCount, columns := r.holdCount, r.encodeOtherColumns()
	for _, column := range holdColumns {
		cell, err := r.getCell(column)
		if err != nil {
			return err
		}
		if cell.isPadded() {
			cell.content = bytes.TrimSpace(cell.content)
		}
		if len(cell.content) == 0 || (r.dialect.Quoting.hasOrdinaryQuotes() && len(bytes.TrimSpace(cell.content)) == 0) {
			continue
		}
		if err := pb.ValidateKey(cell.content); err != nil {
			return r.newRowError("%v", err)
		}
		r.addHold(Hold{Key: string(cell.content), Columns: columns, IsPrefix: column == "prefix", LineNumber: int32(r.getLineNumber())})
	}
	switch {
	case r.holdCount == earlierCount:
		return r.newRowError("the row has neither a key nor a prefix: complete it, or remove it")
	case r.holdCount > maxHoldCount || r.source.takenSize > maxHoldsSize || r.encodedSize > maxHoldsSize:
		return pb.Errorf(pb.Code_CODE_TOO_LARGE, "line %d: the file exceeds the limit of %d holds or %d MiB: hold prefixes, or split it and audit each part",
			r.getLineNumber(), maxHoldCount, maxHoldsSize>>20)
	}
	return nil
}

func (r *holdReader) addHold(hold Hold) {
	const chunkSize = 4096
	if r.holdCount%chunkSize == 0 {
		r.chunks = append(r.chunks, make([]Hold, 0, chunkSize))
	}
	last := len(r.chunks) - 1
	r.chunks[last] = append(r.chunks[last], hold)
	r.holdCount++
}

// encodeOtherColumns replaces invalid UTF-8, because these cells only describe a hold.
func (r *holdReader) encodeOtherColumns() string {
	r.buffer = r.buffer[:0]
	for i, content := range r.cells {
		content = strings.TrimSpace(content)
		if content != "" && !slices.Contains(r.layout.keyColumns, i) {
			r.buffer, _ = jsontext.AppendQuote(append(append(r.buffer, ','), r.memberPrefixes[i]...), strings.ToValidUTF8(content, "\ufffd"))
		}
	}
	if len(r.buffer) == 0 {
		return ""
	}
	r.buffer = append(r.buffer, '}')
	r.buffer[0] = '{'
	// The rows of one case are usually adjacent, and then share their text.
	if r.lastColumns != string(r.buffer) {
		r.lastColumns = string(r.buffer)
		r.encodedSize += len(r.buffer)
	}
	return r.lastColumns
}
