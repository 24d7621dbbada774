package quarantine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/encoding/jsonl"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const (
	testPurgeAfter   = time.Hour
	replicaDirectory = "/data/v1/store/set-aside"
	testStem         = replicaDirectory + "/partition-2-replica-1-1000"
)

type storedValue struct {
	value   string
	version uint64
}

type recordMap map[string]storedValue

func (m recordMap) listKeys() []string {
	return slices.SortedFunc(maps.Keys(m), func(a, b string) int { return position.OfKey([]byte(a)).Compare(position.OfKey([]byte(b))) })
}

func (m recordMap) encode() (lines []byte) {
	for _, key := range m.listKeys() {
		lines = jsonl.AppendRecord(lines, []byte(key), []byte(m[key].value), m[key].version)
	}
	return lines
}

// eraserTest is the node and the cluster of an Eraser. The cluster has partitionCount partitions with one history, and pages of two records.
type eraserTest struct {
	*testing.T
	disk          *vfs.MemFS
	eraser        *Eraser
	now           time.Time
	live          recordMap
	branches      []*pb.Branch
	recoveryEpoch uint64
	featureLevel  feature.Level
	checkErr      error
	pageCount     int
	reports       []*pb.LostWrites
}

const partitionCount = 3

func (e *eraserTest) IsQuarantining() bool                   { return false }
func (e *eraserTest) SetLostWrites(reports []*pb.LostWrites) { e.reports = reports }
func (e *eraserTest) GetPurgeAfter() time.Duration           { return testPurgeAfter }
func (e *eraserTest) GetFeatureLevel() feature.Level         { return e.featureLevel }

func locateInterval(p position.Position) position.Interval {
	index := uint64(0)
	for !position.Segment(index, partitionCount).Contains(p) {
		index++
	}
	return position.Segment(index, partitionCount)
}

func (e *eraserTest) FetchHistory(_ context.Context, p position.Position) (*pb.SpanHistory, error) {
	history := newUnknownHistory(locateInterval(p))
	history.Branches, history.RecoveryEpoch = e.branches, e.recoveryEpoch
	return history, nil
}

func (e *eraserTest) CheckReplicas(_ context.Context, p position.Position) (position.Interval, error) {
	return locateInterval(p), e.checkErr
}

func (e *eraserTest) ReadPage(_ context.Context, p, end position.Position) (records []kvclient.Record, _ position.Position, _ error) {
	e.pageCount++
	for _, key := range e.live.listKeys() {
		switch at := position.OfKey([]byte(key)); {
		case at.Less(p) || !at.Less(end):
		case len(records) == 2:
			return records, at, nil
		default:
			records = append(records, kvclient.Record{Key: []byte(key), Value: []byte(e.live[key].value), Version: e.live[key].version})
		}
	}
	return records, end, nil
}

func (e *eraserTest) restartEraser(fs vfs.FS) {
	e.eraser = &Eraser{
		Layout: Layout{FS: fs, DataDirectory: "/data", ReplicaDirectory: replicaDirectory}, Node: e, Settings: e, Cluster: e,
		Now: func() time.Time { return e.now }, Logger: slog.New(slog.DiscardHandler),
	}
}

// startEraserTest quarantines records, with history unless that is nil.
func startEraserTest(t *testing.T, records recordMap, history *pb.SpanHistory) *eraserTest {
	e := &eraserTest{T: t, disk: vfs.NewCrashableMem(), now: time.UnixMilli(1000), featureLevel: feature.Level2}
	require.NoError(t, durable.CreateDirectory(e.disk, replicaDirectory))
	e.writeFile(recordsSuffix, records.encode())
	if history != nil {
		history.Start, history.End = position.Start().Encode(), position.End().Encode()
		e.writeFile(".history", history.EncodeWithChecksum())
	}
	e.restartEraser(e.disk)
	return e
}

