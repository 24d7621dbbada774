package server

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// getHealth returns nil until the replicas run.
func (i *instance) getHealth() *pb.HealthReport {
	if running := i.node.Load(); running != nil {
		return running.GetHealth()
	}
	return nil
}

// checkHealth returns the first problem for which requests should go to another node.
func (i *instance) checkHealth() error {
	for _, problem := range health.FindNodeProblems(i.member.Identity().GetNodeId(), i.getHealth()) {
		if problem.Kind.PreventsServing() {
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s", problem.Message)
		}
	}
	return nil
}

func isUnderReplicated(leader *pb.ReplicaReport, replicaCount int) bool {
	voterIDs := leader.Route.GetPartition().ListVoterNodeIDs()
	return len(voterIDs) < replicaCount ||
		slices.ContainsFunc(voterIDs, func(nodeID uint64) bool { return slices.Contains(leader.LaggingNodeIds, nodeID) })
}

func (i *instance) collectHealthMetrics(metrics chan<- prometheus.Metric) {
	report := i.getHealth()
	counts := map[health.Kind]float64{}
	for _, problem := range health.FindNodeProblems(0, report) {
		counts[problem.Kind]++
	}
	problems := prometheus.NewDesc("telwick_node_problem", "1 while `telwick cluster status` shows a problem of this kind for the node.", []string{"kind"}, nil)
	for _, kind := range health.NodeKinds {
		metrics <- prometheus.MustNewConstMetric(problems, prometheus.GaugeValue, counts[kind], string(kind))
	}
	peers := prometheus.NewDesc("telwick_peers_unreachable", "Peers that this node has not heard for seconds, because they are down or cut off.", nil, nil)
	metrics <- prometheus.MustNewConstMetric(peers, prometheus.GaugeValue, float64(len(report.GetUnreachablePeerIds())))
	// Without a controller, nothing updates IsDown in this node's directory.
	upCount, isReporting := 0, i.member.IsReporting()
	for _, record := range i.member.ListNodes() {
		if isReporting && !record.IsDown && !record.IsLost() && slices.Contains(report.GetUnreachablePeerIds(), record.Id) {
			upCount++
		}
	}
	upPeers := prometheus.NewDesc("telwick_peers_unreachable_while_up", "Unreachable peers that still report to the controller.", nil, nil)
	metrics <- prometheus.MustNewConstMetric(upPeers, prometheus.GaugeValue, float64(upCount))
}
