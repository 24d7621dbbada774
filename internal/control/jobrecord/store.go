// Package jobrecord keeps one record for each import and copy in the system partition: its parameters,
// its deletion count, and the process that holds each of its segments.
//
// A record that is missing or outdated never lets a process continue: the process must take its segment over again.
package jobrecord

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/clusterclock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	namedKeyPrefix   = "job/named/"
	derivedKeyPrefix = "job/derived/"
	// obsoleteKeyPrefix starts the keys under which release 0.3.0 has stored the state of segmented jobs.
	obsoleteKeyPrefix = "job-pass/"

	// A record expires maxRecordAge after its last update. The others bound all records together, when one is added.
	maxRecordAge         = 30 * 24 * time.Hour
	maxRecordCount       = 1024
	maxTotalSegmentCount = 1 << 16
	maxTotalSize         = 32 << 20

	// maxBatchCount bounds the requests that share one write.
	maxBatchCount = 256
)

// IsKey reports whether key has the form of the key of a record.
func IsKey(key string) bool {
	return slices.ContainsFunc([]string{namedKeyPrefix, derivedKeyPrefix, headsKeyPrefix, obsoleteKeyPrefix},
		func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// Config configures a Store.
type Config struct {
	// Write commits mutations in the controller's term. Without any, it commits a barrier.
	Write       func(context.Context, []*pb.Mutation) error
	ReleaseLock LockReleaser
	// LossTimeMs is the Unix time at which the system partition last may have lost writes, or 0.
	LossTimeMs int64
	Clock      *clusterclock.Estimate
}

// Store holds the records for one term of the controller. It is safe for concurrent use, and needs a concurrent Run.
type Store struct {
	config        Config
	requests      chan request
	releaseSignal wakeup.Signal
	stoppedSignal chan struct{}

	// Only the goroutine of runCommits uses the rest. A stored record is immutable.
	records                        map[string]*pb.JobRecord
	headsChunks                    map[string][]byte
	changedKeys                    map[string]bool
	obsoleteKeys                   []string
	lastGeneration, loadGeneration uint64
}

// request is a change of the records. committedSignal is closed once that is durable.
type request struct {
	change          func()
	committedSignal chan struct{}
}

// Load returns a store with those of systemRecords that are job records.
func Load(systemRecords []page.Record, config Config) (*Store, error) {
	s := &Store{
		config: config, requests: make(chan request, maxBatchCount), releaseSignal: wakeup.NewSignal(), stoppedSignal: make(chan struct{}),
		records: map[string]*pb.JobRecord{}, headsChunks: map[string][]byte{}, changedKeys: map[string]bool{},
	}
	headsChunks := map[string][]byte{}
	for _, stored := range systemRecords {
		switch key := string(stored.Key); {
		case strings.HasPrefix(key, obsoleteKeyPrefix):
			s.obsoleteKeys = append(s.obsoleteKeys, key)
		case strings.HasPrefix(key, headsKeyPrefix):
			headsChunks[key] = slices.Clone(stored.Value)
		case IsKey(key):
			record := &pb.JobRecord{}
			if err := proto.Unmarshal(stored.Value, record); err != nil {
				return nil, fmt.Errorf("system record %q: %w", key, err)
			}
			s.records[key] = record
			for _, segment := range record.Segments {
				s.observeSegment(segment)
			}
		}
	}
	s.loadHeads(headsChunks)
	s.loadGeneration = s.lastGeneration
	return s, nil
}

func (s *Store) observeSegment(segment *pb.JobSegment) {
	s.lastGeneration = max(s.lastGeneration, segment.Generation, segment.FinishGeneration)
	if needsRelease(segment) {
		s.releaseSignal.Notify()
	}
}

// Run works until ctx ends or a write fails, after which the store is unusable.
func (s *Store) Run(ctx context.Context) error {
	defer close(s.stoppedSignal)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.runCommits(ctx) })
	group.Go(func() error { return s.runReleases(ctx) })
	return group.Wait()
}

func (s *Store) runCommits(ctx context.Context) error {
	for {
		var batch []request
		select {
		case first := <-s.requests:
			batch = append(batch, first)
		case <-ctx.Done():
			return ctx.Err()
		}
		for range len(s.requests) {
			batch = append(batch, <-s.requests)
		}
		for _, r := range batch {
			r.change()
		}
		if err := s.config.Write(ctx, s.takeMutations()); err != nil {
			return fmt.Errorf("write the records of jobs: %w", err)
		}
		for _, r := range batch {
			close(r.committedSignal)
		}
	}
}

// takeMutations lists heads before the records that refer to them, since a large write is not atomic.
func (s *Store) takeMutations() (mutations []*pb.Mutation) {
	for _, key := range slices.Sorted(maps.Keys(s.changedKeys)) {
		mutation := &pb.Mutation{Key: []byte(key), Value: s.headsChunks[key]}
		if record := s.records[key]; record != nil {
			mutation.Value = pb.Marshal(record)
		}
		mutation.Delete = mutation.Value == nil
		mutations = append(mutations, mutation)
	}
	clear(s.changedKeys)
	return mutations
}

