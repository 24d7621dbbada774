package raftlog

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOpenAndSalvageReportAZeroedEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		log := requireOpen(t, disk)
		defer log.Close()
		for batchIndex := range 18 {
			appendAndSync(t, log.OpenGroup(testGroupID), 1)
			synctest.Wait()
			sequence := log.getLastFile().sequence
			content := getFileBytes(t, disk, sequence)
			for _, offset := range []int{bytes.LastIndex(content, content[fileHeaderSize:][:8]), fileHeaderSize, len(content)} {
				clone, isDamaged := vfs.NewMem(), offset < len(content)
				_, err := vfs.Clone(disk, clone, "node", "node")
				require.NoError(t, err)
				file, err := clone.OpenReadWrite(getFilePath(sequence), vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt(make([]byte, len(content)-offset), int64(offset))
				require.NoError(t, errors.Join(err, file.Close()))
				hasProblem := false
				Salvage(clone, "node/raft", func(error) { hasProblem = true })
				assert.Equal(t, isDamaged, hasProblem, "batch %d, offset %d", batchIndex, offset)
				reopened := requireOpen(t, clone)
				assert.Equal(t, isDamaged, reopened.HasLostBatches(), "batch %d, offset %d", batchIndex, offset)
				require.NoError(t, reopened.Close())
				// The first opening removes a last file without batches, which the second finds missing.
				if reopened, err = openTestLog(clone); !isDamaged || !errors.Is(err, ErrCorrupt) {
					require.NoError(t, err)
					assert.Equal(t, isDamaged, reopened.HasLostBatches(), "second opening, batch %d, offset %d", batchIndex, offset)
					require.NoError(t, reopened.Close())
				}
			}
		}
		require.Len(t, log.logFiles, 3)
	})
}
