package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
)

// memoryStore is a system partition that accepts writes of one term.
type memoryStore struct {
	mu      sync.Mutex
	term    uint64
	records map[string]page.Record
	// uncommitted is in the log after a timeout, and so applies before the next write.
	uncommitted   []*pb.Mutation
	recoveryEpoch uint64
}

func (s *memoryStore) GetSystemRecoveryEpoch() uint64 { return s.recoveryEpoch }

func (s *memoryStore) ReadSystem(context.Context) ([]page.Record, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.records)), nil
}

func (s *memoryStore) WriteSystem(_ context.Context, term uint64, mutations []*pb.Mutation) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if term != s.term {
		return errors.New("not the leader")
	}
	for i, mutation := range mutations {
		mutation.Ordinal = uint32(i)
	}
	if err := (&pb.WriteRequest{Mutations: mutations}).Validate(); err != nil {
		return err
	}
	for _, mutation := range slices.Concat(s.uncommitted, mutations) {
		s.records[string(mutation.Key)] = page.Record{Key: mutation.Key, Value: mutation.Value}
		if mutation.Delete {
			delete(s.records, string(mutation.Key))
		}
	}
	s.uncommitted = nil
	return nil
}

func (s *memoryStore) startTerm() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.term++
	return s.term
}

func makeRecord(nodeID uint64) *pb.NodeRecord {
	return &pb.NodeRecord{Id: nodeID, Address: fmt.Sprintf("n%d:7400", nodeID), StoreId: nodeID}
}

func makeRoute(partitionID uint64, interval position.Interval) *pb.Route {
	return &pb.Route{Partition: pb.NewDescriptor(partitionID, interval, []uint64{1, 2, 3}), LeaderNodeId: 1, Term: 1}
}

// newStore holds three nodes and the system partition.
func newStore(t testing.TB) *memoryStore {
	store := &memoryStore{records: map[string]page.Record{}}
	first := &pb.DirectoryUpdate{Version: 1, Nodes: []*pb.NodeRecord{makeRecord(1), makeRecord(2), makeRecord(3)},
		Routes: []*pb.Route{makeRoute(pb.SystemPartitionID, position.All())}}
	require.NoError(t, writeDirectory(t.Context(), Config{Store: store}, first))
	return store
}

// startController starts a new term on a host that reaches no node, and returns the host's directory.
func startController(t *testing.T, store *memoryStore) (*Controller, *directory.Table) {
	table := directory.New()
	return startControllerOnHost(t, store, table), table
}

func startControllerOnHost(t *testing.T, store *memoryStore, table *directory.Table) *Controller {
	pool := wire.NewPool(&wire.Dialer{Network: simnet.New(1).StartHost("host")})
	c, err := Load(t.Context(), Config{
		Store: store, Term: store.startTerm(), Router: &rpc.Router{Table: table, Pool: pool},
		Publish: func(update *pb.DirectoryUpdate) { table.Apply(update) }, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	var running sync.WaitGroup
	running.Go(func() { _ = c.Run(t.Context()) })
	t.Cleanup(func() {
		running.Wait()
		pool.Close()
	})
	return c
}

func TestRegistrationIsIdempotentAcrossControllers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, successor := newStore(t), &pb.NodeRecord{Address: "n2:7400", StoreId: 77}
		for range 2 {
			c, table := startController(t, store)
			record, err := c.Register(t.Context(), successor)
			require.NoError(t, err)
			assert.Equal(t, uint64(4), record.Id)
			assert.Len(t, table.ListNodes(), 4)
			assert.True(t, table.GetNode(2).IsReplaced)
			assert.Equal(t, pb.Membership_MEMBERSHIP_DRAINING, table.GetNode(2).Membership)
		}
	})
}

func TestReportOfALostNodeIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := startController(t, newStore(t))
		_, err := c.RecordLoss(t.Context(), &pb.NodeRequest{NodeId: 2})
		require.NoError(t, err)
		_, err = c.HandleReport(t.Context(), &pb.NodeReport{Node: makeRecord(2)})
		assert.Equal(t, uint64(2), pb.ToError(err).LostNodeId)
	})
}

func TestDeposedControllerPublishesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		deposed, deposedTable := startController(t, store)
		_, currentTable := startController(t, store)
		_, err := deposed.SetSetting(t.Context(), &pb.SettingRequest{Name: "balancer", Value: "off"})
		assert.True(t, pb.HasCode(err, pb.Code_CODE_UNAVAILABLE), "error: %v", err)
		assert.Empty(t, deposedTable.GetSetting("balancer"))
		assert.Greater(t, currentTable.GetVersion(), deposedTable.GetVersion())
	})
}

func TestDeposedControllerReturnsNoSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		deposed, _ := startController(t, store)
		current, _ := startController(t, store)
		_, err := current.SetSetting(t.Context(), &pb.SettingRequest{Name: "balancer", Value: "off"})
		require.NoError(t, err)
		update, err := current.GetSettings(t.Context(), &pb.Empty{})
		require.NoError(t, err)
		assert.Equal(t, "off", update.Settings["balancer"])
		_, err = deposed.GetSettings(t.Context(), &pb.Empty{})
		assert.True(t, pb.HasCode(err, pb.Code_CODE_UNAVAILABLE), "error: %v", err)
	})
}

