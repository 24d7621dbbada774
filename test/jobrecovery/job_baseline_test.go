package jobrecovery

import (
	"context"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/diffjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
)

func TestJobReportsARecoveryWhileItWaitsForItsSecondCluster(t *testing.T) {
	copyOptions := copyjob.CopyOptions{Overwrite: true, Process: newJobProcess(0, 1)}
	for name, runJob := range map[string]func(ctx context.Context, directory string, first, second *kvclient.Client) error{
		"copy": func(ctx context.Context, directory string, first, second *kvclient.Client) error {
			options := copyOptions
			options.CheckpointPath = filepath.Join(directory, "checkpoint")
			_, err := copyjob.Copy(ctx, first, second, options)
			return err
		},
		"dry run": func(ctx context.Context, _ string, first, second *kvclient.Client) error {
			_, err := copyjob.PlanCopy(ctx, first, second, copyOptions)
			return err
		},
		"diff": func(ctx context.Context, _ string, first, second *kvclient.Client) error {
			_, err := diffjob.Diff(ctx, job.Source{Cluster: first}, job.Source{Cluster: second}, io.Discard, diffjob.DiffOptions{Process: copyOptions.Process})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
				other := recoverytest.Start[recoveryCluster](c.T)
				other.StopNodes(1, 2, 3)
				c.StopNodes(1, 2)
				first, second := c.NewJobClient(), other.NewJobClient()
				defer first.Close()
				defer second.Close()
				result := make(chan error, 1)
				go func() { result <- runJob(c.Context(), t.TempDir(), first, second) }()
				c.RecoverCluster()
				_, err := first.Get(c.Context(), []byte("key")) // The client has the new route afterwards.
				require.ErrorIs(c, err, kvclient.ErrNotFound)
				other.StartNodes(1, 2, 3)
				require.ErrorAs(c, <-result, new(*continuity.RollbackError))
				_, err = copyjob.PlanCopy(c.Context(), first, second, copyOptions)
				require.NoError(c, err, "a new job of the same clients")
			})
		})
	}
}

func TestAuditReportsARecoveryWhileItChecksATitle(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		c.StopNodes(1, 2)
		store := c.NewJobClient()
		defer store.Close()
		runAudit := func() error {
			// The audit reads the title as a key, and so waits for the partition, before it starts its monitor.
			_, err := auditjob.Audit(c.Context(), store, strings.NewReader("Legal holds\nkey\nheld\n"), io.Discard, auditjob.AuditOptions{Process: newJobProcess(0, 1)})
			return err
		}
		result := make(chan error, 1)
		go func() { result <- runAudit() }()
		c.RecoverCluster()
		require.ErrorAs(c, <-result, new(*continuity.RollbackError))
		require.NoError(c, runAudit(), "a new job of the same client")
	})
}
