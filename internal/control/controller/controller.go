// Package controller maintains the directory, and repairs and rebalances the cluster.
//
// One controller runs on the leader of the system partition, for one term. It commits each change
// of the directory to that partition before it publishes it. It is off the data path and no safety
// property depends on it: a move names the epoch that it was planned for, and the partition's own
// leader accepts or refuses it.
package controller

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/control/cuts"
	"github.com/telwick/telwick/internal/control/jobrecord"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
)

// commitSpacingPerNode spaces commits, since each costs a message to every node.
const commitSpacingPerNode = 200 * time.Microsecond

// Store is the system partition. *node.Node implements it.
type Store interface {
	ReadSystem(ctx context.Context) ([]page.Record, error)
	WriteSystem(ctx context.Context, term uint64, mutations []*pb.Mutation) error
	// GetSystemRecoveryEpoch returns the recovery epoch of the applied descriptor.
	GetSystemRecoveryEpoch() uint64
}

// Config configures a Controller.
type Config struct {
	Store Store
	// Term is the term in which this node leads the system partition.
	Term uint64
	// Timeline is that of the host.
	Timeline *pb.Timeline
	// Router holds the host's copy of the directory, which Publish updates.
	Router      *rpc.Router
	Publish     func(*pb.DirectoryUpdate)
	ReleaseLock jobrecord.LockReleaser
	// Clock dates and expires cuts, maintenances and the records of jobs.
	Clock  *clusterclock.Estimate
	Logger *slog.Logger
}

// Controller is safe for concurrent use. Its request methods need a concurrent Run.
type Controller struct {
	config Config
	// id tells the nodes that a new controller needs a complete report.
	id uint64
	// table holds the routes, settings and feature levels, uncommitted ones included.
	table         *directory.Table
	cuts          *cuts.Coordinator
	jobs          *jobrecord.Store
	commitSignal  wakeup.Signal
	planSignal    wakeup.Signal
	stoppedSignal chan struct{}
	// withheldRepairs is the outcome of the last plan.
	withheldRepairs atomic.Pointer[pb.WithheldRepairs]

	mu sync.Mutex
	// version is the highest directory version known to be in use.
	version uint64
	nodes   map[uint64]*nodeState
	// lastNodeID is the highest ID that may be in use.
	lastNodeID     uint64
	partitions     []*partitionState
	partitionsByID map[uint64]*partitionState
	uncommitted    *changeSet
	// isPlanStale means that an input of the planner has changed since the last plan.
	isPlanStale bool
}

// changeSet holds the changes of one commit.
type changeSet struct {
	nodes    map[uint64]*pb.NodeRecord
	routes   map[uint64]*pb.Route
	settings map[string]string
	// featureLevels is nil unless they have risen.
	featureLevels *pb.FeatureLevels
	// leaseMemberships has at most one element.
	leaseMemberships []*pb.LeaseMembership
	// droppedPartitionIDs holds the partitions that a recovery has replaced.
	droppedPartitionIDs []uint64
	// publishedSignal is closed when the changes are committed and published.
	publishedSignal chan struct{}
}

func newChangeSet() *changeSet {
	return &changeSet{
		nodes: map[uint64]*pb.NodeRecord{}, routes: map[uint64]*pb.Route{}, settings: map[string]string{},
		publishedSignal: make(chan struct{}),
	}
}

