package kvclient_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

const (
	mockClusterID   = "mock-cluster"
	mockPageRecords = 100
	mockTunnelLimit = 16
	mockLatency     = time.Millisecond
)

// mockCluster is a set of wire servers over one in-memory store.
// It follows the protocol's rules for ownership, leadership and deduplication.
type mockCluster struct {
	network    *simnet.Network
	clientHost *simnet.Host
	hosts      map[uint64]*simnet.Host
	servers    map[uint64]*wire.Server
	proxies    map[uint64]*wire.Proxy
	// routes is the truth, which wrong-owner replies carry. The directory changes only in addNode and publishRoutes.
	routes    *directory.Table
	published *pb.DirectoryUpdate

	// The hooks are set before the client's first call. An error of intercept replaces the reply.
	intercept     func(ctx context.Context, nodeID uint64, request proto.Message) error
	afterWrite    func(request *pb.WriteRequest) error
	editWatermark func(*pb.Watermark) *pb.Watermark
	verifyHead    func(owner *pb.Descriptor, branchID uint64) pb.HeadVerdict
	listCached    func(ctx context.Context, nodeID uint64) *pb.PageHeader
	sendPage      func(conn *wire.Conn, request *pb.PageRequest, header *pb.PageHeader, body []byte) error

	mu            sync.Mutex
	records       map[position.Position]page.Record
	sorted        []position.Position
	lastVersion   uint64
	appliedCounts map[string]int
	// responses holds a deduplication table for each partition ID.
	responses     map[uint64]map[uint64]*pb.WriteResponse
	requestCounts map[uint64]int
	// recoveryTimes holds the time of the last recovery of each interval.
	recoveryTimes sync.Map
	// bootTimes holds, by node ID, the time of the last reboot.
	bootTimes sync.Map
}

func getAddress(nodeID uint64) string { return fmt.Sprintf("db%d:7400", nodeID) }

// startMockCluster gives partition i+2 the leader i%nodeCount+1, and the next two nodes.
func startMockCluster(nodeCount, partitionCount uint64) *mockCluster {
	m := &mockCluster{
		network: simnet.New(1), hosts: map[uint64]*simnet.Host{}, servers: map[uint64]*wire.Server{}, routes: directory.New(),
		proxies:   map[uint64]*wire.Proxy{},
		published: &pb.DirectoryUpdate{ClusterId: mockClusterID, Version: 1},
		records:   map[position.Position]page.Record{}, appliedCounts: map[string]int{},
		responses: map[uint64]map[uint64]*pb.WriteResponse{}, requestCounts: map[uint64]int{},
		intercept:     func(context.Context, uint64, proto.Message) error { return nil },
		afterWrite:    func(*pb.WriteRequest) error { return nil },
		editWatermark: func(w *pb.Watermark) *pb.Watermark { return w },
		verifyHead:    func(*pb.Descriptor, uint64) pb.HeadVerdict { return pb.HeadVerdict_HEAD_VERDICT_CONTAINED },
		listCached:    func(context.Context, uint64) *pb.PageHeader { return &pb.PageHeader{} },
		sendPage:      writePage,
	}
	for i := range partitionCount {
		nodeIDs := []uint64{i%nodeCount + 1, (i+1)%nodeCount + 1, (i+2)%nodeCount + 1}
		route := &pb.Route{Partition: pb.NewDescriptor(i+2, position.Segment(i, partitionCount), nodeIDs), LeaderNodeId: nodeIDs[0], Term: 1}
		m.published.Routes = append(m.published.Routes, route)
		m.responses[i+2] = map[uint64]*pb.WriteResponse{}
	}
	for nodeID := uint64(1); nodeID <= nodeCount; nodeID++ {
		m.addNode(nodeID)
	}
	m.routes.Apply(m.published)
	m.clientHost = m.network.StartHost("client")
	return m
}

// addNode starts a node, and adds it to the directory.
func (m *mockCluster) addNode(nodeID uint64) {
	m.startNode(mockClusterID, nodeID)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.published.Nodes = append(m.published.Nodes, &pb.NodeRecord{Id: nodeID, Address: getAddress(nodeID)})
}

