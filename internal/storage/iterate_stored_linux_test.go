package storage

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/position"
)

func TestIterateStoredReadsCachedFilesFromTheDisk(t *testing.T) {
	t.Chdir(t.TempDir())
	engine := startEngine(t, vfs.Default)
	loadRecords(t, engine, 4000, 100, 1)
	moveToFiles(t, engine)
	countReadSectors := func(iterate func(*View) error) int64 {
		view, err := engine.OpenView(Span{Keyspace: KeyspaceData, Interval: position.All()})
		require.NoError(t, err)
		defer view.Close()
		var before, after unix.Rusage
		require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
		require.NoError(t, iterate(view))
		require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
		return after.Inblock - before.Inblock
	}
	visit := func(uint64, []byte, []byte, uint64) error { return nil }
	for _, s := range engine.table.listKeyspace(KeyspaceData) {
		file, err := os.Open(s.file.Path())
		require.NoError(t, err)
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(t, file.Close())
	}
	coldCount := countReadSectors(func(v *View) error { return v.Iterate(t.Context(), visit) })
	if coldCount == 0 {
		t.Skip("the file system of the temporary directory does not evict pages")
	}
	require.Greater(t, countReadSectors(func(v *View) error { return v.IterateStored(t.Context(), visit) }), coldCount/2)
}
