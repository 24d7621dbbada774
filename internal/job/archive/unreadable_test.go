package archive

import (
	"context"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
)

// failingStore fails each read of a file with EIO.
type failingStore struct{ blob.Store }

type failingFile struct{ io.ReadSeekCloser }

func (s failingStore) Open(ctx context.Context, name string) (io.ReadSeekCloser, error) {
	file, err := s.Store.Open(ctx, name)
	return failingFile{file}, err
}

func (failingFile) Read([]byte) (int, error) { return 0, &fs.PathError{Op: "read", Err: syscall.EIO} }

func TestUnreadableFileIsDamageOnlyToAPartialImport(t *testing.T) {
	t.Parallel()
	export := writeExport(t, FormatNative, makeRecords())
	failing := failingStore{export.Store}
	export.Store = wrapStore(t.Context(), failing)
	require.NotErrorIs(t, export.CheckFile(t.Context(), export.Files[0]), ErrCorrupt)

	export.Store = wrapStore(context.WithValue(t.Context(), partialReadKey{}, true), failing)
	require.ErrorIs(t, export.CheckFile(t.Context(), export.Files[0]), ErrCorrupt)
	_, err := readManifest(t.Context(), export.Store)
	require.ErrorIs(t, err, ErrCorrupt)
}
