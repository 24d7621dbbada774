package holds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

func TestHeldCommitListsNoFailedConditionDuringAFailover(t *testing.T) {
	const held, free, writerHost = "{u}/held", "{u}/other", "writer"
	runVirtualCluster(t, func(c virtualCluster) {
		c.ApplySetting("balancer", "off")
		writer, err := kvclient.New(kvclient.Config{Endpoints: []string{c.Nodes[0].Config.Listen}, Network: c.Network.StartHost(writerHost)})
		require.NoError(c, err)
		defer writer.Close()
		mutations := []kvclient.Mutation{newPut(held, "1"), {Key: []byte(free), IfAbsent: true}}
		_, err = writer.Commit(c.Context(), mutations) // It opens the connection, and creates both keys.
		require.NoError(c, err)
		c.addHolds(newKeyHold("case", held))
		leaderHost, otherHosts := c.findLeader(held)
		c.BlockLinks(leaderHost, otherHosts...)
		c.Network.Block(writerHost, leaderHost)
		result, err := writer.Commit(c.Context(), mutations)
		require.True(c, kvclient.IsHeld(err), "%v", err)
		require.Equal(c, kvclient.BatchResult{Failures: []kvclient.Failure{{Index: 0, Err: kvclient.ErrHeld}}}, result)
	})
}
