package admin

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/control/jobregistry"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/position"
)

// The values of NodeStatus.State.
const (
	StateUp       = "up"
	StateDown     = "down"
	StateDraining = "draining"
	StateRemoved  = "removed"
)

// Status is the state of the cluster. Its counts cover data partitions only.
type Status struct {
	ClusterID string `json:"cluster_id"`
	// ClusterName is the --cluster-name with which an empty node joins.
	ClusterName string `json:"cluster_name"`
	// FeatureLevel is the level in use, and MaxFeatureLevel the setting that limits it.
	FeatureLevel    uint32 `json:"feature_level"`
	MaxFeatureLevel string `json:"-"`
	// IsReadOnly reports that some partition is read-only. LockedBy is the first name in LockedPartitionCounts, or nil.
	IsReadOnly             bool    `json:"read_only"`
	LockedBy               *string `json:"locked_by"`
	ReadOnlyPartitionCount int     `json:"-"`
	// HoldCount counts the legal holds of the partitions that have answered.
	HoldCount uint64 `json:"hold_count"`
	// LockedPartitionCounts holds, by job name, the partitions whose leader reports a lock of that job.
	LockedPartitionCounts map[string]int `json:"-"`
	// Maintenance is nil unless a zone is in maintenance.
	Maintenance *setting.Maintenance `json:"maintenance"`
	Nodes       []NodeStatus         `json:"nodes"`
	// Problems is empty in a healthy cluster.
	Problems       []health.Problem `json:"problems"`
	PartitionCount int              `json:"partition_count"`
	// ReplicaCount is the setting replicas.
	ReplicaCount int `json:"replicas"`
	// A partition is under-replicated unless it has ReplicaCount voters or more, and all are up, in service, and keep up with the leader.
	UnderReplicatedPartitionCount int `json:"under_replicated_partition_count"`
	// A partition is over-replicated if it has more than ReplicaCount voters, not counting a move's replacement of one.
	OverReplicatedPartitionCount int `json:"over_replicated_partition_count"`
	// A partition is unavailable unless it has a leader, and a majority of its voters is up.
	UnavailablePartitionCount int `json:"unavailable_partition_count"`
	// UnavailablePartitionIDs is in position order.
	UnavailablePartitionIDs []uint64 `json:"unavailable_partition_ids"`
	MovingPartitionCount    int      `json:"moving_partition_count"`
	// AwaitedNodeIDs holds the nodes whose answers recovering replicas wait for.
	AwaitedNodeIDs []uint64 `json:"awaited_node_ids"`
	// AtRiskPartitionIDs holds the unavailable partitions of which `cluster recover` can lose acknowledged writes.
	AtRiskPartitionIDs []uint64 `json:"at_risk_partition_ids"`
	// AbandonedPartitionIDs holds the unavailable partitions of which a recovery has found no records.
	AbandonedPartitionIDs []uint64 `json:"abandoned_partition_ids,omitempty"`
	// OutdatedLogPartitionIDs holds the partitions whose log has lost a split or a move, and which need a recovery.
	OutdatedLogPartitionIDs []uint64 `json:"outdated_log_partition_ids,omitempty"`
	// ContradictedPartitionIDs holds the partitions that have stopped because they have two histories.
	ContradictedPartitionIDs []uint64 `json:"contradicted_partition_ids,omitempty"`
	// SoleVoterPartitionIDs holds the partitions whose only voter has no evidence that its disk is current.
	SoleVoterPartitionIDs []uint64     `json:"waiting_sole_voter_partition_ids"`
	SystemPartition       SystemStatus `json:"system_partition"`
	// Recoveries holds every action of an operator that may have lost acknowledged writes.
	Recoveries []loss.Recovery   `json:"recoveries"`
	Jobs       []jobregistry.Job `json:"jobs"`
	// DividedTags holds the tags that span partitions, in position order. Their atomic batches fail.
	DividedTags []DividedTag `json:"divided_tags"`
	// WriteLatencyTarget is the setting write-latency-target.
	WriteLatencyTarget time.Duration `json:"-"`
	// Cuts is oldest first.
	Cuts []CutStatus `json:"cuts"`
	// Partitions is what ListPartitions would have returned at the same time.
	Partitions []Partition `json:"-"`
}

