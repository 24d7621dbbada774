package textfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDatabaseTextIsReadExactlyOrRefused(t *testing.T) {
	for name, writer := range map[string]struct {
		separator string
		escapes   *strings.Replacer
	}{
		"PostgreSQL":            {"\t", strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`)},
		"PostgreSQL with pipes": {"|", strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`, "|", `\|`)},
		"MySQL":                 {"\t", strings.NewReplacer(`\`, `\\`, "\n", "\\\n", "\r", "\\\r", "\t", "\\\t", "\x00", `\0`)},
		"ClickHouse":            {"\t", strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`, "\x00", `\0`, "'", `\'`)},
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			// Adjacent quotes are left out, because they count as evidence of QuotingStandard.
			pieces := rapid.SampledFrom([]string{"n", "N", `\`, "\n", "\r", "\t", "|", "'", `"a`, "\x00"})
			lineEnd := rapid.SampledFrom([]string{"\n", "\r\n"}).Draw(t, "lineEnd")
			content, expected := "key"+writer.separator+"value"+lineEnd, []string{}
			for i, valuePieces := range rapid.SliceOfN(rapid.SliceOfN(pieces, 0, 4), 1, 4).Draw(t, "values") {
				value := strings.Join(valuePieces, "")
				content += fmt.Sprint(i, writer.separator, writer.escapes.Replace(value), lineEnd)
				expected = append(expected, fmt.Sprint(i, "=", value))
			}
			actual, err := readDialect(content, Dialect{Quoting: QuotingEscaped})
			require.NoError(t, err, "%q", content)
			require.Equal(t, expected, actual, "%q", content)
			if actual, err = readRecords(content); err == nil {
				require.Equal(t, expected, actual, "%q", content)
			} else {
				require.ErrorContains(t, err, "--quoting escaped", "%q", content)
			}
		}))
	}
}

func TestBackslashesInUnquotedCells(t *testing.T) {
	for _, test := range []struct {
		quoting         Quoting
		content         string
		expected        []string
		expectedMessage string
	}{
		{QuotingEscaped, "key\tvalue\nCORP\\\\ann\t\\N\n", []string{`CORP\ann=`}, ""},
		{QuotingEscaped, "key\tvalue\na\t1\\n2\nb\tC:\\photos\n", nil, "line 3: cell 2"},
		{QuotingEscaped, "key\tvalue\na\t1\\", nil, "starts no escape"},
		{QuotingEscaped, "key\tvalue\n\\N\t1\n", nil, "line 2"},
		{"", "key,value\na,\\N\n", nil, "--quoting escaped"},
		{"", "key,value\na,C:\\new\n", []string{`a=C:\new`}, ""},
		{"", "key\tvalue\na\tC:\\new\nb\tC:\\photos\n", []string{`a=C:\new`, `b=C:\photos`}, ""},
		{"", "key\tvalue\tnote\na\t1\tx\\ny\n", []string{"a=1"}, ""},
		{"", "note\tkey\tvalue\tother\nx\\\ty\ta\t1\n", nil, "--quoting escaped"},
		{QuotingStandard, "key\tvalue\na\tC:\\new\n", []string{`a=C:\new`}, ""},
	} {
		actual, err := readDialect(test.content, Dialect{Quoting: test.quoting})
		if test.expectedMessage != "" {
			require.ErrorContains(t, err, test.expectedMessage, "%q", test.content)
			continue
		}
		require.NoError(t, err, "%q", test.content)
		require.Equal(t, test.expected, actual, "%q", test.content)
	}
}

func TestEscapedHoldsAreDecodedOrRefused(t *testing.T) {
	const content = "key\tcase\nCORP\\\\ann/1\t7\n"
	_, err := ReadHolds(strings.NewReader(content), Dialect{})
	require.ErrorContains(t, err, "--quoting escaped")
	holds, err := ReadHolds(strings.NewReader(content), Dialect{Quoting: QuotingEscaped})
	require.NoError(t, err)
	require.Equal(t, []Hold{{Key: `CORP\ann/1`, Columns: `{"case":"7"}`, LineNumber: 2}}, holds)
}
