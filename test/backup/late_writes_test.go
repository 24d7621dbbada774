package backup

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

// putNewRecords adds recordCount keys.
func (f *fixture) putNewRecords(t *testing.T, value string) {
	f.PutKeys(t, testcluster.MakeKeys("new", recordCount), func(int) []byte { return []byte(value) })
}

// countDistinctLines reads the *.jsonl files at location without the manifest, and requires that they repeat no key.
func countDistinctLines(t *testing.T, location string) int {
	t.Helper()
	isSeen := map[string]bool{}
	for name := range listFiles(t, location, "") {
		if !strings.HasSuffix(name, ".jsonl") {
			continue
		}
		file, err := openStore(t, location).Open(t.Context(), name)
		require.NoError(t, err)
		lines, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		records, err := testcluster.ParseRecords(lines)
		require.NoError(t, err)
		for _, record := range records {
			require.False(t, isSeen[string(record.Key)], "%s repeats the key %s", name, record.Key)
			isSeen[string(record.Key)] = true
		}
	}
	return len(isSeen)
}

// assertEachKeyOnce expects the first records and the new ones.
func (f *fixture) assertEachKeyOnce(t *testing.T, location string) {
	t.Helper()
	const expectedCount = 2 * recordCount
	assert.Equal(t, expectedCount, countDistinctLines(t, location))
	assert.Contains(t, f.runCommand(t, 0, "verify", location), fmt.Sprintln(expectedCount))
}

func TestResumedUpdateOfJSONLinesHasEachKeyOnce(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	location := f.bucket.NewURL()
	arguments := []string{"export", "--output", location, "--format", "jsonl", "--no-wait", "--segment"}
	largeValue := strings.Repeat("x", 20<<10) // Each partition has several pages.
	f.runCommand(t, 0, append(arguments, "0/2")...)
	f.overwriteRecords(t, largeValue)
	f.putNewRecords(t, largeValue)
	f.deleteCuts(t)
	f.denyWrites("/segment-update-01-0000.json")
	f.runCommand(t, 3, append(arguments, "1/2")...)
	require.NotEmpty(t, listFiles(t, location, updateDataPrefix))
	f.bucket.SetFault(nil)
	assert.Contains(t, f.runCommand(t, 0, append(arguments, "1/2")...), fmt.Sprintf("finished, with %d records", 2*recordCount))
	f.assertEachKeyOnce(t, location)
	assert.Equal(t, map[string]int{largeValue: 2 * recordCount}, countValues(t, location))
}

// exportAroundWrites calls write between two segments. The last release stores those writes in a catch-up, and this one in an update.
func (f *fixture) exportAroundWrites(t *testing.T, isLastRelease bool, write func(), flags ...string) {
	for _, segment := range []string{"0/2", "1/2"} {
		if segment == "1/2" {
			write()
			f.deleteCuts(t)
		}
		if arguments := append([]string{"export", "--no-wait", "--segment", segment}, flags...); isLastRelease {
			f.runThirdRelease(t, arguments...)
		} else {
			f.runCommand(t, 0, arguments...)
		}
	}
}

func TestCatchUpOfJSONLinesAddsItsKeysForEveryReader(t *testing.T) {
	t.Parallel()
	f, location, merged := startFixture(t), t.TempDir(), t.TempDir()
	f.exportAroundWrites(t, true, func() { f.putNewRecords(t, "new") }, "--output", location, "--format", "jsonl")
	f.assertEachKeyOnce(t, location)

	f.runCommand(t, 0, "backup", "merge", location, "--output", merged)
	f.runCommand(t, 0, "diff", location, merged)
	f.DeleteKeys(t, testcluster.MakeKeys("new", recordCount))
	f.runCommand(t, 0, "import", location, "--delete")
	f.runCommand(t, 0, "diff", merged, "telwick://"+f.Endpoints()[0])
}

func TestUpdateOfJSONLinesDeletesEveryEarlierFileBeforeTheManifest(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	location := f.bucket.NewURL()
	arguments := []string{"export", "--output", location, "--format", "jsonl", "--no-wait", "--segment"}
	f.runThirdRelease(t, append(arguments, "0/2")...)
	f.putNewRecords(t, "new")
	f.denyWrites("/manifest-copy-")
	f.startExecutable(t, release.Third.GetBinary(t), append(arguments, "1/2")).waitForExit(t, 3)
	require.NotEmpty(t, listFiles(t, location, "catchup-"))
	manifest := f.blockRequests(t, http.MethodPut, "/manifest.json")
	command := f.startCommand(t, append(arguments, "0/2")...)
	manifest.waitForArrival(t)
	assert.Equal(t, 2*recordCount, countDistinctLines(t, location), "a kill after the manifest would leave these files")
	manifest.release()
	command.waitForExit(t, 0)
	f.assertEachKeyOnce(t, location)
}

