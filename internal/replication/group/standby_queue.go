package group

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// The limits of a merged append keep the standby caught up, and the append unfragmented.
const (
	maxMergedEntryCount = MaxCaughtUpLag / 2
	maxMergedSize       = 24 << 10
)

// standbyQueue holds the messages that a leader has not sent to a standby.
type standbyQueue struct {
	mergedAppend *raftpb.Message
	mergedSize   int
	// heartbeat is the newest one for a read barrier. Its answer also confirms the earlier barriers.
	heartbeat *raftpb.Message
}

// takeHeartbeat returns nil if none is held.
func (q *standbyQueue) takeHeartbeat() (heartbeat *raftpb.Message) {
	heartbeat, q.heartbeat = q.heartbeat, nil
	return heartbeat
}

func (q *standbyQueue) hasAppend() bool { return q.mergedAppend != nil }

func (q *standbyQueue) hasRoom(entryCount, size int) bool {
	return len(q.mergedAppend.GetEntries())+entryCount <= maxMergedEntryCount && q.mergedSize+size <= maxMergedSize
}

// mergeAppend takes a message that continues the last one, and has size bytes of data.
func (q *standbyQueue) mergeAppend(message *raftpb.Message, size int) {
	q.mergedSize += size
	if q.mergedAppend == nil {
		q.mergedAppend, message.Entries = message, slices.Clip(message.Entries)
	} else {
		q.mergedAppend.Entries, q.mergedAppend.Commit = append(q.mergedAppend.Entries, message.Entries...), message.Commit
	}
}

func (q *standbyQueue) takeAppend() (message *raftpb.Message) {
	message, q.mergedAppend, q.mergedSize = q.mergedAppend, nil, 0
	return message
}

func sumDataSizes(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += len(entry.Data)
	}
	return size
}
