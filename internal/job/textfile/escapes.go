package textfile

import (
	"bytes"
	"slices"
	"strings"
)

// nullCell is a null in QuotingEscaped. It reads as an empty cell, which is a null in the databases' CSV.
const nullCell = `\N`

// decodeEscape returns the byte that a backslash and code stand for in the text output of PostgreSQL,
// MySQL, ClickHouse or Redshift.
func decodeEscape(code byte, separator rune) (decoded byte, isValid bool) {
	if index := strings.IndexByte("0bfnrtvZ", code); index >= 0 {
		return "\x00\b\f\n\r\t\v\x1a"[index], true
	}
	return code, rune(code) == separator || strings.IndexByte("\\'\"\r\n", code) >= 0
}

// decodeEscapes returns the content of a cell in QuotingEscaped.
func decodeEscapes(content string, separator rune) (decoded string, isValid bool) {
	if content == nullCell {
		return "", true
	}
	var output strings.Builder
	for {
		literal, rest, hasEscape := strings.Cut(content, `\`)
		if !hasEscape {
			return output.String() + literal, true
		}
		if rest == "" {
			return "", false
		}
		character, isValid := decodeEscape(rest[0], separator)
		if !isValid {
			return "", false
		}
		output.WriteString(literal)
		output.WriteByte(character)
		content = rest[1:]
	}
}

// hasLiteralBackslash reports whether text has a backslash that starts no escape, so that it is not in QuotingEscaped.
func hasLiteralBackslash(text []byte, separator rune) bool {
	for {
		_, rest, _ := bytes.Cut(text, []byte(`\`))
		if len(rest) == 0 {
			return false
		}
		if _, isValid := decodeEscape(rest[0], separator); !isValid && rest[0] != nullCell[1] {
			return true
		}
		text = rest[1:]
	}
}

// resolveEscapes decodes the cells of a row in QuotingEscaped. If the dialect chooses no quoting, it
// refuses a row that a database may have escaped.
func (t *table) resolveEscapes() error {
	if bytes.IndexByte(t.rowText, '\\') < 0 {
		return nil
	}
	switch t.dialect.Quoting {
	case QuotingEscaped:
		return t.decodeCells()
	case "":
		return t.checkEscapes()
	default:
		return nil
	}
}

func (t *table) decodeCells() error {
	for i, content := range t.cells {
		var isValid bool
		if t.cells[i], isValid = decodeEscapes(content, t.header.separator); !isValid {
			return t.newRowError("cell %d, %.80q, has a backslash that starts no escape: pass --quoting none if backslashes are ordinary characters", i+1, content)
		}
	}
	return nil
}

func (t *table) checkEscapes() error {
	t.hasLiteralBackslash = t.hasLiteralBackslash || hasLiteralBackslash(t.rowText, t.header.separator)
	if t.hasLiteralBackslash || t.hasDoubledQuote || t.hasQuotedHeader {
		return nil
	}
	// Commas and semicolons imply RFC 4180, so only a null raises a doubt.
	isDatabaseSeparator := t.header.separator == '\t' || t.header.separator == '|'
	for i, content := range t.cells {
		// A backslash at the end of any cell may escape the separator or the line end, which shifts the later cells.
		mayChange := strings.HasSuffix(content, `\`) || (strings.Contains(content, `\`) && slices.Contains(t.layout.exactColumns, i))
		if mayChange && (isDatabaseSeparator || content == nullCell) && !t.isQuoted(i) {
			return t.newRowError("the backslashes in cell %d, %.80q, may be escapes: pass --quoting escaped if the file is the text output "+
				"of a database such as PostgreSQL or MySQL, or --quoting standard to keep them", i+1, content)
		}
	}
	return nil
}