func (m *mockCluster) publishRoutes() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.published.Routes = m.routes.Export().Routes
}

func (m *mockCluster) cloneDirectory() *pb.DirectoryUpdate {
	m.mu.Lock()
	defer m.mu.Unlock()
	return proto.CloneOf(m.published)
}

func (m *mockCluster) startNode(clusterID string, nodeID uint64) {
	server := wire.NewServer(wire.ServerConfig{Identity: func() *pb.Identity { return &pb.Identity{ClusterId: clusterID, NodeId: nodeID} }})
	wire.MethodDirectory.Handle(server, func(ctx context.Context, request *pb.DirectoryRequest) (*pb.DirectoryUpdate, error) {
		return m.cloneDirectory(), m.intercept(ctx, nodeID, request)
	})
	wire.MethodWrite.Handle(server, func(ctx context.Context, request *pb.WriteRequest) (*pb.WriteResponse, error) {
		if err := m.receiveRequest(ctx, nodeID, request); err != nil {
			return nil, err
		}
		response, err := m.applyWrite(nodeID, request)
		if err != nil {
			return nil, err
		}
		return response, m.afterWrite(request)
	})
	wire.MethodGet.Handle(server, func(ctx context.Context, request *pb.GetRequest) (*pb.GetResponse, error) {
		if len(request.Keys)+len(request.WatermarkPosition) == 0 {
			return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "get request has 0 keys")
		}
		if err := m.receiveRequest(ctx, nodeID, request); err != nil {
			return nil, err
		}
		return m.readKeys(nodeID, request)
	})
	m.bootTimes.LoadOrStore(nodeID, time.Now().Add(-time.Hour))
	wire.MethodGetUptime.Handle(server, func(ctx context.Context, request *pb.Empty) (*pb.Uptime, error) {
		return m.getUptime(nodeID), m.intercept(ctx, nodeID, request)
	})
	server.HandleChannel(pb.Channel_CHANNEL_PAGE, wire.RoleRead, func(ctx context.Context, conn *wire.Conn) {
		for request := (&pb.PageRequest{}); conn.ReadMessage(request) == nil; request = (&pb.PageRequest{}) {
			if m.servePage(ctx, nodeID, conn, request) != nil {
				return
			}
		}
	})
	m.hosts[nodeID], m.servers[nodeID] = m.network.StartHost(fmt.Sprint("db", nodeID)), server
	m.proxies[nodeID] = &wire.Proxy{Network: m.hosts[nodeID], MaxTunnelCount: mockTunnelLimit, FindAddress: func(targetID uint64) (string, bool) {
		return getAddress(targetID), m.routes.GetNode(targetID) != nil
	}}
	m.proxies[nodeID].Register(server)
	listener, err := m.hosts[nodeID].Listen(getAddress(nodeID))
	if err != nil {
		panic(err)
	}
	go func() { _ = server.Serve(listener) }()
}

func (m *mockCluster) close() {
	for _, server := range m.servers {
		server.Close()
	}
}

// runWithMockCluster runs test on virtual time.
func runWithMockCluster(t *testing.T, nodeCount, partitionCount uint64, test func(*testing.T, *mockCluster)) {
	synctest.Test(t, func(t *testing.T) {
		m := startMockCluster(nodeCount, partitionCount)
		t.Cleanup(m.close)
		test(t, m)
	})
}

func (m *mockCluster) getConfig() kvclient.Config {
	return kvclient.Config{Endpoints: []string{getAddress(1), getAddress(2)}, Network: m.clientHost}
}

// newClient returns a client that has read the directory.
func (m *mockCluster) newClient(t *testing.T) *kvclient.Client {
	c, err := kvclient.New(m.getConfig())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	_, err = c.GetClusterID(t.Context())
	require.NoError(t, err)
	return c
}

func (m *mockCluster) receiveRequest(ctx context.Context, nodeID uint64, request proto.Message) error {
	m.mu.Lock()
	m.requestCounts[nodeID]++
	m.mu.Unlock()
	if err := sleep(ctx, mockLatency); err != nil {
		return err
	}
	return m.intercept(ctx, nodeID, request)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (m *mockCluster) getRequestCounts() map[uint64]int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.requestCounts)
}

