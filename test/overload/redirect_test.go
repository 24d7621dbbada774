package overload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestWriteWithAnOutdatedRouteWaitsForOneCycleOnly(t *testing.T) {
	const clientCount, writeInterval, maxLatency = 32, time.Millisecond, 8 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := virtualcluster.StartOfSize(t, 3, 1)
		c.Network.SetConditions(simnet.Conditions{MinDelay: 100 * time.Microsecond, MaxDelay: 150 * time.Microsecond})
		var clients []putFunc
		for index := range clientCount {
			clients = append(clients, connectGo(c, index))
		}
		random := rand.New(rand.NewPCG(1, 1))
		putRecords := func(count int) (maxActual time.Duration) {
			latencies := make([]time.Duration, count)
			var puts sync.WaitGroup
			for index := range count {
				put := clients[random.IntN(clientCount)]
				puts.Go(func() {
					startTime := time.Now()
					assert.NoError(t, put(t.Context(), fmt.Sprint("key", index), []byte("value")))
					latencies[index] = time.Since(startTime)
				})
				time.Sleep(time.Duration(random.ExpFloat64() * float64(writeInterval)))
			}
			puts.Wait()
			return slices.Max(latencies)
		}
		putRecords(1000)
		_, err := c.Admin.SplitPartition(t.Context(), c.ListDataPartitions()[0].ID)
		require.NoError(t, err)
		assert.Less(t, putRecords(1000), maxLatency)
	})
}
