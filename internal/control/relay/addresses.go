package relay

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/directory"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// hintTimeout is how long an address overrides the directory while the controller is reachable.
	hintTimeout = 10 * time.Second
	// MaxAddressHints is several times the largest supported cluster.
	MaxAddressHints = 4096
)

// addressHint is an address that a node has given for itself, and that differs from the directory's.
type addressHint struct {
	address     string
	learnedTime time.Time
}

// AddressBook finds nodes that have moved before the controller has recorded it, since the system
// partition's own quorum can depend on them. It is safe for concurrent use.
type AddressBook struct {
	identity *identity.Store
	table    *directory.Table

	mu    sync.RWMutex
	hints map[uint64]addressHint
	// wasOwnAddressRecorded means that any other address in the directory is that of a later process.
	wasOwnAddressRecorded bool
}

// Find returns the advertised address of a node.
func (b *AddressBook) Find(nodeID uint64) (string, bool) {
	if nodeID == b.identity.GetNodeID() {
		return b.identity.GetAddress(), nodeID != 0
	}
	b.mu.RLock()
	hint, hasHint := b.hints[nodeID]
	b.mu.RUnlock()
	if hasHint {
		return hint.address, true
	}
	record := b.table.GetNode(nodeID)
	return record.GetAddress(), record != nil
}

// Learn records the address that a node has given for itself.
func (b *AddressBook) Learn(nodeID uint64, address string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if address == "" || address == b.table.GetNode(nodeID).GetAddress() {
		delete(b.hints, nodeID)
	} else if len(b.hints) < MaxAddressHints {
		b.hints[nodeID] = addressHint{address, time.Now()}
	}
}

// ExpireHints is called when the controller is reachable, and so records every address soon.
func (b *AddressBook) ExpireHints() {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.hints, func(_ uint64, hint addressHint) bool { return time.Since(hint.learnedTime) > hintTimeout })
}

// ListHintedAddresses returns the addresses that the directory lacks.
func (b *AddressBook) ListHintedAddresses() (addresses []string) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for _, hint := range b.hints {
		addresses = append(addresses, hint.address)
	}
	return addresses
}

// listMovedNodeIDs returns the nodes, this one included, whose address the directory may lack.
func (b *AddressBook) listMovedNodeIDs() []uint64 {
	b.mu.RLock()
	defer b.mu.RUnlock()
	nodeIDs := slices.Collect(maps.Keys(b.hints))
	if !b.wasOwnAddressRecorded {
		nodeIDs = append(nodeIDs, b.identity.GetNodeID())
	}
	return nodeIDs
}

func (b *AddressBook) dropRecordedHints(records []*pb.NodeRecord) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, record := range records {
		if record.Id == b.identity.GetNodeID() && record.Address == b.identity.GetAddress() {
			b.wasOwnAddressRecorded = true
		}
		if b.hints[record.Id].address == record.Address {
			delete(b.hints, record.Id)
		}
	}
}