func (e *eraserTest) writeFile(suffix string, content []byte) {
	require.NoError(e, errors.Join(durable.WriteFile(e.disk, testStem+suffix, content), durable.SyncDirectory(e.disk, replicaDirectory)))
}

// readFiles returns the content of each file by its suffix.
func (e *eraserTest) readFiles() map[string]string {
	names, err := e.disk.List(replicaDirectory)
	require.NoError(e, err)
	files := map[string]string{}
	for _, name := range names {
		content, err := durable.ReadFile(e.disk, replicaDirectory+"/"+name)
		require.NoError(e, err)
		files[strings.TrimPrefix(replicaDirectory+"/"+name, testStem)] = string(content)
	}
	return files
}

func (e *eraserTest) passDeadline() {
	e.now = e.now.Add(testPurgeAfter * 3 / 4)
	e.eraser.visitItems(e.Context())
}

func newJumpedBranch(id, startVersion, endVersion uint64) *pb.Branch {
	return &pb.Branch{Id: id, StartVersion: startVersion, EndVersion: endVersion}
}

func TestOnlyLostWritesAreReportedAndKept(t *testing.T) {
	level1, shared := &pb.Branch{Id: 1, EndVersion: 100}, newJumpedBranch(2, 1000, 1010)
	longer, later := newJumpedBranch(2, 1000, 1020), newJumpedBranch(3, 5000, 5100)
	for name, test := range map[string]struct {
		history                 *pb.SpanHistory
		branches                []*pb.Branch
		recoveryEpoch           uint64
		quarantined, live, lost recordMap
		lostDeletions           []string
		isUnproven              bool
	}{
		"the cluster continues the history": {
			history: &pb.SpanHistory{Branches: []*pb.Branch{level1, shared}}, branches: []*pb.Branch{level1, longer, later},
			quarantined: recordMap{"old": {"deleted", 5}, "new": {"replaced", 1009}}, live: recordMap{"new": {"later", 5000}},
		},
		"the end of a branch is lost": {
			history: &pb.SpanHistory{Branches: []*pb.Branch{level1, longer}}, branches: []*pb.Branch{level1, shared, later},
			quarantined: recordMap{"deleted": {"v", 1009}, "kept": {"v", 6}, "insert": {"v", 1010}, "update": {"new", 1011}, "repeated": {"v", 1012}},
			live:        recordMap{"kept": {"v", 6}, "update": {"old", 7}, "repeated": {"v", 5000}, "later": {"v", 5001}, "revived": {"v", 8}},
			lost:        recordMap{"insert": {"v", 1010}, "update": {"new", 1011}}, lostDeletions: []string{"revived"},
		},
		"a later branch has used the version of a lost write": {
			history:     &pb.SpanHistory{Branches: []*pb.Branch{shared, newJumpedBranch(4, 5050, 5051)}},
			branches:    []*pb.Branch{shared, later},
			quarantined: recordMap{"key": {"v", 5050}}, lost: recordMap{"key": {"v", 5050}},
		},
		"the cluster lacks the end of the log": {
			history: &pb.SpanHistory{Branches: []*pb.Branch{longer}}, branches: []*pb.Branch{shared, later},
			quarantined: recordMap{"key": {"v", 1015}}, lost: recordMap{"key": {"v", 1015}},
		},
		"the cluster continues a history without a jump": {
			history: &pb.SpanHistory{Branches: []*pb.Branch{level1}}, branches: []*pb.Branch{level1, later},
			quarantined: recordMap{"deleted": {"v", 5}},
		},
		"the end of a branch without a jump is lost": {
			history: &pb.SpanHistory{Branches: []*pb.Branch{{Id: 1, EndVersion: 110}}}, branches: []*pb.Branch{level1, {Id: 9, EndVersion: 200}},
			quarantined: recordMap{"deleted": {"v", 99}, "reused": {"v", 100}}, lost: recordMap{"reused": {"v", 100}},
		},
		"no shared branch has begun with a jump before a recovery": {
			history: &pb.SpanHistory{Branches: []*pb.Branch{level1}}, branches: []*pb.Branch{level1, later}, recoveryEpoch: 1, isUnproven: true,
			quarantined: recordMap{"absent": {"v", 5}, "equal": {"v", 6}}, live: recordMap{"equal": {"v", 6}, "other": {"v", 7}}, lost: recordMap{"absent": {"v", 5}},
			lostDeletions: []string{"other"},
		},
		"the history is unknown": {
			branches: []*pb.Branch{level1, shared, later}, isUnproven: true,
			quarantined: recordMap{"reusable": {"v", 5}, "first": {"v", 1000}, "last": {"v", 1009}, "next": {"v", 1010}, "equal": {"v", 6}},
			live:        recordMap{"equal": {"v", 6}}, lost: recordMap{"reusable": {"v", 5}, "next": {"v", 1010}},
		},
		"the history is unknown, and the version follows a jump": {
			branches: []*pb.Branch{level1, shared, later}, quarantined: recordMap{"next": {"v", 1010}}, lost: recordMap{"next": {"v", 1010}},
		},
		"the records are disputed": {
			history: &pb.SpanHistory{Branches: []*pb.Branch{shared}, IsDisputed: true}, branches: []*pb.Branch{shared, later}, isUnproven: true,
			quarantined: recordMap{"equal": {"v", 1000}, "differing": {"1000", 1001}, "absent": {"v", 1002}, "replaced": {"v", 1003}},
			live:        recordMap{"equal": {"v", 1000}, "differing": {"9000", 1001}, "replaced": {"later", 5000}, "extra": {"v", 1004}, "new": {"v", 5001}},
			lost:        recordMap{"differing": {"1000", 1001}, "absent": {"v", 1002}}, lostDeletions: []string{"extra"},
		},
		"the interval is abandoned": {
			history:     &pb.SpanHistory{Branches: []*pb.Branch{shared}},
			quarantined: recordMap{"key": {"v", 1000}}, lost: recordMap{"key": {"v", 1000}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := startEraserTest(t, test.quarantined, test.history)
			e.live, e.branches, e.recoveryEpoch = test.live, test.branches, test.recoveryEpoch
			originals, expectedFiles := e.readFiles(), map[string]string{}
			requireReport := func(path string) {
				if len(test.lost) == 0 {
					require.Empty(t, e.reports)
					return
				}
				require.Len(t, e.reports, 1)
				require.Equal(t, fmt.Sprint(path, len(test.lost), len(test.lostDeletions)), fmt.Sprint(e.reports[0].Path, e.reports[0].RecordCount, e.reports[0].DeletionCount))
				require.Equal(t, test.isUnproven, e.reports[0].IsUnproven)
			}
			e.now = e.now.Add(testPurgeAfter / 2)
			e.eraser.visitItems(t.Context())
			requireReport(testStem + ".jsonl")
			require.Equal(t, originals, e.readFiles())
			if len(test.lost) == 0 {
				require.Zero(t, e.pageCount)
			} else {
				var deletions []byte
				for _, key := range test.lostDeletions {
					deletions = jsonl.AppendKey(deletions, []byte(key), test.live[key].version)
				}
				expectedFiles = map[string]string{"-lost-writes.jsonl": string(test.lost.encode()), deletionsSuffix: string(deletions)}
			}
			if test.isUnproven {
				expectedFiles[unprovenSuffix] = ""
			}
			for range 2 {
				e.passDeadline()
				require.Equal(t, expectedFiles, e.readFiles())
				requireReport(testStem + "-lost-writes.jsonl")
				e.restartEraser(e.disk)
			}
			_ = e.disk.Remove(testStem + "-lost-writes.jsonl") // It may be absent.
			e.passDeadline()
			require.Empty(t, e.reports)
			require.Empty(t, e.readFiles())
		})
	}
}

