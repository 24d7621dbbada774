package jobrecovery

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// tagReader is a job that reads only the keys that start with tag.
type tagReader func(ctx context.Context, store *kvclient.Client, tag string) error

// runReaderAcrossRestart starts read while the partition of its tag is unavailable, and restarts every node while
// it waits. With isRestore, that loses one record of the tag.
func runReaderAcrossRestart(t *testing.T, isRestore bool, read tagReader) (err error) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 5, 20)
		require.NoError(t, c.Admin.SetSetting(t.Context(), "balancer", "off"))
		tag := recoverytest.FindTagIn(position.Segment(0, 20))
		_, putErr := c.Store.Put(t.Context(), []byte(tag+"kept"), nil)
		require.NoError(t, putErr)
		restoreDisks := c.SnapshotDisks()
		_, putErr = c.Store.Put(t.Context(), []byte(tag+"lost"), nil)
		require.NoError(t, putErr)
		c.StopNodes(slices.Sorted(slices.Values(c.FetchStatus().Partitions[0].Replicas))[1:]...)
		time.Sleep(5 * time.Second)
		result := make(chan error, 1)
		go func() { result <- read(t.Context(), c.Store, tag) }()
		time.Sleep(10 * time.Second)
		if isRestore {
			restoreDisks()
		} else {
			c.RestartEveryNode(func(*virtualcluster.Node) {})
		}
		err = <-result
	})
	return err
}

func requireRestoreIsReported(t *testing.T, read tagReader) {
	require.NoError(t, runReaderAcrossRestart(t, false, read))
	require.ErrorAs(t, runReaderAcrossRestart(t, true, read), new(*continuity.RollbackError))
}

func newJobProcess(index, count int) job.Process {
	return job.Process{Segment: segment.Segment{Index: index, Count: count}, Progress: io.Discard}
}

func TestAuditReportsARestoreOfThePartitionThatItWaitsFor(t *testing.T) {
	requireRestoreIsReported(t, func(ctx context.Context, store *kvclient.Client, tag string) error {
		_, err := auditjob.Audit(ctx, store, strings.NewReader("key\n"+tag+"kept\n"), io.Discard, auditjob.AuditOptions{Process: newJobProcess(0, 1)})
		return err
	})
}

func exportTag(ctx context.Context, store *kvclient.Client, directory, tag string, process job.Process) error {
	output, err := blob.Open(ctx, directory, time.Minute)
	if err == nil {
		options := exportjob.ExportOptions{Format: archive.FormatNative, Prefix: []byte(tag), NoWait: true, SilenceTimeout: time.Minute, Process: process}
		_, err = exportjob.Export(ctx, store, output, options)
	}
	return err
}

func TestExportReportsARestoreOfThePartitionThatItWaitsFor(t *testing.T) {
	requireRestoreIsReported(t, func(ctx context.Context, store *kvclient.Client, tag string) error {
		directory := t.TempDir()
		if exportTag(ctx, store, directory, tag, newJobProcess(0, 1)) == nil {
			return nil
		}
		return exportTag(ctx, store, directory, tag, newJobProcess(0, 1)) // The checkpoint keeps the failure.
	})
}

func TestSegmentedExportReportsARestoreOfThePartitionThatItWaitsFor(t *testing.T) {
	const segmentCount = 20
	requireRestoreIsReported(t, func(ctx context.Context, store *kvclient.Client, tag string) error {
		directory := t.TempDir()
		exportSegment := func(index int) error {
			return exportTag(ctx, store, directory, tag, newJobProcess(index, segmentCount))
		}
		// The tag is in segment 0. Every other pass ends before the restart.
		firstErr := exportSegment(1)
		var passes errgroup.Group
		for index := 2; index < segmentCount; index++ {
			passes.Go(func() error { return exportSegment(index) })
		}
		return errors.Join(firstErr, passes.Wait(), exportSegment(0))
	})
}