// SystemStatus is the state of the system partition, whose leader runs the controller.
type SystemStatus struct {
	Partition
	IsAvailable       bool `json:"available"`
	IsUnderReplicated bool `json:"under_replicated"`
}

// NodeStatus is the state of one node. The fields from Size on are zero if it did not answer.
type NodeStatus struct {
	ID          uint64 `json:"id"`
	Address     string `json:"address"`
	HTTPAddress string `json:"http_address"`
	Zone        string `json:"zone"`
	Rack        string `json:"rack"`
	State       string `json:"state"`
	// Membership is active, draining, decommissioned, replaced or lost.
	Membership   string `json:"membership"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
	// SupportedFeatureLevel is that of the node's binary, by its last report if it did not answer.
	SupportedFeatureLevel uint32 `json:"supported_feature_level"`
	// Size is the estimated sum of key and value bytes in the node's replicas.
	Size                    uint64   `json:"size"`
	WritesPerSecond         float32  `json:"writes_per_second"`
	ScannedRecordsPerSecond float32  `json:"scanned_records_per_second"`
	WriteP99Seconds         float32  `json:"write_p99_seconds"`
	RecoveringReplicaCount  int      `json:"recovering_replica_count"`
	Version                 string   `json:"version"`
	DiskTotalBytes          uint64   `json:"disk_total_bytes"`
	DiskFreeBytes           uint64   `json:"disk_free_bytes"`
	Alarms                  []string `json:"alarms,omitempty"`
	// PinnedBytes is the part of DiskFreeBytes that cuts hold until the node needs it.
	PinnedBytes uint64 `json:"pinned_bytes"`
}

// Partition describes one partition.
type Partition struct {
	ID    uint64            `json:"id"`
	Start position.Position `json:"start"`
	End   position.Position `json:"end"`
	Epoch uint64            `json:"epoch"`
	// Leader is a node ID, or 0 if no node that answered claims to lead.
	Leader uint64 `json:"leader"`
	// Replicas holds the nodes of the voters.
	Replicas []uint64 `json:"replicas"`
	// Size is the leader's estimate of the key and value bytes.
	Size uint64 `json:"size"`
	Move *Move  `json:"move,omitempty"`
	// IsSizePending reports that the leader has yet to estimate Size, as after its restart or a split.
	IsSizePending bool `json:"-"`
	// IsUnderReplicated is set only by GetStatus and ListPartitions.
	IsUnderReplicated bool `json:"-"`
}

// IsAbandoned reports whether a recovery has given the partition's interval up, so that it has no replica.
func (p Partition) IsAbandoned() bool { return len(p.Replicas) == 0 }

// Move describes a move in progress by its node IDs. Either may be 0.
type Move struct {
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// GetStatus asks every node for its state. It needs no quorum.
func (c *Client) GetStatus(ctx context.Context) (*Status, error) {
	return runOperation(ctx, c, func(o *operation) (*Status, error) {
		reports := make(chan jobReports, 1)
		go func() { reports <- c.fetchJobReports(o.ctx) }()
		collection := o.collectStatus()
		o.searchMissingLeaders(collection)
		status := collection.summarize()
		status.Jobs = jobregistry.Summarize((<-reports).listAll())
		return status, context.Cause(o.ctx)
	})
}

// ListPartitions returns the data partitions in position order, as their leaders describe them now.
func (c *Client) ListPartitions(ctx context.Context) ([]Partition, error) {
	return runOperation(ctx, c, func(o *operation) (partitions []Partition, err error) {
		err = o.retry(func() error {
			partitions = o.collectStatus().summarize().Partitions
			if err := checkCoverage(partitions); err != nil {
				_ = o.refreshDirectory() // The next statusCollection can also fill the gap.
				return err
			}
			return o.ctx.Err()
		})
		return partitions, err
	})
}

// checkCoverage fails if the bounds do not tile the order, as while one half of a split is unknown.
func checkCoverage(partitions []Partition) error {
	next := position.Start()
	for _, partition := range partitions {
		if partition.Start != next {
			break
		}
		next = partition.End
	}
	if !next.IsEnd() {
		return newPendingError("the partition that starts at position %v is unknown", next)
	}
	return nil
}
