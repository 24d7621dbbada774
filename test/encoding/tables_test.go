package encoding

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
)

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
	// An encoded table omits the prefix that a symbol shares with the previous one, so the test looks for a later part.
	const purgeAfter, name, namePart = 3 * time.Minute, "~~QZJXKWVYBGFMHDPLU~~", "VYBGFM"
	for _, isWriting := range []bool{false, true} {
		t.Run(fmt.Sprint("writing=", isWriting), func(t *testing.T) {
			runCluster(t, testhook.Hooks{}, func(c *testCluster) {
				require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", purgeAfter.String()))
				// The partitions that lack these records log the symbol too.
				for i := range 50 {
					c.put(fmt.Sprint("photo{person}", i), fmt.Sprint(i, name, i))
				}
				deletedKeys := slices.Collect(maps.Keys(c.expected))
				c.startEncoding()
				require.Contains(c, string(c.fetchTable(c.Nodes[0]).Encoded), namePart)
				time.Sleep(purgeAfter / 3) // A flush stores the table.
				c.writeUntilEncoded()

				deadline := time.Now().Add(purgeAfter)
				for _, key := range deletedKeys {
					require.NoError(c, c.Store.Delete(c.Context(), []byte(key)))
					delete(c.expected, key)
				}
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
