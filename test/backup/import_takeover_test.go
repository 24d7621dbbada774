package backup

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/testcluster"
)

func TestImportThatIsReplacedBeforeItsFirstWriteChangesNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		blockedPath string
		flags       []string
	}{
		"manifest":                    {blockedPath: "/manifest.json"},
		"data file":                   {blockedPath: "/data-"},
		"manifest with a checkpoint":  {"/manifest.json", []string{"--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}},
		"data file with a checkpoint": {"/data-", []string{"--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			location, expected := f.bucket.NewURL(), t.TempDir()
			f.runCommand(t, 0, "export", "--output", location)
			arguments := append([]string{"import", location, "--delete"}, test.flags...)
			downloads := f.blockRequests(t, http.MethodGet, test.blockedPath)
			first := f.startCommand(t, arguments...)
			downloads.waitForArrival(t)
			f.bucket.SetFault(nil)
			f.runCommand(t, 0, arguments...)
			f.overwriteRecords(t, "second")
			f.putNewRecords(t, "new")
			f.runCommand(t, 0, "export", "--output", expected)
			downloads.release()
			assert.Contains(t, first.waitForExit(t, 3), "another process has taken it over")
			f.runCommand(t, 0, "diff", expected, "telwick://"+f.Endpoints()[0])
		})
	}
}

func TestImportCountsTheDeletionsThatAnotherSavedDuringItsCheck(t *testing.T) {
	t.Parallel()
	f, checkpoint := startFixture(t), filepath.Join(t.TempDir(), "checkpoint")
	location := f.bucket.NewURL()
	f.runCommand(t, 0, "export", "--output", location)
	f.putNewRecords(t, "new")
	arguments := []string{"import", location, "--delete", "--max-deletes", fmt.Sprint(recordCount), "--job-id", "job", "--checkpoint", checkpoint}
	countNewKeys := func() int { return strings.Count(f.runCommand(t, 0, "scan", "--prefix", "new"), `"key"`) }
	first := f.startCommand(t, append(arguments, "--max-rate", "10")...)
	testcluster.WaitUntil(t, "a key is deleted", func() bool { return countNewKeys() < recordCount })
	require.NoError(t, first.Process.Signal(os.Interrupt))
	first.waitForExit(t, 3)
	f.putNewRecords(t, "new")

	// The second process reads the checkpoint as it was before those deletions.
	require.NoError(t, os.Rename(checkpoint, checkpoint+".latest"))
	downloads := f.blockRequests(t, http.MethodGet, "/data-")
	second := f.startCommand(t, arguments...)
	downloads.waitForArrival(t)
	require.NoError(t, os.Rename(checkpoint+".latest", checkpoint))
	downloads.release()
	assert.Contains(t, second.waitForExit(t, 2), "would exceed its limit")
}

func TestReplacedImportSegmentReservesNoDeletions(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	location := f.bucket.NewURL()
	f.runCommand(t, 0, "export", "--output", location)
	f.putNewRecords(t, "new")
	makeArguments := func(segment string, flags ...string) []string {
		return append([]string{"import", location, "--delete", "--max-deletes", fmt.Sprint(recordCount), "--job-id", "job", "--segment", segment}, flags...)
	}
	downloads := f.blockRequests(t, http.MethodGet, "/data-")
	replaced := f.startCommand(t, makeArguments("0/2")...)
	downloads.waitForArrival(t)
	f.bucket.SetFault(nil)
	successor := f.startCommand(t, makeArguments("0/2", "--max-rate", "10")...)
	testcluster.WaitUntil(t, "a key is deleted", func() bool {
		return strings.Count(f.runCommand(t, 0, "scan", "--prefix", "new"), `"key"`) < recordCount
	})
	require.NoError(t, successor.Process.Signal(os.Interrupt))
	successor.waitForExit(t, 3)
	downloads.release()
	replaced.waitForExit(t, 3)
	f.runCommand(t, 0, makeArguments("0/2")...)
	f.runCommand(t, 0, makeArguments("1/2")...)
	f.runCommand(t, 0, "diff", location, "telwick://"+f.Endpoints()[0])
}

func TestImportOfAnotherSelectionOrADryRunReplacesNoImport(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	location := f.bucket.NewURL()
	f.runCommand(t, 0, "export", "--output", location)
	arguments := []string{"import", location, "--overwrite"}
	downloads := f.blockRequests(t, http.MethodGet, "/manifest.json")
	first := f.startCommand(t, arguments...)
	downloads.waitForArrival(t)
	f.bucket.SetFault(nil)
	for _, flags := range [][]string{{"--dry-run"}, {"--prefix=key"}, {"--segment=1/2", "--job-id=other"}} {
		f.runCommand(t, 0, append(arguments, flags...)...)
	}
	startFixture(t).runCommand(t, 0, arguments...)
	downloads.release()
	first.waitForExit(t, 0)
}
