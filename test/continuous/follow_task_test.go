package continuous

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func startFollowTask(t *testing.T, settingsPath string) *jobtest.RunningCommand {
	directory := t.TempDir()
	require.NoError(t, os.Symlink(jobtest.GetBinary(), filepath.Join(directory, "telwick")))
	ctx, cancel := context.WithTimeout(t.Context(), 2*jobtest.Timeout)
	t.Cleanup(cancel)
	task := exec.CommandContext(ctx, "../../deploy/backup/telwick-backup", "follow")
	task.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	task.Cancel = func() error { return syscall.Kill(-task.Process.Pid, syscall.SIGKILL) }
	task.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"), "BACKUP_SETTINGS="+settingsPath)
	return jobtest.StartCommand(t, task)
}

// formatSettings skips a test that cannot run the task.
func formatSettings(t *testing.T, cluster *jobtest.TestCluster, root string) string {
	if runtime.GOOS != "linux" {
		t.Skip("the runbook needs Linux")
	}
	testcluster.RequireTools(t, "jq")
	clusterID, err := cluster.Client.GetClusterID(t.Context())
	require.NoError(t, err)
	return fmt.Sprintf("TELWICK_ENDPOINTS=%q BACKUP_CLUSTER_ID=%q BACKUP_ROOT=%q BACKUP_STATE_DIRECTORY=%q BACKUP_POLL_SECONDS=0.2\n",
		cluster.GetEndpoints(), clusterID, root, t.TempDir())
}

func TestFollowTaskSkipsAnExportThatItCannotFollow(t *testing.T) {
	t.Parallel()
	cluster, root, recipient := jobtest.StartCluster(t, 3, 1), t.TempDir(), testcluster.GenerateKeyPair(t).Recipient
	settings := formatSettings(t, cluster, root)
	includedPath := jobtest.WriteTemporaryFile(t, "local.env", "")
	settingsPath, base := jobtest.WriteTemporaryFile(t, "backup.env", settings+"source "+includedPath+"\n"), filepath.Join(root, "nightly")
	assert.Contains(t, startFollowTask(t, settingsPath).WaitForExit(t, 3).Stderr, "no full export that this host can follow")

	cluster.PutRecords(t, jobtest.RecordMap{"key": "value"})
	cluster.Run(t, 0, "export", "--output", base)
	task := startFollowTask(t, settingsPath)
	jobtest.WaitForState(t, base+"-changes")

	// The task has no recipient, so --follow refuses this base.
	cluster.Run(t, 0, "export", "--output", filepath.Join(root, "refused"), "--encrypt-to", recipient)
	jobtest.WaitForState(t, base+"-changes")
	task.Interrupt(t)

	task = startFollowTask(t, settingsPath)
	jobtest.WaitForState(t, base+"-changes")

	// A task with outdated settings must not go on without encryption.
	require.NoError(t, os.WriteFile(includedPath, []byte("BACKUP_RECIPIENT="+recipient+"\n"), 0o644))
	cluster.Run(t, 0, "export", "--output", filepath.Join(root, "encrypted"), "--encrypt-to", recipient)
	assert.Contains(t, task.WaitForExit(t, 3).Stderr, "skipping "+filepath.Join(root, "refused"))
	assert.NotContains(t, cluster.ListBackups(t, root), "refused-changes")
}

func TestFollowTaskReplacesABackupThatHasLostAFile(t *testing.T) {
	t.Parallel()
	cluster, root := jobtest.StartCluster(t, 3, 1), t.TempDir()
	base, settingsPath := filepath.Join(root, "nightly"), jobtest.WriteTemporaryFile(t, "backup.env", formatSettings(t, cluster, root))
	cluster.PutRecords(t, jobtest.RecordMap{"key": "value"})
	cluster.Run(t, 0, "export", "--output", base)
	cluster.PutRecords(t, jobtest.RecordMap{"key": "changed"})
	cluster.RecordState(t, base+"-changes", base)
	changeFiles, err := filepath.Glob(filepath.Join(base+"-changes", "*.native"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(changeFiles[0]))
	for range 2 {
		task := startFollowTask(t, settingsPath)
		jobtest.WaitForState(t, base+"-changes-2")
		task.Interrupt(t)
	}
	cluster.Run(t, 0, "diff", base+"-changes-2", cluster.GetURL())
	assert.Equal(t, map[string]string{"nightly": "full finished", "nightly-changes": "continuous broken", "nightly-changes-2": "continuous finished"}, cluster.ListBackups(t, root))
}
