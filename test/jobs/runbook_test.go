package jobs

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

// runbookHost runs commands with the script and the settings of deploy/backup.
type runbookHost struct {
	directory, settings string
}

func newRunbookHost(t *testing.T, root string, source, drill *jobtest.TestCluster) *runbookHost {
	if _, err := exec.LookPath("jq"); err != nil || runtime.GOOS != "linux" {
		t.Skip("the runbook needs Linux and jq")
	}
	deployment, err := filepath.Abs("../../deploy/backup")
	require.NoError(t, err)
	h := &runbookHost{directory: t.TempDir()}
	require.NoError(t, os.Symlink(jobtest.GetBinary(), filepath.Join(h.directory, "telwick")))
	require.NoError(t, os.Symlink(filepath.Join(deployment, "telwick-backup"), filepath.Join(h.directory, "telwick-backup")))
	h.settings = jobtest.ReadMatchingFiles(t, filepath.Join(deployment, "backup.env"))
	getClusterID := func(cluster *jobtest.TestCluster) string {
		id, err := cluster.Client.GetClusterID(t.Context())
		require.NoError(t, err)
		return id
	}
	for name, value := range map[string]string{
		"TELWICK_ENDPOINTS": source.GetEndpoints(), "TELWICK_CERTS_DIR": "", "BACKUP_CLUSTER_ID": getClusterID(source),
		"BACKUP_ROOT": root, "BACKUP_STATE_DIRECTORY": h.directory,
		"AUDIT_HOLDS": jobtest.WriteTemporaryFile(t, "holds.csv", "prefix\n{u42}/\n"), "AUDIT_BASELINE": filepath.Join(h.directory, "baseline"),
		"DRILL_ENDPOINTS": drill.GetEndpoints(), "DRILL_CLUSTER_ID": getClusterID(drill), "DRILL_CERTS_DIR": "", "BACKUP_POLL_SECONDS": "0.2",
	} {
		h.setVariable(t, name, value)
	}
	return h
}

func (h *runbookHost) setVariable(t *testing.T, name, value string) {
	require.Contains(t, h.settings, "\n"+name+"=")
	h.settings += fmt.Sprintf("%s='%s'\n", name, value)
}

func (h *runbookHost) start(t *testing.T, script string) *jobtest.RunningCommand {
	command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", `set -a; source "$BACKUP_SETTINGS"; `+script)
	command.Dir, command.SysProcAttr = h.directory, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.Env = append(os.Environ(), "PATH="+h.directory+":"+os.Getenv("PATH"), "BACKUP_SETTINGS="+jobtest.WriteTemporaryFile(t, "backup.env", h.settings))
	return jobtest.StartCommand(t, command)
}

func (h *runbookHost) readMetrics(t *testing.T) string {
	return jobtest.ReadMatchingFiles(t, filepath.Join(h.directory, "metrics", "*.prom"))
}

// TestBackupRunbook runs the sh blocks of the runbook in order, and then makes its tasks fail.
func TestBackupRunbook(t *testing.T) {
	t.Parallel()
	source, drill := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 2)
	blocks := shellBlock.FindAllStringSubmatch(jobtest.ReadMatchingFiles(t, "../../docs/backup-runbook.md"), -1)
	require.NotEmpty(t, blocks)
	for name, root := range map[string]string{"directory": t.TempDir(), "bucket": blobtest.StartServer(t).NewURL()} {
		t.Run(name, func(t *testing.T) {
			records := jobtest.RecordMap{"{u42}/photo/1": name, "{u7}/photo/1": name, "invoice/8": name}
			source.PutRecords(t, records)
			drill.PutRecords(t, jobtest.MakeSmallRecords(2000, "of an earlier drill"))
			drill.PutRecords(t, jobtest.RecordMap{"{released}/1": "of an earlier drill"})
			drill.Run(t, 0, "hold", "add", "--case", "-released since", "--prefix", "{released}")
			host := newRunbookHost(t, root, source, drill)
			host.start(t, blocks[0][1]+blocks[1][1]).WaitForExit(t, 0)
			source.Run(t, 0, "hold", "remove", "--case", "2031-17")
			jobtest.AssertSameRecords(t, records, drill.ReadRecords(t))
			first := listBackups(t, root)[0]
			assert.Contains(t, host.readMetrics(t), fmt.Sprintf("telwick_backup_state_timestamp_seconds{kind=\"full\"} %d\n", first.EndTime.Unix()))
			assert.Equal(t, 5, strings.Count(host.readMetrics(t), "\"} 0\n"), "each task has recorded its success")

			follower := host.start(t, "exec telwick-backup follow")
			host.settings += "before_mistake=" + archive.FormatTime(jobtest.WaitForState(t, getChangesLocation(first.Path))) + "\n"
			follower.Interrupt(t)
			source.PutRecords(t, jobtest.RecordMap{"{u42}/photo/1": "mistake"})
			for _, block := range blocks[2:] {
				host.start(t, block[1]).WaitForExit(t, 0)
			}
			jobtest.AssertSameRecords(t, records, source.ReadRecords(t))
			jobtest.AssertSameRecords(t, records.SelectPrefix("{u42}"), jobtest.ReadState(t, filepath.Join(host.directory, "erased")))

			source.DeleteKeys(t, "{u42}/photo/1")
			host.start(t, "telwick-backup audit").WaitForExit(t, 1)
			assert.Contains(t, host.readMetrics(t), "telwick_backup_task_exit_code{task=\"audit\"} 1\n")

			// The task resumes an interrupted export.
			source.PutRecords(t, jobtest.MakeSmallRecords(500, "value"))
			second := joinLocation(t, root, "interrupted")
			source.StartUntil(t, func() bool { return jobtest.HasExportedRecords(t, second) }, "export", "--output", second, "--max-rate", "20").Kill(t)
			host.start(t, "telwick-backup export").WaitForExit(t, 0)
			assert.True(t, jobtest.OpenExport(t, second).IsFinished())
			source.DeleteKeys(t, slices.Collect(maps.Keys(jobtest.MakeSmallRecords(500, "")))...)

			// The drill never writes to the cluster that is backed up.
			host.setVariable(t, "DRILL_ENDPOINTS", source.GetEndpoints())
			host.start(t, "telwick-backup drill").WaitForExit(t, 2)
			host.settings += "DRILL_CLUSTER_ID=$BACKUP_CLUSTER_ID\n"
			host.start(t, "telwick-backup drill").WaitForExit(t, 2)
			assert.Len(t, source.ReadRecords(t), 2)
		})
	}
}

