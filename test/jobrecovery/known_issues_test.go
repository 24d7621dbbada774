package jobrecovery

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
)

func TestAuditDoesNotPassAMissingKeyOfPlainWordsAboveTheHeader(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		var findings strings.Builder
		options := auditjob.AuditOptions{Process: newJobProcess(0, 1)}
		_, err := auditjob.Audit(c.Context(), c.Store, strings.NewReader("key\nkey0\n"), io.Discard, options)
		require.NoError(c, err)
		var violation error
		if _, err = auditjob.Audit(c.Context(), c.Store, strings.NewReader("autumn trip\nkey\nkey0\n"), &findings, options); err == nil && findings.Len() == 0 {
			violation = errors.New(`the audit has neither refused nor reported the missing key "autumn trip"`)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestCopyThatIsKilledBeforeItsLastConfirmationLeavesTheDestinationLocked(t *testing.T) {
	runWithEmptyDestination(t, func(c *copyFixture) {
		source, hasReleased := c.newSourceThatIsSilentAfterTheRelease()
		destination, options := c.NewJobClient(), c.newCopyOptions("", true)
		result := startInBackground(func() error { return copyBetween(c.Context(), source, destination, options) })
		c.WaitUntil("the lock is released", hasReleased)
		require.NoError(c, errors.Join(destination.Close(), source.Close()))
		require.ErrorIs(c, <-result, kvclient.ErrClosed)
		var violation error
		if outcome := c.checkLockedOrComplete(c.source.readValues()); outcome != "locked" {
			require.Equal(c, "complete", outcome)
			violation = errors.New("the destination is unlocked, although the source has not confirmed the cut-over")
		}
		knownissue.ExpectFailure(t, violation)
	})
}

func TestSegmentThatStartsAfterARestoreNoticesTheErasedFinishOfAnother(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		s := c.prepareSegmentedImport()
		restoreDisks := c.SnapshotDisks()
		require.NoError(c, s.runSegment(0))
		restoreDisks()
		var violation error
		if s.runSegment(1) == nil {
			require.NotEqual(c, s.expected, c.readValues())
			violation = errors.New("both segments have succeeded, and the writes of segment 0 are lost")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
