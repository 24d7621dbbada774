package recovery

import (
	"context"
	"maps"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/recoverytest"
)

const changePrefix = "{changes}"

// changeConsumer keeps the records under changePrefix, as docs/changes.md describes.
type changeConsumer struct {
	*recoveryCluster
	client  *client.Client
	records map[string]string
}

func runWithChangeConsumer(t *testing.T, test func(*changeConsumer)) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.Start[recoveryCluster](t)
		store, err := client.New(client.Config{Endpoints: []string{c.Nodes[0].Config.Listen}, Network: c.Network.StartHost("consumer")})
		require.NoError(t, err)
		defer store.Close()
		test(&changeConsumer{c, store, map[string]string{}})
	})
}

func (c *changeConsumer) putRecord(name, value string) {
	_, err := c.Store.Put(c.Context(), []byte(changePrefix+name), []byte(value))
	require.NoError(c, err)
}

func (c *changeConsumer) createCut() string {
	cut, err := c.Store.CreateCut(c.Context(), kvclient.CutOptions{})
	require.NoError(c, err)
	return cut.ID
}

func (c *changeConsumer) tryApplyChanges(options client.ChangeOptions) (client.Watermarks, error) {
	options.Prefix, options.Workers = []byte(changePrefix), 1
	return c.client.ScanChanges(c.Context(), options, func(_ context.Context, page *client.ChangePage) error {
		previous := maps.Clone(c.records)
		if page.ListsAllKeys {
			maps.DeleteFunc(c.records, func(name, _ string) bool { return page.Interval.Contains(position.OfKey([]byte(changePrefix + name))) })
		}
		for _, key := range page.UnchangedKeys {
			c.records[string(key[len(changePrefix):])] = previous[string(key[len(changePrefix):])]
		}
		for _, key := range page.DeletedKeys {
			delete(c.records, string(key[len(changePrefix):]))
		}
		for _, record := range page.Records {
			c.records[string(record.Key[len(changePrefix):])] = string(record.Value)
		}
		return nil
	})
}

func (c *changeConsumer) applyChanges(options client.ChangeOptions) client.Watermarks {
	since, err := c.tryApplyChanges(options)
	require.NoError(c, err)
	return since
}

func TestChangeScanRefusesACutThatPrecedesItsWatermark(t *testing.T) {
	runWithChangeConsumer(t, func(c *changeConsumer) {
		c.putRecord("a", "old")
		cutID := c.createCut()
		atCut := c.applyChanges(client.ChangeOptions{Cut: cutID})
		c.putRecord("a", "new")
		c.applyChanges(client.ChangeOptions{Since: atCut, Cut: cutID})
		since := c.applyChanges(client.ChangeOptions{Since: atCut})
		for _, isResumed := range []bool{false, true} {
			_, err := c.tryApplyChanges(client.ChangeOptions{Since: since, Cut: cutID, IsResumed: isResumed})
			require.ErrorIs(c, err, client.ErrInvalidArgument)
			require.Equal(c, map[string]string{"a": "new"}, c.records)
		}

		page, err := c.connectGRPC().ScanChanges(c.Context(), &telwickv1.ScanChangesRequest{Prefix: []byte(changePrefix)})
		require.NoError(c, err)
		status, body := c.Send(c.Nodes[0], http.MethodGet, "/v1/changes?prefix="+changePrefix+"&cut="+cutID+"&since="+page.Watermark)
		require.Equal(c, http.StatusBadRequest, status, body)
		require.Contains(c, body, "the cut precedes the watermark")
	})
}

func TestResumedChangeScanOfACutUndoesLaterPages(t *testing.T) {
	runWithChangeConsumer(t, func(c *changeConsumer) {
		c.putRecord("a", "old")
		stored, cutID := c.applyChanges(client.ChangeOptions{}), c.createCut()
		c.putRecord("a", "new")
		c.putRecord("b", "new")
		c.applyChanges(client.ChangeOptions{Since: stored})
		c.applyChanges(client.ChangeOptions{Since: stored, Cut: cutID, IsResumed: true})
		require.Equal(c, map[string]string{"a": "old"}, c.records)
	})
}

func TestChangeScanOfACutAcceptsAWatermarkThatARestoreHasLost(t *testing.T) {
	runWithChangeConsumer(t, func(c *changeConsumer) {
		c.putRecord("a", "old")
		restoreDisks := c.SnapshotDisks()
		c.putRecord("a", "lost")
		since := c.applyChanges(client.ChangeOptions{})
		restoreDisks()
		c.applyChanges(client.ChangeOptions{Since: since, Cut: c.createCut()})
		require.Equal(c, map[string]string{"a": "old"}, c.records)
	})
}

func TestChangePageOfATagClaimsNoOtherKey(t *testing.T) {
	runWithChangeConsumer(t, func(c *changeConsumer) {
		expected := position.OfPrefix([]byte(changePrefix))
		page, err := c.connectGRPC().ScanChanges(c.Context(), &telwickv1.ScanChangesRequest{Prefix: []byte(changePrefix)})
		require.NoError(c, err)
		require.True(c, page.ListsAllKeys)
		require.Equal(c, [2]string{expected.Start.Token(), expected.End.Token()}, [2]string{page.Start, page.End})
		claimed := position.NewSet()
		_, err = c.client.ScanChanges(c.Context(), client.ChangeOptions{Prefix: []byte(changePrefix), Workers: 1}, func(_ context.Context, page *client.ChangePage) error {
			claimed.Add(page.Interval)
			return nil
		})
		require.NoError(c, err)
		require.Equal(c, []position.Interval{expected}, claimed.Intervals())
	})
}
