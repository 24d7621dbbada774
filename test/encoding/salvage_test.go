package encoding

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/replication/offline"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

// salvageWithout reads a copy of the disk of a stopped node, less the given paths.
func (c *testCluster) salvageWithout(node *virtualcluster.Node, lostPaths ...string) (records map[string]string, problems error) {
	disk := c.CopyDisk(node)
	for _, path := range lostPaths {
		require.NoError(c, disk.RemoveAll(path))
	}
	salvaged, err := offline.Open(c.Context(), offline.Options{LogDirectory: "/data/v1/log", SalvageOptions: storage.SalvageOptions{
		FS: disk, Link: disk.Link, SourceDirectory: "/data/v1/store", WorkDirectory: "/work",
		IsSystemKey: func([]byte) bool { return false }, OnProblem: func(problem error) { problems = errors.Join(problems, problem) },
	}})
	require.NoError(c, err)
	view, err := salvaged.Engine.OpenView(storage.Span{Keyspace: storage.KeyspaceData, Interval: position.All()})
	require.NoError(c, err)
	records = map[string]string{}
	err = view.Iterate(c.Context(), func(_ uint64, key, value []byte, _ uint64) error {
		if strings.HasPrefix(string(key), "photo") {
			records[string(key)] = string(value)
		}
		return nil
	})
	require.NoError(c, errors.Join(err, view.Close(), salvaged.Engine.Close()))
	return records, problems
}

func TestSalvageDecodesTheLogWithItsOwnTables(t *testing.T) {
	runCluster(t, testhook.Hooks{}, func(c *testCluster) {
		c.startEncoding()
		time.Sleep(time.Second)
		node := c.Nodes[2]
		require.NoError(c, node.Stop())
		records, problems := c.salvageWithout(node)
		require.NoError(c, problems)
		require.Equal(c, c.expected, records)
		records, _ = c.salvageWithout(node, "/data/v1/store/pebble", "/data/v1/store/blocks")
		require.Equal(c, c.expected, records)
	})
}

func TestSalvageWithoutALoggedTableUsesBlockFilesOrReportsTheLoss(t *testing.T) {
	runCluster(t, testhook.Hooks{Sizes: map[testhook.Size]int64{testhook.RewriteSize: 4 << 10}}, func(c *testCluster) {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "balancer", "off"))
		c.startEncoding()
		// The log of a new replica starts after the entry of its table.
		node := c.AddNode("added", virtualcluster.NewDisk())
		for _, partition := range c.ListDataPartitions() {
			c.WaitUntil("the replica has moved", func() bool {
				_, err := c.Admin.MovePartition(c.Context(), partition.ID, 1, 4)
				return err == nil
			})
		}
		c.writeUntilEncoded()
		// Rewrites give the node's files the symbols of these values.
		for range 5 {
			c.putRecords(keyCount)
			time.Sleep(5 * time.Second)
		}
		const key = "photo1"
		earlierCount := c.SumMetric(keptWrites)
		c.put(key, c.expected["photo2"])
		require.Equal(c, earlierCount+1, c.SumMetric(keptWrites))
		time.Sleep(time.Second)
		require.NoError(c, node.Stop())

		records, _ := c.salvageWithout(node, "/data/v1/store/pebble")
		require.Equal(c, c.expected[key], records[key])
		records, problems := c.salvageWithout(node, "/data/v1/store/pebble", "/data/v1/store/blocks")
		require.NotEqual(c, c.expected[key], records[key])
		require.ErrorContains(c, problems, "values are lost")
	})
}

func TestSalvageWithoutAStateRepeatsNoAddThatAFileHolds(t *testing.T) {
	runCluster(t, testhook.Hooks{}, func(c *testCluster) {
		addToCounter := func(key string) {
			_, err := c.Store.Batch(c.Context(), []kvclient.Mutation{{Key: []byte(key), Add: new(int64(7))}})
			require.NoError(c, err)
		}
		addToCounter("photo count in a file")
		c.startEncoding()
		for range 5 {
			c.putRecords(keyCount)
			time.Sleep(5 * time.Second)
		}
		addToCounter("photo count in the log")
		addToCounter("photo count in the log")
		time.Sleep(time.Second)
		node := c.Nodes[2]
		require.NoError(c, node.Stop())
		records, _ := c.salvageWithout(node, "/data/v1/store/pebble")
		require.Equal(c, "7", records["photo count in a file"])
		require.Equal(c, "14", records["photo count in the log"])
	})
}
