package encoding

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
)

// An encoded table omits the prefix that a symbol shares with the previous one, so tests look for a later part of name.
const name, namePart = "~~QZJXKWVYBGFMHDPLU~~", "VYBGFM"

// putNames writes records that contain name to one partition, and returns their keys.
func (c *testCluster) putNames() (keys []string) {
	for i := range 50 {
		keys = append(keys, fmt.Sprint("photo{person}", i))
		c.put(keys[i], fmt.Sprint(i, name, i))
	}
	return keys
}

func (c *testCluster) deleteRecords(keys []string) {
	for _, key := range keys {
		require.NoError(c, c.Store.Delete(c.Context(), []byte(key)))
		delete(c.expected, key)
	}
}

func TestTableFollowsRecordsThatChange(t *testing.T) {
	runCluster(t, testhook.Hooks{}, func(c *testCluster) {
		c.startEncoding()
		firstID := c.fetchTable(c.Nodes[0]).ID()
		c.formatValue = func(revision int) string {
			return fmt.Sprintf("<INVOICE NUMBER=%d><CUSTOMER>WHOLESALE TRADING COMPANY</CUSTOMER><STATUS>AWAITING PAYMENT</STATUS></INVOICE>", revision)
		}
		c.putRecords(keyCount)
		c.writeUntilEncoded()
		for _, node := range c.Nodes {
			c.WaitUntil("the node offers a new table", func() bool { return c.fetchTable(node).ID() != firstID })
		}
		c.requireRecords()
	})
}

func TestSymbolOfDeletedValuesLeavesEveryDiskWithinPurgeAfter(t *testing.T) {
	const purgeAfter = 3 * time.Minute
	for _, isWriting := range []bool{false, true} {
		t.Run(fmt.Sprint("writing=", isWriting), func(t *testing.T) {
			runCluster(t, testhook.Hooks{}, func(c *testCluster) {
				require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", purgeAfter.String()))
				// The partitions that lack these records log the symbol too.
				deletedKeys := c.putNames()
				c.startEncoding()
				require.Contains(c, string(c.fetchTable(c.Nodes[0]).Encoded), namePart)
				time.Sleep(purgeAfter / 3) // A flush stores the table.
				c.writeUntilEncoded()

				deadline := time.Now().Add(purgeAfter)
				c.deleteRecords(deletedKeys)
				for ; time.Until(deadline) > 0; time.Sleep(2 * time.Second) {
					if isWriting {
						c.putRecords(20)
					}
				}
				require.Empty(c, c.findFilesWith("/data", namePart))
				c.writeUntilEncoded()
				require.NotContains(c, string(c.fetchTable(c.Nodes[0]).Encoded), namePart)
				c.requireRecords()
			})
		})
	}
}

// A client that kept its table would use symbols that the partitions have dropped, and their leaders would decode its values.
func TestClientFollowsARenewalOfItsTable(t *testing.T) {
	const lifetime = 2 * time.Minute
	runCluster(t, testhook.Hooks{Sizes: map[testhook.Size]int64{testhook.SharedTableLifetimeMs: lifetime.Milliseconds()}}, func(c *testCluster) {
		c.formatValue = func(revision int) string { return formatPhoto(revision % keyCount) }
		deletedKeys := c.putNames()
		c.startEncoding()
		first := c.fetchTable(c.Nodes[0])
		require.Contains(c, string(first.Encoded), namePart)
		c.deleteRecords(deletedKeys)
		for range 20 {
			c.putRecords(50)
			time.Sleep(lifetime / 25)
		}
		renewed := c.fetchTable(c.Nodes[0])
		require.Equal(c, first.ID(), renewed.ID())
		require.NotContains(c, string(renewed.Encoded), namePart)

		earlierCount := c.SumMetric(keptWrites)
		c.put("photo1", formatPhoto(1)+name)
		require.Equal(c, earlierCount+1, c.SumMetric(keptWrites))
	})
}
