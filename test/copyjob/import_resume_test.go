package copyjob

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

func TestImportResumesAfterARestoreOfEveryDisk(t *testing.T) {
	t.Parallel()
	cluster, checkpoint := jobtest.StartCluster(t, 3, 2), filepath.Join(t.TempDir(), "checkpoint")
	records := jobtest.MakeSmallRecords(5000, "imported")
	arguments := []string{"import", jobtest.WriteTemporaryFile(t, "records.jsonl", records.FormatLines()), "--checkpoint", checkpoint}
	cluster.SnapshotDisks(t)
	cluster.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) }, append(arguments, "--max-rate", "50")...).Interrupt(t)
	cluster.RestoreDisks(t)
	require.Contains(t, cluster.Run(t, 3, arguments...).Stderr, "its versions went back")
	cluster.Run(t, 0, arguments...)
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
}

func TestReplacedImportOfRowsFromAPipeChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	arguments := []string{"import", "-", "--key-field", "id", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
	// The row exceeds the pipe's buffer, so the write returns only once the import reads.
	row := fmt.Sprintf(`{"id":"key0","padding":%q}`+"\n", strings.Repeat("x", 256<<10))
	command := cluster.NewCommand(t.Context(), arguments...)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	first := jobtest.StartCommand(t, command)
	_, err = io.WriteString(input, row)
	require.NoError(t, err)

	second := cluster.NewCommand(t.Context(), arguments...)
	second.Stdin = strings.NewReader(row)
	jobtest.StartCommand(t, second).WaitForExit(t, 0)
	records := jobtest.MakeSmallRecords(1, "newest")
	cluster.PutRecords(t, records)
	require.NoError(t, input.Close())
	require.Contains(t, first.WaitForExit(t, 3).Stderr, "another process has taken it over")
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
}