func TestVerifyNamesADamagedOrUnlistedCatchUpOfJSONLines(t *testing.T) {
	t.Parallel()
	f, location := startFixture(t), t.TempDir()
	f.exportAroundWrites(t, true, func() {
		f.putNewRecords(t, "new")
		f.overwriteRecords(t, "second")
	}, "--output", location, "--format", "jsonl")
	f.assertEachKeyOnce(t, location)

	paths, err := filepath.Glob(filepath.Join(location, "catchup-*.jsonl"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	const unlistedName = "catchup-0123456789abcdef-data-00000001-000001.jsonl"
	require.NoError(t, os.Rename(paths[0], filepath.Join(location, unlistedName)))
	output := f.runCommand(t, 1, "verify", location)
	assert.Contains(t, output, unlistedName)
	assert.Contains(t, output, paths[0])
	f.runCommand(t, 2, "import", location, "--delete", "--allow-partial")
}

func TestPartialImportWithoutManifestsLoadsTheCatchUpOrTheUpdate(t *testing.T) {
	t.Parallel()
	key := testcluster.GenerateKeyPair(t)
	encryptedLines, identity := []string{"--format", "jsonl", "--encrypt-to", key.Recipient}, []string{"--identity", key.Path}
	for name, test := range map[string]struct {
		isLastRelease          bool
		exportFlags, readFlags []string
	}{
		"native catch-up":          {true, nil, nil},
		"jsonl catch-up":           {true, encryptedLines[:2], nil},
		"encrypted jsonl catch-up": {true, encryptedLines, identity},
		"native update":            {false, nil, nil},
		"jsonl update":             {false, encryptedLines[:2], nil},
		"encrypted jsonl update":   {false, encryptedLines, identity},
	} {
		t.Run(name, func(t *testing.T) {
			f, location, intact := startFixture(t), t.TempDir(), t.TempDir()
			f.exportAroundWrites(t, test.isLastRelease, func() {
				f.putNewRecords(t, "new")
				f.overwriteRecords(t, "second")
			}, append([]string{"--output", location}, test.exportFlags...)...)
			require.NoError(t, os.CopyFS(intact, os.DirFS(location)))
			for name := range listFiles(t, location, "manifest") {
				require.NoError(t, os.Remove(filepath.Join(location, name)))
			}
			f.DeleteKeys(t, testcluster.MakeKeys("new", recordCount))
			f.overwriteRecords(t, "third")

			arguments := append([]string{"import", location, "--allow-partial"}, test.readFlags...)
			f.runCommand(t, 2, append(arguments, "--delete")...)
			assert.Contains(t, f.runCommand(t, 0, append(arguments, "--overwrite")...), "missing interval")
			f.runCommand(t, 0, append([]string{"diff", intact, "telwick://" + f.Endpoints()[0]}, test.readFlags...)...)
		})
	}
}

func TestPartialImportAcceptsASegmentThatHasLoadedOnlyTheUpdate(t *testing.T) {
	t.Parallel()
	f, location := startFixture(t), t.TempDir()
	f.exportAroundWrites(t, false, func() { f.overwriteRecords(t, "second") }, "--output", location)
	for _, prefix := range []string{"manifest", "data-1000000"} {
		paths, err := filepath.Glob(filepath.Join(location, prefix+"*"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	f.DeleteKeys(t, testcluster.MakeKeys("key", recordCount))
	f.runCommand(t, 0, "import", location, "--allow-partial", "--job-id", "restore", "--segment", "0/2")
	f.runCommand(t, 0, "import", location, "--allow-partial", "--job-id", "restore", "--segment", "1/2")
	assert.Equal(t, recordCount, strings.Count(f.runCommand(t, 0, "scan"), `"second`))
}

func TestPartialImportOfAnIncrementLoadsTheFilesBesideALeftoverCheckpoint(t *testing.T) {
	t.Parallel()
	f, base, location, leftovers := startFixture(t), t.TempDir(), t.TempDir(), t.TempDir()
	f.putNewRecords(t, "unchanged")
	deletedKeys := testcluster.MakeKeys("deleted", recordCount)
	f.PutKeys(t, deletedKeys, func(int) []byte { return nil })
	f.runCommand(t, 0, "export", "--output", base)
	f.overwriteRecords(t, "second")
	f.DeleteKeys(t, deletedKeys)
	arguments := []string{"export", "--output", location, "--base", base, "--no-wait", "--segment"}
	// The checkpoints of an interrupted segment stand for those that a late process leaves.
	first := f.startCommand(t, append(arguments, "0/2", "--max-rate", "1")...)
	testcluster.WaitUntil(t, "a checkpoint exists", func() bool { return len(listFiles(t, location, "checkpoint-")) > 0 })
	require.NoError(t, first.Process.Signal(os.Interrupt))
	first.waitForExit(t, 3)
	require.NoError(t, os.CopyFS(leftovers, os.DirFS(location)))
	f.runCommand(t, 0, append(arguments, "0/2")...)
	manifest, err := os.ReadFile(filepath.Join(location, "segment-0000.json"))
	require.NoError(t, err)
	f.runCommand(t, 0, append(arguments, "1/2")...)
	for name := range listFiles(t, location, "manifest") {
		require.NoError(t, os.Remove(filepath.Join(location, name)))
	}
	countImported := func() int {
		f.overwriteRecords(t, "third")
		f.runCommand(t, 0, "import", location, "--allow-partial", "--overwrite")
		return strings.Count(f.runCommand(t, 0, "scan"), `"second"`)
	}
	require.Equal(t, recordCount, countImported())

	require.NoError(t, os.WriteFile(filepath.Join(location, "segment-0000.json"), manifest, 0o600))
	for name := range listFiles(t, leftovers, "checkpoint-") {
		require.NoError(t, os.Rename(filepath.Join(leftovers, name), filepath.Join(location, name)))
	}
	f.DeleteKeys(t, testcluster.MakeKeys("new", recordCount))
	require.Equal(t, recordCount, countImported())
	// The base applies only in the listed files, whose intervals and deletions are known.
	assert.Empty(t, f.runCommand(t, 0, "scan", "--prefix", "deleted"))
	unchangedCount := strings.Count(f.runCommand(t, 0, "scan", "--segment", "0/2", "--prefix", "new"), `"unchanged"`)
	assert.Positive(t, unchangedCount)
	assert.Equal(t, unchangedCount, strings.Count(f.runCommand(t, 0, "scan"), `"unchanged"`))
	assert.Contains(t, f.runCommand(t, 0, "import", location, "--allow-partial", "--overwrite"), "missing interval")
}
