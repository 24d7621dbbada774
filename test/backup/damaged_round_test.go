package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/test/testcluster"
)

func TestTruncatedLastRoundsFailOnlyTheStatesThatNeedThem(t *testing.T) {
	t.Parallel()
	f, base, changes := startFixture(t), t.TempDir(), t.TempDir()
	f.runCommand(t, 0, "export", "--output", base)
	f.putNewRecords(t, "new")
	command := f.startCommand(t, "export", "--output", changes, "--base", base, "--follow")
	var intact *archive.Export
	testcluster.WaitUntil(t, "the backup has a state", func() bool {
		var err error
		intact, err = archive.OpenComplete(t.Context(), changes, testcluster.Timeout)
		return err == nil
	})
	intactCount, intactTime := intact.ListSequences()[0]+1, archive.FormatTime(intact.EndTime)
	command.killAfterFile(t, filepath.Join(changes, fmt.Sprintf("round-0000-%010d.json", intactCount+1)))
	rounds, err := filepath.Glob(filepath.Join(changes, "round-*.json"))
	require.NoError(t, err)
	for _, path := range rounds[intactCount:] {
		require.NoError(t, os.Truncate(path, 50))
	}

	assert.Contains(t, f.runCommand(t, 0, "verify", changes, "--at", intactTime), fmt.Sprintln(2*recordCount))
	f.runCommand(t, 0, "import", changes, "--at", intactTime, "--if-absent")
	f.runCommand(t, 2, "import", changes, "--if-absent", "--allow-partial")
	expected := regexp.QuoteMeta(rounds[intactCount]) + ".*--at " + intactTime
	assert.Regexp(t, expected, f.runCommand(t, 1, "verify", changes))
	assert.Regexp(t, expected, f.runCommand(t, 1, "verify", changes, "--at", archive.FormatTime(intact.EndTime.Add(time.Millisecond))))
}
