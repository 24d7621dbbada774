package jobs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

// findCodeBlock returns the first shell block of page that contains marker.
func findCodeBlock(t *testing.T, page, marker string) string {
	for _, match := range regexp.MustCompile("(?s)```(?:ba)?sh\n(.*?)```").FindAllStringSubmatch(jobtest.ReadMatchingFiles(t, "../../docs/"+page), -1) {
		if strings.Contains(match[1], marker) {
			return match[1]
		}
	}
	require.FailNow(t, "no code block", "%s has none with %q", page, marker)
	return ""
}

// runExportTask runs the shell commands beforeVerify in place of the start of each `telwick verify`, whose export is $2.
func (h *runbookHost) runExportTask(t *testing.T, expectedCode int, beforeVerify string) {
	// The name of an export is its start time in seconds.
	h.start(t, `telwick() { if [[ $1 == verify ]]; then `+beforeVerify+`; fi; command telwick "$@"; }; export -f telwick; sleep 1; telwick-backup export`).WaitForExit(t, expectedCode)
}

func TestOtherTasksIgnoreAnExportThatFailedItsVerification(t *testing.T) {
	t.Parallel()
	source, drill, root := jobtest.StartCluster(t, 3, 1), jobtest.StartCluster(t, 3, 1), t.TempDir()
	host, records := newRunbookHost(t, root, source, drill), source.PutPrefixedRecords(t, "key/", 2000)
	host.setVariable(t, "BACKUP_KEEP", "1ms")
	host.runExportTask(t, 0, ":")
	intact := listBackups(t, root)[0]
	host.runExportTask(t, 1, `printf XXXX | dd of="$(ls -S "$2"/data-* | head -1)" bs=1 seek=100 conv=notrunc status=none`)

	host.start(t, "telwick-backup prune").WaitForExit(t, 3)
	host.start(t, "telwick-backup metrics; telwick-backup drill").WaitForExit(t, 0)
	jobtest.AssertSameRecords(t, records, drill.ReadRecords(t))
	require.Contains(t, host.readMetrics(t), "telwick_backup_broken_exports 1\n")
	require.Contains(t, host.readMetrics(t), fmt.Sprintf("{kind=\"full\"} %d\n", intact.EndTime.Unix()))
	follower := host.start(t, "exec telwick-backup follow")
	jobtest.WaitForState(t, intact.Path+"-changes")
	follower.Interrupt(t)
	require.Len(t, listBackups(t, root), 3)

	host.runExportTask(t, 0, ":")
	require.Len(t, listBackups(t, root), 4, "the retry takes a new export")
}

func TestExportTaskRepeatsAnInterruptedVerification(t *testing.T) {
	t.Parallel()
	source, root := jobtest.StartCluster(t, 3, 1), t.TempDir()
	host := newRunbookHost(t, root, source, source)
	source.PutPrefixedRecords(t, "key/", 10)
	host.runExportTask(t, 3, "return 3")
	host.start(t, "telwick-backup metrics").WaitForExit(t, 0)
	require.NotContains(t, host.readMetrics(t), "telwick_backup_state_timestamp_seconds")
	host.runExportTask(t, 0, `echo "$2" >verified`)
	backups := listBackups(t, root)
	require.Len(t, backups, 1)
	require.Equal(t, backups[0].Path+"\n", jobtest.ReadMatchingFiles(t, filepath.Join(host.directory, "verified")))

	// This zone has daylight saving time on every day of the year.
	host.start(t, "TZ=STD0DST,0/0,J365/25 telwick-backup metrics").WaitForExit(t, 0)
	require.Contains(t, host.readMetrics(t), fmt.Sprintf("{kind=\"full\"} %d\n", backups[0].EndTime.Unix()))
}

func TestAuditTaskFailsAfterEveryHoldIsRemoved(t *testing.T) {
	t.Parallel()
	source := jobtest.StartCluster(t, 3, 1)
	host := newRunbookHost(t, t.TempDir(), source, source)
	source.PutRecords(t, jobtest.RecordMap{"{u42}/photo/1": "value"})
	host.start(t, `telwick export --output "$AUDIT_BASELINE"; telwick hold add --case 17 --file "$AUDIT_HOLDS"; telwick-backup audit`).WaitForExit(t, 0)
	source.Run(t, 0, "hold", "remove", "--case", "17")
	host.start(t, "telwick-backup audit").WaitForExit(t, 1)
	host.setVariable(t, "AUDIT_FLAGS", "--require-enforced=false")
	host.start(t, "telwick-backup audit").WaitForExit(t, 0)
}

