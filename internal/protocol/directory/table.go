// Package directory holds a copy of the cluster's routes, nodes and settings.
//
// The copy is a hint: only a partition's own descriptor decides what it owns. Routes can arrive
// from any source in any order, because only Table.Replace replaces a route with an older one.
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
	// nodeIDs holds the keys of nodes, in order.
	nodeIDs       []uint64
	settings      map[string]string
	featureLevels *pb.FeatureLevels
	// leaseMembershipVersion is the first directory version whose holders need not be sent leaseMembership.
	leaseMembership        *pb.LeaseMembership
	leaseMembershipVersion uint64
}

type versionedNode struct {
	record  *pb.NodeRecord
	version uint64
}

// New returns an empty table at version 0.
func New() *Table {
	return &Table{routes: newRouteIndex(0), nodes: map[uint64]versionedNode{}, settings: map[string]string{}}
}

// Apply merges the whole directory, or the changes after a version that the table has reached.
// Nodes and settings are ignored if the table is newer than update. It reports whether a route
// or the version changed.
func (t *Table) Apply(update *pb.DirectoryUpdate) (changed bool) {
	routes := decodeRoutes(update.Routes)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.applyLocked(update, routes)
}

// Replace is Apply for a whole directory, whose routes and version replace even newer ones.
func (t *Table) Replace(update *pb.DirectoryUpdate) {
	routes := decodeRoutes(update.Routes)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.routes, t.version = newRouteIndex(0), 0
	t.applyLocked(update, routes)
}

func (t *Table) applyLocked(update *pb.DirectoryUpdate, routes []decodedRoute) (changed bool) {
	changed = t.mergeLocked(routes, max(update.Version, t.version+1))
	t.featureLevels = t.featureLevels.Merge(update.FeatureLevels)
	t.mergeLeaseMembershipsLocked(update.LeaseMemberships, max(update.Version, t.version+1))
	if update.Version < t.version {
		return changed
	}
	// A route that arrived earlier as a hint must also reach those who follow this table by version.
	for _, r := range routes {
		known := t.routes.newest[r.route.Partition.PartitionId]
		known.version = max(known.version, update.Version)
	}
	for _, record := range update.Nodes {
		if index, isKnown := slices.BinarySearch(t.nodeIDs, record.Id); !isKnown {
			t.nodeIDs = slices.Insert(t.nodeIDs, index, record.Id)
		}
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
	if len(t.routes.newest) == 0 {
		t.routes = newRouteIndex(len(routes))
	}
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
	index := t.routes.findInterval(p)
	return t.routes.intervals[index].entry.getRoute(), t.routes.getInterval(index)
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
	intervals := t.routes.intervals
	index := sort.Search(len(intervals), func(i int) bool { return intervals[i].start.CompareKey(hash, key) > 0 }) - 1
	return intervals[index].entry.getRoute()
}

// FindRoutes returns the routes that Locate gives for interval, once each and in position order.
// While one half of a split is unknown, the descriptor from before the split stands for it.
func (t *Table) FindRoutes(interval position.Interval) []*pb.Route {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.routes.listRoutes(interval)
}

// ListRecoveredRoutes returns the routes with a recovery epoch, the system partition's included.
// It visits no route in a cluster that has had no recovery.
func (t *Table) ListRecoveredRoutes() []*pb.Route {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if !t.routes.hasRecovery {
		return nil
	}
	routes := append(t.routes.listRoutes(position.All()), t.routes.newest[pb.SystemPartitionID].getRoute())
	return slices.DeleteFunc(routes, func(route *pb.Route) bool { return route.GetPartition().GetRecoveryEpoch() == 0 })
}

// IsSuperseded reports whether a later recovery has rebuilt the start of descriptor's interval. A split never changes its owner.
func (t *Table) IsSuperseded(descriptor *pb.Descriptor) bool {
	owner := t.Locate(descriptor.Interval().Start).GetPartition()
	return !descriptor.IsSystem() && owner.GetPartitionId() != descriptor.PartitionId && owner.GetEpoch() > descriptor.Epoch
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
	if knownVersion == 0 {
		records = slices.Grow(records, len(t.nodeIDs))
	}
	for _, nodeID := range t.nodeIDs {
		if node := t.nodes[nodeID]; knownVersion == 0 || node.version > knownVersion {
			records = append(records, node.record)
		}
	}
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

// SetClusterID replaces the cluster ID.
func (t *Table) SetClusterID(clusterID string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.clusterID = clusterID
}

// GetSetting returns the value of a cluster setting, or "" if it is not set.
func (t *Table) GetSetting(name string) string {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.settings[name]
}

// GetFeatureLevels returns the highest levels that Apply has received, or nil.
func (t *Table) GetFeatureLevels() *pb.FeatureLevels {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.featureLevels
}

// Export returns the whole directory.
func (t *Table) Export() *pb.DirectoryUpdate { return t.ExportSince(0) }

// ExportSince returns an update that brings a table at knownVersion up to this one. It always
// holds every setting, and the feature levels.
func (t *Table) ExportSince(knownVersion uint64) *pb.DirectoryUpdate {
	var routes []*pb.Route
	update := t.exportEntries(knownVersion, func(e *entry) { routes = append(routes, e.route) })
	update.Routes = routes
	return update
}

// EncodeSince is ExportSince for an update that is only sent: its routes are in its unknown fields,
// which encode as they are. The table keeps the encoding of each route, because hundreds of nodes ask
// for the same third of the directory after a zone fails or restarts.
func (t *Table) EncodeSince(knownVersion uint64) (update *pb.DirectoryUpdate, routeCount int) {
	type cacheMiss struct {
		entry      *entry
		route      *pb.Route
		fieldIndex int
	}
	var fields [][]byte
	var misses []cacheMiss
	update = t.exportEntries(knownVersion, func(e *entry) {
		if e.encodedRoute == nil {
			misses = append(misses, cacheMiss{e, e.route, len(fields)})
		}
		fields = append(fields, e.encodedRoute)
	})
	// Encoding a large directory takes too long to hold the mutex.
	single := &pb.DirectoryUpdate{Routes: make([]*pb.Route, 1)}
	for _, miss := range misses {
		single.Routes[0] = miss.route
		fields[miss.fieldIndex] = pb.Marshal(single)
	}
	update.ProtoReflect().SetUnknown(slices.Concat(fields...))
	if len(misses) > 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, miss := range misses {
			if miss.entry.route == miss.route {
				miss.entry.encodedRoute = fields[miss.fieldIndex]
			}
		}
	}
	return update, len(fields)
}

// exportEntries returns the result of ExportSince without its routes, and calls visit for each of those under the read lock.
func (t *Table) exportEntries(knownVersion uint64, visit func(*entry)) *pb.DirectoryUpdate {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for e := range t.routes.iterateEntries(position.All(), knownVersion) {
		visit(e)
	}
	if system := t.routes.newest[pb.SystemPartitionID]; system != nil && system.version > knownVersion {
		visit(system)
	}
	update := &pb.DirectoryUpdate{
		ClusterId:     t.clusterID,
		Version:       t.version,
		Nodes:         t.listNodesLocked(knownVersion),
		Settings:      maps.Clone(t.settings),
		FeatureLevels: t.featureLevels,
	}
	if t.leaseMembershipVersion > knownVersion {
		update.LeaseMemberships = []*pb.LeaseMembership{t.leaseMembership}
	}
	return update
}
