package recovery

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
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
			restoreDisks := c.snapshotDisks()
			options := copyjob.CopyOptions{
				CheckpointPath: filepath.Join(c.TempDir(), "checkpoint"), Delete: true, Overwrite: true, Workers: 1, MaxCheckpointAge: time.Hour,
			}
			slow := options
			slow.Limiter = ratelimit.New(1)
			require.Error(c, runCopy(c.newTimeoutContext(3*time.Second), c.newJobClient(), slow))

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
				require.NoError(c, runCopy(c.Context(), c.newJobClient(), options), "after %d writes", writeCount)
			}
			require.Equal(c, expected, c.readValues(), "after %d writes", writeCount)
		}
	})
}
