package consistency

import (
	"context"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/statemachine"
)

const (
	maxChecks = 1024
	// startTimeout is how long a replica may take to reach a check's log entry, and resultRetention
	// how long it keeps the result, unless the table is full.
	startTimeout    = 10 * time.Second
	resultRetention = 30 * time.Second
)

// ChecksumTable holds this node's checksums by check ID. A request for a checksum can arrive before
// or after the check's log entry. It is thread-safe, and its zero value is empty.
type ChecksumTable struct {
	mutex  sync.Mutex
	checks map[uint64]*check
}

type check struct {
	// finished is closed once result, index and descriptor are set.
	finished   chan struct{}
	result     *pb.ReplicaChecksum
	index      uint64
	descriptor *pb.Descriptor
	// expiryTime is zero while the checksum is being computed.
	expiryTime time.Time
}

// findOrAddLocked returns nil if maxChecks checks are unfinished.
func (t *ChecksumTable) findOrAddLocked(checkID uint64) *check {
	if t.checks == nil {
		t.checks = map[uint64]*check{}
	}
	if t.checks[checkID] == nil && (len(t.checks) < maxChecks || t.deleteOldestResultLocked()) {
		t.checks[checkID] = &check{finished: make(chan struct{}), expiryTime: time.Now().Add(startTimeout)}
	}
	return t.checks[checkID]
}

// deleteOldestResultLocked returns false if no check is finished.
func (t *ChecksumTable) deleteOldestResultLocked() bool {
	var oldestID uint64
	var oldest *check
	for checkID, c := range t.checks {
		if c.result != nil && (oldest == nil || c.expiryTime.Before(oldest.expiryTime)) {
			oldestID, oldest = checkID, c
		}
	}
	if oldest != nil {
		delete(t.checks, oldestID)
	}
	return oldest != nil
}

// Compute stores the checksum of snapshot, unless the check has one, and closes snapshot. It returns
// the error of the replica's store.
func (t *ChecksumTable) Compute(ctx context.Context, checkID uint64, snapshot statemachine.Snapshot) error {
	c := t.startCheck(checkID)
	if c == nil {
		return snapshot.View.Close()
	}
	result, err := computeChecksum(ctx, checkID, snapshot)
	if err != nil {
		result = &pb.ReplicaChecksum{Failure: err.Error()}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c.descriptor = snapshot.State.Partition
	c.result, c.index, c.expiryTime = result, snapshot.State.Applied.Index, time.Now().Add(resultRetention)
	close(c.finished)
	return err
}

func (t *ChecksumTable) startCheck(checkID uint64) *check {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	c := t.findOrAddLocked(checkID)
	if c == nil || c.expiryTime.IsZero() || c.result != nil {
		return nil
	}
	c.expiryTime = time.Time{}
	return c
}

// DeleteExpired drops old results, and fails the checks whose log entry has not come.
func (t *ChecksumTable) DeleteExpired() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for checkID, c := range t.checks {
		if c.expiryTime.IsZero() || time.Now().Before(c.expiryTime) {
			continue
		}
		delete(t.checks, checkID)
		if c.result == nil {
			c.result = &pb.ReplicaChecksum{Failure: "the replica has not applied the check's log entry"}
			close(c.finished)
		}
	}
}

func (t *ChecksumTable) findOrAdd(checkID uint64) *check {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findOrAddLocked(checkID)
}
