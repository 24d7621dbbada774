package membership

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// contactTable holds when each node last answered this one, or a node that has since answered this one.
// Nodes exchange ages, which are rounded up and counted from the start of the request, so a time never
// advances as it circulates. It is safe for concurrent use.
type contactTable struct {
	mutex sync.Mutex
	times map[uint64]time.Time
}

// recordResponse merges the sender of response, and its contacts. The request was sent after requestTime.
func (t *contactTable) recordResponse(response *pb.Gossip, requestTime time.Time) {
	t.recordContact(response.NodeId, requestTime)
	for nodeID, ageMilliseconds := range response.ContactAgesMs {
		t.recordContact(nodeID, requestTime.Add(-time.Duration(ageMilliseconds)*time.Millisecond))
	}
}

func (t *contactTable) recordContact(nodeID uint64, contactTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.times == nil {
		t.times = map[uint64]time.Time{}
	}
	t.times[nodeID] = chooseLater(t.times[nodeID], contactTime)
}

func (t *contactTable) copyTimes() map[uint64]time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.times)
}

func (t *contactTable) hasContactWithin(maxAge time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, contactTime := range t.times {
		if measureElapsed(contactTime, now) < maxAge {
			return true
		}
	}
	return false
}

func chooseLater(a, b time.Time) time.Time {
	if now := time.Now(); measureElapsed(b, now) < measureElapsed(a, now) {
		return b
	}
	return a
}

// exportAges returns Gossip.ContactAgesMs, and forgets the contacts that are older than leaseDuration.
func (t *contactTable) exportAges() map[uint64]uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, ages := time.Now(), map[uint64]uint32{}
	maps.DeleteFunc(t.times, func(_ uint64, contactTime time.Time) bool { return measureElapsed(contactTime, now) >= leaseDuration })
	for nodeID, contactTime := range t.times {
		ages[nodeID] = uint32(measureElapsed(contactTime, now).Milliseconds()) + 1
	}
	return ages
}

// findMajorityTime returns the latest time since which enough nodes of membership have answered
// selfID to renew its lease. It returns the zero time if there is none.
func findMajorityTime(membership *pb.LeaseMembership, selfID uint64, contactTimes map[uint64]time.Time) time.Time {
	now := time.Now()
	times := append(slices.Collect(maps.Values(contactTimes)), now)
	slices.SortFunc(times, func(a, b time.Time) int { return cmp.Compare(measureElapsed(a, now), measureElapsed(b, now)) })
	index := sort.Search(len(times), func(index int) bool {
		maxAge := measureElapsed(times[index], now)
		return membership.CanRenew(func(nodeID uint64) bool {
			return nodeID == selfID || measureElapsed(contactTimes[nodeID], now) <= maxAge
		})
	})
	if index == len(times) {
		return time.Time{}
	}
	return times[index]
}
