package holds

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

// listExportedHolds is listHolds for the state of export.
func listExportedHolds(t *testing.T, export *archive.Export) (holds []string) {
	for h, err := range export.ListHolds(t.Context(), position.All()) {
		require.NoError(t, err)
		holds = append(holds, string(h.AppendJSON(nil)))
	}
	slices.Sort(holds)
	return holds
}

func listHoldFiles(t *testing.T, location string) []string {
	paths, err := filepath.Glob(filepath.Join(location, "holds-*"))
	require.NoError(t, err)
	return paths
}

func TestEveryKindOfExportHasTheHoldsOfItsCut(t *testing.T) {
	t.Parallel()
	c, base := startCluster(t, newRecords()), t.TempDir()
	c.Run(t, 0, "hold", "add", "--case", "released", "--key", "{u}/note")
	c.Run(t, 0, "export", "--output", base)
	earlierHolds, cutID := c.listHolds(t), strings.TrimSpace(c.Run(t, 0, "cut", "create").Stdout)
	c.Run(t, 0, "hold", "remove", "--case", "released")
	c.addSampleHolds(t)
	for flags, expected := range map[string][]string{
		"": sampleHolds, "--format jsonl": sampleHolds, "--base " + base: sampleHolds, "--allow-inconsistent": sampleHolds, "--cut " + cutID: earlierHolds,
		"--prefix {u}/photo/1": sampleHolds[:1], "--prefix inv": sampleHolds[1:], "--prefix {u}/note": nil,
	} {
		for _, segmentCount := range []int{1, 2} {
			location := t.TempDir()
			arguments := append([]string{"export", "--output", location}, strings.Fields(flags)...)
			if segmentCount == 1 {
				c.Run(t, 0, arguments...)
			} else {
				c.RunSegments(t, 0, segmentCount, arguments...)
			}
			export := jobtest.OpenExport(t, location)
			require.Equal(t, expected, listExportedHolds(t, export), "%s, %d segments", flags, segmentCount)
			require.Len(t, listHoldFiles(t, location), len(export.HoldFiles))
			c.Run(t, 0, "verify", location)
		}
	}
}

func TestExportThatLosesItsCutHasTheHoldsOfTheNextOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newRecords())
	for _, format := range []string{"native", "jsonl"} {
		c.Run(t, 0, "hold", "add", "--case", "released", "--key", "{u}/note", "--key", "invoice")
		location := t.TempDir()
		arguments := []string{"export", "--output", location, "--format", format}
		c.StartUntil(t, func() bool { return jobtest.HasExportedRecords(t, location) }, append(arguments, "--max-rate", "50")...).Interrupt(t)
		c.DeleteCuts(t)
		c.Run(t, 0, "hold", "remove", "--case", "released")
		c.addSampleHolds(t)
		c.Run(t, 0, arguments...)
		require.Equal(t, sampleHolds, listExportedHolds(t, jobtest.OpenExport(t, location)))
		require.Len(t, listHoldFiles(t, location), 1)
	}
}

func TestEachStateOfAContinuousBackupHasItsHolds(t *testing.T) {
	t.Parallel()
	c, base, location, merged := startCluster(t, newRecords()), t.TempDir(), t.TempDir(), t.TempDir()
	c.Run(t, 0, "export", "--output", base)
	c.addSampleHolds(t)
	c.RecordState(t, location, base)
	heldTime := c.RecordState(t, location, base)
	require.Len(t, listHoldFiles(t, location), 1, "a round stores unchanged holds again")
	c.Run(t, 0, "hold", "remove", "--case", "second")
	c.RecordState(t, location, base)
	require.Equal(t, sampleHolds[:1], listExportedHolds(t, jobtest.OpenExport(t, location)))
	c.Run(t, 0, "backup", "merge", location, "--at", archive.FormatTime(heldTime), "--output", merged)
	require.Equal(t, sampleHolds, listExportedHolds(t, jobtest.OpenExport(t, merged)))

	erased := t.TempDir()
	result := c.Run(t, 0, "backup", "merge", merged, "--exclude", jobtest.WriteTemporaryFile(t, "erase.csv", "key\ninvoice\n"), "--output", erased)
	require.Contains(t, result.Stderr, "erased 1 legal holds")
	require.Equal(t, sampleHolds[:1], listExportedHolds(t, jobtest.OpenExport(t, erased)))
}

