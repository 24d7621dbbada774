package holds

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

func TestDryRunNamesTheKeysThatHoldsWouldRefuse(t *testing.T) {
	t.Parallel()
	source, destination, export := startCluster(t, newRecords()), startCluster(t, nil), t.TempDir()
	source.addSampleHolds(t)
	newCopyJob(t, source, destination).Run(t, 0)
	destination.PutRecords(t, jobtest.RecordMap{"{u}/photo/3": "only in the destination", "unheld": "only in the destination"})
	source.Run(t, 0, "hold", "remove", "--case", "second")
	source.PutRecords(t, jobtest.RecordMap{"invoice": "unpaid", "{u}/note": "edited"})
	source.Run(t, 0, "export", "--output", export)
	const notice = " keys are under a legal hold, and would be neither overwritten nor deleted:\n"

	require.Contains(t, destination.Run(t, 0, "import", export, "--delete", "--dry-run").Stderr, "2"+notice+"  \"invoice\"\n  \"{u}/photo/3\"\n")
	require.Contains(t, destination.Run(t, 0, "import", export, "--overwrite", "--dry-run").Stderr, "1"+notice+"  \"invoice\"\n")
	require.NotContains(t, destination.Run(t, 0, "import", export, "--if-absent", "--dry-run").Stderr, notice)
	rows := jobtest.WriteTemporaryFile(t, "rows.jsonl", jobtest.RecordMap{"invoice": "unpaid", "{u}/photo/1": "harbour", "{u}/photo/4": "new"}.FormatLines())
	require.Contains(t, destination.Run(t, 0, "import", rows, "--dry-run").Stderr, "1"+notice+"  \"invoice\"\n")

	// A copy would first release the hold of "invoice", which it has carried.
	require.NotContains(t, newCopyJob(t, source, destination, "--overwrite", "--dry-run").Run(t, 0).Stderr, notice)
	require.Contains(t, newCopyJob(t, source, destination, "--overwrite", "--delete", "--dry-run").Run(t, 0).Stderr, "1"+notice+"  \"{u}/photo/3\"\n")
	require.Equal(t, sampleHolds, destination.listHolds(t))
}
