// Package feature numbers the sets of commands and formats that a cluster may use.
//
// A node writes something that an older release would misread or ignore, to its disk, to a Raft log
// or to a peer, only once the cluster's level includes it. It reads and applies every format that it
// supports at any level, because nodes learn of a new level at different times.
package feature

import "github.com/telwick/telwick/internal/protocol/pb"

// Level is a set of commands and formats. Each level includes the lower ones.
type Level uint32

const (
	// Level1 is the level of release 0.3.0.
	Level1 Level = 1
	// Level2 is the level of release 0.4.0, and the lowest at which this build runs. Stored data of lower levels opens at it.
	Level2 Level = 2
	// Level3 holds what release 0.5.0 adds.
	Level3 Level = 3
	// Newest is the highest level that this build supports.
	Newest = Level3
)

// Require returns a FAILED_PRECONDITION error that names operation if l, the cluster's level, is below needed.
func (l Level) Require(needed Level, operation string) error {
	if l >= needed {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION,
		"%s needs feature level %d, and the cluster has level %d; upgrade every node, and run `telwick cluster set max-feature-level auto`",
		operation, needed, l)
}
