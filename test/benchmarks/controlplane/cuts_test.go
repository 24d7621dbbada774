package controlplane

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/kvclient"
)

const cutInterval = 5 * time.Second

// measureCuts makes cuts as a continuous backup does. The first opens the connections or meets a fault, and is reported by itself.
func (c *cluster) measureCuts(name string) {
	store, err := kvclient.New(kvclient.Config{Endpoints: c.Endpoints()[:1], Timeout: 2 * time.Minute})
	require.NoError(c.b, err)
	defer store.Close()
	var pauses, creations []float64
	controller := c.Nodes()[c.getStatus().SystemPartition.Leader-1]
	percentages := c.measureCPU(append([]*localcluster.Node{controller}, c.Nodes()...), func() {
		for range *cutCount + 1 {
			startTime := time.Now()
			cut, err := store.CreateCut(c.b.Context(), kvclient.CutOptions{TTL: 6 * cutInterval, IsShort: true})
			require.NoError(c.b, err)
			pauses, creations = append(pauses, cut.LongestPause.Seconds()*1000), append(creations, time.Since(startTime).Seconds()*1000)
			time.Sleep(cutInterval - time.Since(startTime))
		}
	})
	c.report("first-"+name+"-ms", creations[0])
	c.reportDistribution(name, "ms", creations[1:])
	c.reportDistribution(name+"-longest-pause", "ms", pauses[1:])
	c.report(name+"-controller-%core", percentages[0])
	c.reportDistribution(name+"-node", "%core", percentages[1:])
}

// measureCutsBesideSuspendedNode suspends the last node, which has no replica of the system partition.
func (c *cluster) measureCutsBesideSuspendedNode() {
	node := c.Nodes()[len(c.Nodes())-1]
	require.NoError(c.b, node.Pause())
	c.measureCuts("cut-beside-suspended-node")
	require.NoError(c.b, node.Resume())
}
