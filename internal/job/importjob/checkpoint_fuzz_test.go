package importjob

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

func FuzzResumeCheckpoint(f *testing.F) {
	scan := &kvclient.Checkpoint{ClusterID: "cluster", StartTime: time.Now(), Interval: position.All(), Unread: []position.Interval{position.Segment(1, 2)}}
	path := filepath.Join(f.TempDir(), "checkpoint.json")
	resumeCheckpoint := func(t testing.TB, content []byte) (*checkpointFile, error) {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		checkpoint := &checkpointFile{path: path, Job: "job", Scan: scan}
		return checkpoint, checkpoint.resume(kvclient.ScanOptions{}, math.MaxInt64)
	}
	seed, err := json.Marshal(checkpointFile{
		FormatVersion: checkpointFormatVersion, Job: "job", Scan: scan, Watermarks: &watermark.Set{},
		Import: &importState{Mode: ImportDelete, Deletions: &deletionState{}, Rounds: []int{1, 2}},
		Copy:   &copyState{Lock: &lockState{}, Follow: &followState{Since: watermark.Marks{{Interval: position.All(), Version: 7}}}},
	})
	require.NoError(f, err)
	_, err = resumeCheckpoint(f, seed)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content []byte) {
		if checkpoint, err := resumeCheckpoint(t, content); err == nil {
			require.Equal(t, []string{"job", "cluster"}, []string{checkpoint.Job, checkpoint.Scan.ClusterID})
			require.Equal(t, position.All(), checkpoint.Scan.Interval)
			require.GreaterOrEqual(t, checkpoint.RecordCount, int64(0))
		}
	})
}
