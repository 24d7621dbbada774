// Package reporter tells the controller and `cluster status` the state of a node.
package reporter

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/controller"
	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/control/relay"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// reportTimeout covers a silent leader and its successor.
	reportTimeout = 6 * time.Second

	// Reports of changes are spaced so that all nodes together send at most 2,000 a second.
	minReportSpacing     = 10 * time.Millisecond
	reportSpacingPerNode = 500 * time.Microsecond

	minReportRetryDelay     = 100 * time.Millisecond
	reportRetryDelayPerNode = 5 * time.Millisecond
	// maxReportRetryDelay is below the time after which a new controller marks a node down.
	maxReportRetryDelay = 2 * controller.MinReportInterval
)

// Node is the set of replicas in this process. *node.Node implements it.
type Node interface {
	ListReplicas() []*pb.ReplicaReport
	TakeChangedReports() map[uint64]*pb.ReplicaReport
	ListAlarms() []string
	ListLostWrites() []*pb.LostWrites
	ListContradictedReplicas() []*pb.ReplicaReport
	IsPurging() bool
	DescribeCuts() (leases *pb.CutLeases, pinnedBytes uint64)
	GetWriteP99() float64
	GetScanRate() float64
	GetHealth() *pb.HealthReport
	ListBlockedPeers() health.Reports
	Changes() <-chan struct{}
}

// Config configures a Reporter.
type Config struct {
	Identity *identity.Store
	Relay    *relay.Relay
	// OnRefresh is called after the replicas may have changed, and at least every second.
	OnRefresh func()
	// OnFailure is called after each report that was not acknowledged.
	OnFailure func(error)
	// GetWithheldRepairs supplies StatusReport.WithheldRepairs.
	GetWithheldRepairs func() *pb.WithheldRepairs
	// Clock gets the time of each acknowledgement.
	Clock  *clusterclock.Estimate
	Logger *slog.Logger
}

// Reporter sends at most one periodic report a second. It is safe for concurrent use.
type Reporter struct {
	config Config
	relay  *relay.Relay
	// runningIDs holds the partitions that have a replica. refreshReplicas owns it.
	runningIDs map[uint64]struct{}

	mu sync.Mutex
	// changes holds the results of Node.TakeChangedReports that the session lacks.
	changes replicaReports
	// isPurging is what the node said after those.
	isPurging bool

	// isReporting means that the last report was acknowledged.
	isReporting atomic.Bool
	// leaseTime is the start of the lease that the last acknowledgement granted.
	leaseTime    atomic.Pointer[time.Time]
	reportSignal wakeup.Signal
	// leaderSignal follows a change of systemLeaderID, the leader after the last directory update.
	leaderSignal   wakeup.Signal
	systemLeaderID atomic.Uint64
}

// New returns a reporter that is idle until Run.
func New(config Config) *Reporter {
	return &Reporter{
		config: config, relay: config.Relay, runningIDs: map[uint64]struct{}{}, changes: replicaReports{},
		reportSignal: wakeup.NewSignal(), leaderSignal: wakeup.NewSignal(),
	}
}

// Run reports on node, and serves its status on server, until ctx ends.
func (r *Reporter) Run(ctx context.Context, server *wire.Server, node Node) {
	r.refreshReplicas(node)
	wire.MethodGetStatus.Handle(server, func(context.Context, *pb.Empty) (*pb.StatusReport, error) { return r.collectStatus(node), nil })
	var loops sync.WaitGroup
	loops.Go(func() { r.watchReplicas(ctx, node) })
	r.runReports(ctx, node)
	loops.Wait()
}

// IsReporting reports whether the controller acknowledged the last report.
func (r *Reporter) IsReporting() bool { return r.isReporting.Load() }

// GetLeaseTime returns the start of the last lease that a controller granted, or the zero time.
func (r *Reporter) GetLeaseTime() time.Time {
	return *cmp.Or(r.leaseTime.Load(), &time.Time{})
}

// RequestReport sends a report soon if there is an urgent change.
func (r *Reporter) RequestReport() { r.reportSignal.Notify() }

// ObserveDirectory reports at once if the directory names a new leader of the system partition.
func (r *Reporter) ObserveDirectory() {
	leaderID := r.relay.GetSystemLeaderID()
	previousID := r.systemLeaderID.Swap(leaderID)
	if leaderID != previousID {
		r.reportSignal.Notify()
		r.leaderSignal.Notify()
	}
}

