package statemachine

import "github.com/telwick/telwick/internal/protocol/pb"

type requestID struct{ clientID, sequence uint64 }

// requestRecord is pb.RequestRecord without pointers. A busy node holds hundreds of thousands,
// which the garbage collector need not scan in this form.
type requestRecord struct {
	id          requestID
	issuedAt    int64
	baseVersion uint64
}

// requestList holds consecutive records of a requestTable.
type requestList struct {
	records []requestRecord
	index   requestIndex
	// hasFence is true if a record with pb.FenceSequence was added. Every write looks for one.
	hasFence bool
	// results has no empty value.
	results map[requestID]mutationResults
	// peakCount is the most records that the list has had. The array and the index keep the memory of their peak.
	peakCount int
	// isShared is true if copies of the list may exist. Its array, index and map are then immutable.
	isShared bool
	// origin, if not nil, keeps the entry of sharedChunks from which the list was copied.
	origin *requestList
}

func newRequestList(records []*pb.RequestRecord) requestList {
	list := requestList{records: make([]requestRecord, len(records)), results: map[requestID]mutationResults{}}
	for i, exported := range records {
		record, results := importRecord(exported)
		list.records[i] = record
		list.describeRecord(record.id, results)
	}
	list.index = newRequestIndex(list.records)
	return list
}

func importRecord(exported *pb.RequestRecord) (record requestRecord, results mutationResults) {
	return requestRecord{requestID{exported.ClientId, exported.Sequence}, exported.IssuedAt, exported.BaseVersion},
		mutationResults{exported.FailedOrdinals, exported.Details}
}

// appendExported appends the records with the indexes in [first, limit) to exported.
func (l *requestList) appendExported(exported []*pb.RequestRecord, first, limit int) []*pb.RequestRecord {
	storage := make([]pb.RequestRecord, limit-first)
	for i, record := range l.records[first:limit] {
		results := l.results[record.id]
		storage[i] = pb.RequestRecord{
			ClientId: record.id.clientID, Sequence: record.id.sequence, IssuedAt: record.issuedAt,
			BaseVersion: record.baseVersion, FailedOrdinals: results.failedOrdinals, Details: results.details,
		}
		exported = append(exported, &storage[i])
	}
	return exported
}

func (l *requestList) findResult(id requestID) (result writeResult, isFound bool) {
	if id.sequence == pb.FenceSequence && !l.hasFence {
		return writeResult{}, false
	}
	record := l.index.find(id, l.records)
	if record == nil {
		return writeResult{}, false
	}
	return writeResult{baseVersion: record.baseVersion, mutationResults: l.results[id]}, true
}

// addRecord requires a list that is not shared.
func (l *requestList) addRecord(record requestRecord, results mutationResults) {
	if l.index.isFull() {
		l.index = newRequestIndex(l.records)
	}
	l.index.add(record.id)
	l.records = append(l.records, record)
	l.describeRecord(record.id, results)
}

func (l *requestList) describeRecord(id requestID, results mutationResults) {
	l.peakCount, l.hasFence = max(l.peakCount, len(l.records)), l.hasFence || id.sequence == pb.FenceSequence
	if !results.isEmpty() {
		l.results[id] = results
	}
}

func (l *requestList) removeOldest() {
	if !l.isShared {
		delete(l.results, l.records[0].id)
	}
	l.records = l.records[1:]
}

// shrinkIfSparse frees the memory of removed records. A shared list waits until it is small, because every sharer copies it.
func (l *requestList) shrinkIfSparse() {
	count := len(l.records)
	if count < l.peakCount/2 && (count <= minRecordCount || (!l.isShared && count < l.peakCount/4)) {
		*l = newRequestList(l.appendExported(nil, 0, count))
	}
}
