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
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.times == nil {
		t.times = map[uint64]time.Time{}
	}
	now := time.Now()
	recordContact := func(nodeID uint64, contactTime time.Time) {
		if measureElapsed(contactTime, now) < measureElapsed(t.times[nodeID], now) {
			t.times[nodeID] = contactTime
		}
	}
	recordContact(response.NodeId, requestTime)
	for nodeID, ageMilliseconds := range response.ContactAgesMs {
		recordContact(nodeID, requestTime.Add(-time.Duration(ageMilliseconds)*time.Millisecond))
	}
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

// findMajorityTime returns the latest time since which enough of nodes have answered that a node
// in ownZone is not in a minority. It returns the zero time if there is none.
func (t *contactTable) findMajorityTime(nodes []*pb.NodeRecord, ownZone string) time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b *pb.NodeRecord) int {
		return cmp.Compare(measureElapsed(t.times[a.Id], now), measureElapsed(t.times[b.Id], now))
	})
	requiredCount := sort.Search(len(nodes), func(count int) bool { return !isMinority(len(nodes)+1, ownZone, nodes[count:]) })
	if requiredCount == 0 {
		return now
	}
	return t.times[nodes[requiredCount-1].Id]
}

// isMinority reports whether more than half of nodeCount nodes are silent, unless they are one zone other than ownZone.
func isMinority(nodeCount int, ownZone string, silent []*pb.NodeRecord) bool {
	return 2*len(silent) > nodeCount &&
		slices.ContainsFunc(silent, func(node *pb.NodeRecord) bool {
			return node.Zone == "" || node.Zone == ownZone || node.Zone != silent[0].Zone
		})
}
