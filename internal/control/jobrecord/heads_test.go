package jobrecord

import (
	"bytes"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func (s *testSystem) startVerifyingProcess(segmentIndex, segmentCount uint32, takeover *pb.JobTakeover) testProcess {
	p := s.startProcess("job", segmentIndex)
	p.Identity.SegmentCount, p.VerifiesSegments = segmentCount, true
	p.requireVerdict(accepted, takeover, &pb.SegmentState{})
	return p
}

func (p testProcess) requestFinish(packedHeads []byte) *pb.JobStatus {
	p.PackedHeads = packedHeads
	return p.requireVerdict(accepted, nil, &pb.SegmentState{IsFinished: true})
}

func (s *testSystem) measureStoredHeads() (size int) {
	for key, record := range s.records {
		require.LessOrEqual(s, len(record.Value), limits.MaxValueSize/2)
		if strings.HasPrefix(key, headsKeyPrefix) {
			size += len(record.Value)
		}
	}
	return size
}

func TestLastSegmentGetsTheHeadsOfAllOthers(t *testing.T) {
	const totalSize = 100_000 * 30 // 100,000 partitions.
	for _, segmentCount := range []uint32{2, 500} {
		runSystem(t, func(s *testSystem) {
			expected, size := map[uint32][]byte{}, totalSize/int(segmentCount)
			last := s.startVerifyingProcess(0, segmentCount, &pb.JobTakeover{})
			for index := uint32(1); index < segmentCount; index++ {
				expected[index] = bytes.Repeat([]byte{byte(index), 1, 2}, size/3)
				require.True(s, s.startVerifyingProcess(index, segmentCount, &pb.JobTakeover{}).requestFinish(expected[index]).Segment.State.IsFinished)
			}
			s.failOver()
			status := last.requestFinish(nil)
			require.False(s, status.Segment.State.IsFinished)
			require.True(s, maps.EqualFunc(expected, status.SegmentHeads, bytes.Equal))

			// A segment that finishes again outdates the verification, and replaces its heads.
			s.startVerifyingProcess(1, segmentCount, &pb.JobTakeover{}).requestFinish([]byte("new"))
			last.VerifiedGeneration = status.LastGeneration
			status = last.requestFinish(nil)
			require.False(s, status.Segment.State.IsFinished)
			require.Equal(s, "new", string(status.SegmentHeads[1]))
			last.VerifiedGeneration = status.LastGeneration
			require.True(s, last.requestFinish(nil).Segment.State.IsFinished)
			require.Equal(s, totalSize-2*size+len("new"), s.measureStoredHeads())

			time.Sleep(maxRecordAge)
			s.startProcess("other", 0).requireVerdict(accepted, &pb.JobTakeover{}, &pb.SegmentState{})
			require.Zero(s, s.measureStoredHeads())
		})
	}
}

func TestSegmentWithoutHeadsIsUnverifiable(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		released := s.startVerifyingProcess(0, 3, &pb.JobTakeover{})
		released.VerifiesSegments = false // As in release 0.4.0.
		released.requestFinish(nil)
		s.startVerifyingProcess(1, 3, &pb.JobTakeover{}).requestFinish(make([]byte, headsChunkSize+1))
		maps.DeleteFunc(s.records, func(_ string, record page.Record) bool { return len(record.Value) == 1 })
		s.failOver()
		require.Equal(s, []uint32{0, 1}, s.startVerifyingProcess(2, 3, &pb.JobTakeover{}).requestFinish(nil).UnverifiableSegmentIndexes)
	})
}

func TestSegmentThatHasSeenALossFinishesOnceTheOthersHaveRunSince(t *testing.T) {
	for _, isRecovery := range []bool{false, true} {
		runSystem(t, func(s *testSystem) {
			s.startVerifyingProcess(0, 4, &pb.JobTakeover{})
			other := s.startVerifyingProcess(1, 4, &pb.JobTakeover{})
			rollBack := s.takeSnapshot()
			other.requestFinish(nil)
			rollBack(isRecovery)
			s.startVerifyingProcess(2, 4, &pb.JobTakeover{})
			s.startVerifyingProcess(0, 4, &pb.JobTakeover{FollowsLoss: !isRecovery})
			successor := s.startVerifyingProcess(0, 4, &pb.JobTakeover{})
			status := successor.requestFinish(nil)
			require.False(s, status.Segment.State.IsFinished)
			require.Equal(s, []uint32{1, 3}, status.UnverifiableSegmentIndexes)
			s.startVerifyingProcess(1, 4, &pb.JobTakeover{})
			s.startVerifyingProcess(3, 4, &pb.JobTakeover{})
			require.True(s, successor.requestFinish(nil).Segment.State.IsFinished)
		})
	}
}

func TestOversizedHeadsAreRefused(t *testing.T) {
	runSystem(t, func(s *testSystem) {
		p := s.startVerifyingProcess(0, 2, &pb.JobTakeover{})
		p.PackedHeads = make([]byte, maxJobHeadsSize+1)
		_, err := p.send(nil, &pb.SegmentState{IsFinished: true})
		require.ErrorContains(s, err, "without --segment")
		require.Zero(s, s.measureStoredHeads())
	})
}
