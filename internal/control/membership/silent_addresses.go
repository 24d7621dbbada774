package membership

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	silentAddressLifetime = 5 * time.Second
	maxSilentAddressCount = 4096
)

// silentAddressCache passes the results of probes from one `partition recover` to the next, since each
// command is a process of its own. The node itself does not use them. It is safe for concurrent use.
type silentAddressCache struct {
	mutex       sync.Mutex
	reportTimes map[string]time.Time
}

func (c *silentAddressCache) handleExchange(_ context.Context, request *pb.SilentAddresses) (*pb.SilentAddresses, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.reportTimes == nil {
		c.reportTimes = map[string]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(c.reportTimes, func(_ string, reportTime time.Time) bool {
		return measureElapsed(reportTime, now) >= silentAddressLifetime
	})
	for _, address := range request.Addresses {
		if len(c.reportTimes) < maxSilentAddressCount {
			c.reportTimes[address] = now
		}
	}
	return &pb.SilentAddresses{Addresses: slices.Sorted(maps.Keys(c.reportTimes))}, nil
}
