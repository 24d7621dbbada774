package identity

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// inodeLimitedFS admits maxFileCount files in /member.
type inodeLimitedFS struct {
	*vfs.MemFS
	maxFileCount int
}

func (fs *inodeLimitedFS) countFiles() int {
	names, _ := fs.List("/member") // An absent directory has no files.
	return len(names)
}

func (fs *inodeLimitedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.countFiles() >= fs.maxFileCount {
		return nil, syscall.ENOSPC
	}
	return fs.MemFS.Create(name, category)
}

func TestSavesContinueWithoutFreeInodes(t *testing.T) {
	fs := &inodeLimitedFS{MemFS: vfs.NewCrashableMem(), maxFileCount: 1000}
	store, err := Open(Config{FS: fs, Directory: "/member"})
	require.NoError(t, err)
	save := func() error {
		return store.Update(func(state *pb.MemberState) error {
			state.NodeId++
			return nil
		})
	}
	fs.maxFileCount = fs.countFiles()
	for range 10 * reservedFileCount {
		require.NoError(t, save())
	}

	fs.maxFileCount = 0 // Another program takes each freed inode.
	for range reservedFileCount {
		require.NoError(t, save())
	}
	require.ErrorIs(t, save(), syscall.ENOSPC)
	restarted, err := Open(Config{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Directory: "/member"})
	require.NoError(t, err)
	require.EqualValues(t, 11*reservedFileCount, restarted.GetNodeID())

	fs.maxFileCount = 1000
	require.NoError(t, save())
	require.Equal(t, reservedFileCount+1, fs.countFiles())
}
