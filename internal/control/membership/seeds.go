package membership

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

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

// FormerCluster is the cluster of a node's quarantined state.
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

// findMemberSeeds returns the seeds through which a node without a reservation may join. Another cluster
// may have taken over a stale address, so they must belong to the former cluster or, without one, all to one cluster.
func (j *joiner) findMemberSeeds(ctx context.Context) (members []string, err error) {
	seeds, clusterID := chooseSeeds(j.seeds, maxComparedSeedCount), j.formerCluster.ID
	descriptions, errs := rpc.CallEach(seeds, func(address string) (*pb.NodeDescription, error) {
		return describeNode(ctx, j.relay.Router.Pool, wire.Target{Address: address})
	})
	for index, address := range seeds {
		switch seedClusterID := descriptions[index].GetClusterId(); {
		case errs[index] != nil:
		case seedClusterID == "":
			errs[index] = fmt.Errorf("%s has not joined a cluster", address)
		case clusterID == "" || seedClusterID == clusterID:
			clusterID, members = seedClusterID, append(members, address)
		case j.formerCluster.ID != "":
			errs[index] = fmt.Errorf("%s belongs to cluster %s, and the quarantined data in %s to cluster %s; correct --join, or move that data out of the data directory and restart",
				address, seedClusterID, j.formerCluster.StatePath, clusterID)
		default:
			return nil, fmt.Errorf("--join names two clusters: %s belongs to %s, and %s to %s; remove the wrong address", members[0], clusterID, address, seedClusterID)
		}
	}
	if len(members) == 0 {
		return nil, errors.Join(errs...)
	}
	return members[:min(len(members), maxSeedsPerRound)], nil
}
