package quarantine

import (
	"context"
	"errors"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/replication/offline"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

const (
	recordsSuffix = ".jsonl"
	// recentSuffix names the recent writes of a replica whose other records are in linked block files.
	recentSuffix = "-recent.jsonl"
	blocksSuffix = ".blocks"
)

// replicaFileName matches the files of a quarantined replica. Its groups are the stem, the partition ID and Unix milliseconds
// of a replica, the Unix nanoseconds of unowned records, and the suffix.
var replicaFileName = regexp.MustCompile(`^(partition-(\d+)-replica-\d+-(\d+)|unowned-[0-9a-f]{16}-(\d+))(\.jsonl|-recent\.jsonl|-.*\.blocks|` +
	regexp.QuoteMeta(storage.QuarantineHistorySuffix) + "|" + regexp.QuoteMeta(offline.LostWritesSuffix) + "|" +
	regexp.QuoteMeta(temporarySuffix) + "|" + regexp.QuoteMeta(deletionsSuffix) + "|" + regexp.QuoteMeta(unprovenSuffix) + `)$`)

// replicaItem is the files that storage.Engine.Quarantine has written for one replica. It is its own recordSource.
type replicaItem struct {
	fs       vfs.FS
	stem     string
	time     time.Time
	isSystem bool
	suffixes []string
	// history is set by open.
	history *pb.SpanHistory
}

func (e *Eraser) listReplicas() (items []item, err error) {
	fs, directory := e.Layout.FS, e.Layout.ReplicaDirectory
	names, err := listNames(fs, directory)
	replicas := map[string]*replicaItem{}
	for _, name := range names {
		match := replicaFileName.FindStringSubmatch(name)
		if match == nil {
			continue
		}
		if replicas[match[1]] == nil {
			milliseconds, _ := strconv.ParseInt(match[3], 10, 64) // One of the two is empty, and gives 0.
			nanoseconds, _ := strconv.ParseInt(match[4], 10, 64)
			replicas[match[1]] = &replicaItem{fs: fs, stem: fs.PathJoin(directory, match[1]),
				time: time.UnixMilli(milliseconds).Add(time.Duration(nanoseconds)), isSystem: match[2] == strconv.Itoa(pb.SystemPartitionID)}
		}
		replicas[match[1]].suffixes = append(replicas[match[1]].suffixes, match[5])
	}
	for _, name := range slices.Sorted(maps.Keys(replicas)) {
		if r := replicas[name]; r.getPath() != "" || r.hasRemainder() {
			items = append(items, r)
		} else if !e.Node.IsQuarantining() { // An operator has deleted the data.
			err = errors.Join(err, r.removeOriginals(), r.removeRemainder())
		}
	}
	return items, err
}

func (r *replicaItem) hasFile(suffix string) bool { return slices.Contains(r.suffixes, suffix) }

func isBlocksSuffix(suffix string) bool { return strings.HasSuffix(suffix, blocksSuffix) }

// getPath returns "" if the item has no original with records.
func (r *replicaItem) getPath() string {
	switch {
	case r.hasFile(recordsSuffix):
		return r.stem + recordsSuffix
	case r.hasFile(recentSuffix) || slices.ContainsFunc(r.suffixes, isBlocksSuffix):
		return r.stem + "-*"
	}
	return ""
}

func (r *replicaItem) getRemainderPath() string { return r.stem + offline.LostWritesSuffix }
func (r *replicaItem) getStem() string          { return r.stem }
func (r *replicaItem) getTime() time.Time       { return r.time }
func (r *replicaItem) hasRemainder() bool       { return r.hasFile(offline.LostWritesSuffix) }

func (r *replicaItem) open(context.Context) (recordSource, error) {
	content, err := durable.ReadFile(r.fs, r.stem+storage.QuarantineHistorySuffix)
	if err != nil && !offline.IsDamage(err) {
		return nil, err
	}
	if r.history = pb.DecodeSpanHistory(content); r.history == nil {
		r.history = newUnknownHistory(position.All())
	}
	return r, nil
}

func newUnknownHistory(interval position.Interval) *pb.SpanHistory {
	return &pb.SpanHistory{Start: interval.Start.Encode(), End: interval.End.Encode()}
}

func (r *replicaItem) listSpans() []*pb.SpanHistory {
	if r.isSystem {
		return nil
	}
	return []*pb.SpanHistory{r.history}
}

func (r *replicaItem) visitRecords(_ context.Context, interval position.Interval, j *spanJudge) error {
	if !r.hasFile(recordsSuffix) {
		j.verdict.isInseparable = true
		j.unreadable.Add(interval)
		return nil
	}
	if slices.ContainsFunc(r.suffixes, isBlocksSuffix) {
		j.unreadable.Add(interval)
	}
	return offline.VisitRecordFile(r.fs, r.stem+recordsSuffix, j.judgeRecord, func(error) { j.unreadable.Add(interval) })
}

func (r *replicaItem) close() error { return nil }

func (r *replicaItem) removeOriginals() error {
	var paths []string
	for _, suffix := range r.suffixes {
		if suffix == recordsSuffix || suffix == recentSuffix || isBlocksSuffix(suffix) {
			paths = append(paths, r.stem+suffix)
		}
	}
	return removePaths(r.fs, r.fs.PathDir(r.stem), append(paths, r.stem+storage.QuarantineHistorySuffix)...)
}

func (r *replicaItem) removeRemainder() error {
	return removePaths(r.fs, r.fs.PathDir(r.stem), listRemainderPaths(r.stem)...)
}
