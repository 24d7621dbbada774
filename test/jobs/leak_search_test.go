package jobs

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

const (
	secretTag         = "{confidential-tenant}"
	secretKeyMarker   = "/diagnosis-of-patient/"
	secretValueMarker = "classified-value"
	base64Characters  = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/-_"
)

var zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// makeSecretRecords returns long keys under one tag, so that every bound between them contains most of a key.
func makeSecretRecords(count int) jobtest.RecordMap {
	records := jobtest.RecordMap{}
	for i := range count {
		key := fmt.Sprintf("%s%s%06d", secretTag, strings.Repeat(secretKeyMarker, 10), i)
		records[key] = strings.Repeat(fmt.Sprint(secretValueMarker, i), 3)
	}
	return records
}

// leakSearch holds findings such as "key in base64", for the records of makeSecretRecords.
type leakSearch map[string]bool

// findLeaks searches the name and the content of every file under roots, hidden ones included.
func findLeaks(t *testing.T, roots ...string) []string {
	search, fileCount := leakSearch{}, 0
	for _, root := range roots {
		require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			search.searchEncodings([]byte(strings.TrimPrefix(path, root)), "name", 0)
			search.searchEncodings(content, "raw", 0)
			search.searchBlocks(content)
			fileCount++
			return err
		}))
	}
	require.Positive(t, fileCount)
	return slices.Sorted(maps.Keys(search))
}

func (s leakSearch) searchBytes(content []byte, form string) {
	hash := position.OfKey([]byte(secretTag)).Encode()[1:position.EncodedHeaderSize]
	needles := map[string][]string{
		"key":   {secretKeyMarker, strings.Trim(secretTag, "{}")},
		"value": {secretValueMarker},
		"hash":  {string(hash), hex.EncodeToString(hash)},
	}
	for kind, texts := range needles {
		if slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(content, []byte(text)) }) {
			s[kind+" in "+form] = true
		}
	}
}

// searchEncodings also decodes base64, in both alphabets and at every alignment, and Zstandard frames, within each other.
func (s leakSearch) searchEncodings(content []byte, form string, depth int) {
	s.searchBytes(content, form)
	if depth == 3 {
		return
	}
	for run := range bytes.FieldsFuncSeq(content, func(r rune) bool { return !strings.ContainsRune(base64Characters, r) }) {
		if len(run) < base64.RawStdEncoding.EncodedLen(8) { // The hash is the shortest text.
			continue
		}
		text := strings.ReplaceAll(strings.ReplaceAll(string(run), "-", "+"), "_", "/")
		for start := range 4 {
			decoded, _ := base64.RawStdEncoding.DecodeString(text[start:]) // An incomplete end leaves the rest decoded.
			s.searchEncodings(decoded, "base64", depth+1)
		}
	}
	for _, rest, isFound := bytes.Cut(content, zstdMagic); isFound; _, rest, isFound = bytes.Cut(rest, zstdMagic) {
		decoder, _ := zstd.NewReader(io.MultiReader(bytes.NewReader(zstdMagic), bytes.NewReader(rest)), zstd.WithDecoderConcurrency(1))
		decoded, _ := io.ReadAll(decoder) // Other bytes follow the frame.
		decoder.Close()
		s.searchEncodings(decoded, "zstd", depth+1)
	}
}

// searchBlocks decodes the blocks of any codec that start at any offset.
func (s leakSearch) searchBlocks(content []byte) {
	var decoder block.Decoder
	for ; len(content) > block.HeaderSize; content = content[1:] {
		if kind := block.Kind(content[8]); kind < block.KindColumns || kind > block.KindTable {
			continue
		}
		header, err := block.ParseHeader(content)
		if err != nil || header.Size() > len(content) {
			continue
		}
		encoded := content[:header.Size()]
		if table, _, err := block.DecodeTable(encoded); header.Kind == block.KindTable && err == nil {
			decoder.Table = table.Extend(decoder.Table)
		} else if rows, err := decoder.DecodeKeys(encoded); err == nil && decoder.DecodeValues(encoded) == nil {
			for _, row := range rows {
				s.searchBytes(slices.Concat(row.Key, row.Value), "block")
			}
		}
	}
}
