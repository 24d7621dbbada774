package node

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

func TestRecoveryStoresEveryKeptUncommittedKey(t *testing.T) {
	const keyCount = 1200
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.putKeys("committed", 3)
		survivorID, otherIDs := c.waitForLeader(firstPartitionID).LeaderNodeId, c.listFollowers()
		time.Sleep(time.Second)
		c.isolateNode(survivorID)
		request := c.newPut("", "")
		request.PartitionId, request.Mutations = firstPartitionID, nil
		for index := range uint32(keyCount) {
			request.Mutations = append(request.Mutations, &pb.Mutation{Key: fmt.Append(nil, "{tag}", index), Ordinal: index})
		}
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := wire.MethodWrite.Call(ctx, c.pool, c.getTarget(survivorID), request)
		require.Error(t, err)
		rebuilt := c.recoverWithout(otherIDs)[0]
		require.EqualValues(t, keyCount, rebuilt.UncommittedRecordCount)
		require.Len(t, rebuilt.UncommittedKeys, maxUncommittedKeyCount)

		c.crashNode(survivorID)
		c.startNode(survivorID) // It applies the plan again.
		path := fmt.Sprintf("store/set-aside/uncommitted-%d-partition-%d.keys", rebuilt.Partition.GetLastRecovery().Time, firstPartitionID)
		content, err := durable.ReadFile(c.nodes[survivorID].disk, path)
		require.NoError(t, err)
		require.Equal(t, keyCount, strings.Count(string(content), "\n"))
		require.Contains(t, string(content), `{"key":"{tag}1199"}`+"\n")
	})
}
