package health

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/test/testcluster"
)

func TestHotPartitionSplitsOnlyIfBothSidesStayBusy(t *testing.T) {
	t.Parallel()
	// The partition exceeds the minimum size of a split by load after 10,000 keys, and never reaches split-size.
	const batchSize, valueSize, maxKeyCount = 100, 100, 100_000
	c := &cluster{t: t, Cluster: testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1})}
	c.setSetting("split-size", "16MiB")
	c.setSetting("max-atomic-tag-size", "1MiB")
	c.setSetting("balancer", "on")
	ticker := time.NewTicker(20 * time.Millisecond)
	defer ticker.Stop()
	writeBatch := func(getIndex func(offset int) int) {
		var batch []client.Mutation
		for offset := range batchSize {
			batch = append(batch, client.Mutation{Key: fmt.Appendf(nil, "{events}/%09d", getIndex(offset)), Value: make([]byte, valueSize)})
		}
		<-ticker.C
		_, err := c.Client.Batch(t.Context(), batch)
		require.NoError(t, err)
	}
	countPartitions := func() int {
		status, err := c.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		return status.PartitionCount
	}

	for keyCount := 0; keyCount < maxKeyCount; keyCount += batchSize {
		writeBatch(func(offset int) int { return keyCount + offset })
	}
	require.Equal(t, 1, countPartitions())
	testcluster.WaitUntil(t, "uniform writes split the partition", func() bool {
		for range 20 {
			writeBatch(func(int) int { return rand.IntN(maxKeyCount) })
		}
		return countPartitions() > 1
	})
}
