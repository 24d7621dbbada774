package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/rpc"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// maxSeedsPerRound bounds the addresses of a long --join list that one round tries.
	maxSeedsPerRound = 3
	// maxComparedSeedCount bounds those whose clusters are compared before a join.
	maxComparedSeedCount = 8
)

// FormerCluster is the cluster of a node's quarantined or deleted state.
type FormerCluster struct {
	ID, StatePath string
}

// chooseSeeds returns at most maxCount of seeds, in random order.
func chooseSeeds(seeds []string, maxCount int) (chosen []string) {
	for _, index := range rand.Perm(len(seeds))[:min(len(seeds), maxCount)] {
		chosen = append(chosen, seeds[index])
	}
	return chosen
}

// checkClusterName returns WRONG_CLUSTER if expectedName, the --cluster-name of an empty node, is set and
// is not actualName, the name of the cluster of the member at address. A recovery that changes the cluster ID makes that ID
// the name, so the node also accepts formerClusterID, which may be empty.
func checkClusterName(expectedName, formerClusterID, address, actualName string) error {
	if expectedName == "" || expectedName == actualName || (formerClusterID != "" && formerClusterID == actualName) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "%s belongs to the cluster named %q, and --cluster-name is %q; correct --join or --cluster-name",
		address, actualName, expectedName)
}

// seedHistory is what the seeds have answered to a node without a former cluster.
type seedHistory struct {
	// firstAddress is the first seed that has named a cluster, clusterID.
	firstAddress, clusterID string
	// conflictErr lasts until a restart, because a later round may reach only the wrong cluster.
	conflictErr error
	// hasCluster and hasConflict tell other goroutines that clusterID and conflictErr are set.
	hasCluster, hasConflict atomic.Bool
	// hasOtherName is set once a seed has belonged to a cluster with another name than --cluster-name.
	hasOtherName atomic.Bool
}

// describeWait returns what a node without a cluster waits for. /readyz needs no certificate, so it names no address.
func (j *joiner) describeWait() string {
	switch {
	case j.seedHistory.hasConflict.Load():
		return "--join names two clusters, which its log lists; remove the wrong address and restart it"
	case j.seedHistory.hasCluster.Load() || j.formerCluster.ID != "":
		return "it waits for an existing cluster, and logs the reason"
	case j.seedHistory.hasOtherName.Load():
		return "--join leads to a cluster whose name is not --cluster-name, which its log lists; correct either, unless the node is for a new cluster"
	}
	return "a new cluster needs `telwick cluster init`"
}

// findMemberSeeds returns the seeds through which a node without a reservation may join. Another cluster
// may have taken over a stale address, so they must have --cluster-name, and belong to the former cluster or else all to one cluster.
func (j *joiner) findMemberSeeds(ctx context.Context) (members []string, err error) {
	history := &j.seedHistory
	if history.conflictErr != nil {
		return nil, history.conflictErr
	}
	seeds := chooseSeeds(j.seeds, maxComparedSeedCount)
	descriptions, errs := rpc.CallEach(seeds, func(address string) (*pb.NodeDescription, error) {
		return describeNode(ctx, j.relay.Router.Pool, wire.Target{Address: address})
	})
	for index, address := range seeds {
		clusterID := descriptions[index].GetClusterId()
		switch nameErr := checkClusterName(j.clusterName, j.formerCluster.ID, address, cmp.Or(descriptions[index].GetClusterName(), clusterID)); {
		case errs[index] != nil:
		case clusterID == "":
			errs[index] = fmt.Errorf("%s has not joined a cluster", address)
		case nameErr != nil:
			errs[index] = nameErr
			history.hasOtherName.Store(true)
		case clusterID == cmp.Or(j.formerCluster.ID, history.clusterID, clusterID):
			history.firstAddress, history.clusterID = cmp.Or(history.firstAddress, address), clusterID
			history.hasCluster.Store(true)
			members = append(members, address)
		case j.formerCluster.ID != "":
			errs[index] = fmt.Errorf("%s belongs to cluster %s, and the former data in %s to cluster %s; correct --join, or move that data out of the data directory and restart",
				address, clusterID, j.formerCluster.StatePath, j.formerCluster.ID)
		default:
			history.conflictErr = fmt.Errorf("--join names two clusters: %s belongs to %s, and %s to %s; remove the wrong address and restart",
				history.firstAddress, history.clusterID, address, clusterID)
			history.hasConflict.Store(true)
			j.logger.Error("the node cannot join", "error", history.conflictErr)
			return nil, history.conflictErr
		}
	}
	if len(members) == 0 {
		return nil, errors.Join(errs...)
	}
	return members[:min(len(members), maxSeedsPerRound)], nil
}
