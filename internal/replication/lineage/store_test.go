package lineage

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
)

type writeOutcome int

const (
	writeSucceeds writeOutcome = iota
	writeFailsBeforeRename
	writeFailsAfterRename
	writeOutcomeCount
)

type failingFiles struct {
	stored  proto.Message
	outcome writeOutcome
}

func (f *failingFiles) ReadFile(_ string, message proto.Message) error {
	if f.stored == nil {
		return fs.ErrNotExist
	}
	proto.Merge(message, f.stored)
	return nil
}

func (f *failingFiles) WriteFile(_ string, message proto.Message) error {
	if f.outcome != writeFailsBeforeRename {
		f.stored = message
	}
	if f.outcome != writeSucceeds {
		return syscall.EIO
	}
	return nil
}

func TestMarkerMatchesAfterAnySequenceOfFailedSaves(t *testing.T) {
	const base = writeOutcomeCount
	for sequence := range base * base * base {
		files := &failingFiles{}
		store := recordStore{files, &Marker{}}
		require.NoError(t, store.save(&pb.LineageRecord{}))
		outcomes := []writeOutcome{sequence % base, sequence / base % base, sequence / base / base}
		for _, files.outcome = range outcomes {
			require.Equal(t, files.outcome == writeSucceeds, store.save(&pb.LineageRecord{}) == nil)
		}
		disk, err := store.load(0)
		require.NoError(t, err)
		require.True(t, disk.MatchesMarker, "outcomes %v", outcomes)
	}
}

func startFromStore(t *testing.T, store recordStore, logPosition uint64) *State {
	disk, err := store.load(logPosition)
	require.NoError(t, err)
	return Start(1, 100, disk)
}

func TestMarkerContradictsAnOldDiskUntilItsRecordIsSaved(t *testing.T) {
	const oldLogPosition = 10
	for _, isRecordOld := range []bool{false, true} {
		for _, attemptsSave := range []bool{false, true} {
			files, record := &failingFiles{}, &pb.LineageRecord{Stamps: []*pb.Stamp{{ProcessId: 1, Sequence: 1}}, MinSequence: 1}
			store := recordStore{files, &Marker{}}
			require.NoError(t, store.save(record))
			if oldRecord := files.stored; isRecordOld {
				require.NoError(t, store.save(record))
				files.stored = oldRecord
			} else {
				store.marker.logPosition.Store(oldLogPosition + 1)
			}
			state := startFromStore(t, store, oldLogPosition)
			require.True(t, state.IsOldSince(1))
			if files.outcome = writeFailsBeforeRename; attemptsSave {
				require.Error(t, store.save(state.record))
			}
			require.True(t, startFromStore(t, store, oldLogPosition).IsOldSince(1), "isRecordOld %t, attemptsSave %t", isRecordOld, attemptsSave)
		}
	}
}

func TestMarkerThatProcessesRanWithoutContradictsOnlyAnOlderDisk(t *testing.T) {
	const markedLogPosition = 10
	for name, testCase := range map[string]struct {
		isRecordOld                       bool
		firstLogPosition, lastLogPosition uint64
		isContradicted                    bool
	}{
		"intact":                 {false, markedLogPosition, markedLogPosition + 2, false},
		"record restored before": {true, markedLogPosition, markedLogPosition + 2, true},
		"log restored before":    {false, markedLogPosition - 1, markedLogPosition + 2, true},
		"log restored after":     {false, markedLogPosition, markedLogPosition - 1, true},
	} {
		files := &failingFiles{}
		marker, _, err := new(MemoryMarkers).OpenMarker(1)
		require.NoError(t, err)
		runProcess := func(marker *Marker, logPosition uint64) Disk {
			store := recordStore{files, marker}
			disk, err := store.load(logPosition)
			require.NoError(t, err)
			require.NoError(t, store.save(Start(1, 100, disk).record))
			return disk
		}
		runProcess(marker, markedLogPosition)
		oldRecord := files.stored
		runProcess(marker, markedLogPosition)
		if testCase.isRecordOld {
			files.stored = oldRecord
		}
		runProcess(&Marker{}, testCase.firstLogPosition)
		runProcess(&Marker{}, markedLogPosition+1)
		unmarkedRecord := files.stored
		disk := runProcess(marker, testCase.lastLogPosition)
		require.False(t, disk.MatchesMarker, name)
		require.Equal(t, testCase.isContradicted, disk.ContradictsMarker, name)

		require.True(t, runProcess(marker, testCase.lastLogPosition).MatchesMarker, name)
		runProcess(&Marker{}, testCase.lastLogPosition)
		require.False(t, runProcess(marker, testCase.lastLogPosition).ContradictsMarker, "%s: a second run without the marker", name)
		files.stored = unmarkedRecord
		require.True(t, runProcess(marker, markedLogPosition+2).ContradictsMarker, "%s: a copy from a run without the marker", name)
	}
}

func TestForkThatAnEarlierReleaseRecordedShowsAnOldDisk(t *testing.T) {
	for _, hasFork := range []bool{false, true} {
		state := Start(1, 2, Disk{Record: Start(1, 1, Disk{Record: &pb.LineageRecord{}}).record})
		if hasFork {
			state = state.HandleResponse(2, &pb.StampResponse{Stored: &pb.Stamp{ProcessId: 3, Sequence: 2}})
		}
		state.record.OldDiskEndSequence = 0 // Release 195fd36 lacks the field.
		files := &failingFiles{stored: state.record}
		require.Equal(t, hasFork, startFromStore(t, recordStore{files, &Marker{}}, 0).IsOldSince(1))
	}
}