func (m *mockCluster) checkOwner(nodeID, partitionID uint64, p position.Position) error {
	if route := m.routes.Locate(p); route.Partition.PartitionId != partitionID || route.Partition.FindMemberOnNode(nodeID) == nil {
		return &pb.Error{Code: pb.Code_CODE_NOT_OWNER, Message: "not the owner", Routes: []*pb.Route{route, m.routes.GetRoute(partitionID)}}
	}
	return nil
}

func (m *mockCluster) applyWrite(nodeID uint64, request *pb.WriteRequest) (*pb.WriteResponse, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	mutations, err := m.listMutations(nodeID, request)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, mutation := range mutations {
		if err := m.checkOwner(nodeID, request.PartitionId, position.OfKey(mutation.Key)); err != nil {
			return nil, err
		}
	}
	if route := m.routes.GetRoute(request.PartitionId); route.LeaderNodeId != nodeID {
		return nil, &pb.Error{Code: pb.Code_CODE_NOT_LEADER, Message: "not the leader", Routes: []*pb.Route{route}}
	}
	requestID := request.ClientId + request.Sequence
	watermark := m.getWatermarkLocked(m.routes.GetRoute(request.PartitionId).Partition)
	if response := m.responses[request.PartitionId][requestID]; response != nil {
		return &pb.WriteResponse{BaseVersion: response.BaseVersion, FailedOrdinals: response.FailedOrdinals, Watermark: watermark}, nil
	}
	response := &pb.WriteResponse{BaseVersion: m.lastVersion + 1, Watermark: watermark}
	m.lastVersion += limits.MaxBatchMutations
	m.responses[request.PartitionId][requestID], m.sorted = response, nil
	for _, mutation := range mutations {
		p := position.OfKey(mutation.Key)
		if mutation.Condition != pb.Condition_CONDITION_NONE && m.records[p].Version != mutation.ExpectedVersion {
			response.FailedOrdinals = append(response.FailedOrdinals, mutation.Ordinal)
			continue
		}
		m.appliedCounts[string(mutation.Key)]++
		m.records[p] = page.Record{Key: mutation.Key, Value: mutation.Value, Version: response.BaseVersion + uint64(mutation.Ordinal)}
		if mutation.Delete {
			delete(m.records, p)
		}
	}
	return response, nil
}

// listMutations returns the mutations of request, or those that its run stands for.
func (m *mockCluster) listMutations(nodeID uint64, request *pb.WriteRequest) (mutations []*pb.Mutation, err error) {
	run := request.Run
	if run == nil {
		return request.Mutations, nil
	}
	if err := m.checkOwner(nodeID, request.PartitionId, run.Interval().Start); err != nil {
		return nil, err
	}
	if m.routes.Locate(run.Interval().Start).Partition.Interval().End.Less(run.Interval().End) {
		return nil, &pb.Error{Code: pb.Code_CODE_NOT_OWNER, Message: "not the owner", Routes: m.routes.FindRoutes(run.Interval())}
	}
	var decoder block.Decoder
	if err := decoder.CheckRun(run.Blocks, run.Interval(), int(run.RecordCount)); err != nil {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "%v", err)
	}
	err = decoder.VisitRecords(run.Blocks, func(row *page.Row) error {
		mutation := &pb.Mutation{Key: bytes.Clone(row.Key), Value: bytes.Clone(row.Value), Ordinal: uint32(len(mutations))}
		if run.IfAbsent {
			mutation.Condition = pb.Condition_CONDITION_ABSENT
		}
		mutations = append(mutations, mutation)
		return nil
	})
	return mutations, err
}

func (m *mockCluster) getAppliedCount(key []byte) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.appliedCounts[string(key)]
}