func getChangesLocation(base string) string {
	path, _, _ := strings.Cut(base, "?")
	return path + "-changes" + base[len(path):]
}

// The host that writes the backups has no identity.
func TestRunbookRotatesAndPrunesEncryptedBackups(t *testing.T) {
	t.Parallel()
	source, drill, root, keys := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 2), t.TempDir(), testcluster.GenerateKeyPair(t)
	host, records := newRunbookHost(t, root, source, drill), jobtest.RecordMap{"key": "value"}
	host.setVariable(t, "BACKUP_RECIPIENT", keys.Recipient)
	host.setVariable(t, "BACKUP_KEEP", "1ms")
	waitForChanges := func(backupCount int) (newest listedBackup) {
		startTime := time.Now()
		jobtest.WaitUntil(t, "the newest continuous backup has a new state", func() bool {
			time.Sleep(200 * time.Millisecond)
			backups := listBackups(t, root)
			newest = backups[len(backups)-1]
			return len(backups) == backupCount && newest.SyncTime.After(startTime)
		})
		return newest
	}
	source.PutRecords(t, records)
	host.start(t, "telwick-backup export").WaitForExit(t, 0)
	follower := host.start(t, "exec telwick-backup follow")
	waitForChanges(2)
	host.start(t, "sleep 1; telwick-backup export").WaitForExit(t, 0)
	records["late"] = "only in the continuous backup"
	source.PutRecords(t, records)
	newest := waitForChanges(4)
	jobtest.WaitUntil(t, "the first continuous backup has stopped", func() bool {
		return strings.Count(source.Run(t, 0, "job", "list").Stdout, "continuous-backup") == 1
	})
	jobtest.WaitUntil(t, "the first export and its continuous backup are pruned", func() bool {
		host.start(t, "telwick-backup prune; telwick-backup metrics").WaitForExit(t, 0)
		return len(listBackups(t, root)) == 2
	})
	follower.Interrupt(t)
	backups := listBackups(t, root)
	assert.Equal(t, []string{newest.Base, newest.Path}, []string{backups[0].Path, backups[1].Path})
	assert.Contains(t, host.readMetrics(t), `telwick_backup_state_timestamp_seconds{kind="continuous"} `)

	// The task ends as soon as its follower fails, here for the lack of a recipient.
	assert.Contains(t, host.start(t, `echo 'BACKUP_RECIPIENT= BACKUP_POLL_SECONDS=3600' >>"$BACKUP_SETTINGS"; exec telwick-backup follow`).WaitForExit(t, 3).Stderr, "--encrypt-to")

	host.start(t, "telwick-backup drill").WaitForExit(t, 2)
	host.setVariable(t, "BACKUP_IDENTITY", keys.Path)
	host.start(t, "telwick-backup drill").WaitForExit(t, 0)
	jobtest.AssertSameRecords(t, records, drill.ReadRecords(t))
}

func TestExportTaskStartsAgainIfItCannotResume(t *testing.T) {
	t.Parallel()
	source, refusedRoot, rolledBackRoot := jobtest.StartCluster(t, 3, 1), t.TempDir(), t.TempDir()
	records := source.PutPrefixedRecords(t, "kept/", 10)
	source.Run(t, 0, "export", "--output", filepath.Join(refusedRoot, "segmented"), "--segment", "0/2", "--no-wait")
	source.SnapshotDisks(t)
	source.PutPrefixedRecords(t, "lost/", 2000)
	interrupted := filepath.Join(rolledBackRoot, "interrupted")
	source.StartUntil(t, func() bool { return jobtest.HasExportedRecords(t, interrupted) }, "export", "--output", interrupted, "--max-rate", "20").Kill(t)
	source.RestoreDisks(t)

	for root, expectedMessage := range map[string]string{refusedRoot: "cannot resume", rolledBackRoot: "cannot be completed"} {
		assert.Contains(t, newRunbookHost(t, root, source, source).start(t, "telwick-backup export").WaitForExit(t, 0).Stderr, expectedMessage)
		backups := listBackups(t, root)
		require.Len(t, backups, 2)
		jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, backups[1].Path))
	}
}
