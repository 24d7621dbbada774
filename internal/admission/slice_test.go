package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackgroundWorkWaitsForAYieldInProgress(t *testing.T) {
	started := make(chan struct{})
	var hasEnded atomic.Bool
	slicer := &timeSlicer{isExclusive: true, yield: sync.OnceFunc(func() {
		close(started)
		time.Sleep(20 * time.Millisecond)
		hasEnded.Store(true)
	})}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(slicer.yieldIfDue)
	<-started
	slicer.yieldIfDue()
	require.True(t, hasEnded.Load())
}
