package archive

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
)

// FuzzSummarize replaces one document of a finished export or of a continuous backup.
func FuzzSummarize(f *testing.F) {
	export, exportFiles := writeExport(f, FormatNative, nil), map[string][]byte{}
	listing, err := export.Store.List(f.Context())
	require.NoError(f, err)
	for name := range listing {
		exportFiles[name], err = blob.ReadFile(f.Context(), export.Store, name)
		require.NoError(f, err)
	}
	m := newBackupModel(f, 1, 0, 30)
	m.commitRounds(2)
	type document struct {
		files map[string][]byte
		name  string
	}
	var documents []document
	for _, files := range []map[string][]byte{exportFiles, m.store.files} {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			if strings.HasSuffix(name, ".json") {
				f.Add(uint8(len(documents)), files[name])
				documents = append(documents, document{files, name})
			}
		}
	}
	f.Fuzz(func(t *testing.T, documentIndex uint8, content []byte) {
		replaced := documents[int(documentIndex)%len(documents)]
		store := &memoryStore{files: maps.Clone(replaced.files)}
		store.files[replaced.name] = content
		summary, err := Summarize(t.Context(), store, nil)
		require.NoError(t, err)
		require.NotNil(t, summary, "damage must not hide an export")
		require.False(t, summary.IsRemnant, "damage must not let a prune delete an export")
	})
}
