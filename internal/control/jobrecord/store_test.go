package jobrecord

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	accepted   = pb.JobVerdict_JOB_VERDICT_ACCEPTED
	superseded = pb.JobVerdict_JOB_VERDICT_SUPERSEDED
	forgotten  = pb.JobVerdict_JOB_VERDICT_FORGOTTEN

	testLimit = 100
)

// testSystem is a system partition with its current store.
type testSystem struct {
	*testing.T
	*Store
	stop       func()
	lossTimeMs int64

	mutex                sync.Mutex
	records              map[string]page.Record
	writeErr, releaseErr error
	released             []string
}

func runSystem(t *testing.T, test func(s *testSystem)) {
	synctest.Test(t, func(t *testing.T) {
		s := &testSystem{T: t, records: map[string]page.Record{}, stop: func() {}}
		s.failOver()
		defer func() { s.stop() }()
		test(s)
	})
}

// failOver replaces the store with one that has only the stored records.
func (s *testSystem) failOver() {
	s.stop()
	store, err := Load(slices.Collect(maps.Values(s.records)), Config{Write: s.write, ReleaseLock: s.releaseLock, LossTimeMs: s.lossTimeMs})
	require.NoError(s, err)
	ctx, cancel := context.WithCancel(s.Context())
	go func() { _ = store.Run(ctx) }()
	s.Store, s.stop = store, func() {
		cancel()
		<-store.stoppedSignal
	}
}

// takeSnapshot returns a function that puts the present records back. After a recovery, unlike a restore, the controller knows of that.
func (s *testSystem) takeSnapshot() (rollBack func(isRecovery bool)) {
	records := maps.Clone(s.records)
	return func(isRecovery bool) {
		s.stop()
		if s.records = records; isRecovery {
			s.lossTimeMs = time.Now().UnixMilli()
		}
		s.failOver()
	}
}

func (s *testSystem) write(_ context.Context, mutations []*pb.Mutation) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, mutation := range mutations {
		if s.records[string(mutation.Key)] = (page.Record{Key: mutation.Key, Value: mutation.Value}); mutation.Delete {
			delete(s.records, string(mutation.Key))
		}
	}
	return s.writeErr
}

func (s *testSystem) releaseLock(_ context.Context, interval position.Interval, generation uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.releaseErr == nil {
		s.released = append(s.released, fmt.Sprint(interval, generation))
	}
	return s.releaseErr
}

// testProcess sends the updates of one process.
type testProcess struct {
	system *testSystem
	*pb.JobUpdate
}

// startProcess returns a process of a segment of the named job with two segments.
func (s *testSystem) startProcess(jobID string, segmentIndex uint32) testProcess {
	time.Sleep(time.Millisecond)
	status, err := s.Preview(s.Context(), &pb.JobUpdate{})
	require.NoError(s, err)
	return testProcess{s, &pb.JobUpdate{
		Identity: &pb.JobIdentity{Id: jobID, IsNamed: true, SegmentCount: 2}, SegmentIndex: segmentIndex, ProcessId: rand.Uint64(),
		KnownGeneration: status.LastGeneration, DeletionLimit: new(int64(testLimit)), MaxCheckpointAgeMs: time.Minute.Milliseconds(),
	}}
}

func (s *testSystem) startDerivedProcess(jobID string) testProcess {
	p := s.startProcess(jobID, 0)
	p.Identity = &pb.JobIdentity{Id: jobID, SegmentCount: 1}
	return p
}

// newUpdate returns the next update of p.
func (p testProcess) newUpdate(takeover *pb.JobTakeover, state *pb.SegmentState) *pb.JobUpdate {
	p.Sequence++
	update := proto.CloneOf(p.JobUpdate)
	update.Takeover, update.State = takeover, state
	return update
}

func (p testProcess) send(takeover *pb.JobTakeover, state *pb.SegmentState) (*pb.JobStatus, error) {
	status, err := p.system.Update(p.system.Context(), p.newUpdate(takeover, state))
	if err == nil && status.Verdict == accepted {
		p.KnownGeneration = status.Segment.Generation
	}
	return status, err
}

func (p testProcess) requireVerdict(expected pb.JobVerdict, takeover *pb.JobTakeover, state *pb.SegmentState) *pb.JobStatus {
	p.system.Helper()
	status, err := p.send(takeover, state)
	require.NoError(p.system, err)
	require.Equal(p.system, expected, status.Verdict)
	return status
}

