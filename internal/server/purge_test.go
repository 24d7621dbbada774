package server_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// findFilesWith returns the paths at or under path whose files contain value.
func findFilesWith(t *testing.T, fs vfs.FS, path string, value []byte) (paths []string) {
	info, err := fs.Stat(path)
	require.NoError(t, err)
	if info.IsDir() {
		for _, name := range listNames(t, fs, path, "") {
			paths = append(paths, findFilesWith(t, fs, fs.PathJoin(path, name), value)...)
		}
		return paths
	}
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	if bytes.Contains(content, value) {
		return []string{path}
	}
	return nil
}

func TestDeletedValueLeavesEveryDiskWithinPurgeAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const purgeAfter = 30 * time.Second
		c := startCluster(t)
		require.NoError(t, c.admin.SetSetting(t.Context(), "purge-after", purgeAfter.String()))
		for round := range 6 {
			value := []byte(rand.Text())
			_, err := c.store.Put(t.Context(), []byte("secret"), value)
			require.NoError(t, err)
			time.Sleep(time.Duration(round) * purgeAfter / 7)
			require.NoError(t, c.store.Delete(t.Context(), []byte("secret")))
			deadline := time.Now().Add(purgeAfter)
			synctest.Wait()
			require.NotEmpty(t, findFilesWith(t, c.nodes[0].disk, "/data", value))
			for range round {
				require.NoError(t, c.nodes[0].stop())
				c.nodes[0].start()
				time.Sleep(purgeAfter / 7)
			}
			time.Sleep(time.Until(deadline))
			synctest.Wait()
			for _, node := range c.nodes {
				require.Empty(t, findFilesWith(t, node.disk, "/data", value), "round %d", round)
			}
		}
	})
}
