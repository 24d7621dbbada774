package api

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/jobregistry"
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
	var logs strings.Builder
	for _, node := range c.Nodes() {
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		logs.Write(log)
	}
	assert.Regexp(t, "method=ControlJob caller=admin .*request.job_id="+jobID, logs.String())
}
