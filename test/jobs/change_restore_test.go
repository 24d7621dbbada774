package jobs

import (
	"context"
	"errors"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

// A reader has applied a page whose watermark it has not stored, and a restore then loses that page's write.
func TestChangeScanUndoesALostWriteThatItsWatermarkDoesNotCover(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	reader, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Timeout: jobtest.Timeout})
	require.NoError(t, err)
	defer reader.Close()
	readValue := func(options client.ChangeOptions, handlerErr error) (value string, since client.Watermarks) {
		options.Workers = 1
		since, err := reader.ScanChanges(t.Context(), options, func(_ context.Context, page *client.ChangePage) error {
			if len(page.Records) == 0 {
				return nil
			}
			value = string(page.Records[0].Value)
			return handlerErr
		})
		require.ErrorIs(t, err, handlerErr)
		return value, since
	}
	cluster.PutRecords(t, jobtest.RecordMap{"key": "kept"})
	_, stored := readValue(client.ChangeOptions{}, nil)
	token := cluster.ReadChangePage(t, nil).Watermark
	value, _ := readValue(client.ChangeOptions{Since: stored, IsResumed: true}, nil)
	assert.Empty(t, value, "a resume costs nothing while the leader stays")
	cluster.SnapshotDisks(t)
	cluster.PutRecords(t, jobtest.RecordMap{"key": "lost"})
	value, afterFailure := readValue(client.ChangeOptions{Since: stored}, errors.New("the handler has applied a part of the page"))
	require.Equal(t, "lost", value)
	cluster.RestoreDisks(t)

	for _, options := range []client.ChangeOptions{{Since: stored, IsResumed: true}, {Since: afterFailure}} {
		value, _ = readValue(options, nil)
		assert.Equal(t, "kept", value)
	}
	assert.Len(t, cluster.ReadChangePage(t, url.Values{"since": {token}, "resumed": {"true"}}).Records, 1)
	assert.Empty(t, cluster.ReadChangePage(t, url.Values{"since": {token}}).Records)
}

// A process that is resumed from a memory image sees only that its clock has jumped, as after this pause.
func TestWritesAfterAPauseOfEveryNodeStartANewBranch(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	writeAndGetBranchID := func() uint64 {
		cluster.PutRecords(t, jobtest.RecordMap{"key": "value"})
		watermarks, err := cluster.Client.FetchWatermarks(t.Context(), position.All())
		require.NoError(t, err)
		return watermarks[0].Head.BranchID
	}
	before := writeAndGetBranchID()
	for _, node := range cluster.Nodes() {
		require.NoError(t, node.Pause())
	}
	time.Sleep(3 * time.Second)
	for _, node := range cluster.Nodes() {
		require.NoError(t, node.Resume())
	}
	assert.NotEqual(t, before, writeAndGetBranchID())
	cluster.Run(t, 0, "cluster", "check")
}
