package quarantine

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/offline"
	"github.com/telwick/telwick/internal/replication/statemachine"
	"github.com/telwick/telwick/position"
)

// verdict describes the lost writes of an item.
type verdict struct {
	path                       string
	recordCount, deletionCount uint64
	// isInseparable is true if records that only `salvage` reads may be lost writes.
	isInseparable bool
	// isUnproven is true if the cluster may have had some of the writes, and changed their keys since.
	isUnproven bool
	// isRemainder is true if the item holds nothing but its lost writes.
	isRemainder bool
	// intervals holds the parts of the item for which live replicas exist.
	intervals position.Set
	// heads holds the last writes of the live histories of intervals. The verdict is valid while the cluster has them.
	heads []liveHead
}

func (v *verdict) hasLostWrites() bool { return v.recordCount+v.deletionCount > 0 || v.isInseparable }

// lostWriteSink receives the lost writes of an item.
type lostWriteSink interface {
	addRecord(page.Record) error
	// addDeletion receives a live record that a lost write has deleted.
	addDeletion(key []byte, version uint64) error
}

type discardingSink struct{}

func (discardingSink) addRecord(page.Record) error      { return nil }
func (discardingSink) addDeletion([]byte, uint64) error { return nil }

// recordSource is the content of an item.
type recordSource interface {
	// listSpans returns disjoint histories, whose intervals contain every record.
	listSpans() []*pb.SpanHistory
	// visitRecords passes the readable records of a span's interval to j in position order.
	visitRecords(ctx context.Context, interval position.Interval, j *spanJudge) error
	close() error
}

