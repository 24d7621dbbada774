package node

import (
	"slices"
	"sync"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// maxRecentChanges bounds the routes that a page carries beside its own.
const maxRecentChanges = 8

// recentChanges lists the partitions that changed last in the directory. Pages carry their routes,
// so that a scanner learns of most moves before it asks a former owner. It is thread-safe.
type recentChanges struct {
	mu sync.Mutex
	// partitionIDs is oldest first.
	partitionIDs []uint64
}

func (c *recentChanges) add(descriptors []*pb.Descriptor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, descriptor := range descriptors[max(len(descriptors)-maxRecentChanges, 0):] {
		if !descriptor.IsSystem() {
			others := slices.DeleteFunc(c.partitionIDs, func(id uint64) bool { return id == descriptor.PartitionId })
			c.partitionIDs = append(slices.Delete(others, 0, max(len(others)+1-maxRecentChanges, 0)), descriptor.PartitionId)
		}
	}
}

// appendRoutes appends the result of getRoute for each partition for which it is not nil.
func (c *recentChanges) appendRoutes(routes []*pb.Route, getRoute func(partitionID uint64) *pb.Route) []*pb.Route {
	c.mu.Lock()
	partitionIDs := slices.Clone(c.partitionIDs)
	c.mu.Unlock()
	for _, id := range partitionIDs {
		if route := getRoute(id); route != nil {
			routes = append(routes, route)
		}
	}
	return routes
}
