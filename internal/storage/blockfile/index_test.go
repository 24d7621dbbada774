package blockfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
)

func FuzzDecodeIndex(f *testing.F) {
	index := newIndex()
	index.addBlock(position.Start(), &block.Header{RecordCount: 1})
	index.addBlock(position.New(1, []byte("key")), &block.Header{RecordCount: 1})
	encoded, err := index.appendEncoded(nil)
	require.NoError(f, err)
	f.Add([]byte("ab"), encoded)
	f.Fuzz(func(t *testing.T, key, encoded []byte) {
		if index, err := decodeIndex(encoded, len(key)); err == nil {
			require.Less(t, index.findBlock(position.OfKey(key)), len(key))
		}
	})
}