// readKeys answers at most three keys, as a server does whose response is full.
func (m *mockCluster) readKeys(nodeID uint64, request *pb.GetRequest) (*pb.GetResponse, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p, err := position.Decode(request.WatermarkPosition); err == nil {
		owner := m.routes.Locate(p).Partition
		response := &pb.GetResponse{Watermark: m.getWatermarkLocked(owner)}
		response.Watermark.Uptime = m.getUptime(nodeID).Duration
		switch {
		case request.HeadVersion == 0:
		case request.HeadBranchId != 0:
			response.HeadVerdict = m.verifyHead(owner, request.HeadBranchId)
		case request.HeadVersion > response.Watermark.NextVersion:
			response.HeadVerdict = pb.HeadVerdict_HEAD_VERDICT_LOST
		default:
			response.HeadVerdict = pb.HeadVerdict_HEAD_VERDICT_CONTAINED
		}
		return response, m.checkOwner(nodeID, owner.PartitionId, p)
	}
	response := &pb.GetResponse{}
	for _, key := range request.Keys[:min(len(request.Keys), 3)] {
		if err := m.checkOwner(nodeID, request.PartitionId, position.OfKey(key)); err != nil {
			return nil, err
		}
		record := m.records[position.OfKey(key)]
		response.Results = append(response.Results, &pb.GetResult{Version: record.Version, Value: record.Value})
	}
	response.Watermark = m.getWatermarkLocked(m.routes.GetRoute(request.PartitionId).Partition)
	return response, nil
}

func (m *mockCluster) servePage(ctx context.Context, nodeID uint64, conn *wire.Conn, request *pb.PageRequest) error {
	if request.ListsCachedIntervals {
		return conn.WriteMessage(m.listCached(ctx, nodeID))
	}
	interval, err := pb.DecodeInterval(request.From, request.End)
	if err == nil {
		err = m.receiveRequest(ctx, nodeID, request)
	}
	owner := m.routes.Locate(interval.Start).Partition
	if err == nil {
		err = m.checkOwner(nodeID, owner.PartitionId, interval.Start)
	}
	if err != nil {
		return conn.WriteMessage(&pb.PageHeader{Error: pb.ToError(err)})
	}
	m.mu.Lock()
	current := m.getWatermarkLocked(owner)
	current.Uptime = m.getUptime(nodeID).Duration
	m.mu.Unlock()
	body, next := m.buildPage(interval.Intersect(owner.Interval()), request)
	return m.sendPage(conn, request, &pb.PageHeader{ClusterId: mockClusterID, Watermark: current, From: request.From,
		Next: next.Encode(), BodySize: uint32(len(body))}, body)
}

func (m *mockCluster) buildPage(interval position.Interval, request *pb.PageRequest) ([]byte, position.Position) {
	body, next := m.buildBody(interval, request)
	defer body.Release()
	encoded, _ := body.Encode()
	return encoded, next
}

// buildBody counts filtered keys as work, and so gives empty pages that advance.
func (m *mockCluster) buildBody(interval position.Interval, request *pb.PageRequest) (*page.Body, position.Position) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.sorted == nil {
		m.sorted = slices.SortedFunc(maps.Keys(m.records), position.Position.Compare)
	}
	first, _ := slices.BinarySearchFunc(m.sorted, interval.Start, position.Position.Compare)
	limit, _ := slices.BinarySearchFunc(m.sorted, interval.End, position.Position.Compare)
	maxRecords, next := mockPageRecords, interval.End
	if request.MaxRecords > 0 {
		maxRecords = min(maxRecords, int(request.MaxRecords))
	}
	if limit > first+maxRecords {
		limit = first + maxRecords
		next = position.FindSeparator(m.sorted[limit-1], m.sorted[limit])
	}
	body := page.NewBody(0)
	for _, p := range m.sorted[first:limit] {
		if record := m.records[p]; bytes.HasPrefix(record.Key, request.Prefix) {
			body.AppendRow(p.Hash(), record.Key, record.Value, record.Version)
		}
	}
	body.Seal()
	return body, next
}

// writePage computes the checksum last, so that it does not expose a header that a test has changed.
func writePage(conn *wire.Conn, request *pb.PageRequest, header *pb.PageHeader, body []byte) error {
	header.Checksum = header.ComputeChecksum(request, page.GetBodyChecksum(body))
	if err := conn.WriteMessage(header); err != nil {
		return err
	}
	_, err := conn.Write(body)
	return err
}

