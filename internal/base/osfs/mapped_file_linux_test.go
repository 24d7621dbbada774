package osfs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/osfs"
)

func TestMappedFileShowsEachWriteAlsoAfterATruncation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	file, err := osfs.New().OpenReadWrite(path, osfs.MappedWrite)
	require.NoError(t, err)
	for index, expected := range []string{"one", "two", "six", "ten", "seven"} {
		if index == 2 {
			require.NoError(t, os.Truncate(path, 0))
		}
		_, err := file.WriteAt([]byte(expected), 0)
		require.NoError(t, err)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(actual))
	}
	require.NoError(t, file.Close())
}
