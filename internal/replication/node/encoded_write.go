package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/symbols"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/writecodec"
	"github.com/telwick/telwick/internal/replication/group"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	// A table takes about 35 KiB. A partition logs one once it would have saved minTableSavings bytes.
	minTableSavings = 8 << 10
	// minTableInterval keeps the tables that a node's leaders log to about 1.5 MB/s for each follower.
	minTableInterval = 25 * time.Millisecond
	// tableRetryTicks is the least time between two tables of a partition.
	tableRetryTicks = group.TicksPerSecond
)

type encodingMetrics struct{ keptWrites, decodedWrites, refusedWrites, loggedTables prometheus.Counter }

func newEncodingMetrics(registerer prometheus.Registerer) encodingMetrics {
	factory := promauto.With(registerer)
	writes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "telwick_encoded_writes_total", Help: "Write requests that arrived with encoded values, by whether this node kept those, decoded them or refused them.",
	}, []string{"outcome"})
	return encodingMetrics{
		keptWrites: writes.WithLabelValues("kept"), decodedWrites: writes.WithLabelValues("decoded"), refusedWrites: writes.WithLabelValues("refused"),
		loggedTables: factory.NewCounter(prometheus.CounterOpts{
			Name: "telwick_shared_table_changes_total", Help: "Proposals of this node to replace or remove a partition's symbol table.",
		}),
	}
}

// tableDemand is what a leader needs to decide when to replace its partition's table.
type tableDemand struct {
	// savedSize counts the encoded writes since the last proposal that found the table missing or outdated.
	savedSize int
	retryTick uint64
}

// verifyEncodedValues returns a table that decodes request to its client's values, or nil if those are plain.
func (s *service) verifyEncodedValues(request *pb.WriteRequest) (*symbols.Table, error) {
	if request.TableId == 0 {
		return nil, nil
	}
	table := s.sharedTables.findDecodingTable(request.TableId)
	if !writecodec.Verify(request, table) {
		s.sharedTables.isUrgent.Store(true)
		s.sharedTables.metrics.refusedWrites.Inc()
		return nil, pb.NewUnusableTableError(request.TableId)
	}
	request.ValueChecksum = 0
	return table, nil
}

// prepareEncodedWrite decodes request with table, which has verified it, unless its partition has logged the symbols.
func (l *loop) prepareEncodedWrite(request *pb.WriteRequest, table *symbols.Table) {
	r := l.replicas.findRunning(request.PartitionId)
	if r == nil {
		return
	}
	logged := r.apply.applier.GetSharedTable()
	if current := l.sharedTables.getCurrent(l.environment.Time); current != nil && current.ID() == table.ID() && l.isTableOutdated(logged, current) {
		l.demandTable(r, current, request.ComputeSavedSize())
	}
	if logged.GetTable() == table || writecodec.HasSymbols(request, logged.GetTable()) {
		l.sharedTables.metrics.keptWrites.Inc()
		return
	}
	l.sharedTables.metrics.decodedWrites.Inc()
	writecodec.Decode(request, table)
}

// isTableOutdated reports whether current should replace logged, which may be nil. A renewal can have the same symbols.
// It follows after half a lifetime, whereas two nodes date one table only slightly differently.
func (l *loop) isTableOutdated(logged, current *statemachine.SharedTable) bool {
	if logged == nil {
		return true
	}
	lead := current.SampleTime - logged.SampleTime
	return (lead > 0 && logged.Digest != current.Digest) || lead > l.sharedTables.getLifetime().Milliseconds()/4
}

func (l *loop) demandTable(r *replica, table *statemachine.SharedTable, savedSize int) {
	r.tableDemand.savedSize += savedSize
	isWorthLogging := int64(r.tableDemand.savedSize) >= l.config.Hooks.GetSize(testhook.SharedTableSavings, minTableSavings)
	if isWorthLogging && l.environment.RoundTime.Sub(l.sharedTables.proposalTime) >= minTableInterval && l.proposeTable(r, table.Export()) {
		l.sharedTables.proposalTime = l.environment.RoundTime
		l.runEffects(r)
	}
}

// removeExpiredTable runs in each tick of a leader.
func (l *loop) removeExpiredTable(r *replica) {
	if logged := r.apply.applier.GetSharedTable(); logged != nil && l.sharedTables.hasExpired(logged, l.environment.Time) {
		l.proposeTable(r, &pb.SharedTable{})
	}
}

func (l *loop) proposeTable(r *replica, table *pb.SharedTable) (isProposed bool) {
	if l.environment.Tick < r.tableDemand.retryTick || !r.group.ProposeSharedTable(table) {
		return false
	}
	r.tableDemand = tableDemand{retryTick: l.environment.Tick + tableRetryTicks}
	l.sharedTables.metrics.loggedTables.Inc()
	return true
}

// offerTable tells the client of response with which table to encode its values. It runs on the loop.
func (l *loop) offerTable(response *pb.WriteResponse) {
	if current := l.sharedTables.getCurrent(l.environment.Time); current != nil {
		response.SharedTableDigest = current.Digest
	}
}
