package textfile

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"regexp"
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// Hold is one key, or one prefix of keys, that is under legal hold.
type Hold struct {
	Key      []byte
	IsPrefix bool
	// LineNumber counts from 1.
	LineNumber int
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

// ReadHolds reads CSV with a key column, a prefix column or both. It ignores other columns and
// empty cells, and trims unquoted cells. It refuses a row without a hold, and a file without rows.
func ReadHolds(source io.Reader) ([]Hold, error) {
	text, head, err := openText(source)
	if err != nil {
		return nil, err
	}
	header, err := findHoldsHeader(head)
	if err != nil {
		return nil, err
	}
	table, err := newTable(text, header, holdColumns...)
	var holds []Hold
	for err == nil {
		err = table.readRow()
		if err == nil {
			holds, err = appendRowHolds(holds, table)
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		return nil, err
	case len(holds) == 0:
		return nil, header.newError("there is no hold below the header")
	}
	return holds, nil
}

// findHoldsHeader returns the header, with each column of holds under its standard name.
func findHoldsHeader(head []byte) (*header, error) {
	namesHolds := func(candidate *header) bool {
		return slices.ContainsFunc(candidate.names, func(name string) bool { return getHoldColumn(name) != "" })
	}
	// One cell such as "Held keys" is a title if a header follows.
	found := cmp.Or(findHeader(head, func(candidate *header) bool {
		hasSeveralNames := len(slices.DeleteFunc(slices.Clone(candidate.names), func(name string) bool { return name == "" })) > 1
		return slices.ContainsFunc(holdColumns, candidate.hasColumn) || (hasSeveralNames && namesHolds(candidate))
	}), findHeader(head, namesHolds))
	if found == nil {
		return nil, newMissingHeaderError(head, `CSV with a header that names a "key" or a "prefix" column`)
	}
	for i, name := range found.names {
		found.names[i] = cmp.Or(getHoldColumn(name), name)
	}
	for _, column := range holdColumns {
		for _, name := range found.names {
			if similarColumnNames[column].MatchString(punctuation.ReplaceAllString(name, "")) && !found.hasColumn(column) {
				return nil, found.newError("column %q is ambiguous: name it %q if it lists holds, and otherwise remove that word", name, column)
			}
		}
	}
	return found, nil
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

func appendRowHolds(holds []Hold, table *table) ([]Hold, error) {
	earlierCount := len(holds)
	for _, column := range holdColumns {
		cell, err := table.getCell(column)
		if err != nil {
			return nil, err
		}
		if cell.isPadded() {
			cell.content = bytes.TrimSpace(cell.content)
		}
		if len(bytes.TrimSpace(cell.content)) == 0 {
			continue
		}
		if err := pb.ValidateKey(cell.content); err != nil {
			return nil, table.newRowError("%v", err)
		}
		holds = append(holds, Hold{Key: cell.content, IsPrefix: column == "prefix", LineNumber: table.getLineNumber()})
	}
	if len(holds) == earlierCount {
		return nil, table.newRowError("the row has neither a key nor a prefix: complete it, or remove it")
	}
	return holds, nil
}
