package node

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

// Node 3 stops at its damage before it applies the split. Only it can read the block of the right side that node 1 cannot.
func TestStoppedReplicaThatMissesASplitStillRepairsTheRightSide(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		var keys []string
		values := map[string][]byte{}
		for index := range 6 {
			keys = append(keys, fmt.Sprint("key", index))
			values[keys[index]] = c.putBlock(keys[index])
		}
		slices.SortFunc(keys, func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
		leftKey, rightKey := keys[0], keys[len(keys)-1]
		c.rewriteStores(1, 2, 3)
		c.crashNode(3)
		request := c.newPut(leftKey, "")
		request.Mutations[0].Add = new(int64(1))
		c.write(request)
		c.splitFirstPartition()
		c.flushStores(1, 2)
		c.crashNode(1)
		c.crashNode(2)
		c.damageValue(1, values[rightKey])
		c.damageValue(3, values[leftKey])
		c.startNode(1)
		c.startNode(3)
		time.Sleep(time.Minute)

		for _, key := range keys {
			require.Equal(t, string(values[key]), c.getValue(3, key))
		}
		require.Empty(t, c.nodes[3].retained.listSpans())
	})
}
