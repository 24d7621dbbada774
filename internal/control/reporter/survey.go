package reporter

import (
	"github.com/telwick/telwick/internal/base/version"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func (r *Reporter) collectStatus(node Node) *pb.NodeSurvey {
	survey := &pb.NodeSurvey{Node: r.config.Identity.DescribeNode(), DirectoryVersion: r.relay.Table.GetVersion(), Alarms: node.ListAlarms()}
	losses := r.config.Losses.ListUnrecorded()
	survey.ForcedLosses, survey.LostNodeIds = losses, losses.ListNodeIDs()
	survey.Version, survey.Health, survey.BlockedPeers = version.Get(), node.GetHealth(), node.ListBlockedPeers()
	survey.WriteP99Seconds = float32(node.GetWriteP99())
	for _, replica := range node.ListReplicas() {
		if isReporterOfPartition(replica) || replica.IsRecovering {
			survey.Replicas = append(survey.Replicas, replica)
		}
		if !replica.IsRecovering {
			survey.ServingPartitionIds = append(survey.ServingPartitionIds, replica.Route.GetPartition().GetPartitionId())
		}
		if !replica.Route.GetPartition().IsSystem() {
			survey.Size += replica.Size
			survey.WritesPerSecond += replica.WritesPerSecond
			survey.ScannedRecordsPerSecond += replica.ScannedRecordsPerSecond
		}
	}
	return survey
}