// startDivergedTest returns a test with many records on both sides, and the lost ones.
func startDivergedTest(t *testing.T) (e *eraserTest, lost recordMap, deletionCount int) {
	quarantined, live, lost := recordMap{}, recordMap{}, recordMap{}
	for index := range uint64(100) {
		switch key, shared := fmt.Sprint("key", index), (storedValue{"shared", 1000 + index}); index % 5 {
		case 0:
			quarantined[key], live[key] = shared, shared
		case 1:
			quarantined[key] = storedValue{"secret", 1000 + index}
		case 2:
			quarantined[key], live[key], lost[key] = storedValue{"lost", 2000 + index}, shared, storedValue{"lost", 2000 + index}
		case 3:
			live[key], deletionCount = shared, deletionCount+1
		case 4:
			live[key] = storedValue{"later", 9000 + index}
		}
	}
	e = startEraserTest(t, quarantined, &pb.SpanHistory{Branches: []*pb.Branch{newJumpedBranch(1, 1000, 3000)}})
	e.live, e.branches = live, []*pb.Branch{newJumpedBranch(1, 1000, 2000), newJumpedBranch(2, 9000, 9100)}
	return e, lost, deletionCount
}

func TestPowerLossAtEveryWriteOfAnErasureKeepsTheLostWrites(t *testing.T) {
	for writeLimit, isInterrupted := 0, true; isInterrupted; writeLimit++ {
		e, lost, deletionCount := startDivergedTest(t)
		writeCount := 0
		e.restartEraser(errorfs.Wrap(e.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				if writeCount++; writeCount > writeLimit {
					return errorfs.ErrInjected
				}
			}
			return nil
		})))
		e.passDeadline()
		isInterrupted, e.disk = writeCount > writeLimit, e.disk.CrashClone(vfs.CrashCloneCfg{})
		e.restartEraser(e.disk)
		e.passDeadline()
		files := e.readFiles()
		require.Len(t, files, 2, "after %d writes", writeLimit)
		require.Equal(t, string(lost.encode()), files["-lost-writes.jsonl"])
		require.Equal(t, deletionCount, strings.Count(files[deletionsSuffix], "\n"))
	}
}