// loadKeys stores count keys, each with itself as the value, and returns them in position order.
func (m *mockCluster) loadKeys(prefix string, count int) []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	keys := make([]string, count)
	for i := range keys {
		key := fmt.Appendf(nil, "%s%d", prefix, i)
		keys[i], m.records[position.OfKey(key)], m.sorted = string(key), page.Record{Key: key, Value: key, Version: 1}, nil
	}
	slices.SortFunc(keys, func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
	return keys
}

// newRoute returns a route with nodeIDs, led by the first, that is newer than parent.
func newRoute(parent *pb.Route, partitionID uint64, interval position.Interval, nodeIDs ...uint64) *pb.Route {
	descriptor := pb.NewDescriptor(partitionID, interval, nodeIDs)
	descriptor.Epoch, descriptor.RecoveryEpoch = parent.Partition.Epoch+1, parent.Partition.RecoveryEpoch
	return &pb.Route{Partition: descriptor, LeaderNodeId: nodeIDs[0], Term: parent.Term + 1}
}

// movePartition gives the partition that contains p to nodeIDs, led by the first.
func (m *mockCluster) movePartition(p position.Position, nodeIDs ...uint64) {
	route := m.routes.Locate(p)
	m.routes.MergeRoutes([]*pb.Route{newRoute(route, route.Partition.PartitionId, route.Partition.Interval(), nodeIDs...)})
}

// splitPartition splits at p, and gives the right half to nodeIDs, led by the first.
func (m *mockCluster) splitPartition(p position.Position, nodeIDs ...uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	parent := m.routes.Locate(p)
	left, rightID := proto.CloneOf(parent), uint64(len(m.responses)+2)
	left.Partition.End = p.Encode()
	left.Partition.Epoch++
	m.responses[rightID] = maps.Clone(m.responses[parent.Partition.PartitionId])
	m.routes.MergeRoutes([]*pb.Route{left, newRoute(parent, rightID, position.Interval{Start: p, End: parent.Partition.Interval().End}, nodeIDs...)})
}

// electLeader changes the leader of the partition that contains p, and not its descriptor.
func (m *mockCluster) electLeader(p position.Position, nodeID uint64) {
	route := m.routes.Locate(p)
	m.routes.MergeRoutes([]*pb.Route{{Partition: route.Partition, LeaderNodeId: nodeID, Term: route.Term + 1}})
}

// recoverPartition gives the partition that contains p a new recovery epoch.
func (m *mockCluster) recoverPartition(p position.Position) {
	route := proto.CloneOf(m.routes.Locate(p))
	route.Partition.Epoch++
	route.Partition.RecoveryEpoch = route.Partition.Epoch
	m.recoveryTimes.Store(route.Partition.Interval(), time.Now())
	m.routes.MergeRoutes([]*pb.Route{route})
}

// rebootNodes ends the uptime of nodeIDs, or of every node if there are none.
func (m *mockCluster) rebootNodes(nodeIDs ...uint64) {
	for nodeID := range m.bootTimes.Range {
		if len(nodeIDs) == 0 || slices.Contains(nodeIDs, nodeID.(uint64)) {
			m.bootTimes.Store(nodeID, time.Now())
		}
	}
}

func (m *mockCluster) getUptime(nodeID uint64) *pb.Uptime {
	stored, _ := m.bootTimes.Load(nodeID)
	bootTime := stored.(time.Time)
	return &pb.Uptime{Id: uint64(bootTime.UnixNano()), Duration: max(time.Since(bootTime).Nanoseconds(), 1)}
}

// setLastVersion sets the version counter, which all partitions share.
func (m *mockCluster) setLastVersion(version uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lastVersion = version
}

func (m *mockCluster) getWatermarkLocked(owner *pb.Descriptor) *pb.Watermark {
	w := &pb.Watermark{Start: owner.Start, End: owner.End, RecoveryEpoch: owner.RecoveryEpoch, NextVersion: m.lastVersion + 1}
	if w.RecoveryEpoch != 0 {
		w.MinRecoveryAge = 1 // After a split, the replica is new.
		if recoveryTime, isKnown := m.recoveryTimes.Load(owner.Interval()); isKnown {
			w.MinRecoveryAge += time.Since(recoveryTime.(time.Time)).Nanoseconds()
		}
	}
	return m.editWatermark(w)
}
