package jobrecovery

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
)

// deliverWriteOfStoppedImport withholds the write of an import, lets stop end that import, and delivers the write after a newer put.
// With withholdsAll, no later request of the import arrives in time either. stop gets the signal, the kill and the wait for the exit.
// It returns an error if the write applies.
func deliverWriteOfStoppedImport(t *testing.T, withholdsAll bool, stop func(interrupt, kill, waitForExit func())) (violation error) {
	runImport := prepareTextImport(t)
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		var hasWithheld atomic.Bool
		network := &delayingNetwork{DialNetwork: c.Network.StartHost("stopped"), held: make(chan struct{}), shouldHold: func(data []byte) bool {
			if bytes.Contains(data, []byte("outdated")) {
				hasWithheld.Store(true)
				return true
			}
			return withholdsAll && hasWithheld.Load()
		}}
		store := c.NewJobClientOn(network)
		ctx, cancel := context.WithCancel(c.Context())
		defer cancel()
		result := startInBackground(func() error { return runImport(ctx, store) })
		<-network.held
		stop(cancel, func() { require.NoError(c, store.Close()) }, func() { require.Error(c, <-result) })
		c.replaceValues([]string{"key"}, "newest")
		network.deliverRequests(c.T)
		violation = findLateImportWrite(c.T, c.Store)
	})
	return violation
}

func TestNoWriteOfAnInterruptedImportAppliesAfterItsExit(t *testing.T) {
	for _, isCutOff := range []bool{false, true} {
		t.Run(fmt.Sprint("cut off: ", isCutOff), func(t *testing.T) {
			require.NoError(t, deliverWriteOfStoppedImport(t, isCutOff, func(interrupt, kill, waitForExit func()) {
				startTime := time.Now()
				interrupt()
				waitForExit()
				require.Equal(t, isCutOff, time.Since(startTime) > pb.GrantLifetime/2, "only an import that cannot revoke its grant waits for the expiry")
				require.Less(t, time.Since(startTime), pb.GrantLifetime+time.Second)
				kill()
			}))
		})
	}
}

func TestNoWriteOfAKilledImportAppliesAfterItsGrantHasExpired(t *testing.T) {
	require.NoError(t, deliverWriteOfStoppedImport(t, true, func(_, kill, waitForExit func()) {
		kill()
		waitForExit()
		time.Sleep(pb.GrantLifetime)
	}))
}

func TestNoWriteOfAKilledImportAppliesBeforeItsGrantHasExpired(t *testing.T) {
	knownissue.ExpectFailure(t, deliverWriteOfStoppedImport(t, true, func(_, kill, waitForExit func()) {
		kill()
		waitForExit()
	}))
}

// A partition records no refusal, so nothing but the revocation refuses the first attempt once the hold is removed.
func TestLateWriteOfAnImportHasNoEffectAfterAHoldHasRefusedItsRetry(t *testing.T) {
	runImport := prepareTextImport(t)
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		c.replaceValues([]string{"key"}, "held")
		c.addKeyHold("key")
		var hasWithheld atomic.Bool
		network := &delayingNetwork{DialNetwork: c.Network.StartHost("import"), held: make(chan struct{}), shouldHold: func(data []byte) bool {
			return bytes.Contains(data, []byte("outdated")) && !hasWithheld.Swap(true)
		}}
		store, startTime := c.NewJobClientOn(network), time.Now()
		require.NoError(c, runImport(c.Context(), store), "the held key is in the result")
		require.NoError(c, store.Close())
		c.removeHolds()
		c.replaceValues([]string{"key"}, "newest")
		network.deliverRequests(c.T)
		require.Less(c, time.Since(startTime), pb.GrantLifetime, "the grant must not have expired")
		require.NoError(c, findLateImportWrite(c.T, c.Store))
	})
}

func TestImportThatCannotWriteItsCheckpointLeavesARunningOneAlone(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		export, keys := c.exportRecords()
		running, refused := c.newImportOptions(importjob.ImportOverwrite), c.newImportOptions(importjob.ImportOverwrite)
		running.Limiter = ratelimit.New(float64(len(keys)) / 10)
		result := startInBackground(func() error {
			_, err := c.runImport(export, running)
			return err
		})
		time.Sleep(2 * time.Second)
		require.NoError(c, os.Symlink("absent", refused.CheckpointPath))
		refused.CheckpointPath = filepath.Join(refused.CheckpointPath, "checkpoint")
		_, err := c.runImport(export, refused)
		require.ErrorContains(c, err, "cannot write the checkpoint")
		require.Empty(c, result, "the first import must still be running")
		require.NoError(c, <-result)
	})
}