func TestNothingIsErasedBeforeTheLiveReplicasAreFoundEqual(t *testing.T) {
	e, _, _ := startDivergedTest(t)
	originals := e.readFiles()
	e.checkErr = errors.New("a replica is damaged")
	e.passDeadline()
	require.Equal(t, originals, e.readFiles())
	require.Len(t, e.reports, 1)
}

func TestDataWithLostWritesIsReportedAndStaysWholeAtFeatureLevel1(t *testing.T) {
	e, _, _ := startDivergedTest(t)
	originals := e.readFiles()
	e.featureLevel = feature.Level1
	e.passDeadline()
	require.Equal(t, originals, e.readFiles())
	require.Len(t, e.reports, 1)
}

func TestLinkedBlockFilesAreErasedUnlessTheyMayHoldLostWrites(t *testing.T) {
	for _, isContained := range []bool{true, false} {
		e, _, _ := startDivergedTest(t)
		require.NoError(t, e.disk.Rename(testStem+recordsSuffix, testStem+recentSuffix))
		e.writeFile("-000001.blocks", nil)
		e.writeFile(".jsonl.gz", nil)
		expected := e.readFiles()
		if isContained {
			e.branches[0].EndVersion, expected = 3000, map[string]string{".jsonl.gz": ""}
		}
		e.passDeadline()
		require.Equal(t, expected, e.readFiles())
		require.Equal(t, !isContained, len(e.reports) == 1 && e.reports[0].IsInseparable)
	}
}

func TestUnreadableBlockIsErasedAndIsNoLostDeletion(t *testing.T) {
	e, lost, _ := startDivergedTest(t)
	e.writeFile("-000001.blocks", nil)
	e.passDeadline()
	require.Equal(t, map[string]string{"-lost-writes.jsonl": string(lost.encode()), deletionsSuffix: ""}, e.readFiles())
}
