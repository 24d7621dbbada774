package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/internal/storage"
)

const (
	// While the table is in use, the time between refreshes doubles within these bounds, and up to 1/refreshesPerLifetime of its lifetime.
	minTableRefreshInterval, maxTableRefreshInterval = time.Second, time.Minute
	refreshesPerLifetime                             = 8
	// tableRefreshTimeout covers a training on a busy node.
	tableRefreshTimeout = 3 * time.Second
	maxSampledReplicas  = 8
	// maxDecodingTables lets clients use a replaced table until they learn of the next one.
	maxDecodingTables = 3
)

// sharedTableCache is the node's copy of the symbol table with which clients encode values. The leader of the system partition
// selects that table from its own replicas, and the other nodes ask for it while they use it. No result depends on their
// agreement, since each partition logs its table. Its methods are thread-safe, except for those of run.
type sharedTableCache struct {
	service *service
	router  *rpc.Router
	metrics encodingMetrics
	// latest is nil until the first table arrives.
	latest atomic.Pointer[statemachine.SharedTable]
	// decodingTables has a table for each recent ID, with all its known symbols, newest first.
	decodingTables atomic.Pointer[[]*symbols.Table]
	// isInUse and isUrgent ask for a refresh: after the current interval, and after the least one.
	isInUse, isUrgent atomic.Bool
	// lifetime holds a time.Duration, which would take each write several µs to derive from the settings.
	lifetime atomic.Int64
	waiters  chan chan<- struct{}

	// proposalTime is when a leader of this node last proposed a table. The loop owns it.
	proposalTime time.Time

	// The goroutine of run owns the remaining fields.
	selector        *storage.SharedTableSelector
	refreshTime     time.Time
	refreshInterval time.Duration
	hasFailed       bool
}

func (c *sharedTableCache) start(service *service, router *rpc.Router, server *wire.Server) {
	c.service, c.router, c.waiters = service, router, make(chan chan<- struct{})
	c.selector, c.metrics = service.config.Engine.NewSharedTableSelector(), newEncodingMetrics(service.config.Metrics)
	c.decodingTables.Store(new([]*symbols.Table))
	c.updateLifetime()
	service.config.Engine.SetSharedTableSource(c)
	service.executor.spawn(c.run)
	wire.MethodGetSharedTable.Handle(server, c.describeTable)
	wire.MethodRefreshSharedTable.Handle(server, c.serveRefresh)
}

// GetTable implements storage.SharedTableSource. A file stores only the symbols that it uses, so the table may have expired.
func (c *sharedTableCache) GetTable() *symbols.Table {
	c.markInUse()
	return c.latest.Load().GetTable()
}

func (c *sharedTableCache) markInUse() {
	if !c.isInUse.Load() {
		c.isInUse.Store(true)
	}
}

// WaitForTable implements storage.SharedTableSource.
func (c *sharedTableCache) WaitForTable(ctx context.Context) *symbols.Table {
	if c.GetTable() == nil {
		c.isUrgent.Store(true)
		c.waitForRefresh(ctx)
	}
	return c.GetTable()
}

// getCurrent returns the table that may be logged and sent at now, in Unix milliseconds, or nil.
func (c *sharedTableCache) getCurrent(now int64) *statemachine.SharedTable {
	c.markInUse()
	if table := c.latest.Load(); table != nil && !c.hasExpired(table, now) {
		return table
	}
	return nil
}

// hasExpired is also true after the clock has gone back by a lifetime.
func (c *sharedTableCache) hasExpired(table *statemachine.SharedTable, now int64) bool {
	return max(now-table.SampleTime, table.SampleTime-now) >= c.getLifetime().Milliseconds()
}

func (c *sharedTableCache) getLifetime() time.Duration { return time.Duration(c.lifetime.Load()) }

func (c *sharedTableCache) updateLifetime() time.Duration {
	c.lifetime.Store(int64(c.service.config.Engine.GetSharedTableLifetime()))
	return c.getLifetime()
}

func (c *sharedTableCache) getTime() int64 { return c.service.config.Hooks.Now().UnixMilli() }

// findDecodingTable returns the table with id, or nil.
func (c *sharedTableCache) findDecodingTable(id uint64) *symbols.Table {
	for _, table := range *c.decodingTables.Load() {
		if uint64(table.ID()) == id {
			return table
		}
	}
	return nil
}

func (c *sharedTableCache) describeTable(_ context.Context, request *pb.SharedTableRequest) (*pb.SharedTableResponse, error) {
	response, now := &pb.SharedTableResponse{}, c.getTime()
	if table := c.getCurrent(now); table != nil {
		response.AgeMs, response.IsKnown = now-table.SampleTime, table.Digest == request.KnownDigest
		if !response.IsKnown {
			response.Symbols = table.Encoded
		}
	}
	return response, nil
}

func (c *sharedTableCache) serveRefresh(ctx context.Context, request *pb.SharedTableRequest) (*pb.SharedTableResponse, error) {
	if !c.isSelecting() {
		return nil, pb.Errorf(pb.Code_CODE_NOT_LEADER, "node %d does not lead the system partition", c.service.config.NodeID)
	}
	if request.IsUrgent && c.getCurrent(c.getTime()) == nil {
		c.isUrgent.Store(true)
		c.waitForRefresh(ctx)
	}
	return c.describeTable(ctx, request)
}

func (c *sharedTableCache) isSelecting() bool { return c.service.routes.systemTerm.Load() != 0 }

// waitForRefresh returns once a refresh that is due has ended, or after tableRefreshTimeout.
func (c *sharedTableCache) waitForRefresh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, tableRefreshTimeout)
	defer cancel()
	done := wakeup.NewSignal()
	select {
	case c.waiters <- done:
		_ = done.Wait(ctx, tableRefreshTimeout)
	case <-ctx.Done():
	case <-c.service.executor.ctx.Done():
	}
}

