package textfile

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

var dialects = []Dialect{
	{}, {Quoting: QuotingStandard, HeaderLine: 2}, {Quoting: QuotingBackslash, RepeatedHeaders: RepeatedHeadersSkip},
	{Quoting: QuotingNone, AllowShortRows: true, RepeatedHeaders: RepeatedHeadersKeep}, {Quoting: QuotingEscaped},
}

func FuzzReadRows(f *testing.F) {
	f.Add([]byte("title\r\nid;a\r\n7;\"b\nc\"\r\n"), uint8(0))
	f.Add([]byte(`[{"id":{"$oid":"5f"}},{"ID":1.5}]`), uint8(0))
	f.Add([]byte(`{"Item":{"id":{"N":"2"}}}`), uint8(0))
	f.Add([]byte("\x1f\x8b\x08\x00"), uint8(0))
	f.Add([]byte("\x28\xb5\x2f\xfd"), uint8(0))
	f.Add([]byte(`{"id":{"$binary":{"base64":"c//SZESzTGmQ6OfR38A11A==","subType":"04"}}}{"id":{"$date":{"$numberLong":"1"}}}`), uint8(0))
	f.Add([]byte("id,a\n1,\"\\\"\"\nid,a\n(0 rows)"), uint8(2))
	f.Fuzz(func(t *testing.T, content []byte, dialectIndex uint8) {
		reader, err := NewRowReader(bytes.NewReader(content), KeySpec{Fields: []string{"id"}}, nil, dialects[int(dialectIndex)%len(dialects)])
		if err != nil {
			return
		}
		for record, err := reader.Read(); err == nil; record, err = reader.Read() {
			require.NotEmpty(t, record.Key)
			require.True(t, json.Valid(record.Value), "value %q", record.Value)
		}
	})
}
