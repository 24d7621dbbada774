package textfile

import (
	"cmp"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// nullPathValue is how Spark and Hive spell null in the name of a directory.
const nullPathValue = "__HIVE_DEFAULT_PARTITION__"

// PathColumn is a column that Spark's partitionBy has moved from the rows into a directory name=value.
type PathColumn struct {
	name, value string
	// member is the column as a member of a JSON object.
	member []byte
}

// parsePathColumns returns the columns in the directories of filePath.
func parsePathColumns(filePath string) (columns []PathColumn, err error) {
	for directory := range strings.SplitSeq(path.Dir(filePath), "/") {
		escapedName, escapedValue, ok := strings.Cut(directory, "=")
		if !ok {
			continue
		}
		name, nameErr := url.PathUnescape(escapedName)
		value, valueErr := url.PathUnescape(escapedValue)
		quotedName, quoteNameErr := jsontext.AppendQuote(nil, name)
		quotedValue, quoteValueErr := jsontext.AppendQuote(nil, value)
		if err := cmp.Or(nameErr, valueErr, quoteNameErr, quoteValueErr); err != nil {
			return nil, fmt.Errorf("the directory %q is not name=value in percent-encoded UTF-8: %w", directory, err)
		}
		if value == nullPathValue {
			value, quotedValue = "", []byte("null")
		}
		columns = append(columns, PathColumn{name: name, value: value, member: slices.Concat(quotedName, []byte(":"), quotedValue)})
	}
	return columns, nil
}

// appendTo adds c to a compact JSON object.
func (c PathColumn) appendTo(object []byte) []byte {
	object = object[:len(object)-1]
	if len(object) > 1 {
		object = append(object, ',')
	}
	return append(append(object, c.member...), '}')
}