func (c *sharedTableCache) run() {
	ctx := c.service.executor.ctx
	ticker := time.NewTicker(minTableRefreshInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			c.refreshIfDue(ctx)
		case done := <-c.waiters:
			c.refreshIfDue(ctx)
			close(done)
		case <-ctx.Done():
			return
		}
	}
}

func (c *sharedTableCache) refreshIfDue(ctx context.Context) {
	lifetime, elapsed := c.updateLifetime(), time.Since(c.refreshTime)
	// A rewrite must not wait for a silent node each time.
	isUrgent := c.isUrgent.Load() && !c.hasFailed && elapsed >= minTableRefreshInterval
	isDue := isUrgent || (c.isInUse.Load() && elapsed >= min(c.refreshInterval, lifetime/refreshesPerLifetime))
	if !isDue || lifetime == 0 || c.service.config.Cluster.GetFeatureLevel() < feature.Level2 {
		return
	}
	c.isInUse.Store(false)
	request := &pb.SharedTableRequest{IsUrgent: c.isUrgent.Swap(false)}
	var err error
	if c.isSelecting() {
		err = c.selectTable(ctx, lifetime)
	} else {
		err = c.fetchTable(ctx, request)
	}
	if err != nil {
		c.service.config.Logger.Debug("refreshing the shared symbol table failed", "error", err)
	}
	c.refreshTime, c.hasFailed = time.Now(), errors.Is(err, context.DeadlineExceeded)
	c.refreshInterval = min(2*c.refreshInterval+minTableRefreshInterval, maxTableRefreshInterval)
}

func (c *sharedTableCache) fetchTable(ctx context.Context, request *pb.SharedTableRequest) error {
	ctx, cancel := context.WithTimeout(ctx, tableRefreshTimeout)
	defer cancel()
	known, startTime := c.latest.Load(), c.getTime()
	if known != nil {
		request.KnownDigest = known.Digest
	}
	nodeID := c.service.config.Cluster.GetRoute(pb.SystemPartitionID).GetLeaderNodeId()
	response, err := rpc.CallNode(ctx, c.router, nodeID, wire.MethodRefreshSharedTable, request)
	if err != nil {
		return err
	}
	if response.IsKnown {
		response.Symbols = known.Export().GetSymbols()
	}
	c.storeTable(&pb.SharedTable{Symbols: response.Symbols, SampleTime: startTime - response.AgeMs})
	return nil
}

// storeTable ignores a table without symbols.
func (c *sharedTableCache) storeTable(exported *pb.SharedTable) {
	table := statemachine.ParseSharedTable(exported)
	if table == nil {
		return
	}
	others := slices.DeleteFunc(slices.Clone(*c.decodingTables.Load()), func(other *symbols.Table) bool { return other.ID() == table.ID() })
	tables := slices.Insert(others[:min(len(others), maxDecodingTables-1)], 0, table.Extend(c.findDecodingTable(uint64(table.ID()))))
	c.decodingTables.Store(&tables)
	c.latest.Store(table)
}

// selectTable renews the table after half of its lifetime, and replaces one that no longer suits the records.
func (c *sharedTableCache) selectTable(ctx context.Context, lifetime time.Duration) error {
	sampleTime := c.getTime()
	sample, err := c.sampleRecords(ctx)
	if err != nil {
		return err
	}
	var published *symbols.Table
	needsRenewal := false
	if latest := c.latest.Load(); latest != nil {
		published = c.findDecodingTable(uint64(latest.ID()))
		needsRenewal = c.hasExpired(latest, sampleTime) || sampleTime-latest.SampleTime >= lifetime.Milliseconds()/2
	}
	encoded, err := c.selector.SelectTable(sample, published, needsRenewal)
	c.storeTable(&pb.SharedTable{Symbols: encoded, SampleTime: sampleTime})
	return err
}

// sampleRecords reads the largest replicas. Their read barriers ensure that each record was live during the call.
func (c *sharedTableCache) sampleRecords(ctx context.Context) (*storage.TableSample, error) {
	type candidate struct {
		partitionID uint64
		size        int64
	}
	s := c.service
	candidates := queryReplicas(s.executor, func(_ *loop, r *replica) (candidate, bool) {
		size, _ := r.size.GetSize()
		return candidate{r.group.PartitionID(), size}, r.isRunning() && !r.group.Descriptor().IsSystem()
	})
	// The larger replicas make up for what the smaller ones lack.
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.size, b.size) })
	candidates = candidates[max(len(candidates)-maxSampledReplicas, 0):]
	ctx, cancel := context.WithTimeout(ctx, tableRefreshTimeout)
	defer cancel()
	readers, _ := rpc.CallEach(candidates, func(sampled candidate) (*Reader, error) {
		return callReplica(ctx, s.executor, sampled.partitionID, func(_ *loop, r *replica, done func(*Reader, error)) { s.queueRead(r, nil, done) })
	})
	readers = slices.DeleteFunc(readers, func(reader *Reader) bool { return reader == nil })
	sample := &storage.TableSample{}
	for i, reader := range readers {
		view, _, err := reader.records.OpenView(reader.records.GetInterval())
		if err != nil {
			continue // The replica has stopped.
		}
		size := (storage.TableSampleSize - sample.GetSize()) / int64(len(readers)-i)
		if err := errors.Join(sample.AddRecords(view, size), view.Close()); err != nil {
			return nil, s.reportReadError(reader.replica, err)
		}
	}
	return sample, nil
}
