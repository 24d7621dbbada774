package holds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

func TestHoldThatReadsAsAPatternOrAPlaceholderMustMatchARecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, jobtest.MergeRecords(newRecords(), jobtest.RecordMap{"null": "record", "{u}/*/1": "record"}))
	addFile := func(exitCode int, row string) string {
		return c.Run(t, exitCode, "hold", "add", "--case", "A", "--file", jobtest.WriteTemporaryFile(t, "holds.csv", "key,prefix\ninvoice\n"+row)).Stderr
	}
	for _, row := range []string{"7.9E+017", `"7,9E+17"`, "NULL", "#N/A", "{u}/photo/*", ",{u}/photo/*", ",{u}/photo/%"} {
		require.Regexp(t, "line 3: .* matches no record", addFile(2, row))
	}
	require.Contains(t, c.Run(t, 2, "hold", "add", "--case", "A", "--prefix", "{u}/photo/*").Stderr, "no wildcards")
	require.Empty(t, c.listHolds(t))
	addFile(0, "null,{u}/*\nabsent")
	require.Len(t, c.listHolds(t), 4)
}
