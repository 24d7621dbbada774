package controller

import (
	"github.com/telwick/telwick/internal/control/setting"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// checkReplicaCountLocked refuses to raise the setting replicas unless the cluster can place that many voters.
// A controller of release 0.3.0 would remove them again.
func (c *Controller) checkReplicaCountLocked(request *pb.SettingRequest) error {
	if request.Name != setting.Replicas.Name {
		return nil
	}
	replicaCount, err := setting.Replicas.Parse(request.Value)
	if err != nil || replicaCount <= setting.Replicas.Get(c.table) {
		return err
	}
	if err := feature.Level(c.table.GetFeatureLevels().GetActive()).Require(feature.Level2, "replicas "+request.Value); err != nil {
		return err
	}
	if nodeCount := c.countOtherLiveNodesLocked(nil); nodeCount < replicaCount {
		return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "replicas %d needs %[1]d nodes, and the cluster has %d that are up and not draining; add or restart nodes first",
			replicaCount, nodeCount)
	}
	return nil
}

// checkDrainLocked refuses a drain after which too few nodes are up for the setting replicas.
func (c *Controller) checkDrainLocked(node *nodeState) error {
	nodeCount, replicaCount, advice := c.countOtherLiveNodesLocked(node), setting.Replicas.Get(c.table), "add a node first"
	if nodeCount >= replicaCount {
		return nil
	}
	if nodeCount >= pb.ReplicationFactor {
		advice += ", or run `telwick cluster set replicas 3`"
	}
	return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "without node %d the cluster has %d nodes that are up, and a partition needs %d; %s",
		node.record.Id, nodeCount, replicaCount, advice)
}

func (c *Controller) countOtherLiveNodesLocked(excluded *nodeState) (count int) {
	for _, node := range c.nodes {
		if node != excluded && node.record.IsActive() && !node.record.IsDown {
			count++
		}
	}
	return count
}
