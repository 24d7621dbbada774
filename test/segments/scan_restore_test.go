package segments

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestParallelScanCommandFailsAfterARestoreWhileItWaitsForAPartition(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 5, 20)
	cluster.Run(t, 0, "cluster", "set", "balancer", "off")
	cluster.SnapshotDisks(t)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(2000, strings.Repeat("v", 2000)))
	for _, node := range cluster.Nodes()[3:] {
		require.NoError(t, node.Kill())
	}
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	var stderr strings.Builder
	scan := cluster.NewCommand(t.Context(), "scan", "--workers", "4", "--timeout", "5m")
	scan.Stdout, scan.Stderr = output, &stderr
	require.NoError(t, scan.Start())
	jobtest.WaitUntil(t, "the scan has printed a record", func() bool {
		info, err := output.Stat()
		return err == nil && info.Size() > 0
	})
	time.Sleep(2 * time.Second) // The scan finishes the available partitions. If it does not, their pages show the restore.
	require.NoError(t, scan.Process.Signal(syscall.SIGSTOP))
	cluster.RestoreDisks(t)
	for _, node := range cluster.Nodes() {
		testcluster.WaitUntilReady(t, node)
	}
	require.NoError(t, scan.Process.Signal(syscall.SIGCONT))
	require.Error(t, scan.Wait())
	require.Contains(t, stderr.String(), "restore of every disk")
}
