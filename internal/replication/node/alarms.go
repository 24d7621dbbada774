package node

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
)

// alarmCause says what ends an alarm.
type alarmCause int

const (
	// causeCorruption ends when the replica is rebuilt or removed, or passes a verification.
	causeCorruption alarmCause = iota
	// causeDifference also ends with a comparison that leaves no difference.
	causeDifference
)

type alarmKey struct {
	partitionID uint64
	cause       alarmCause
}

// alarmSet holds the current faults of replicas that need an operator's attention. It is thread-safe.
type alarmSet struct {
	logger   *slog.Logger
	mutex    sync.Mutex
	messages map[alarmKey]string
}

// set raises an alarm, or ends it if message is empty.
func (a *alarmSet) set(partitionID uint64, cause alarmCause, message string) {
	if message != "" {
		a.logger.Error(message)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if key := (alarmKey{partitionID, cause}); message == "" {
		delete(a.messages, key)
	} else {
		a.messages[key] = message
	}
}

func (a *alarmSet) setDifference(partitionID uint64, message string) {
	a.set(partitionID, causeDifference, message)
}

func (a *alarmSet) endAll(partitionID uint64) {
	a.set(partitionID, causeCorruption, "")
	a.set(partitionID, causeDifference, "")
}

func (a *alarmSet) list() []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Sorted(maps.Values(a.messages))
}
