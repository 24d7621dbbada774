package replica

import (
	"slices"

	"github.com/telwick/telwick/internal/pb"
)

// These bounds are part of the state machine: replicas with other values would diverge.
const (
	// A record is evicted when it is older than retentionMilliseconds and not among the newest
	// minRecordCount, which keeps the requests that were in flight when an outage began.
	retentionMilliseconds = 30_000
	minRecordCount        = 256
	// maxTableWeight bounds the table. A record weighs 1, plus 1 for each ordinalsPerWeight
	// failed ordinals.
	maxTableWeight    = 1 << 15
	ordinalsPerWeight = 16

	maxClockLeadMilliseconds = 5_000
	floorMarginMilliseconds  = 250
)

type requestID struct{ clientID, sequence uint64 }

// requestTable holds the outcomes of recent requests, in the order in which they were applied.
// Invariant: an applied request is in the table, or its issued_at is at most the eviction floor.
// A request therefore never applies twice, whatever any clock says.
type requestTable struct {
	records []*pb.RequestRecord
	byID    map[requestID]*pb.RequestRecord
	weight  int

	// storedCount is the number of leading records that are in stored chunks.
	storedCount int
	// chunkEnds holds, for each stored chunk in order, the number of records ever added up to its end.
	chunkEnds []uint64
}

func newRequestTable(records []*pb.RequestRecord) requestTable {
	table := requestTable{byID: make(map[requestID]*pb.RequestRecord, len(records))}
	for _, record := range records {
		table.addRecord(record)
	}
	return table
}

func (t *requestTable) listRecords() []*pb.RequestRecord { return slices.Clone(t.records) }

func (t *requestTable) findRecord(request *pb.WriteRequest) *pb.RequestRecord {
	return t.byID[requestID{request.ClientId, request.Sequence}]
}

func (t *requestTable) addRecord(record *pb.RequestRecord) {
	t.records = append(t.records, record)
	t.byID[requestID{record.ClientId, record.Sequence}] = record
	t.weight += computeWeight(record)
}

// evictRecords removes the oldest records that are past the bounds, and raises the floor in applied.
func (t *requestTable) evictRecords(applied *pb.AppliedState) {
	for len(t.records) > 0 {
		oldest := t.records[0]
		isExpired := len(t.records) > minRecordCount && oldest.IssuedAt < applied.WriteTime-retentionMilliseconds
		if !isExpired && t.weight <= maxTableWeight {
			return
		}
		t.records[0] = nil
		t.records = t.records[1:]
		delete(t.byID, requestID{oldest.ClientId, oldest.Sequence})
		t.weight -= computeWeight(oldest)
		t.storedCount = max(t.storedCount-1, 0)
		applied.EvictedCount++
		applied.EvictionFloor = max(applied.EvictionFloor, oldest.IssuedAt)
	}
}

func computeWeight(record *pb.RequestRecord) int {
	return 1 + len(record.FailedOrdinals)/ordinalsPerWeight
}
