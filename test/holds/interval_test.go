package holds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
)

// A cluster with an abandoned interval can list only the holds of the others.
func TestHoldListReadsOnlyTheSelectedInterval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newRecords())
	c.addSampleHolds(t)
	for key, expected := range map[string]string{"{u}/photo/2": sampleHolds[0], "invoice": sampleHolds[1]} {
		start := position.OfKey([]byte(key))
		output := c.Run(t, 0, "hold", "list", "--json", "--token", start.Token(), "--end", start.Successor().Token()).Stdout
		require.JSONEq(t, "["+expected+"]", output)
	}
	require.Contains(t, c.Run(t, 2, "hold", "list", "--end", "wrong").Stderr, "end")
}
