package simulation

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// The values of config.Replicas and of the flag -replicas.
const threeReplicas, fiveReplicas, changingReplicas = "3", "5", "changing"

func init() {
	scenarios["failure during a change of the replica count"] = (*injector).checkFailureDuringReplicaCountChange
	requiredCounters = append(requiredCounters, "admin set replicas 3", "admin set replicas 5")
}

// drawReplicas gives a quarter of the seeds a larger cluster with five replicas, at least at times.
func (c *config) drawReplicas(random *rand.Rand) {
	c.Replicas = cmp.Or(*replicaMode, pickWeighted(random, map[string]int{threeReplicas: 6, fiveReplicas: 1, changingReplicas: 1}))
	if c.Replicas != threeReplicas {
		c.NodeCount = pick(random, 5, 5, 6, 6, 7, 8)
	}
}

// getMaxReplicaCount returns the greatest value that the setting replicas takes in the run.
func (c *config) getMaxReplicaCount() int {
	if c.Replicas == threeReplicas {
		return pb.ReplicationFactor
	}
	return pb.MaxReplicationFactor
}

// settleReplicaCount chooses s.replicaCount, and returns when every partition of a cluster without faults has it.
func (s *simulation) settleReplicaCount() error {
	switch s.config.Replicas {
	case threeReplicas:
		return nil
	case fiveReplicas:
		return s.changeReplicaCount(pb.MaxReplicationFactor)
	}
	return s.changeReplicaCount(pick(s.random, pb.ReplicationFactor, pb.MaxReplicationFactor))
}

func (s *simulation) changeReplicaCount(replicaCount int) error {
	operator := admin.New(admin.Config{
		Endpoints: listEndpoints(s.machines), ClusterID: s.clusterID, Network: s.network.StartHost("operator-of-replicas"), Timeout: recoveryTimeout})
	defer operator.Close()
	if err := operator.ChangeReplicaCount(s.t.Context(), replicaCount); err != nil {
		return fmt.Errorf("change to %d replicas: %w", replicaCount, err)
	}
	s.replicaCount = replicaCount
	return nil
}

// reverseReplicaCount stores the other value of the setting replicas, and does not wait for its effect.
func (s *simulation) reverseReplicaCount(ctx context.Context) error {
	next := pb.ReplicationFactor + pb.MaxReplicationFactor - s.replicaCount
	err := s.admin.SetSetting(ctx, "replicas", strconv.Itoa(next))
	s.logger.Info("admin set replicas ended", "replicas", next, "error", err)
	if err == nil {
		s.replicaCount = next
		s.count(fmt.Sprint("admin set replicas ", next))
	}
	return err
}

// runReplicaCountChanges often reverses a change that is in progress. Under faults, any request may fail.
func (s *simulation) runReplicaCountChanges(ctx context.Context) {
	for s.config.Replicas == changingReplicas && sleep(ctx, drawDuration(s.random, pick(s.random, time.Second, 12*time.Second))) {
		_ = s.reverseReplicaCount(ctx)
	}
}

// countToleratedFailures returns how many voters each partition can lose.
func (s *simulation) countToleratedFailures() int { return s.replicaCount / 2 }

// divideVoters returns two minorities, each of which is a quorum together with pivot.
func (s *simulation) divideVoters(voters []*machine) (first []*machine, pivot *machine, second []*machine) {
	size := s.countToleratedFailures()
	return voters[:size:size], voters[size], voters[size+1:]
}

// checkFailureDuringReplicaCountChange requires service without one node, whatever number of voters a partition has by then.
func (i *injector) checkFailureDuringReplicaCountChange() error {
	if len(i.machines) < pb.MaxReplicationFactor {
		return errNotApplicable
	}
	if err := i.reverseReplicaCount(i.t.Context()); err != nil {
		return err
	}
	begin := pick(i.random, (*injector).beginCrash, (*injector).beginStop, (*injector).beginPause, (*injector).beginIsolation)
	if err := i.checkFailover(1, begin); err != nil {
		return err
	}
	if err := i.waitUntilHealthy(i.getRepairTimeout(), func() {}); err != nil {
		return err
	}
	return i.changeReplicaCount(i.replicaCount)
}
