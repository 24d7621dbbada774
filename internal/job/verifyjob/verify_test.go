package verifyjob

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/position"
)

// The file's checksum covers the damage, as after a bit flip in the memory of the export.
func TestVerifyFindsCorruptValuesUnderAValidFileChecksum(t *testing.T) {
	record := page.Record{Key: []byte("key"), Value: []byte("value"), Version: 1}
	var encoder block.Encoder
	encoder.Add(position.HashKey(record.Key), record.Key, record.Value, record.Version)
	encoded, _ := encoder.Finish(nil)
	encoded[len(encoded)-1] ^= 1

	ctx, location := t.Context(), t.TempDir()
	store, err := blob.Open(ctx, location, time.Minute)
	require.NoError(t, err)
	run, err := archive.StartSession(ctx, store, archive.Header{Format: archive.FormatNative, ClusterID: "cluster", StartTime: time.Now()}, nil)
	require.NoError(t, err)
	defer run.Close()
	writer, err := run.CreateFile(position.Start())
	require.NoError(t, err)
	require.NoError(t, writer.Append(&archive.Encoder{}, position.End(), []page.Record{record}, []page.CleanBlock{{RecordCount: 1, Data: encoded}}))
	file, err := writer.Finish(ctx)
	require.NoError(t, err)
	require.NoError(t, run.Commit(ctx, []archive.StagedFile{file}))
	_, err = run.Finish(ctx)
	require.NoError(t, err)

	export, err := archive.OpenComplete(ctx, location, time.Minute)
	require.NoError(t, err)
	_, problems, err := Verify(ctx, export, nil)
	require.NoError(t, err)
	require.Len(t, problems, 1)
	require.ErrorIs(t, problems[0], archive.ErrCorrupt)
	require.ErrorContains(t, problems[0], file.Name)
}