func (p testProcess) reserve(count int64) error {
	_, err := p.send(&pb.JobTakeover{}, &pb.SegmentState{ReservedDeletionCount: count})
	return err
}

// runToFinish returns the refusal of a whole run with deletionCount deletions.
func (p testProcess) runToFinish(deletionCount int64) error {
	err := p.reserve(deletionCount)
	if err == nil {
		status := p.requireVerdict(accepted, &pb.JobTakeover{}, nil)
		p.Sequence--
		p.requireVerdict(accepted, nil, &pb.SegmentState{DeletionCount: status.Segment.State.DeletionCount + deletionCount, IsFinished: true})
	}
	return err
}

func TestTakeoverSupersedesEveryProcessThatStartedBeforeIt(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		first, stalled, neighbour := s.startProcess("job", 0), s.startProcess("job", 0), s.startProcess("job", 1)
		takeover := first.newUpdate(&pb.JobTakeover{}, &pb.SegmentState{})
		for range 2 { // The second request is a retry.
			status, err := s.Update(s.Context(), takeover)
			require.NoError(s, err)
			require.Equal(s, accepted, status.Verdict)
			first.KnownGeneration = status.Segment.Generation
		}
		s.failOver()
		stalled.requireVerdict(superseded, &pb.JobTakeover{}, &pb.SegmentState{})
		require.NoError(s, neighbour.reserve(0))

		second := s.startProcess("job", 0)
		require.NoError(s, second.reserve(0))
		first.requireVerdict(superseded, nil, &pb.SegmentState{IsFinished: true})
		status, err := s.Update(s.Context(), takeover)
		require.NoError(s, err)
		require.Equal(s, superseded, status.Verdict, "a late copy of the first takeover")

		late := s.startProcess("job", 0)
		second.requireVerdict(accepted, nil, &pb.SegmentState{IsFinished: true})
		late.requireVerdict(superseded, &pb.JobTakeover{}, &pb.SegmentState{})
	})
}

func TestNamedJobRefusesOtherParametersAndARunAfterItsFinish(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		require.NoError(s, s.startProcess("job", 0).runToFinish(0))
		otherInput, otherCount, last := s.startProcess("job", 1), s.startProcess("job", 1), s.startProcess("job", 1)
		otherInput.Identity.ParameterDigest, otherCount.Identity.SegmentCount = []byte("other"), 3
		require.ErrorContains(s, otherInput.reserve(0), "other parameters")
		require.ErrorContains(s, otherCount.reserve(0), "other parameters")
		require.NoError(s, s.startProcess("job", 0).runToFinish(0), "a segment of an unfinished job")
		require.NoError(s, last.runToFinish(0))
		for _, takeover := range []*pb.JobTakeover{{}, {RepeatsFinish: true}, {CheckpointGeneration: last.KnownGeneration}} {
			_, err := s.startProcess("job", 1).send(takeover, &pb.SegmentState{})
			require.ErrorContains(s, err, "has finished")
		}
		require.NoError(s, s.startDerivedProcess("job").reserve(0))
		s.startProcess("job", 1).requireVerdict(accepted, &pb.JobTakeover{RepeatsFinish: true, CheckpointGeneration: last.KnownGeneration}, &pb.SegmentState{})
	})
}

func TestDerivedJobStartsAgainUnlessItsCheckpointResumesIt(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		first := s.startDerivedProcess("job")
		first.requireVerdict(accepted, &pb.JobTakeover{}, &pb.SegmentState{DeletionCount: 60})
		status := s.startDerivedProcess("job").requireVerdict(accepted, &pb.JobTakeover{CheckpointGeneration: first.KnownGeneration}, &pb.SegmentState{DeletionCount: 10})
		require.EqualValues(s, 60, status.Segment.State.DeletionCount, "the checkpoint is older than the record")
		for range 2 {
			require.NoError(s, s.startDerivedProcess("job").runToFinish(testLimit))
		}
	})
}

