package statemachine

import (
	"slices"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// These bounds are part of the state machine: replicas with other values would diverge.
const (
	// A record is evicted when it is older than retentionMilliseconds and not among the newest
	// minRecordCount, which keeps the requests that were in flight when an outage began.
	retentionMilliseconds = 30_000
	minRecordCount        = 256
	// maxTableWeight bounds the table. A record weighs 1, plus 1 for each ordinalsPerWeight
	// failed ordinals. Details weigh detailsWeight, and each sum like ordinalsPerSum ordinals.
	maxTableWeight                = 1 << 15
	ordinalsPerWeight             = 16
	detailsWeight, ordinalsPerSum = 2, 4

	// MaxClockLeadMilliseconds is how far the issue time of a request may be ahead of the time in its entry.
	MaxClockLeadMilliseconds = 5_000
	floorMarginMilliseconds  = 250
)

// requestTable holds the outcomes of recent requests, in the order in which they were applied.
// Invariant: an applied request is in the table, or its issued_at is at most the eviction floor.
// A request therefore never applies twice, whatever any clock says.
type requestTable struct {
	// lists has no empty element. How it divides the records is no part of the replicated state.
	lists               []requestList
	recordCount, weight int

	// storedCount is the number of leading records that are in stored chunks.
	storedCount int
	// chunkEnds holds, for each stored chunk in order, the number of records ever added up to its end.
	chunkEnds []uint64
}

// newRequestTable returns a table of records, which follow evictedCount others.
func newRequestTable(records []*pb.RequestRecord, evictedCount uint64) (table requestTable) {
	for len(records) > 0 {
		chunk := records[:min(len(records), countRecordsToChunkEnd(evictedCount+uint64(table.recordCount)))]
		records = records[len(chunk):]
		if len(chunk) < fullChunkCount {
			table.addList(newRequestList(chunk))
		} else if encoded := pb.Marshal(&pb.RequestChunk{Records: chunk}); !table.addKnownChunk(encoded) {
			table.addNewChunk(encoded, chunk)
		}
	}
	return table
}

// shareRecords returns an unstored table with the same records, in the same memory.
func (t *requestTable) shareRecords() requestTable {
	for i := range t.lists {
		t.lists[i].isShared = true
	}
	return requestTable{lists: slices.Clone(t.lists), recordCount: t.recordCount, weight: t.weight}
}

// exportRecords returns the records with the indexes in [first, limit).
func (t *requestTable) exportRecords(first, limit int) []*pb.RequestRecord {
	exported := make([]*pb.RequestRecord, 0, limit-first)
	for i := 0; limit > 0; i++ {
		count := len(t.lists[i].records)
		if first < count {
			exported = t.lists[i].appendExported(exported, max(first, 0), min(limit, count))
		}
		first, limit = first-count, limit-count
	}
	return exported
}

// findResult returns the result of a request in the table.
func (t *requestTable) findResult(id requestID) (result writeResult, isApplied bool) {
	for i := 0; i < len(t.lists) && !isApplied; i++ {
		result, isApplied = t.lists[i].findResult(id)
	}
	return result, isApplied
}

func (t *requestTable) addRecord(record requestRecord, results mutationResults) {
	if len(t.lists) == 0 || t.lists[len(t.lists)-1].isShared {
		t.lists = append(t.lists, newRequestList(nil))
	}
	t.lists[len(t.lists)-1].addRecord(record, results)
	t.recordCount++
	t.weight += computeWeight(results)
}

// addList requires a list that is not empty, and from which no record has been removed.
func (t *requestTable) addList(list requestList) {
	t.lists, t.recordCount = append(t.lists, list), t.recordCount+len(list.records)
	t.weight += len(list.records) - len(list.results)
	for _, results := range list.results {
		t.weight += computeWeight(results)
	}
}

func (t *requestTable) isOldestExpired(now int64) bool {
	return t.recordCount > minRecordCount && t.lists[0].records[0].issuedAt < now-retentionMilliseconds
}

// evictRecords removes the oldest records that are past the bounds at commandTime, and raises the floor in applied.
func (t *requestTable) evictRecords(applied *pb.AppliedState, commandTime int64) {
	for t.isOldestExpired(commandTime) || t.weight > maxTableWeight {
		list := &t.lists[0]
		oldest := list.records[0]
		t.weight -= computeWeight(list.results[oldest.id])
		t.recordCount, t.storedCount = t.recordCount-1, max(t.storedCount-1, 0)
		applied.EvictedCount++
		applied.EvictionFloor = max(applied.EvictionFloor, oldest.issuedAt)
		list.removeOldest()
		if len(list.records) == 0 {
			t.lists = slices.Delete(t.lists, 0, 1)
		}
	}
	if len(t.lists) > 0 {
		t.lists[0].shrinkIfSparse()
	}
}

func computeWeight(results mutationResults) int {
	if results.details == nil {
		return 1 + len(results.failedOrdinals)/ordinalsPerWeight
	}
	ordinalCount := len(results.failedOrdinals) + len(results.details.FailureReasons) + ordinalsPerSum*len(results.details.Sums)
	return 1 + detailsWeight + ordinalCount/ordinalsPerWeight
}

// GetPartitionTime is State.GetPartitionTime as of the last Apply. It is thread-safe.
func (a *Applier) GetPartitionTime(now int64) int64 {
	return max(now, a.evictionFloor.Load()+floorMarginMilliseconds)
}

// IsEvictionDue reports whether the deduplication table has records that have expired at now, in Unix
// milliseconds, and no write has come to evict them. A command with EvictsRequests does.
func (a *Applier) IsEvictionDue(now int64) bool {
	return a.state.applied.WriteTime < now-retentionMilliseconds && a.state.requests.isOldestExpired(now)
}
