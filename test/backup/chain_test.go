package backup

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/catalog"
	"github.com/telwick/telwick/test/testcluster"
)

func TestCommandsAgreeOnTheFilesThatAChainNeeds(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	root := f.bucket.NewURL()
	getURL := func(name string) string { return strings.Replace(root, "?", "/"+name+"?", 1) }
	full, base, increment := getURL("sunday"), getURL("monday"), getURL("tuesday")
	f.runThirdRelease(t, "export", "--output", full, "--segment", "0/2", "--no-wait")
	f.overwriteRecords(t, "caught up")
	f.runThirdRelease(t, "export", "--output", full, "--segment", "1/2")
	f.startExportWithUpdate(t, "second", func() {}, "export", "--output", base, "--base", full).waitForExit(t, 0)
	f.startExportWithUpdate(t, "third", func() {}, "export", "--output", increment, "--base", base).waitForExit(t, 0)
	export, err := archive.OpenComplete(t.Context(), increment, testcluster.Timeout)
	require.NoError(t, err)
	baseExport, fullExport := export.ListChain()[1], export.ListChain()[2]
	for _, location := range []string{full, base} {
		assert.Contains(t, listFiles(t, location, "dependent-"), "dependent-0", "the back reference of the increment")
	}
	assert.Empty(t, listFiles(t, increment, "dependent-"))

	for name, test := range map[string]struct {
		link     *archive.Export
		files    []archive.File
		isNeeded bool
	}{
		"pass":          {export, export.Files, true},
		"update":        {export, export.UpdateFiles, true},
		"base-pass":     {baseExport, baseExport.Files, true},
		"base-update":   {baseExport, baseExport.UpdateFiles, true},
		"base-catch-up": {fullExport, fullExport.CatchUpFiles, false},
	} {
		t.Run(name, func(t *testing.T) {
			require.NotEmpty(t, test.files)
			store, lostName := test.link.Store, test.files[0].Name
			content, err := blob.ReadFile(t.Context(), store, lostName)
			require.NoError(t, err)
			require.NoError(t, store.Delete(t.Context(), lostName))
			defer func() { require.NoError(t, blob.WriteFile(t.Context(), store, lostName, content)) }()

			verifyCode, refusalCode, expectedState := 0, 0, catalog.StateFinished
			if test.isNeeded {
				verifyCode, refusalCode, expectedState = 1, 2, catalog.StateBroken
			}
			entries, err := catalog.List(t.Context(), root, catalog.Options{Timeout: testcluster.Timeout})
			require.NoError(t, err)
			index := slices.IndexFunc(entries, func(entry *catalog.Entry) bool { return entry.ManifestSHA256 == export.ManifestSHA256 })
			assert.Equal(t, expectedState, entries[index].GetState())
			f.runCommand(t, verifyCode, "verify", increment)
			f.runCommand(t, refusalCode, "import", increment, "--overwrite", "--dry-run")
			f.runCommand(t, refusalCode, "export", "--output", getURL(name), "--base", increment)
			if refusalCode == 0 {
				f.assertExport(t, getURL(name), "third")
			}
		})
	}
}

func TestIncrementFailsIfItsChainIsDamagedWhileItRuns(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for lostPrefix, isSegmented := range map[string]bool{archive.ManifestName: false, "data-": true} {
		t.Run(lostPrefix, func(t *testing.T) {
			full, base, increment := f.bucket.NewURL(), f.bucket.NewURL(), f.bucket.NewURL()
			f.runCommand(t, 0, "export", "--output", full)
			f.runCommand(t, 0, "export", "--output", base, "--base", full)
			arguments := []string{"export", "--output", increment, "--base", base, "--allow-empty"}
			if isSegmented {
				f.runCommand(t, 0, append(arguments, "--segment", "0/2", "--no-wait")...)
				arguments = append(arguments, "--segment", "1/2")
			}
			uploads := f.blockRequests(t, http.MethodPost, "/data-")
			command := f.startCommand(t, arguments...)
			uploads.waitForArrival(t)
			lostName := deleteLargestFile(t, full, lostPrefix)
			uploads.release()
			assert.Contains(t, command.waitForExit(t, 2), lostName)
			assert.Empty(t, listFiles(t, increment, archive.ManifestName))
		})
	}
}

func TestMovedIncrementLinksToTheBaseOfItsLastRun(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	smallDisk := t.TempDir()
	base, original := filepath.Join(smallDisk, "monday"), filepath.Join(smallDisk, "tuesday")
	f.runCommand(t, 0, "export", "--output", base)
	f.overwriteRecords(t, "second")
	resumeElsewhere := func(flags ...string) {
		moved := filepath.Join(t.TempDir(), "tuesday")
		require.NoError(t, os.Rename(original, moved))
		f.runCommand(t, 0, append([]string{"export", "--output", moved, "--base", base}, flags...)...)
		f.assertExport(t, moved, "second")
	}

	f.startCommand(t, "export", "--output", original, "--base", base, "--max-rate", "1").killAfterFile(t, filepath.Join(original, "checkpoint-00000001.json"))
	resumeElsewhere()
	f.runCommand(t, 0, "export", "--output", original, "--base", base, "--segment", "0/2", "--no-wait")
	resumeElsewhere("--segment", "1/2")
}

func (c *runningCommand) killAfterFile(t *testing.T, path string) {
	testcluster.WaitUntil(t, path+" exists", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
	require.NoError(t, c.Process.Kill())
	c.waitForExit(t, -1)
}

func TestMovedContinuousBackupRefusesALinkThatLeadsNowhere(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	directory, moved := t.TempDir(), filepath.Join(t.TempDir(), "changes")
	base, original := filepath.Join(directory, "monday"), filepath.Join(directory, "changes")
	f.runCommand(t, 0, "export", "--output", base)
	f.startCommand(t, "export", "--output", original, "--base", base, "--follow").killAfterFile(t, filepath.Join(original, archive.ContinuousName))
	require.NoError(t, os.Rename(original, moved))
	assert.Contains(t, f.runCommand(t, 2, "export", "--output", moved, "--base", base, "--follow"), "--base-dir")
}

func TestIncrementRefusesABaseThatItsManifestCannotName(t *testing.T) {
	t.Parallel()
	base, increment := filepath.Join(t.TempDir(), "f\xe9vrier"), filepath.Join(t.TempDir(), "mars")
	if err := os.Mkdir(base, 0o700); err != nil {
		t.Skipf("the file system requires UTF-8 names: %v", err)
	}
	f := startFixture(t)
	f.runCommand(t, 0, "export", "--output", base)
	f.runCommand(t, 2, "export", "--output", increment, "--base", base)
	assert.NoDirExists(t, increment)

	sibling := filepath.Join(filepath.Dir(base), "mars")
	f.runCommand(t, 0, "export", "--output", sibling, "--base", base)
	f.assertExport(t, sibling, "first")
}
