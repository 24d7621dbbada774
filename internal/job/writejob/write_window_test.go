package writejob

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// The link sends one write at a time in virtual time, and acknowledges it after a round trip.
func TestWriteWindowFillsALinkWithoutALongQueue(t *testing.T) {
	const writerCount, writesPerWriter, writeSize = 128, 40, 300 << 10
	for _, bytesPerSecond := range []float64{1.25e6, 12.5e6, 125e6} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 250 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				name := fmt.Sprintf("%g bytes/s, round trip %v", bytesPerSecond, roundTrip)
				sendDuration := time.Duration(writeSize / bytesPerSecond * float64(time.Second))
				window, link, startTime := newWriteWindow(), make(chan struct{}, 1), time.Now()
				write := func() error {
					writeTime := time.Now()
					link <- struct{}{}
					time.Sleep(sendDuration)
					<-link
					time.Sleep(roundTrip)
					if latency := time.Since(writeTime); latency >= time.Second {
						return fmt.Errorf("%s: a write took %v, and would have been hedged", name, latency)
					}
					return nil
				}
				var writers sync.WaitGroup
				for range writerCount {
					writers.Go(func() {
						for range writesPerWriter {
							assert.NoError(t, window.send(writeSize, write))
						}
					})
				}
				writers.Wait()
				assert.Greater(t, float64(writerCount*writesPerWriter*sendDuration)/float64(time.Since(startTime)), 0.8, name)
			})
		}
	}
}