// Load reads the directory from the system partition, and publishes it under a new version.
func Load(ctx context.Context, config Config) (*Controller, error) {
	// A write that timed out earlier in this term may still commit. If it did so after the read, it
	// would have an older version than the one published here, and no controller would publish it.
	if err := writeBarrier(ctx, config); err != nil {
		return nil, fmt.Errorf("wait for earlier writes of the directory: %w", err)
	}
	records, err := config.Store.ReadSystem(ctx)
	if err != nil {
		return nil, err
	}
	// Publishing only what the host lacks keeps a failover from sending every node the whole directory.
	hostVersion := config.Router.Table.GetVersion()
	stored, missing, err := decodeDirectory(records, hostVersion)
	if err != nil {
		return nil, err
	}
	recovery, err := decodeRecoveryRecord(records)
	if err != nil {
		return nil, err
	}
	update, hasLostChanges := &pb.DirectoryUpdate{}, hostVersion > stored.Version || recovery.epoch != config.Store.GetSystemRecoveryEpoch()
	if hasLostChanges {
		update = reconcileDirectories(stored, config.Router.Table)
		stored.Nodes, stored.Settings, missing.Nodes, missing.Settings = update.Nodes, update.Settings, update.Nodes, update.Settings
	}
	c := &Controller{
		lastNodeID: recovery.lastNodeID,
		config:     config, id: rand.Uint64() | 1, table: directory.New(), uncommitted: newChangeSet(), isPlanStale: true,
		commitSignal: wakeup.NewSignal(), planSignal: wakeup.NewSignal(), stoppedSignal: make(chan struct{}),
		nodes: map[uint64]*nodeState{}, partitionsByID: map[uint64]*partitionState{},
	}
	c.restore(stored)

	// Recovery of the system partition can lose its latest versions. Starting from the clock keeps
	// their numbers from being used again, and HandleReport covers a clock that is behind.
	c.version = max(stored.Version, hostVersion, uint64(config.Clock.Now().UnixMicro())) + 1
	update.Version, missing.Version = c.version, c.version
	if err := writeDirectory(ctx, config, update); err != nil {
		return nil, err
	}
	if hasLostChanges {
		c.lastNodeID += recoveryNodeIDGap
		if hostVersion > stored.Version || !hasKeptEveryWrite(config, recovery) {
			recovery.jobLossTimeMs = config.Clock.Now().UnixMilli()
		}
		if err := writeRecoveryRecord(ctx, config, recoveryRecord{config.Store.GetSystemRecoveryEpoch(), c.lastNodeID, recovery.jobLossTimeMs}); err != nil {
			return nil, err
		}
	}
	if c.cuts, err = loadCuts(config, c.version, records); err != nil {
		return nil, err
	}
	if c.jobs, err = loadJobRecords(config, records, recovery.jobLossTimeMs); err != nil {
		return nil, err
	}
	config.Publish(missing)
	return c, nil
}

func (c *Controller) restore(stored *pb.DirectoryUpdate) {
	c.table.Apply(&pb.DirectoryUpdate{Routes: stored.Routes, Settings: stored.Settings, FeatureLevels: stored.FeatureLevels, LeaseMemberships: stored.LeaseMemberships})
	for _, route := range stored.Routes {
		c.addPartitionLocked(route)
	}
	c.dropSupersededPartitionsLocked(stored.Routes)
	for _, record := range stored.Nodes {
		c.addNodeLocked(record)
	}
	// The host knows more than the system partition only after a recovery of that partition.
	c.raiseFeatureLevelsLocked(c.config.Router.Table.GetFeatureLevels())
	for _, record := range c.config.Router.Table.ListNodes() {
		if c.nodes[record.Id] == nil {
			c.setNodeLocked(record)
		}
	}
	c.adoptTimelineLocked()
}

// Run works until ctx ends or a commit fails, after which the controller is unusable.
func (c *Controller) Run(ctx context.Context) error {
	defer close(c.stoppedSignal)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.runCommits(ctx) })
	group.Go(func() error { return c.runPlans(ctx) })
	group.Go(func() error { return c.cuts.Run(ctx) })
	group.Go(func() error { return c.jobs.Run(ctx) })
	return group.Wait()
}

func (c *Controller) runCommits(ctx context.Context) error {
	for {
		select {
		case <-c.commitSignal:
		case <-ctx.Done():
			return ctx.Err()
		}
		c.mu.Lock()
		changes, nodeCount := c.uncommitted, c.countRetainedNodesLocked()
		c.uncommitted = newChangeSet()
		c.version++
		update := &pb.DirectoryUpdate{
			Version: c.version, Settings: changes.settings, FeatureLevels: changes.featureLevels, LeaseMemberships: changes.leaseMemberships,
			Nodes: slices.Collect(maps.Values(changes.nodes)), Routes: slices.Collect(maps.Values(changes.routes)),
		}
		c.mu.Unlock()
		if err := writeDirectory(ctx, c.config, update); err != nil {
			return err
		}
		if err := deleteRoutes(ctx, c.config, changes.droppedPartitionIDs); err != nil {
			return fmt.Errorf("delete the routes of replaced partitions: %w", err)
		}
		c.config.Publish(update)
		close(changes.publishedSignal)
		c.planSignal.Notify()
		if err := wakeup.Sleep(ctx, time.Duration(nodeCount)*commitSpacingPerNode); err != nil {
			return err
		}
	}
}

// commit runs change under the mutex and, unless it fails, waits until every change so far is published.
func (c *Controller) commit(ctx context.Context, change func() error) error {
	c.mu.Lock()
	err := change()
	publishedSignal := c.uncommitted.publishedSignal
	c.mu.Unlock()
	if err != nil {
		return err
	}
	c.commitSignal.Notify()
	select {
	case <-publishedSignal:
		return nil
	case <-c.stoppedSignal:
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the controller of term %d stopped before it committed the change", c.config.Term)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// scheduleCommitLocked schedules a commit and a plan.
func (c *Controller) scheduleCommitLocked() {
	c.isPlanStale = true
	c.commitSignal.Notify()
}