func (e *Eraser) judgeItem(ctx context.Context, listed item, sink lostWriteSink) (_ *verdict, err error) {
	source, err := listed.open(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, source.close()) }()
	result := &verdict{path: listed.getPath()}
	for _, span := range source.listSpans() {
		j := spanJudge{ctx: ctx, cluster: e.Cluster, quarantined: span, sink: sink, verdict: result}
		if err := j.judgeSpan(source); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// spanJudge compares the records of one quarantined history with the live partitions of its interval.
type spanJudge struct {
	ctx         context.Context
	cluster     Cluster
	quarantined *pb.SpanHistory
	sink        lostWriteSink
	verdict     *verdict
	// unreadable holds the intervals in which the absence of a record proves nothing.
	unreadable position.Set
	// isLoggedWriteIn is offline.Copy.IsLoggedWriteIn if the records come from a state.
	isLoggedWriteIn func(history *pb.SpanHistory, version uint64) bool

	// live is the history of the partition at the last record. sharedVersion is FindSharedVersion of the two histories.
	live          *pb.SpanHistory
	sharedVersion uint64
	// liveRecords holds the live records of liveInterval, which starts after the last judged record.
	liveRecords  []kvclient.Record
	liveInterval position.Interval
}

func (j *spanJudge) hasHistory() bool { return len(j.quarantined.Branches) > 0 }

// getEndVersion returns the version counter after the last quarantined write. It requires hasHistory.
func (j *spanJudge) getEndVersion() uint64 {
	return j.quarantined.Branches[len(j.quarantined.Branches)-1].EndVersion
}

// judgeSpan reads no record if the live histories contain the quarantined one. Otherwise, if the span has a history, it reads every live record.
func (j *spanJudge) judgeSpan(source recordSource) error {
	interval, isContained := j.quarantined.Interval(), j.hasHistory()
	for p := interval.Start; j.hasHistory() && p.Less(interval.End); p = j.live.Interval().End {
		if err := j.loadHistory(p); err != nil {
			return err
		}
		isContained = isContained && j.isPartContained()
	}
	if isContained {
		return nil
	}
	j.liveInterval = position.Interval{Start: interval.Start, End: interval.Start}
	if err := source.visitRecords(j.ctx, interval, j); err != nil {
		return err
	}
	return j.skipLiveRecords(interval.End)
}

// loadHistory makes j.live the history at p.
func (j *spanJudge) loadHistory(p position.Position) error {
	if j.live.Interval().Contains(p) {
		return nil
	}
	live, err := j.cluster.FetchHistory(j.ctx, p)
	if err != nil {
		return err
	}
	j.live, j.sharedVersion = live, statemachine.FindSharedVersion(j.quarantined, live)
	if !j.isAbandoned() {
		interval := live.Interval().Intersect(j.quarantined.Interval())
		j.verdict.intervals.Add(interval)
		j.verdict.heads = append(j.verdict.heads, newLiveHead(live, interval))
	}
	return nil
}

func (j *spanJudge) isAbandoned() bool { return len(j.live.Branches) == 0 }

// isPartContained reports whether j.live has every write of the quarantined history. That includes the end of a log:
// a write is acknowledged before any replica stores its commit index. Of disputed records, the history proves nothing.
func (j *spanJudge) isPartContained() bool {
	return !j.quarantined.IsDisputed && j.sharedVersion != 0 && j.sharedVersion >= j.getEndVersion()
}

// isWriteContained reports whether j.live has the write that has given a quarantined record its version.
func (j *spanJudge) isWriteContained(version uint64) bool {
	switch {
	case version >= offline.UnknownVersion:
		return j.isLoggedWriteIn != nil && j.isLoggedWriteIn(j.live, version)
	case j.hasHistory():
		return version < j.sharedVersion || j.isPartContained()
	}
	return statemachine.HasUsedVersion(j.live, version)
}

// isWriteProvenLost reports whether j.live, for which isWriteContained is false, reaches back to that write.
func (j *spanJudge) isWriteProvenLost(version uint64) bool {
	return j.isAbandoned() || j.sharedVersion != 0 || (!j.hasHistory() && version < offline.UnknownVersion && statemachine.FollowsFirstJump(j.live, version))
}

// judgeRecord takes the next quarantined record.
func (j *spanJudge) judgeRecord(record page.Record) error {
	p := position.OfKey(record.Key)
	if err := j.skipLiveRecords(p); err != nil {
		return err
	}
	if err := j.loadHistory(p); err != nil {
		return err
	}
	isContained := j.isWriteContained(record.Version)
	if isContained && !j.hasHistory() {
		return nil
	}
	live, err := j.takeLiveRecord(p)
	if j.quarantined.IsDisputed { // Only a later write settles the dispute.
		isContained = isContained && live != nil && live.Version >= j.sharedVersion
	}
	if err != nil || isContained || (live != nil && bytes.Equal(live.Value, record.Value)) {
		return err
	}
	j.verdict.recordCount++
	j.verdict.isUnproven = j.verdict.isUnproven || j.quarantined.IsDisputed || !j.isWriteProvenLost(record.Version)
	return j.sink.addRecord(record)
}

// judgeLoggedDeletions takes the deletes of a span without a history, which only its log shows. It must follow the last judgeRecord.
func (j *spanJudge) judgeLoggedDeletions(source *offline.Copy) error {
	j.liveRecords, j.liveInterval = nil, position.Interval{}
	for _, key := range source.ListLoggedDeletions(j.quarantined.Interval()) {
		p := position.OfKey(key)
		if err := cmp.Or(j.skipLiveRecords(p), j.loadHistory(p)); err != nil {
			return err
		}
		if source.IsLoggedDeletionIn(j.live, key) {
			continue
		}
		live, err := j.takeLiveRecord(p)
		if err == nil && live != nil {
			// The live record may follow the delete.
			j.verdict.deletionCount, j.verdict.isUnproven = j.verdict.deletionCount+1, true
			err = j.sink.addDeletion(live.Key, live.Version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// loadLivePage makes j.liveInterval contain p. j.live must be the history at p.
func (j *spanJudge) loadLivePage(p position.Position) (err error) {
	if j.liveInterval.Contains(p) {
		return nil
	}
	j.liveRecords, j.liveInterval = nil, position.Interval{Start: p, End: position.Min(j.live.Interval().End, j.quarantined.Interval().End)}
	if !j.isAbandoned() {
		j.liveRecords, j.liveInterval.End, err = j.cluster.ReadPage(j.ctx, p, j.liveInterval.End)
	}
	return err
}

// takeLiveRecord returns the live record at p, or nil. It must follow skipLiveRecords(p).
func (j *spanJudge) takeLiveRecord(p position.Position) (live *kvclient.Record, err error) {
	if err := j.loadLivePage(p); err != nil {
		return nil, err
	}
	if len(j.liveRecords) > 0 && position.OfKey(j.liveRecords[0].Key) == p {
		live, j.liveRecords = &j.liveRecords[0], j.liveRecords[1:]
	}
	j.liveInterval.Start = p.Successor()
	return live, nil
}

// skipLiveRecords passes the live records before end, none of which is quarantined.
func (j *spanJudge) skipLiveRecords(end position.Position) error {
	for {
		for ; len(j.liveRecords) > 0 && position.OfKey(j.liveRecords[0].Key).Less(end); j.liveRecords = j.liveRecords[1:] {
			if err := j.judgeAbsence(j.liveRecords[0]); err != nil {
				return err
			}
		}
		next := j.liveInterval.End
		if !j.hasHistory() || !next.Less(end) {
			return nil
		}
		if err := j.loadHistory(next); err != nil {
			return err
		}
		if err := j.loadLivePage(next); err != nil {
			return err
		}
	}
}

// judgeAbsence takes a live record of j.live that the quarantined data lacks. If both histories have its write, a lost write has deleted it.
// Without a shared version, the quarantined history may have any write that precedes its end.
func (j *spanJudge) judgeAbsence(live kvclient.Record) error {
	if !j.hasHistory() || live.Version >= cmp.Or(j.sharedVersion, j.getEndVersion()) || j.isPartContained() || j.unreadable.Contains(position.OfKey(live.Key)) {
		return nil
	}
	j.verdict.deletionCount++
	j.verdict.isUnproven = j.verdict.isUnproven || j.quarantined.IsDisputed || j.sharedVersion == 0
	return j.sink.addDeletion(live.Key, live.Version)
}
