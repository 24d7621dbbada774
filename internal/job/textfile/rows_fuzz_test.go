package textfile

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadRows(f *testing.F) {
	f.Add([]byte("title\r\nid;a\r\n7;\"b\nc\"\r\n"))
	f.Add([]byte(`[{"id":{"$oid":"5f"}},{"ID":1.5}]`))
	f.Add([]byte(`{"Item":{"id":{"N":"2"}}}`))
	f.Add([]byte("\x1f\x8b\x08\x00"))
	f.Add([]byte("\x28\xb5\x2f\xfd"))
	f.Fuzz(func(t *testing.T, content []byte) {
		reader, err := NewRowReader(bytes.NewReader(content), []string{"id"}, nil)
		if err != nil {
			return
		}
		for record, err := reader.Read(); err == nil; record, err = reader.Read() {
			require.NotEmpty(t, record.Key)
			require.True(t, json.Valid(record.Value), "value %q", record.Value)
		}
	})
}
