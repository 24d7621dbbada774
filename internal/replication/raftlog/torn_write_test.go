package raftlog

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// tearingFS shows each write to a log file to beforeWrite.
type tearingFS struct {
	*vfs.MemFS
	beforeWrite func(data []byte, offset int64)
}

type tearingFile struct {
	vfs.File
	fs *tearingFS
}

func (fs *tearingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.MemFS.OpenReadWrite(path, category, options...)
	return tearingFile{file, fs}, err
}

func (f tearingFile) WriteAtAndSync(data []byte, offset int64) error {
	if f.fs.beforeWrite != nil && len(data) > fileHeaderSize {
		f.fs.beforeWrite(data, offset)
	}
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	return f.SyncData()
}

// Each write reaches the disk as one of its sectors, or as all but one. The log is reopened between some writes.
func TestTornWriteOfWholeBlocksKeepsEverySyncedEntry(t *testing.T) {
	const sectorSize = 512
	synctest.Test(t, func(t *testing.T) {
		disk := &tearingFS{MemFS: vfs.NewCrashableMem()}
		log := requireOpen(t, disk)
		for syncedCount := range uint64(24) {
			if syncedCount%5 == 3 {
				require.NoError(t, log.Close())
				log = requireOpen(t, disk)
			}
			synctest.Wait()
			group := log.OpenGroup(testGroupID)
			group.Append(nil, newEntries(syncedCount+1, 1, 1, 700))
			synctest.Wait()
			expected, err := group.Entries(1, syncedCount+2, math.MaxUint64)
			require.NoError(t, err)
			writeCount, path := 0, getFilePath(log.writer.pending[0].logFile.sequence)
			disk.beforeWrite = func(data []byte, offset int64) {
				writeCount++
				require.Zero(t, offset%blockSize+int64(len(data)%blockSize), "a direct write must be aligned")
				for variant := range 2 * len(data) / sectorSize {
					torn := disk.CrashClone(vfs.CrashCloneCfg{})
					file, err := torn.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					for index, sector := range slices.Collect(slices.Chunk(data, sectorSize)) {
						if (index == variant/2) == (variant%2 == 0) {
							_, err = file.WriteAt(slices.Clone(sector), offset+int64(index*sectorSize))
							require.NoError(t, err)
						}
					}
					require.NoError(t, file.Close())
					reopened := requireOpen(t, torn)
					replayed := reopened.OpenGroup(testGroupID)
					require.GreaterOrEqual(t, replayed.getLastIndex(), syncedCount, "variant %d", variant)
					for index := range replayed.getLastIndex() {
						actual, err := replayed.Entries(index+1, index+2, math.MaxUint64)
						require.NoError(t, err)
						require.Equal(t, expected[index].Data, actual[0].Data)
					}
					require.NoError(t, reopened.Close())
				}
			}
			require.NoError(t, log.Sync())
			require.Equal(t, 1, writeCount)
			disk.beforeWrite = nil
		}
		require.Greater(t, len(log.logFiles), 2)
		require.NoError(t, log.Close())
	})
}
