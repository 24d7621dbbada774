// Package directory holds a copy of the cluster's routes, nodes and settings.
//
// The copy is a hint: only a partition's own descriptor decides what it owns. Routes can arrive
// from any source in any order, because the table never replaces a route with an older one.
package directory

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// Table is safe for concurrent use. It shares the messages that it receives and returns, so
// nobody may modify them afterwards.
type Table struct {
	mu        sync.RWMutex
	clusterID string
	version   uint64
	routes    routeIndex
	nodes     map[uint64]versionedNode
	settings  map[string]string
}

type versionedNode struct {
	record  *pb.NodeRecord
	version uint64
}

// New returns an empty table at version 0.
func New() *Table {
	return &Table{routes: newRouteIndex(), nodes: map[uint64]versionedNode{}, settings: map[string]string{}}
}

// Apply merges the whole directory, or the changes after a version that the table has reached.
// Nodes and settings are ignored if the table is newer than update. It reports whether a route
// or the version changed.
func (t *Table) Apply(update *pb.DirectoryUpdate) (changed bool) {
	routes := decodeRoutes(update.Routes)
	t.mu.Lock()
	defer t.mu.Unlock()
	changed = t.mergeLocked(routes, max(update.Version, t.version+1))
	if update.Version < t.version {
		return changed
	}
	// A route that arrived earlier as a hint must also reach those who follow this table by version.
	for _, r := range routes {
		known := t.routes.newest[r.route.Partition.PartitionId]
		known.version = max(known.version, update.Version)
	}
	for _, record := range update.Nodes {
		t.nodes[record.Id] = versionedNode{record: record, version: update.Version}
	}
	maps.Copy(t.settings, update.Settings)
	changed = changed || update.Version > t.version
	t.clusterID, t.version = cmp.Or(t.clusterID, update.ClusterId), update.Version
	return changed
}

// MergeRoutes accepts the descriptors with newer epochs and the leader hints with newer terms.
// An older descriptor keeps the positions that nothing newer covers. Malformed routes are ignored.
func (t *Table) MergeRoutes(routes []*pb.Route) (changed bool) {
	if len(routes) == 0 {
		return false
	}
	decoded := decodeRoutes(routes)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.mergeLocked(decoded, t.version+1)
}

type decodedRoute struct {
	route    *pb.Route
	interval position.Interval
}

// decodeRoutes sorts by position, so that filling an empty table only appends to its index.
func decodeRoutes(routes []*pb.Route) []decodedRoute {
	decoded := make([]decodedRoute, 0, len(routes))
	for _, route := range routes {
		if interval := route.GetPartition().Interval(); !interval.IsEmpty() {
			decoded = append(decoded, decodedRoute{route: route, interval: interval})
		}
	}
	slices.SortFunc(decoded, func(a, b decodedRoute) int { return a.interval.Start.Compare(b.interval.Start) })
	return decoded
}

func (t *Table) mergeLocked(routes []decodedRoute, version uint64) (changed bool) {
	for _, r := range routes {
		changed = t.routes.merge(r.route, r.interval, version) || changed
	}
	return changed
}

// Locate returns the newest route of a data partition that contains p, or nil.
func (t *Table) Locate(p position.Position) *pb.Route {
	route, _ := t.LocateInterval(p)
	return route
}

// LocateInterval is Locate, and also returns the interval around p that has the same result.
func (t *Table) LocateInterval(p position.Position) (*pb.Route, position.Interval) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	index := t.routes.findSegment(p)
	return t.routes.segments[index].entry.getRoute(), t.routes.getInterval(index)
}

// LocateKey is Locate(position.New(hash, key)) without an allocation.
func (t *Table) LocateKey(hash uint64, key []byte) *pb.Route {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.locateKeyLocked(hash, key)
}

// LocateKeys returns LocateKey(getKey(i)) for each i below count, all from one state of the table.
func (t *Table) LocateKeys(count int, getKey func(i int) (hash uint64, key []byte)) []*pb.Route {
	routes := make([]*pb.Route, count)
	t.mu.RLock()
	defer t.mu.RUnlock()
	for i := range routes {
		routes[i] = t.locateKeyLocked(getKey(i))
	}
	return routes
}

func (t *Table) locateKeyLocked(hash uint64, key []byte) *pb.Route {
	segments := t.routes.segments
	index := sort.Search(len(segments), func(i int) bool { return segments[i].start.CompareKey(hash, key) > 0 }) - 1
	return segments[index].entry.getRoute()
}

// FindRoutes returns the routes that Locate gives for interval, once each and in position order.
// While one half of a split is unknown, the descriptor from before the split stands for it.
func (t *Table) FindRoutes(interval position.Interval) []*pb.Route {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.routes.listRoutes(interval, 0)
}

// GetRoute returns the newest route of a data partition or of the system partition, or nil.
func (t *Table) GetRoute(partitionID uint64) *pb.Route {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.routes.newest[partitionID].getRoute()
}

func (e *entry) getRoute() *pb.Route {
	if e == nil {
		return nil
	}
	return e.route
}

// GetNode returns the record of a node, or nil.
func (t *Table) GetNode(nodeID uint64) *pb.NodeRecord {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.nodes[nodeID].record
}

// CountNodes returns the number of known nodes.
func (t *Table) CountNodes() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.nodes)
}

// ListNodes returns every node, removed ones included, ordered by ID.
func (t *Table) ListNodes() []*pb.NodeRecord {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.listNodesLocked(0)
}

func (t *Table) listNodesLocked(knownVersion uint64) []*pb.NodeRecord {
	var records []*pb.NodeRecord
	for _, node := range t.nodes {
		if knownVersion == 0 || node.version > knownVersion {
			records = append(records, node.record)
		}
	}
	slices.SortFunc(records, func(a, b *pb.NodeRecord) int { return cmp.Compare(a.Id, b.Id) })
	return records
}

// GetVersion returns the highest version that Apply has received.
func (t *Table) GetVersion() uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.version
}

// BuildRequest returns a client's request for what the table lacks.
func (t *Table) BuildRequest() *pb.DirectoryRequest {
	t.mu.RLock()
	defer t.mu.RUnlock()
	request := &pb.DirectoryRequest{KnownVersion: t.version}
	for nodeID, node := range t.nodes {
		if node.record.IsAddressHint {
			request.HintedNodeIds = append(request.HintedNodeIds, nodeID)
		}
	}
	return request
}

// GetClusterID returns the first non-empty cluster ID that Apply has received.
func (t *Table) GetClusterID() string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.clusterID
}

// GetSetting returns the value of a cluster setting, or "" if it is not set.
func (t *Table) GetSetting(name string) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.settings[name]
}

// Export returns the whole directory.
func (t *Table) Export() *pb.DirectoryUpdate { return t.ExportSince(0) }

// ExportSince returns an update that brings a table at knownVersion up to this one. It always
// holds every setting.
func (t *Table) ExportSince(knownVersion uint64) *pb.DirectoryUpdate {
	t.mu.RLock()
	defer t.mu.RUnlock()
	update := &pb.DirectoryUpdate{
		ClusterId: t.clusterID,
		Version:   t.version,
		Nodes:     t.listNodesLocked(knownVersion),
		Routes:    t.routes.listRoutes(position.All(), knownVersion),
		Settings:  maps.Clone(t.settings),
	}
	if system := t.routes.newest[pb.SystemPartitionID]; system != nil && system.version > knownVersion {
		update.Routes = append(update.Routes, system.route)
	}
	return update
}
