package server

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/telwick/telwick/internal/base/version"
	"github.com/telwick/telwick/internal/protocol/pb"
)

type serverMetrics struct {
	restartCount, quarantineCount prometheus.Counter
}

func (s *server) registerMetrics() serverMetrics {
	factory := promauto.With(s.config.Registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "telwick_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"version": version.Get()},
	}).Set(1)
	s.registerGauge("telwick_memory_limit_bytes", "The value of --memory.", func() float64 { return float64(s.config.Memory) })
	s.registerGauge("telwick_ready", "1 while /readyz answers 200.", func() float64 {
		if s.isReady() {
			return 1
		}
		return 0
	})
	s.registerGauge("telwick_quarantined_paths", "Quarantined directories and files that are not erased yet, or that hold lost writes.", func() float64 {
		return float64(len(listQuarantinePaths(s.directory.fs, s.directory.path, s.directory.getStatePath(""))))
	})
	s.config.Registry.MustRegister(instanceCollector{s})
	return serverMetrics{
		restartCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "telwick_reopens_total", Help: "Times that the node left service after a failure and reopened its data directory.",
		}),
		quarantineCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "telwick_data_set_aside_total", Help: "Times that the node quarantined all of its data and started empty.",
		}),
	}
}

func (s *frontend) registerGauge(name, help string, getValue func() float64) {
	promauto.With(s.config.Registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
}

// instanceCollector exposes the metrics of the current instance, which start from zero with each.
type instanceCollector struct{ server *server }

// Describe describes nothing, which makes the collector unchecked: its metrics vary.
func (instanceCollector) Describe(chan<- *prometheus.Desc) {}

func (c instanceCollector) Collect(metrics chan<- prometheus.Metric) {
	if current := c.server.instance.Load(); current != nil {
		current.registry.Collect(metrics)
	}
}

func (i *instance) registerMetrics() {
	factory := promauto.With(i.registry)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "telwick_gateway_redirects_total", Help: "Redirects that the gateway followed for HTTP and gRPC requests.",
	}, func() float64 { return float64(i.client.Stats().Redirects) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "telwick_directory_version", Help: "Version of this node's copy of the directory.",
	}, func() float64 { return float64(i.member.GetDirectoryVersion()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "telwick_feature_level", Help: "The cluster's feature level, as this node has stored it.",
	}, func() float64 { return float64(i.member.GetFeatureLevel()) })
	i.registry.MustRegister(prometheus.CollectorFunc(i.collectReplicaMetrics), prometheus.CollectorFunc(i.collectHealthMetrics),
		prometheus.CollectorFunc(i.collectRepairMetrics))
}

func (i *instance) collectRepairMetrics(metrics chan<- prometheus.Metric) {
	withheld := i.member.GetWithheldRepairs()
	description := prometheus.NewDesc("telwick_repairs_withheld", "Partitions whose repair this node's controller withholds.", []string{"reason"}, nil)
	metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(withheld.GetNoRoomPartitionCount()), "no_room")
	metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(withheld.GetDelayedPartitionCount()), "mass_failure")
	metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(withheld.GetMaintenancePartitionCount()), "maintenance")
}

// collectReplicaMetrics sums the reports of the replicas, the system partition's included.
func (i *instance) collectReplicaMetrics(metrics chan<- prometheus.Metric) {
	var replicas []*pb.ReplicaReport
	var alarms []string
	if running := i.node.Load(); running != nil {
		replicas, alarms = running.ListReplicas(), running.ListAlarms()
	}
	var leaderCount, recoveringCount, leaderlessCount, moveCount, underReplicatedCount, readOnlyCount, lockedCount, holdCount, size uint64
	for _, replica := range replicas {
		size += replica.Size
		switch {
		case replica.IsLeader:
			leaderCount++
			holdCount += replica.HoldCount
			if isUnderReplicated(replica, i.member.GetReplicaCount()) {
				underReplicatedCount++
			}
			if replica.Route.GetPartition().GetMove() != nil {
				moveCount++
			}
			if replica.Route.GetPartition().GetIsReadOnly() {
				readOnlyCount++
			}
			if replica.LockedBy != "" {
				lockedCount++
			}
		case replica.IsFenced:
			recoveringCount++
		case replica.Route.GetLeaderNodeId() == 0:
			leaderlessCount++
		}
	}
	sendGauge := func(name, help string, value uint64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, float64(value))
	}
	sendGauge("telwick_replicas", "Replicas on this node.", uint64(len(replicas)))
	sendGauge("telwick_replicas_leading", "Partitions that this node leads.", leaderCount)
	sendGauge("telwick_replicas_recovering", "Replicas that have restarted and do not vote or answer yet.", recoveringCount)
	sendGauge("telwick_replicas_leaderless", "Replicas in service that know no leader.", leaderlessCount)
	sendGauge("telwick_partitions_under_replicated", "Partitions that this node leads, and that lack a voter or have one that is silent or behind.",
		underReplicatedCount)
	sendGauge("telwick_partitions_read_only", "Partitions that this node leads, and that refuse all writes.", readOnlyCount)
	sendGauge("telwick_partitions_locked", "Partitions that this node leads, and in which a copy holds a lock.", lockedCount)
	sendGauge("telwick_holds", "Legal holds of the partitions that this node leads.", holdCount)
	sendGauge("telwick_replica_bytes", "Estimated key and value bytes of the replicas on this node.", size)
	sendGauge("telwick_moves_in_progress", "Moves of the partitions that this node leads.", moveCount)
	sendGauge("telwick_alarms", "Alarms that `telwick cluster status` shows for this node.", uint64(len(alarms)))
}
