package workload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
)

func TestListingCheckFindsEveryDifference(t *testing.T) {
	const user = 7
	var records []kvclient.Record
	for i := range recordsPerListing {
		written := (&Parameters{}).generateListedRecord(user*recordsPerListing + i)
		records = append(records, kvclient.Record{Key: written.Key, Value: written.Value})
	}
	for name, actual := range map[string][]kvclient.Record{
		"exact": records, "missing": records[:recordsPerListing-1], "repeated": append(slices.Clone(records), records[0]),
		"changed": append([]kvclient.Record{{Key: records[0].Key, Value: records[1].Value}}, records[1:]...),
	} {
		w := &writer{result: &Result{}}
		w.checkListing(user, actual)
		require.Equal(t, name == "exact", len(w.result.Findings.Examples) == 0, name)
	}
}
