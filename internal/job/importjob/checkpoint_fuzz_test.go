package importjob

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

func FuzzResumeCheckpoint(f *testing.F) {
	scan := &kvclient.Checkpoint{ClusterID: "cluster", StartTime: time.Now(), Interval: position.All(), Unread: []position.Interval{position.Segment(1, 2)}}
	path := filepath.Join(f.TempDir(), "checkpoint.json")
	header := writejob.Checkpoint{FormatVersion: 4, Job: "job", Identity: writejob.Identity{ID: "id"}, Generation: 7, Scan: scan, Watermarks: &watermark.Set{}}
	resumeCheckpoint := func(t testing.TB, content []byte) (storedCheckpoint, error) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		options := ImportOptions{CheckpointPath: path, MaxCheckpointAge: math.MaxInt64}
		return readStoredCheckpoint(&writejob.CheckpointFile{Path: path}, &header, kvclient.ScanOptions{}, options)
	}
	seed, err := json.Marshal(storedCheckpoint{
		Checkpoint: header, Import: &importState{Mode: ImportDelete, Deletions: &writejob.DeletionState{}, Rounds: []int{1, 2}},
	})
	require.NoError(f, err)
	_, err = resumeCheckpoint(f, seed)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content []byte) {
		if checkpoint, err := resumeCheckpoint(t, content); err == nil && checkpoint.IsResumed {
			require.Equal(t, []string{"job", "cluster"}, []string{checkpoint.Job, checkpoint.Scan.ClusterID})
			require.Equal(t, position.All(), checkpoint.Scan.Interval)
			require.GreaterOrEqual(t, checkpoint.RecordCount, int64(0))
		}
	})
}