func TestLargeReportIsStoredInSeveralWritesAndNeverRegresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionCount = 50_000
		store, report := newStore(t), &pb.NodeReport{Node: makeRecord(1)}
		for index := range uint64(partitionCount) {
			route := makeRoute(index+2, position.Segment(index, partitionCount))
			route.Partition.Epoch = 2
			report.Partitions = append(report.Partitions, &pb.PartitionReport{Route: route})
		}
		report.Partitions = append(report.Partitions, &pb.PartitionReport{Route: makeRoute(2, position.All())}, &pb.PartitionReport{})
		c, _ := startController(t, store)
		_, err := c.HandleReport(t.Context(), report)
		require.NoError(t, err)
		synctest.Wait()

		_, table := startController(t, store)
		assert.Len(t, table.FindRoutes(position.All()), partitionCount)
		assert.Equal(t, uint64(2), table.GetRoute(2).Partition.Epoch)
	})
}

func TestSilentNodeIsDownUntilItReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, table := startController(t, newStore(t))
		report := func(record *pb.NodeRecord) {
			_, err := c.HandleReport(t.Context(), &pb.NodeReport{Node: record})
			require.NoError(t, err)
			time.Sleep(MinReportInterval)
		}
		for range 5 {
			assert.False(t, table.GetNode(2).IsDown)
			report(makeRecord(1))
		}
		assert.False(t, table.GetNode(1).IsDown)
		assert.True(t, table.GetNode(2).IsDown)
		report(&pb.NodeRecord{Id: 2, StoreId: 2, Address: "moved:7400"})
		assert.False(t, table.GetNode(2).IsDown)
		assert.Equal(t, "moved:7400", table.GetNode(2).Address)
	})
}

func TestReportsRestoreWhatARecoveryOfTheSystemPartitionLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, table := startController(t, newStore(t))
		laterVersion := table.GetVersion() + 1000
		_, err := c.HandleReport(t.Context(), &pb.NodeReport{Node: makeRecord(9), DirectoryVersion: laterVersion})
		require.NoError(t, err)
		record, err := c.Register(t.Context(), &pb.NodeRecord{Address: "new:7400", StoreId: 77})
		require.NoError(t, err)
		assert.Equal(t, uint64(10), record.Id)
		assert.NotNil(t, table.GetNode(9))
		assert.Greater(t, table.GetVersion(), laterVersion)
	})
}

func TestHostLacksOnlyTheRecordsOfLaterVersions(t *testing.T) {
	store := newStore(t)
	require.NoError(t, writeDirectory(t.Context(), Config{Store: store}, &pb.DirectoryUpdate{Version: 2, Nodes: []*pb.NodeRecord{makeRecord(4)}}))
	for knownVersion, expectedCount := range []int{5, 1, 0} {
		whole, missing, err := decodeDirectory(slices.Collect(maps.Values(store.records)), uint64(knownVersion))
		require.NoError(t, err)
		assert.Len(t, whole.Nodes, 4)
		assert.Equal(t, expectedCount, len(missing.Nodes)+len(missing.Routes), "known version %d", knownVersion)
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	_, _, err := decodeDirectory([]page.Record{{Key: []byte(formatKey), Value: []byte("2")}}, 0)
	assert.ErrorContains(t, err, "upgrade this node")
}

func FuzzDecodeDirectory(f *testing.F) {
	for _, record := range newStore(f).records {
		f.Add(record.Key, record.Value)
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if update, _, err := decodeDirectory([]page.Record{{Key: key, Value: value}}, 0); err == nil {
			_, err = EncodeDirectory(update)
			require.NoError(t, err)
		}
	})
}

// FuzzHandleReport checks that no report makes the controller panic, or store what its successor cannot load.
func FuzzHandleReport(f *testing.F) {
	partition := &pb.PartitionReport{Route: makeRoute(2, position.All()), Load: &pb.PartitionLoad{Size: 1}}
	partition.Route.Partition.Move = &pb.Move{AddedReplicaId: 3, RemovedReplicaId: 1}
	f.Add(pb.Marshal(&pb.NodeReport{Node: makeRecord(1), LeaseMembershipIndex: 1, Partitions: []*pb.PartitionReport{partition}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		report := &pb.NodeReport{}
		if proto.Unmarshal(encoded, report) != nil {
			return
		}
		synctest.Test(t, func(t *testing.T) {
			store := newStore(t)
			c, _ := startController(t, store)
			_, _ = c.HandleReport(t.Context(), report) // A malformed report may be refused.
			time.Sleep(maxPlanAge)
			startController(t, store)
		})
	})
}

func TestLoadPublishesAWriteThatTimedOutAndCommitsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStore(t)
		var err error
		store.uncommitted, err = EncodeDirectory(&pb.DirectoryUpdate{Version: 2, Nodes: []*pb.NodeRecord{makeRecord(4)}})
		require.NoError(t, err)
		_, table := startController(t, store)
		assert.NotNil(t, table.GetNode(4))
	})
}
