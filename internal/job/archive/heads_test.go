package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

func TestLogKeepsEveryHeadAndRepeatsOnlyChangedOnes(t *testing.T) {
	const partitionCount, commitCount = 2000, minSnapshotPeriod + 4
	var seen watermark.Set
	addHead := func(index, version uint64) {
		interval := position.Segment(index, partitionCount)
		seen.AddHead(watermark.Watermark{Interval: interval, HeadPosition: interval.Start, IsHeadShared: true, Head: watermark.Head{BranchID: index, Version: version}})
	}
	seen.Add(watermark.Watermark{Interval: position.All()})
	for index := range uint64(partitionCount) {
		addHead(index, 1)
	}
	store, err := blob.Open(t.Context(), t.TempDir(), time.Minute)
	require.NoError(t, err)
	header := Header{Format: FormatNative, ClusterID: "cluster", StartTime: time.Now(), Watermarks: new(seen.Clone())}
	session, err := StartSession(t.Context(), store, header, nil)
	require.NoError(t, err)
	for index := range uint64(commitCount) {
		addHead(index, 2)
		session.Header.Watermarks = new(seen.Clone())
		require.NoError(t, session.Commit(t.Context(), nil))
	}
	session.Close()
	listing, err := store.List(t.Context())
	require.NoError(t, err)
	require.Less(t, listing[formatCheckpointName(session.lastSequence)], int64(partitionCount))

	resumed, err := StartSession(t.Context(), store, header, func(Header) error { return nil })
	require.NoError(t, err)
	defer resumed.Close()
	require.Len(t, resumed.Header.Watermarks.ListHeads(), partitionCount)
	for index, head := range resumed.Header.Watermarks.ListHeads() {
		require.Equal(t, index < commitCount, head.Version == 2, "partition %d", index)
	}
}
