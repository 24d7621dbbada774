package group

import "go.etcd.io/raft/v3/raftpb"

// SyncUrgency says how long a sync may wait for other entries. A lower value is more urgent.
type SyncUrgency uint8

const (
	// SyncNow is for entries that a leader or a client waits for.
	SyncNow SyncUrgency = iota
	// SyncWithCycle is for a leader's entries whose writes have waited for the node's cycle. Other leaders' appends are about to arrive.
	SyncWithCycle
	// SyncLazily is for entries that nothing waits for.
	SyncLazily
)

// lazyContext is the context, which Raft does not use, of an append whose acknowledgement nothing waits for.
// Release 0.3.0 also sends lower values, which are delays that a follower need not use.
var lazyContext = []byte{0xff}

// IsAwaitedAppend reports whether message has entries that its recipient must sync at once.
func IsAwaitedAppend(message *raftpb.Message) bool {
	return len(message.GetEntries()) > 0 && decodeUrgency(message) == SyncNow
}

func decodeUrgency(message *raftpb.Message) SyncUrgency {
	if len(message.Context) > 0 && message.Context[0] == lazyContext[0] {
		return SyncLazily
	}
	return SyncNow
}