func TestErasureStepsLeaveNoErasedRecordBesideAnInterruptedExport(t *testing.T) {
	t.Parallel()
	source, root := jobtest.StartCluster(t, 3, 1), t.TempDir()
	host, kept := newRunbookHost(t, root, source, source), source.PutPrefixedRecords(t, "key/", 500)
	source.PutRecords(t, jobtest.RecordMap{"{u7}/photo/1": "personal"})
	host.runExportTask(t, 0, ":")
	interrupted := filepath.Join(root, "interrupted")
	source.StartUntil(t, func() bool { return jobtest.HasExportedRecords(t, interrupted) }, "export", "--output", interrupted, "--max-rate", "20").Kill(t)

	source.DeleteKeys(t, "{u7}/photo/1")
	time.Sleep(time.Second) // The name of an export is its start time in seconds.
	host.start(t, findCodeBlock(t, "backup-runbook.md", "erase.csv")+`mv erased "$BACKUP_ROOT"`).WaitForExit(t, 0)
	host.start(t, findCodeBlock(t, "backup-runbook.md", "export --new")).WaitForExit(t, 0)
	check := findCodeBlock(t, "backup-runbook.md", "--rawfile originals")
	remainingPaths := strings.Fields(host.start(t, check).WaitForExit(t, 1).Stderr)
	require.Len(t, remainingPaths, 2)
	for _, path := range remainingPaths {
		require.NoError(t, os.RemoveAll(path))
	}
	host.start(t, check).WaitForExit(t, 0)
	backups := listBackups(t, root)
	require.Len(t, backups, 2)
	for _, backup := range backups {
		jobtest.AssertSameRecords(t, kept, jobtest.ReadState(t, backup.Path))
	}
}

func TestSecondInstallationKeepsTheSettings(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the installation needs Linux")
	}
	for page, settingsName := range map[string]string{"backup-runbook.md": "backup.env", "install.md": "telwick.env"} {
		prefix := t.TempDir()
		deployment, err := filepath.Abs("../../deploy")
		require.NoError(t, err)
		commands := regexp.MustCompile(` -[og] telwick[-\w]*`).ReplaceAllString(findCodeBlock(t, page, "useradd"), "")
		commands = regexp.MustCompile(` /(etc|usr|var)/`).ReplaceAllString(commands, " "+prefix+"/$1/")
		settingsPath := filepath.Join(prefix, "etc/telwick", settingsName)
		command := exec.CommandContext(t.Context(), "bash", "-e", "-c", `useradd() { :; }; systemctl() { :; }; EDITOR=true
			mkdir -p usr/local/bin etc/systemd/system node-certs; touch telwick node-certs/ca.crt; ln -s "$0" deploy
			`+commands+`echo EDITED=1 >>"$1"`+"\n"+commands, deployment, settingsPath)
		command.Dir = prefix
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, jobtest.ReadMatchingFiles(t, settingsPath), "EDITED=1", page)
	}
}

func TestExportTaskReplacesAnExportThatItCannotVerifyAndRetriesItLater(t *testing.T) {
	t.Parallel()
	source, root := jobtest.StartCluster(t, 3, 1), t.TempDir()
	host := newRunbookHost(t, root, source, source)
	source.PutPrefixedRecords(t, "key/", 10)
	host.runExportTask(t, 2, "return 2")
	first := listBackups(t, root)[0].Path
	host.runExportTask(t, 0, `[[ $2 != '`+first+`' ]] || return 1`)
	require.Len(t, listBackups(t, root), 2)
	host.start(t, "telwick-backup metrics").WaitForExit(t, 0)
	require.Contains(t, host.readMetrics(t), "telwick_backup_broken_exports 1\n")

	host.start(t, "touch unverified/never-started").WaitForExit(t, 0)
	host.runExportTask(t, 0, ":")
	markers, err := os.ReadDir(filepath.Join(host.directory, "unverified"))
	require.NoError(t, err)
	require.Empty(t, markers)
}