func TestImportCarriesHoldsAndNamesTheKeysThatTheyRefuse(t *testing.T) {
	t.Parallel()
	source, destination, export, key := startCluster(t, newRecords()), startCluster(t, nil), t.TempDir(), testcluster.GenerateKeyPair(t)
	source.addSampleHolds(t)
	source.Run(t, 0, "export", "--output", export, "--encrypt-to", key.Recipient, "--identity", key.Path)
	runImport := func(expectedCode int, flags ...string) jobtest.CommandResult {
		return destination.Run(t, expectedCode, append([]string{"import", export, "--identity", key.Path}, flags...)...)
	}
	runImport(0, "--prefix", "{u}/")
	runImport(0, "--dry-run", "--overwrite")
	require.Empty(t, destination.listHolds(t))

	destination.PutRecords(t, jobtest.RecordMap{"invoice": "overwritten before its hold applies"})
	destination.RunSegments(t, 0, 2, "import", export, "--identity", key.Path, "--overwrite", "--job-id", "restore")
	require.Equal(t, sampleHolds, destination.listHolds(t))
	require.Contains(t, runImport(0, "--overwrite").Stdout, "skipped 3 existing keys, with 2 legal holds")
	jobtest.AssertSameRecords(t, newRecords(), destination.ReadRecords(t))

	kept := jobtest.RecordMap{"{u}/photo/3": "new", "{u}/note": "changed"}
	destination.PutRecords(t, jobtest.MergeRecords(kept, jobtest.RecordMap{"{u}/extra": "deleted"}))
	destination.Run(t, 0, "hold", "add", "--case", "own", "--key", "{u}/note")
	result := runImport(1, "--delete")
	require.Contains(t, result.Stdout, "imported 0 records, deleted 1,")
	require.Contains(t, result.Stderr, "2 keys are under a legal hold, and were neither overwritten nor deleted:\n  \"{u}/note\"\n  \"{u}/photo/3\"")
	require.Len(t, destination.listHolds(t), 3)

	lines := jobtest.RecordMap{"invoice": "unpaid", "{u}/photo/1": "harbour", "other": "new"}.FormatLines()
	result = destination.Run(t, 1, "import", jobtest.WriteTemporaryFile(t, "rows.jsonl", lines), "--overwrite")
	require.Contains(t, result.Stderr, fmt.Sprintf("1 keys are under a legal hold, and were neither overwritten nor deleted:\n  %q", "invoice"))
	jobtest.AssertSameRecords(t, jobtest.MergeRecords(newRecords(), kept, jobtest.RecordMap{"other": "new"}), destination.ReadRecords(t))
}

func TestDamagedHoldFileIsNeverIgnoredSilently(t *testing.T) {
	t.Parallel()
	source, destination, root := startCluster(t, newRecords()), startCluster(t, nil), t.TempDir()
	export := filepath.Join(root, "export")
	source.addSampleHolds(t)
	source.Run(t, 0, "export", "--output", export)
	require.NoError(t, os.Remove(listHoldFiles(t, export)[0]))
	require.Contains(t, source.Run(t, 1, "verify", export).Stderr, "holds-")
	require.Equal(t, map[string]string{"export": "full broken"}, source.ListBackups(t, root))
	require.Contains(t, destination.Run(t, 2, "import", export).Stderr, "holds-")
	require.Empty(t, destination.ReadRecords(t))
	require.Contains(t, destination.Run(t, 0, "import", export, "--allow-partial").Stderr, "2 legal holds are not restored")
}
