package jobrecovery

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/recoverytest"
)

// distantNetwork delays everything that its client sends.
type distantNetwork struct {
	wire.DialNetwork
	delay time.Duration
}

type distantConnection struct {
	net.Conn
	delay time.Duration
	// lastWriteDone is closed once the last write has been sent.
	lastWriteDone chan struct{}
}

func (n distantNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.DialNetwork.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	delaying := &distantConnection{Conn: conn, delay: n.delay, lastWriteDone: make(chan struct{})}
	close(delaying.lastWriteDone)
	return delaying, nil
}

func (c *distantConnection) Write(data []byte) (int, error) {
	data, previous, done := bytes.Clone(data), c.lastWriteDone, make(chan struct{})
	c.lastWriteDone = done
	time.AfterFunc(c.delay, func() {
		defer close(done)
		<-previous
		_, _ = c.Conn.Write(data) // The client retries on a connection that has closed.
	})
	return len(data), nil
}

// 64 workers that only write need four round trips for 256 partitions.
func TestFollowingCopyAppliesChangesOf256PartitionsInFourRoundTrips(t *testing.T) {
	const roundTrip, followInterval, pollInterval = 200 * time.Millisecond, 500 * time.Millisecond, 200 * time.Millisecond
	for _, destinationPartitionCount := range []int{3, 200} {
		synctest.Test(t, func(t *testing.T) {
			c := &copyFixture{
				source:          recoverytest.StartOfSize[recoveryCluster](t, 3, 256),
				recoveryCluster: recoverytest.StartOfSize[recoveryCluster](t, 3, destinationPartitionCount),
			}
			for index := range 2000 {
				c.keys = append(c.keys, fmt.Sprint("changed/", index))
			}
			options := c.newCopyOptions("", true)
			options.Overwrite = true
			_, stop := c.startCopy(c.NewJobClientOn(distantNetwork{c.Network.StartHost("distant"), roundTrip}), options)
			defer stop()
			c.putAndWait("key", "in the pass")
			c.putAndWait("key", "in a round")
			// The minimum excludes a round that follows the periodic check of the destination.
			minLag := time.Hour
			for round := range 3 {
				c.source.replaceValues(c.keys, fmt.Sprint(round))
				startTime, expected := time.Now(), c.source.readValues()
				c.WaitUntil("the changes are copied", func() bool { return maps.Equal(expected, c.readValues()) })
				minLag = min(minLag, time.Since(startTime))
			}
			t.Logf("lag %v with %d partitions in the destination", minLag, destinationPartitionCount)
			require.LessOrEqual(t, minLag, followInterval+4*roundTrip+pollInterval)
		})
	}
}
