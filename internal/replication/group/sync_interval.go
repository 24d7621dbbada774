package group

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// SyncInterval is how long after the start of one sync the next may start, in SyncIntervalUnit. A
// leader, which sees the latency of writes, chooses it for all replicas. It is the context of an
// append, which Raft does not use.
type SyncInterval uint8

// SyncIntervalUnit is the duration of SyncInterval(1).
const SyncIntervalUnit = 100 * time.Microsecond

// lazySyncInterval marks an append whose acknowledgement nothing waits for.
const lazySyncInterval SyncInterval = math.MaxUint8

// Duration converts i.
func (i SyncInterval) Duration() time.Duration { return time.Duration(i) * SyncIntervalUnit }

func decodeSyncInterval(message *raftpb.Message) SyncInterval {
	if len(message.Context) == 0 {
		return 0
	}
	return SyncInterval(message.Context[0])
}

func encodeSyncInterval(message *raftpb.Message, interval SyncInterval) {
	if interval > 0 {
		message.Context = []byte{byte(interval)}
	}
}
