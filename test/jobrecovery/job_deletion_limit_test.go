package jobrecovery

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// A resumed copy counts no keys, so it has no default limit for a record that its own takeover creates.
func TestResumedCopyKeepsTheDefaultDeletionLimitIfARestoreLosesItsRecord(t *testing.T) {
	runCopyFixture(t, func(c *copyFixture) {
		expected := c.source.readValues()
		runCopy := func(ctx context.Context, destination *kvclient.Client, options copyjob.CopyOptions) error {
			defer destination.Close()
			_, err := copyjob.Copy(ctx, c.source.Store, destination, options)
			return err
		}
		for writeCount := 0; ; writeCount++ {
			c.replaceValues(append(c.keys, "extra"), "before")
			restoreDisks := c.SnapshotDisks()
			options := copyjob.CopyOptions{
				CheckpointPath: filepath.Join(c.TempDir(), "checkpoint"), Delete: true, Overwrite: true, Workers: 1, MaxCheckpointAge: time.Hour,
			}
			slow := options
			slow.Limiter = ratelimit.New(1)
			require.Error(c, runCopy(c.NewTimeoutContext(3*time.Second), c.NewJobClient(), slow))

			destination, network := c.newStallingClient()
			network.stallAfter(writeCount)
			result := startInBackground(func() error { return runCopy(c.Context(), destination, options) })
			if !network.waitForStall(c.T, result) {
				break
			}
			restoreDisks()
			network.resume()
			if err := <-result; err != nil {
				require.False(c, writejob.IsRefusal(err), "after %d writes: %v", writeCount, err)
				require.NoError(c, runCopy(c.Context(), c.NewJobClient(), options), "after %d writes", writeCount)
			}
			require.Equal(c, expected, c.readValues(), "after %d writes", writeCount)
		}
	})
}

// The first process stalls at each of its requests in turn, and so also between the count of its deletions and their request.
func TestTakeoverWithoutACheckpointCountsEachDeletionOnce(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.splitEveryPartition()
		export, _ := c.exportRecords()
		expected, extraKeys := c.readValues(), strings.Split("a b c d e f g h", " ")
		for writeCount := 0; ; writeCount++ {
			c.replaceValues(extraKeys, "extra")
			newOptions := func(maxDeletes int) importjob.ImportOptions {
				options := c.newImportOptions(importjob.ImportDelete)
				options.JobID, options.Workers, options.MaxDeletes = fmt.Sprint("job", writeCount), 1, new(int64(maxDeletes))
				return options
			}
			store, network := c.newStallingClient()
			network.stallAfter(writeCount)
			ctx, cancel := context.WithCancel(c.Context())
			result := startInBackground(func() error {
				defer store.Close()
				_, err := importjob.ImportExport(ctx, store, export, newOptions(len(extraKeys)))
				return err
			})
			if !network.waitForStall(c.T, result) {
				cancel()
				break
			}
			time.Sleep(time.Second)
			_, err := c.runImport(export, newOptions(len(extraKeys)-1))
			require.True(c, writejob.IsRefusal(err), "after %d writes: %v", writeCount, err)
			if _, err := c.runImport(export, newOptions(len(extraKeys))); err != nil {
				require.ErrorContains(c, err, "has finished", "after %d writes", writeCount)
			}
			require.Equal(c, expected, c.readValues(), "after %d writes", writeCount)
			cancel()
			network.resume()
			require.False(c, writejob.IsRefusal(<-result))
		}
	})
}

func TestSegmentsOfOneJobRefuseDifferentStreams(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		importStream := func(index int, value string) error {
			var lines strings.Builder
			for keyIndex := range 50 {
				fmt.Fprintf(&lines, "{\"key\":\"stream%d\",\"value\":%q}\n", keyIndex, value)
			}
			options := c.newImportOptions(importjob.ImportDefault)
			options.JobID, options.Process = "job", newJobProcess(index, 2)
			_, err := importjob.ImportText(c.Context(), c.Store, strings.NewReader(lines.String()), options)
			return err
		}
		require.NoError(c, importStream(0, "first"))
		expected := c.readValues()
		require.ErrorContains(c, importStream(1, "second"), "has other parameters")
		require.Equal(c, expected, c.readValues())
		require.NoError(c, importStream(1, "first"))
		require.Len(c, c.readValues(), virtualcluster.RecordCount+50)
	})
}
