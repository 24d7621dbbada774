package catchup

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

const diskSize, valueSize = 96 << 20, 64 << 10

// smallDisk has diskSize bytes, of which the files under /data take their sizes.
type smallDisk struct{ vfs.FS }

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskSize, AvailBytes: uint64(max(diskSize-d.measurePath("/data"), 0))}, nil
}

func (d smallDisk) measurePath(path string) (size int64) {
	if info, err := d.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := d.List(path) // The path may have been removed.
	for _, name := range names {
		size += d.measurePath(d.PathJoin(path, name))
	}
	return size
}

func runOnSmallDisks(t *testing.T, test func(*virtualcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(virtualcluster.StartOfSize(t, 3, 2, func(config *server.Config) { config.FS = smallDisk{config.FS} }))
	})
}

func readMetric(c *virtualcluster.Cluster, node *virtualcluster.Node, name string) float64 {
	_, body := c.Send(node, http.MethodGet, "/metrics")
	value, err := strconv.ParseFloat(regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindStringSubmatch(body)[1], 64)
	require.NoError(c, err)
	return value
}

// putRandomValue writes 1 MiB/s if it is called in a loop.
func putRandomValue(c *virtualcluster.Cluster, key string) error {
	value := make([]byte, valueSize)
	_, _ = rand.Read(value)
	time.Sleep(time.Second / 16)
	_, err := c.Store.Put(c.Context(), []byte(key), value)
	return err
}

// fillArchive stops the last node, and makes the others archive over 5 MiB for it.
func fillArchive(c *virtualcluster.Cluster) {
	require.NoError(c, c.Nodes[2].Stop())
	for range 128 {
		require.NoError(c, putRandomValue(c, "overwritten"))
	}
	time.Sleep(2 * time.Second)
	require.Greater(c, readMetric(c, c.Nodes[0], "telwick_log_archived_bytes"), float64(5<<20))
}

func TestArchiveIsGoneLongBeforeTheDiskRefusesAPut(t *testing.T) {
	runOnSmallDisks(t, func(c *virtualcluster.Cluster) {
		fillArchive(c)
		lastArchivedIndex, index := 0, 0
		for ; putRandomValue(c, fmt.Sprint("key", index)) == nil; index++ {
			require.Less(c, index, diskSize/valueSize)
			if index%16 == 0 && readMetric(c, c.Nodes[0], "telwick_log_archived_bytes")+readMetric(c, c.Nodes[1], "telwick_log_archived_bytes") > 0 {
				lastArchivedIndex = index
			}
		}
		require.Greater(c, index*valueSize, diskSize/3)
		require.Greater(c, (index-lastArchivedIndex)*valueSize, 4<<20)
	})
}

func TestDeletedValuesLeaveTheArchiveAndTheReturningNode(t *testing.T) {
	runOnSmallDisks(t, func(c *virtualcluster.Cluster) {
		const purgeAfter = 2 * time.Minute
		require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", purgeAfter.String()))
		time.Sleep(purgeAfter)
		values := c.PutTraceableValues()
		fillArchive(c)
		for index := range values {
			require.NoError(c, c.Store.Delete(c.Context(), virtualcluster.FormatTraceableKey(index)))
		}
		findValues := func(node *virtualcluster.Node) (paths []string) {
			for _, value := range values {
				paths = append(paths, virtualcluster.FindFilesWith(c.T, node.Disk, "/data", value)...)
			}
			return paths
		}
		require.Contains(c, fmt.Sprint(findValues(c.Nodes[0])), ".spare")
		time.Sleep(purgeAfter)
		require.Empty(c, append(findValues(c.Nodes[0]), findValues(c.Nodes[1])...))

		returning := c.Nodes[2]
		require.NotEmpty(c, findValues(returning))
		returning.Start()
		c.WaitForReadiness(returning, http.StatusOK)
		require.Equal(c, 2.0, readMetric(c, returning, "telwick_snapshots_incremental_total"))
		time.Sleep(purgeAfter / 3)
		require.Empty(c, findValues(returning))
	})
}
