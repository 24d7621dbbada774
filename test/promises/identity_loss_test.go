package promises

import (
	"bytes"
	"context"
	"os"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/testcluster"
)

// countIdentityLosses returns how often damage has made a node start empty.
func (i *injector) countIdentityLosses() (count int) {
	for _, node := range i.cluster.Nodes() {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(i.t, err)
		count += bytes.Count(log, []byte("the node starts empty with a new identity"))
	}
	return count
}

// endWaitAfterIdentityLoss covers a corrupted node that finds its damage only during a later fault, in
// which others reboot. Those may wait for it, and `cluster recover` must end that: see docs/recovery.md.
func (i *injector) endWaitAfterIdentityLoss(earlierCount int) {
	delete(i.rebootedNodes, i.corruptedNode)
	if i.corruptedNode == nil || len(i.rebootedNodes) == 0 {
		return
	}
	hasLostIdentity := func() bool { return i.countIdentityLosses() > earlierCount }
	testcluster.WaitUntil(i.t, "the corrupted node is ready or starts empty", func() bool {
		ctx, cancel := context.WithTimeout(i.t.Context(), time.Second)
		defer cancel()
		return hasLostIdentity() || i.corruptedNode.WaitUntilReady(ctx) == nil
	})
	if !hasLostIdentity() {
		return
	}
	i.recoverCluster()
}
