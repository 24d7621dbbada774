package textfile

import (
	"bufio"
	"bytes"
	"io"
	"regexp"
	"slices"
	"strings"
)

var (
	// doubledQuote matches a quote inside a cell as only QuotingStandard writes it.
	doubledQuote = regexp.MustCompile(`[^\\"\s,;|]""|(^|[\n\t,;|])"""`)
	// backslashEscape matches a cell, as QuotingStandard reads it, that QuotingBackslash reads otherwise.
	backslashEscape = regexp.MustCompile(`\\(\\|"|$)`)
)

// quoteEvidence holds what a file has shown of its quoting.
type quoteEvidence struct {
	// hasDoubledQuote excludes the other kinds of quoting, and hasQuotedHeader excludes QuotingNone.
	hasDoubledQuote, hasQuotedHeader bool
	// hasLiteralBackslash excludes QuotingEscaped.
	hasLiteralBackslash bool
}

func findQuoteEvidence(header *header) quoteEvidence {
	return quoteEvidence{
		hasDoubledQuote: hasDoubledQuote(header.head[header.startOffset:]),
		hasQuotedHeader: bytes.Contains(header.head[header.startOffset:header.endOffset], []byte(`"`)),

		hasLiteralBackslash: hasLiteralBackslash(header.head[header.endOffset:], header.separator),
	}
}

func hasDoubledQuote(text []byte) bool {
	return bytes.Contains(text, []byte(`""`)) && doubledQuote.Match(text)
}

// checkQuotes refuses a row whose quotes have a second plausible reading, unless the dialect chooses one.
func (t *table) checkQuotes() error {
	t.hasDoubledQuote = t.hasDoubledQuote || hasDoubledQuote(t.rowText)
	if t.dialect.Quoting != "" || (t.hasDoubledQuote && !t.layout.isTyped) || bytes.IndexByte(t.rowText, '"') < 0 {
		return nil
	}
	// Tab-separated files often have no quoting.
	mayBeUnquoted := t.header.separator == '\t' && !t.hasDoubledQuote && !t.hasQuotedHeader
	if !mayBeUnquoted && !t.layout.isTyped && bytes.IndexByte(t.rowText, '\\') < 0 {
		return nil
	}
	for i, content := range t.cells {
		isMultiline := strings.ContainsAny(content, "\r\n")
		if isMultiline && (mayBeUnquoted || t.layout.isTyped) && t.hasSeveralRows(i) {
			return t.newRowError("the quoted cell %d spans lines that read as rows: close the quote, or pass --quoting standard if they are one cell, "+
				"or --quoting none if quotes are ordinary characters", i+1)
		}
		if t.hasDoubledQuote || !slices.Contains(t.layout.exactColumns, i) {
			continue
		}
		if mayBeUnquoted && !isMultiline && content != "" && !strings.ContainsAny(content, "\t\"") && t.isQuoted(i) {
			return t.newRowError("the quotes around %.80q may be a part of it: pass --quoting standard to drop them, --quoting none to keep them, "+
				"or --quoting escaped for the text output of a database", content)
		}
		if strings.Contains(content, `\`) && backslashEscape.MatchString(content) && t.isQuoted(i) {
			return t.newRowError("the backslashes in cell %d may be escapes: pass --quoting backslash if Spark wrote the file with its defaults, "+
				"or --quoting standard to keep them", i+1)
		}
	}
	return nil
}

// hasSeveralRows reports whether two lines of the row reach the column index, as do a row that opens
// a quote by mistake and the later one that closes it.
func (t *table) hasSeveralRows(index int) bool {
	minSeparatorCount, lineCount := min(max(index, 1), len(t.header.names)-1), 0
	for line := range bytes.FieldsFuncSeq(t.rowText, func(character rune) bool { return character == '\r' || character == '\n' }) {
		if bytes.Count(line, []byte(string(t.header.separator))) >= minSeparatorCount {
			lineCount++
		}
	}
	return lineCount > 1
}

// convertQuotes returns text in QuotingStandard and with line feeds, which is all that encoding/csv reads. It keeps the lines.
func convertQuotes(text *textReader, header *header, quoting Quoting) io.Reader {
	converter := &quoteConverter{source: text.Reader, separator: byte(header.separator), isSpaced: header.isSpaced}
	var standard io.Reader = text
	switch quoting {
	case QuotingBackslash:
		converter.convertByte, standard = converter.convertEscapedByte, converter
	case QuotingNone, QuotingEscaped:
		converter.hasEscapes = quoting == QuotingEscaped
		converter.convertByte, converter.source = converter.convertUnquotedByte, text.convertLineEnds()
		return converter
	default:
	}
	if text.hasCarriageReturnLines {
		return &carriageReturnReader{source: standard, skipsQuotedCells: true}
	}
	return standard
}

type quoteConverter struct {
	source      *bufio.Reader
	separator   byte
	isSpaced    bool
	hasEscapes  bool
	convertByte func(byte)
	// isEscaped reports that the last byte was a backslash that starts an escape.
	isEscaped bool
	// isInQuotes is the state at the end of output.
	isInQuotes bool
	output     bytes.Buffer
	err        error
}

func (c *quoteConverter) Read(buffer []byte) (int, error) {
	for c.err == nil && c.output.Len() < len(buffer) {
		var character byte
		character, c.err = c.source.ReadByte()
		if c.err == nil {
			c.convertByte(character)
		}
	}
	if c.output.Len() == 0 {
		return 0, c.err
	}
	return c.output.Read(buffer)
}

// peekByte returns a line feed at the end of the text.
func (c *quoteConverter) peekByte() byte {
	next, err := c.source.Peek(1)
	if err != nil {
		c.err = err
		return '\n'
	}
	return next[0]
}

func (c *quoteConverter) convertEscapedByte(character byte) {
	if character == '"' {
		c.isInQuotes = !c.isInQuotes
	} else if character == '\\' && c.isInQuotes && strings.IndexByte(`"\`, c.peekByte()) >= 0 {
		character, _ = c.source.ReadByte() // The byte is buffered.
		if character == '"' {
			c.output.WriteByte('"')
		}
	}
	c.output.WriteByte(character)
}

// convertUnquotedByte encloses each cell that is not empty. Escapes stay, so that the lines keep their numbers.
func (c *quoteConverter) convertUnquotedByte(character byte) {
	isEscaped := c.isEscaped
	c.isEscaped = c.hasEscapes && !isEscaped && character == '\\'
	switch {
	case !isEscaped && character == '\r' && c.peekByte() == '\n':
	case !isEscaped && (character == c.separator || character == '\n'):
		c.closeQuotes()
		c.output.WriteByte(character)
		return
	case character == ' ' && c.isSpaced && !c.isInQuotes:
	default:
		if !c.isInQuotes {
			c.output.WriteByte('"')
		}
		if character == '"' {
			c.output.WriteByte('"')
		}
		c.isInQuotes = true
		c.output.WriteByte(character)
	}
	if isLineEnd := c.peekByte() == '\n' && !c.isEscaped; isLineEnd || c.err != nil {
		c.closeQuotes()
	}
}

func (c *quoteConverter) closeQuotes() {
	if c.isInQuotes {
		c.output.WriteByte('"')
	}
	c.isInQuotes = false
}