// commit runs change and waits for a write, also if nothing has changed, so a deposed controller answers nothing.
// After an error, change may still run.
func (s *Store) commit(ctx context.Context, change func()) error {
	r := request{change: change, committedSignal: make(chan struct{})}
	for requests := s.requests; ; requests = nil {
		select {
		case requests <- r:
		case <-r.committedSignal:
			return nil
		case <-s.stoppedSignal:
			return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the controller stopped before it committed the job record")
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Update applies update. A refusal has the code INVALID_ARGUMENT, and changes nothing.
func (s *Store) Update(ctx context.Context, update *pb.JobUpdate) (*pb.JobStatus, error) {
	return s.evaluate(ctx, update, func(key string, record *pb.JobRecord) {
		s.removeHeads(s.records[key].GetSegments()[update.SegmentIndex])
		s.storeHeads(record.Segments[update.SegmentIndex], update.PackedHeads)
		s.setRecord(key, record)
	})
}

// Preview returns the verdict or the refusal that update would get, with the present record.
func (s *Store) Preview(ctx context.Context, update *pb.JobUpdate) (*pb.JobStatus, error) {
	if update.Identity != nil {
		return s.evaluate(ctx, update, func(string, *pb.JobRecord) {})
	}
	status := &pb.JobStatus{}
	if err := s.commit(ctx, func() { status.LastGeneration = s.lastGeneration }); err != nil {
		return nil, err
	}
	return status, nil
}

func (s *Store) evaluate(ctx context.Context, update *pb.JobUpdate, storeRecord func(string, *pb.JobRecord)) (*pb.JobStatus, error) {
	if err := validateUpdate(update); err != nil {
		return nil, err
	}
	key := derivedKeyPrefix + update.Identity.Id
	if update.Identity.IsNamed {
		key = namedKeyPrefix + update.Identity.Id
	}
	var status *pb.JobStatus
	var refusal error
	err := s.commit(ctx, func() {
		now := s.config.Clock.Now()
		s.removeExpiredRecords(now)
		// The clock keeps generations increasing after the loss or the expiry of the newest record.
		e := environment{
			timeMs: now.UnixMilli(), lossTimeMs: s.config.LossTimeMs,
			nextGeneration: max(s.lastGeneration+1, uint64(now.UnixMicro())), loadGeneration: s.loadGeneration,
		}
		next, verdict, err := applyUpdate(s.records[key], update, e)
		if next != s.records[key] {
			storeRecord(key, next)
		}
		record := s.records[key]
		status, refusal = &pb.JobStatus{Verdict: verdict, LastGeneration: s.lastGeneration, HasDefaultDeletionLimit: record.GetDefaultDeletionLimit() != 0,
			FirstGeneration: record.GetFirstGeneration(), Segment: record.GetSegments()[update.SegmentIndex],
			UnfinishedSegmentCount: countUnfinishedSegments(record)}, err
		if update.State.GetIsFinished() && status.Segment != nil && !status.Segment.State.GetIsFinished() {
			s.describeOtherSegments(record, update.SegmentIndex, status)
		}
	})
	if err != nil {
		return nil, err
	}
	return status, refusal
}

// setRecord evicts other records if the bounds require it.
func (s *Store) setRecord(key string, record *pb.JobRecord) {
	isNew := s.records[key] == nil
	delete(s.records, key)
	for isNew && (len(s.records) >= maxRecordCount || s.countSegments()+int(record.Identity.SegmentCount) > maxTotalSegmentCount || s.measureSize() > maxTotalSize) {
		s.removeRecord(slices.MinFunc(slices.Collect(maps.Keys(s.records)), s.compareForEviction))
	}
	s.records[key], s.changedKeys[key] = record, true
	for _, segment := range record.Segments {
		s.observeSegment(segment)
	}
	// A rollback to release 0.3.0 is impossible once a job has a record.
	for _, obsoleteKey := range s.obsoleteKeys {
		s.changedKeys[obsoleteKey] = true
	}
	s.obsoleteKeys = nil
}

func (s *Store) countSegments() (count int) {
	for _, record := range s.records {
		count += int(record.Identity.SegmentCount)
	}
	return count
}

func (s *Store) measureSize() (size int) {
	for _, record := range s.records {
		size += proto.Size(record) + measureHeadsSize(record)
	}
	return size
}

// compareForEviction orders finished jobs first, and among those the ones with a derived ID, which no user can repeat by mistake.
func (s *Store) compareForEviction(a, b string) int {
	getRank := func(record *pb.JobRecord) int {
		switch {
		case !isFinished(record) || slices.ContainsFunc(slices.Collect(maps.Values(record.Segments)), needsRelease):
			return 2
		case record.Identity.IsNamed:
			return 1
		}
		return 0
	}
	first, second := s.records[a], s.records[b]
	return cmp.Or(cmp.Compare(getRank(first), getRank(second)), cmp.Compare(first.UpdateTimeMs, second.UpdateTimeMs), cmp.Compare(a, b))
}

func (s *Store) removeExpiredRecords(now time.Time) {
	for key, record := range s.records {
		if now.Sub(time.UnixMilli(record.UpdateTimeMs)) >= maxRecordAge {
			s.removeRecord(key)
		}
	}
}

func (s *Store) removeRecord(key string) {
	for _, segment := range s.records[key].Segments {
		s.removeHeads(segment)
	}
	delete(s.records, key)
	s.changedKeys[key] = true
}
