package api

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
)

func TestStatusNamesADividedTag(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.loadRecords(t, "{u42}/", 100, 100)
	require.Regexp(t, `"divided_tags": ?\[\]`, c.run(t, "cluster", "status", "--json").requireSuccess(t))
	c.run(t, "cluster", "set", "max-atomic-tag-size", "4KiB").requireSuccess(t)
	c.run(t, "cluster", "set", "split-size", "8KiB").requireSuccess(t)
	var tags []struct {
		Tag          string   `json:"tag"`
		PartitionIDs []uint64 `json:"partition_ids"`
	}
	waitUntil(t, "the status lists a tag", func() bool {
		status := decodeJSON[map[string]json.RawMessage](t, c.run(t, "cluster", "status", "--json").requireSuccess(t))
		require.NoError(t, json.Unmarshal(status["divided_tags"], &tags))
		return len(tags) > 0
	})
	require.Equal(t, "u42", tags[0].Tag)
	require.Contains(t, c.run(t, "cluster", "status").requireSuccess(t), `refuse atomic batches: "{u42}"`)
}
