package textfile

// Dialect settles what the content of a CSV file leaves ambiguous. With the zero value, a reader
// refuses such a file, and names the flag for the field that it needs.
type Dialect struct {
	// HeaderLine, unless it is 0, is the number of the header's line. The lines above it are skipped.
	HeaderLine      int
	Quoting         Quoting
	RepeatedHeaders RepeatedHeaders
	// AllowShortRows reads the cells that a row lacks as empty.
	AllowShortRows bool
	// KeepsDecoration reads a row of dashes, and a last row whose key is "Total", as data.
	KeepsDecoration bool
	// OnTitle, unless it is nil, is called for each line above the header that only its spaces mark as a title, and for a rule below it.
	OnTitle func(lineNumber int, text string)
	// OnTitleHold, unless it is nil, is called with each hold that such a line would have as a row.
	OnTitleHold func(Hold)
}

// Quoting is the meaning of a quotation mark.
type Quoting string

const (
	// QuotingStandard is that of RFC 4180: quotes enclose a cell, in which a quote is doubled.
	QuotingStandard Quoting = "standard"
	// QuotingBackslash is Spark's default: in a quoted cell, a backslash precedes each quote and backslash.
	QuotingBackslash Quoting = "backslash"
	// QuotingNone makes a quote an ordinary character.
	QuotingNone Quoting = "none"
	// QuotingEscaped is the text format of databases: a quote is an ordinary character, and a backslash starts an escape.
	QuotingEscaped Quoting = "escaped"
)

func (q Quoting) hasOrdinaryQuotes() bool { return q == QuotingNone || q == QuotingEscaped }

// RepeatedHeaders is the meaning of a row that equals the header.
type RepeatedHeaders string

const (
	// RepeatedHeadersSkip suits files that were concatenated.
	RepeatedHeadersSkip RepeatedHeaders = "skip"
	// RepeatedHeadersKeep reads the row as any other.
	RepeatedHeadersKeep RepeatedHeaders = "keep"
)