// watchReplicas follows the node's replicas, and sets the pace of reports. It never waits for the
// network, so that this node's own routes stay current while the controller is down.
func (r *Reporter) watchReplicas(ctx context.Context, node Node) {
	ticker := time.NewTicker(controller.MinReportInterval)
	defer ticker.Stop()
	for {
		select {
		case <-node.Changes():
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		r.refreshReplicas(node)
		if wakeup.Sleep(ctx, minReportSpacing) != nil {
			return
		}
	}
}

func (r *Reporter) refreshReplicas(node Node) {
	changes := node.TakeChangedReports()
	routes := make([]*pb.Route, 0, len(changes))
	for partitionID, replica := range changes {
		if replica == nil {
			delete(r.runningIDs, partitionID)
		} else {
			r.runningIDs[partitionID], routes = struct{}{}, append(routes, replica.Route)
		}
	}
	r.relay.Table.MergeRoutes(routes)
	isPurging := len(r.runningIDs) == 0 && node.IsPurging()
	r.mu.Lock()
	maps.Copy(r.changes, changes)
	r.isPurging = isPurging
	r.mu.Unlock()
	r.reportSignal.Notify()
	r.config.OnRefresh()
}

func (r *Reporter) takeChanges() (changes replicaReports, isPurging bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	changes, r.changes = r.changes, replicaReports{}
	return changes, r.isPurging
}

func (r *Reporter) runReports(ctx context.Context, node Node) {
	s := newSession()
	for ctx.Err() == nil {
		err := r.sendReport(ctx, s, node.GetHealth())
		r.isReporting.Store(err == nil)
		r.relay.ObserveReport(s.directoryVersion)
		if err != nil {
			r.config.Logger.Debug("cannot report to the controller", "error", err)
			r.config.OnFailure(err)
			_ = r.leaderSignal.Wait(ctx, r.getReportRetryDelay()) // The loop's condition checks ctx.
		} else if wakeup.Sleep(ctx, r.relay.ScaleInterval(minReportSpacing, reportSpacingPerNode)) == nil {
			_ = r.reportSignal.Wait(ctx, 2*controller.MinReportInterval)
		}
	}
}

// getReportRetryDelay lets the top of the relay tree search for a new controller, and tell the rest.
func (r *Reporter) getReportRetryDelay() time.Duration {
	if r.relay.IsAtTop() {
		return minReportRetryDelay
	}
	return min(r.relay.ScaleInterval(minReportRetryDelay, reportRetryDelayPerNode), maxReportRetryDelay)
}

func (r *Reporter) sendReport(ctx context.Context, s *session, healthReport *pb.HealthReport) error {
	changes, isPurging := r.takeChanges()
	s.updateReplicas(changes)
	changed := s.findChanges()
	state := r.config.Identity.GetState()
	report := &pb.NodeReport{
		Node: r.config.Identity.DescribeNode(), DirectoryVersion: r.relay.Table.GetVersion(), ReplicaCount: uint32(len(s.replicas)), Partitions: changed,
		IsFenced: len(s.fencedIDs) > 0, IsPurging: isPurging, Health: healthReport,
		FeatureLevels: state.FeatureLevels, LeaseMembershipIndex: state.LeaseMembership.GetIndex(),
	}
	// The ticks that prompt reports are MinReportInterval apart, so half of that absorbs their jitter.
	isDue := time.Since(s.lastTime) > r.relay.ScaleInterval(0, controller.ReportIntervalPerNode)-controller.MinReportInterval/2
	if !isDue && !slices.ContainsFunc(changed, s.isUrgent) && r.isReporting.Load() && s.leaderID == r.relay.GetSystemLeaderID() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	sendTime := time.Now()
	response, err := rpc.CallLeader(ctx, r.relay.Router, pb.SystemPartitionID, wire.MethodReport, report)
	if err != nil {
		return err
	}
	r.adoptClusterTime(response, sendTime)
	r.leaseTime.Store(new(sendTime.Add(-time.Duration(response.LeaseAgeMs) * time.Millisecond)))
	isIncomplete := s.acknowledge(response.ControllerId, changed)
	if isIncomplete {
		r.reportSignal.Notify()
	}
	r.relay.Table.MergeRoutes([]*pb.Route{response.SystemRoute})
	s.lastTime, s.leaderID = time.Now(), r.relay.GetSystemLeaderID()
	s.directoryVersion = response.DirectoryVersion
	r.relay.Addresses.ExpireHints()
	return nil
}

func (r *Reporter) adoptClusterTime(response *pb.ReportResponse, sendTime time.Time) {
	if response.ClusterTimeUnixNs == 0 {
		r.config.Clock.Set(nil)
		return
	}
	clock, _ := r.config.Clock.Get()
	r.config.Clock.Set(new(clock.Adjust(clusterclock.Sample{Time: time.Unix(0, response.ClusterTimeUnixNs), SendTime: sendTime, ReceiveTime: time.Now()})))
}
