package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive/archivetest"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/position"
)

// requireFlipsAreNoticed flips each bit of the file called name in turn. read must then fail with ErrCorrupt, or have its original result.
func requireFlipsAreNoticed(t *testing.T, store *memoryStore, name string, read func() (any, error)) {
	expected, err := read()
	require.NoError(t, err)
	original := store.files[name]
	for bitIndex := range 8 * len(original) {
		store.files[name] = slices.Clone(original)
		store.files[name][bitIndex/8] ^= 1 << (bitIndex % 8)
		if actual, err := read(); err != nil {
			require.ErrorIs(t, err, ErrCorrupt, "%s", store.files[name])
		} else {
			require.Equal(t, expected, actual, "%s", store.files[name])
		}
	}
	store.files[name] = original
}

func copyToMemory(t *testing.T, source blob.Store) *memoryStore {
	listing, err := source.List(t.Context())
	require.NoError(t, err)
	store := &memoryStore{files: map[string][]byte{}}
	for name := range listing {
		store.files[name], err = blob.ReadFile(t.Context(), source, name)
		require.NoError(t, err)
	}
	return store
}

func TestFlippedBitInAnyDocumentIsNoticed(t *testing.T) {
	t.Parallel()
	session := startSession(t, openTestStore(t, t.TempDir()), FormatNative)
	session.Header.Prefix = []byte("photo/")
	require.NoError(t, session.Commit(t.Context(), []StagedFile{writeFile(t, session, position.All(), nil)}))
	store := copyToMemory(t, session.store)
	requireFlipsAreNoticed(t, store, formatCheckpointName(session.lastSequence), func() (any, error) { return openUnfinished(t.Context(), store) })

	store = copyToMemory(t, finishSession(t, session).Store)
	requireFlipsAreNoticed(t, store, ManifestName, func() (any, error) {
		export, err := readManifest(t.Context(), store)
		if err != nil {
			return nil, err
		}
		return export.Manifest, nil
	})

	m := newBackupModel(t, 1, 3, 10)
	m.commitRounds(1)
	requireFlipsAreNoticed(t, m.store, ContinuousName, func() (any, error) {
		backup, err := OpenContinuous(t.Context(), m.store)
		if err != nil {
			return nil, err
		}
		return backup.Header, nil
	})
	log := m.backup.getLog(0)
	requireFlipsAreNoticed(t, m.store, log.formatRoundName(1), func() (any, error) { return log.readOutline(t.Context(), 1) })
}

func TestManifestWithoutAChecksumIsComparedWithItsCopy(t *testing.T) {
	t.Parallel()
	original := writeExport(t, FormatNative, makeRecords())
	original.Prefix = []byte("photo/")
	content := archivetest.RemoveChecksum(original.encode())
	copyName := formatManifestCopyName(computeDigest(content))
	store := &memoryStore{files: map[string][]byte{ManifestName: content, copyName: content}}
	_, err := readManifest(t.Context(), store)
	require.NoError(t, err)
	store.files[ManifestName] = bytes.Replace(content, []byte(`"prefix"`), []byte(`"prefiy"`), 1)
	_, err = readManifest(t.Context(), store)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestContinuousHeaderWithoutAChecksumIsComparedWithItsRoundsAndItsBase(t *testing.T) {
	t.Parallel()
	m, location := newBackupModel(t, 1, 3, 10), t.TempDir()
	m.commitRounds(1)
	for name, content := range m.store.files {
		require.NoError(t, os.WriteFile(filepath.Join(location, name), archivetest.RemoveChecksum(content), 0o600))
	}
	original := archivetest.RemoveChecksum(m.store.files[ContinuousName])
	open := func(replacement string) error {
		require.NoError(t, os.WriteFile(filepath.Join(location, ContinuousName), bytes.Replace(original, []byte(`"segment_count":3`), []byte(replacement), 1), 0o600))
		_, err := OpenComplete(t.Context(), location, time.Minute)
		return err
	}
	require.NoError(t, open(`"segment_count":3`))
	require.ErrorIs(t, open(`"segment_count":7`), ErrUnfinished)
	for _, replacement := range []string{`"segment_count":2`, `"segment_count":1`, `"segment_counu":3`, `"segment_count":3,"prefix":"cA=="`} {
		require.ErrorIs(t, open(replacement), ErrCorrupt, replacement)
	}
}
