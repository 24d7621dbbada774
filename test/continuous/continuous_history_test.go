package continuous

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

// recordedWrite is a put, or a deletion if its value is empty.
type recordedWrite struct {
	value             string
	sendTime, ackTime time.Time
}

// writeHistory holds the writes of each key, which do not overlap in time.
type writeHistory map[string][]recordedWrite

// recordWrites creates, overwrites and deletes keys. stop returns their history.
func recordWrites(t *testing.T, cluster *jobtest.TestCluster) (stop func() writeHistory) {
	ctx, cancel := context.WithCancel(t.Context())
	var mutex sync.Mutex
	var writers sync.WaitGroup
	history := writeHistory{}
	for writer := range 8 {
		writers.Go(func() {
			for index := 1; ctx.Err() == nil; index++ {
				// Most keys are written once or twice, so that no later write hides a lost one.
				key := fmt.Sprint([]string{"", "{u1}/"}[writer%2], "writer", writer, "/", []int{index, rand.N(index), rand.N(5)}[rand.N(3)])
				write := recordedWrite{value: []string{"", fmt.Sprint(index)}[min(rand.N(3), 1)], sendTime: time.Now()}
				mutation := kvclient.Mutation{Key: []byte(key), Delete: write.value == ""}
				if !mutation.Delete {
					mutation.Value = []byte(write.value)
				}
				if _, err := cluster.Client.Batch(context.WithoutCancel(ctx), []kvclient.Mutation{mutation}); !assert.NoError(t, err) {
					return
				}
				write.ackTime = time.Now()
				mutex.Lock()
				history[key] = append(history[key], write)
				mutex.Unlock()
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	stop = func() writeHistory {
		cancel()
		writers.Wait()
		return history
	}
	t.Cleanup(func() { stop() })
	return stop
}

// findViolations returns the keys of state that lack a write acknowledged before syncTime, or have one sent after endTime.
func (h writeHistory) findViolations(state jobtest.RecordMap, syncTime, endTime time.Time) (violations []string) {
	for key, writes := range h {
		isAllowed := state[key] == ""
		for _, write := range writes {
			if write.ackTime.Before(syncTime) {
				isAllowed = false
			}
			isAllowed = isAllowed || (write.value == state[key] && !write.sendTime.After(endTime))
		}
		if !isAllowed {
			violations = append(violations, fmt.Sprintf("%s=%q", key, state[key]))
		}
	}
	for key := range state {
		if h[key] == nil && !strings.HasPrefix(key, testcluster.MovingPrefix) {
			violations = append(violations, key+" was never written")
		}
	}
	return violations
}
