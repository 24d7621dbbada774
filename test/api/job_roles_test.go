package api

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/jobregistry"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

func TestJobControlNeedsTheAdminRoleAndIsLogged(t *testing.T) {
	t.Parallel()
	c, readerDirectory := getSharedCluster(t, true), t.TempDir()
	c.loadRecords(t, "{controlled-job}", 200, 1)
	c.run(t, "certs", "issue", "--role", "read", "--output", readerDirectory).requireSuccess(t)
	reader, writer := c.withCertificates(t, readerDirectory), c.withRole(t, "write")
	scan := c.NewCommand(t.Context(), "scan", "--prefix", "{controlled-job}", "--max-rate", "1", "--job-name", "controlled", "--certs-dir", readerDirectory)
	require.NoError(t, scan.Start())
	var jobID string
	waitUntil(t, "the job is listed", func() bool {
		for _, job := range decodeJSON[[]jobregistry.Job](t, reader.run(t, "job", "list", "--json").requireSuccess(t)) {
			if job.Name == "controlled" {
				jobID = job.ID
			}
		}
		return jobID != ""
	})
	writer.run(t, "job", "cancel", jobID).requireFailure(t, 3, "needs the admin role")
	writer.run(t, "job", "set-rate", jobID, "0").requireFailure(t, 3, "needs the admin role")
	c.run(t, "job", "cancel", jobID).requireSuccess(t)
	require.EqualError(t, scan.Wait(), "exit status 3")
	assert.Regexp(t, "method=ControlJob caller=admin .*request.job_id="+jobID, c.readLogs(t))
}

func TestSegmentedDryRunNeedsOnlyTheReadRole(t *testing.T) {
	t.Parallel()
	c, export := getSharedCluster(t, true), t.TempDir()
	c.run(t, "put", "{dry-run}key", "value").requireSuccess(t)
	c.run(t, "export", "--prefix", "{dry-run}", "--output", export).requireSuccess(t)
	c.run(t, "delete", "{dry-run}key").requireSuccess(t)
	reader := c.withRole(t, "read")
	reader.run(t, "import", export, "--dry-run", "--segment", "0/2", "--job-id", "dry-run").requireSuccess(t)
	reader.run(t, "import", export, "--dry-run", "--segment", "0/2", "--job-id", "dry-run", "--delete").requireSuccess(t)
}

func TestUnlockNeedsTheAdminRoleAndIsLogged(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, true)
	store, err := kvclient.New(kvclient.Config{Endpoints: c.Endpoints(), TLS: c.withRole(t, "write").tlsConfig})
	require.NoError(t, err)
	defer store.Close()
	// No other test of the shared cluster uses this tag.
	locks, _, err := store.FetchLocks(t.Context(), position.OfPrefix([]byte("{locked}")))
	require.NoError(t, err)
	require.NoError(t, store.ReplaceLocks(t.Context(), locks, func(*pb.WriteLock) *pb.WriteLock {
		return &pb.WriteLock{State: pb.LockState_LOCK_STATE_HELD, Generation: 1, JobName: "nightly"}
	}))
	c.withRole(t, "write").run(t, "cluster", "unlock").requireFailure(t, 3, "needs the admin role")
	assert.Contains(t, c.run(t, "cluster", "unlock").requireSuccess(t), "nightly")
	assert.Contains(t, c.readLogs(t), "method=Unlock caller=admin")
}

func (c *testCluster) readLogs(t *testing.T) string {
	var logs strings.Builder
	for _, node := range c.Nodes() {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		logs.Write(log)
	}
	return logs.String()
}