func TestSegmentsShareOneLimit(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		requireAvailable := func(count int64) {
			s.Helper()
			p := s.startProcess("job", 1)
			require.ErrorContains(s, p.reserve(count+1), "exceed its limit")
			_, err := s.Preview(s.Context(), p.newUpdate(&pb.JobTakeover{}, &pb.SegmentState{ReservedDeletionCount: count}))
			require.NoError(s, err)
		}
		killed := s.startProcess("job", 0)
		require.NoError(s, killed.reserve(90))
		delayed := killed.newUpdate(nil, &pb.SegmentState{ReservedDeletionCount: 90, DeletionCount: 20})
		killed.requireVerdict(accepted, nil, &pb.SegmentState{ReservedDeletionCount: 90, DeletionCount: 30})
		_, err := s.Update(s.Context(), delayed)
		require.NoError(s, err)
		s.failOver()
		requireAvailable(10)

		require.ErrorContains(s, s.startProcess("job", 0).reserve(testLimit+1), "exceed its limit")
		killed.requireVerdict(accepted, nil, &pb.SegmentState{ReservedDeletionCount: 90, DeletionCount: 30})
		require.NoError(s, s.startProcess("job", 0).runToFinish(50))
		requireAvailable(20)
		require.NoError(s, s.startProcess("job", 1).runToFinish(20))
	})
}

func TestFirstDefaultLimitAppliesToEverySegment(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		reserve := func(index uint32, count, defaultLimit int64) error {
			p := s.startProcess("job", index)
			p.DeletionLimit = nil
			_, err := p.send(&pb.JobTakeover{DefaultDeletionLimit: defaultLimit}, &pb.SegmentState{ReservedDeletionCount: count})
			return err
		}
		require.NoError(s, reserve(0, 1000, 2000))
		require.ErrorContains(s, reserve(1, 1001, 3000), "limit of 2000")
		require.NoError(s, reserve(1, 1000, 1900))
	})
}

func TestTakeoverWithoutAnyDeletionLimitIsForgotten(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		p := s.startProcess("job", 0)
		p.DeletionLimit = nil
		p.requireVerdict(forgotten, &pb.JobTakeover{}, &pb.SegmentState{ReservedDeletionCount: 1})
		p.requireVerdict(forgotten, &pb.JobTakeover{}, &pb.SegmentState{})
	})
}

func TestHolderSuppliesTheDefaultLimitThatItsRecordLacks(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		p := s.startProcess("job", 0)
		require.NoError(s, p.reserve(0))
		p.DeletionLimit = nil
		p.requireVerdict(accepted, &pb.JobTakeover{DefaultDeletionLimit: 1000}, &pb.SegmentState{ReservedDeletionCount: 1000})
	})
}

// Without IDs, the first schedule was charged for its trial, and the second exceeded its limit.
func TestEachJobOfAScheduleHasExactlyOneLimit(t *testing.T) {
	type step struct {
		jobID         string
		index         uint32
		deletionCount int64
		isRefused     bool
	}
	for name, steps := range map[string][]step{
		"trial of segment 1, then a job":            {{"trial", 1, 60, false}, {"job", 0, 60, false}, {"job", 1, 0, false}},
		"trial of segment 0, then a descending job": {{"trial", 0, 0, false}, {"job", 1, 90, false}, {"job", 0, 11, true}},
		"repetition within a job":                   {{"job", 0, 50, false}, {"job", 0, 40, false}, {"job", 1, 11, true}, {"job", 1, 10, false}},
		"overlapping jobs":                          {{"a", 0, 90, false}, {"b", 1, 90, false}, {"a", 1, 11, true}, {"b", 0, 10, false}},
	} {
		t.Run(name, func(t *testing.T) {
			runSystem(t, func(s *testSystem) {
				for index, step := range steps {
					require.Equal(s, step.isRefused, s.startProcess(step.jobID, step.index).runToFinish(step.deletionCount) != nil, "step %d", index)
				}
			})
		})
	}
}

func TestRecoveryForgetsEveryHolderAndTheDeletionsOfOtherSegments(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		replaced := s.startProcess("job", 0)
		require.NoError(s, replaced.reserve(50))
		rollBack := s.takeSnapshot()
		successor := s.startProcess("job", 0)
		require.NoError(s, successor.reserve(50))
		require.NoError(s, s.startProcess("job", 1).runToFinish(50))
		rollBack(true)
		for range 2 {
			replaced.requireVerdict(forgotten, nil, &pb.SegmentState{})
			successor.requireVerdict(forgotten, nil, &pb.SegmentState{})
			require.ErrorContains(s, s.startProcess("job", 0).reserve(51), "is unknown")
			require.ErrorContains(s, s.startProcess("job", 1).reserve(1), "is unknown")
			require.NoError(s, s.startDerivedProcess("whole").reserve(testLimit))
			s.failOver()
		}
		require.NoError(s, s.startProcess("job", 0).reserve(50))
		time.Sleep(time.Minute)
		require.NoError(s, s.startProcess("job", 1).reserve(50))
	})
}

