package copyjob

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

func TestCopyCheckpointWithALockIsStable(t *testing.T) {
	const all = `{"start":"t1.AAAAAAAAAAAAu-Voow","end":"t1.AaAW0FI"}`
	const watermarks = `[{"interval":` + all + `,"next_version":"9","heads":[{"interval":` + all + `,"branch_id":"77","version":"9"}]}]`
	const stored = `{"format_version":4,"job":"copy(to=b, delete=true) with --follow","identity":{"id":"move","named":true},"generation":"1799400000000003",
		"scan":{"format_version":2,"cluster_id":"a","interval":` + all + `,"prefix":null,"keys_only":false,
			"start_time":"2027-01-08T09:40:02Z","unread":[],"watermarks":[]},
		"destination_watermarks":` + watermarks + `,
		"copy":{"finished":false,"source_watermarks":` + watermarks + `,
			"lock":{"copy_id":"1799400000000000001","generation":"1799400000000000002","precedes_locks":true,"assumed_empty":[` + all + `]},
			"deletions":{"count":3},
			"follow":{"since":[{"interval":` + all + `,"version":"5","head":{"branch_id":"66","version":"6"}}],"has_finished_pass":true}}}`
	options := CopyOptions{CheckpointPath: filepath.Join(t.TempDir(), "checkpoint"), Delete: true, Follow: true, MaxCheckpointAge: math.MaxInt64,
		JobID: "move"}
	require.NoError(t, os.WriteFile(options.CheckpointPath, []byte(stored), 0o600))
	checkpoint, err := readCopyCheckpoint(kvclient.ParallelOptions{Checkpoint: &kvclient.Checkpoint{ClusterID: "a"}}, "b", options)
	require.NoError(t, err)
	expected := &lockState{CopyID: 1799400000000000001, Generation: 1799400000000000002, PrecedesLocks: true, AssumedEmpty: []position.Interval{position.All()}}
	assert.Equal(t, expected, checkpoint.Copy.Lock)
	assert.Len(t, checkpoint.Watermarks.ListHeadsToVerify(watermark.Watermark{Interval: position.All(), IsHeadShared: true}), 1)
	encoded, err := json.Marshal(checkpoint)
	require.NoError(t, err)
	assert.JSONEq(t, stored, string(encoded))
}
