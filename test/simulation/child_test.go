package simulation

import (
	"encoding/json"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// detectStandstill panics if hasAdvanced stays false for 20 s of real time in which this process runs. Virtual time stands
// still in a busy loop, and while a goroutine waits for a sync.Mutex. A process without CPU time misses ticks, which do not count.
func detectStandstill(hasAdvanced *atomic.Bool) (stop func()) {
	const tickInterval, maxTickCount = 100 * time.Millisecond, 200
	ticker := time.NewTicker(tickInterval)
	go func() {
		for tickCount := 0; tickCount < maxTickCount; tickCount++ {
			<-ticker.C
			if hasAdvanced.Swap(false) {
				tickCount = 0
			}
		}
		panic("virtual time stands still")
	}()
	return ticker.Stop
}

func simulateSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	// In the bubble, each collision with an existing directory would draw another random number.
	checkpointDirectory := t.TempDir()
	if isReplayBuild { // The ID of a copy derives from the path of its checkpoint, so every run needs the same path.
		t.Chdir(checkpointDirectory)
		checkpointDirectory = "/proc/self/cwd"
	}
	var s *simulation
	var hasAdvanced atomic.Bool
	stopWatchdog := detectStandstill(&hasAdvanced)
	// A failure in the bubble ends only this subtest, so the history is checked even then.
	t.Run("bubble", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			go func() {
				for sleep(t.Context(), 10*time.Millisecond) {
					hasAdvanced.Store(true)
				}
			}()
			s = newSimulation(t, seed)
			s.checkpointDirectory = checkpointDirectory
			s.run()
		})
	})
	stopWatchdog()
	s.t = t // The T of the bubble has completed.
	for _, violation := range s.workload.checkHistory() {
		s.reportFailure("%v", violation)
	}
	encoded, err := json.Marshal(s.counters)
	require.NoError(t, err)
	fmt.Printf("%s%s\n", countersPrefix, encoded)
}