func TestFinishIsRefusedAfterARestoreFromBeforeThePreviousUpdate(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		p, state := s.startProcess("job", 0), &pb.SegmentState{LockGeneration: 7}
		p.requireVerdict(accepted, &pb.JobTakeover{}, state)
		rollBack := s.takeSnapshot()
		p.requireVerdict(accepted, nil, state)
		rollBack(false)
		p.requireVerdict(forgotten, nil, &pb.SegmentState{LockGeneration: 7, IsFinished: true})
		time.Sleep(time.Minute)
		require.Empty(s, s.released)
	})
}

func TestLockOfAFinishedSegmentIsReleasedOnceWhateverFailsMeanwhile(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		s.releaseErr = errors.New("the partition is unavailable")
		s.startProcess("job", 0).requireVerdict(accepted, &pb.JobTakeover{}, &pb.SegmentState{LockGeneration: 6})
		p := s.startProcess("job", 1)
		p.requireVerdict(accepted, &pb.JobTakeover{}, &pb.SegmentState{LockGeneration: 7})
		require.False(s, p.requireVerdict(accepted, nil, &pb.SegmentState{LockGeneration: 7, IsFinished: true}).Segment.IsLockReleased)
		s.failOver()
		time.Sleep(time.Minute)
		s.mutex.Lock()
		s.releaseErr = nil
		s.mutex.Unlock()
		for range 2 {
			time.Sleep(time.Minute)
			s.failOver()
		}
		require.Equal(s, []string{fmt.Sprint(position.Segment(1, 2), 7)}, s.released)
		require.True(s, p.requireVerdict(accepted, nil, nil).Segment.IsLockReleased)
	})
}

func TestRecordsAreBoundedInNumberSizeAndAge(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		s.records[obsoleteKeyPrefix+"1"] = page.Record{Key: []byte(obsoleteKeyPrefix + "1"), Value: []byte("not a record")}
		s.failOver()
		running := s.startProcess("running", 0)
		require.NoError(s, running.reserve(0))
		for index := range uint32(2) {
			require.NoError(s, s.startProcess("finished", index).runToFinish(0))
		}
		for index := range maxRecordCount + 10 {
			require.NoError(s, s.startDerivedProcess(fmt.Sprint(index)).runToFinish(0))
		}
		require.Len(s, s.records, maxRecordCount)
		require.NotContains(s, s.records, obsoleteKeyPrefix+"1")
		running.requireVerdict(accepted, nil, &pb.SegmentState{})
		require.ErrorContains(s, s.startProcess("finished", 0).reserve(0), "has finished")

		time.Sleep(maxRecordAge)
		running.requireVerdict(forgotten, nil, &pb.SegmentState{})
		require.Empty(s, s.records)
		for index := range 20 {
			p := s.startProcess(fmt.Sprint(index), 0)
			p.Identity.SegmentCount = maxTotalSegmentCount / 16
			require.NoError(s, p.reserve(0))
		}
		require.Len(s, s.records, 16)
		require.NotContains(s, s.records, namedKeyPrefix+"3")
	})
}

func TestInvalidUpdatesAndPreviewsStoreNothing(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		for _, change := range []func(*pb.JobUpdate){
			func(update *pb.JobUpdate) { update.Identity = nil },
			func(update *pb.JobUpdate) { update.Identity.ParameterDigest = make([]byte, maxDigestSize+1) },
			func(update *pb.JobUpdate) { update.Identity.SegmentCount = 1 << 20 },
			func(update *pb.JobUpdate) { update.SegmentIndex = 2 },
			func(update *pb.JobUpdate) { update.State.DeletionCount = -1 },
			func(update *pb.JobUpdate) { update.State.ReservedDeletionCount = maxDeletionCount + 1 },
		} {
			update := s.startProcess("job", 0).newUpdate(&pb.JobTakeover{}, &pb.SegmentState{})
			_, err := s.Preview(s.Context(), update)
			require.NoError(s, err)
			change(update)
			_, err = s.Update(s.Context(), update)
			require.True(s, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT), err)
		}
		require.Empty(s, s.records)
	})
}

func TestDeposedControllerConfirmsNoProcess(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		p := s.startProcess("job", 0)
		require.NoError(s, p.reserve(0))
		s.writeErr = errors.New("the term has ended")
		_, err := s.Preview(s.Context(), p.JobUpdate)
		require.True(s, pb.HasCode(err, pb.Code_CODE_UNAVAILABLE), err)
	})
}
