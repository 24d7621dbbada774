package reporter

import (
	"github.com/telwick/telwick/internal/base/version"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func (r *Reporter) collectStatus(node Node) *pb.StatusReport {
	status := &pb.StatusReport{Node: r.config.Identity.DescribeNode(), DirectoryVersion: r.relay.Table.GetVersion(), Alarms: node.ListAlarms()}
	status.ClusterName = r.config.Identity.GetState().ClusterName
	status.Version, status.Health, status.BlockedPeers = version.Get(), node.GetHealth(), node.ListBlockedPeers()
	status.CutLeases, status.PinnedBytes = node.DescribeCuts()
	status.WriteP99Seconds, status.LostWrites = float32(node.GetWriteP99()), node.ListLostWrites()
	status.ScannedRecordsPerSecond = float32(node.GetScanRate())
	status.Replicas, status.WithheldRepairs = node.ListContradictedReplicas(), r.config.GetWithheldRepairs()
	for _, replica := range node.ListReplicas() {
		if isReporterOfPartition(replica) || replica.IsFenced {
			status.Replicas = append(status.Replicas, replica)
		}
		if !replica.IsFenced {
			status.ServingPartitionIds = append(status.ServingPartitionIds, replica.Route.GetPartition().GetPartitionId())
		}
		if !replica.Route.GetPartition().IsSystem() {
			status.Size += replica.Size
			status.WritesPerSecond += replica.WritesPerSecond
		}
	}
	return status
}
