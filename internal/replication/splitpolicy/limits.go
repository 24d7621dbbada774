package splitpolicy

import (
	"cmp"
	"iter"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// These apply while split-size is auto. See journal/decisions/partition-size.md.
const (
	// minReplicasPerNode keeps one replica within the balancer's tolerance of a node's data.
	minReplicasPerNode = 16
	// A partition of up to minWideSize is never split for its share of the hashes.
	minWideSize = 64 << 20
	// minSplitSize and maxSplitSize bound Limits.SplitSize.
	minSplitSize = 2 << 30
	maxSplitSize = 16 << 30
	// defaultLoadSplitSize is the Window.SplitSize.
	defaultLoadSplitSize = 256 << 20
)

// Limits decides which of a node's partitions split for their data. Its zero value splits none for its hashes.
type Limits struct {
	// SplitSize is the size above which a partition splits at its median.
	SplitSize int64
	// maxHashFraction, unless 0, is the share of the hashes above which a partition splits at its midpoint.
	maxHashFraction float64
}

// ComputeLimits returns the limits of a node with the data replicas sizes, in a cluster of nodeCount
// nodes. settingSize is the setting split-size, or 0 for auto.
//
// Keys are spread evenly over the hashes, so a limit on the hashes gives each node 16 to 32 replicas at any
// data size and in any order of loading. The limit on the size covers large tags and very large nodes.
func ComputeLimits(settingSize int64, nodeCount int, sizes iter.Seq[*SizeTracker]) Limits {
	if settingSize != 0 {
		return Limits{SplitSize: settingSize}
	}
	limits := Limits{SplitSize: maxSplitSize, maxHashFraction: pb.ReplicationFactor / float64(minReplicasPerNode*max(nodeCount, 1))}
	var totalSize, replicaCount int64
	for tracker := range sizes {
		if !tracker.isEstimated {
			return limits
		}
		totalSize, replicaCount = totalSize+tracker.size, replicaCount+1
	}
	// This is an eighth of the node's data, or twice the mean on a node that is being filled or drained.
	limits.SplitSize = min(max(2*totalSize/min(max(replicaCount, 1), minReplicasPerNode), minSplitSize), maxSplitSize)
	return limits
}

// FindHashSplit returns where to split a partition of size bytes, if its interval has too many of the
// hashes. The median would not do: beside a growing tag, one side would stay as wide after every split.
func (l Limits) FindHashSplit(interval position.Interval, size int64) (bound position.Position, shouldSplit bool) {
	// The tolerance covers rounding in a partition that has exactly the largest share.
	if l.maxHashFraction == 0 || size <= minWideSize || interval.Fraction() <= l.maxHashFraction*1.001 {
		return bound, false
	}
	return interval.FindMidpoint()
}

// GetLoadSplitSize returns Window.SplitSize for the setting split-size, which is 0 for auto.
func GetLoadSplitSize(settingSize int64) int64 { return cmp.Or(settingSize, defaultLoadSplitSize) }
