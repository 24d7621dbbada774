package jobrecovery

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/auditjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/test/recoverytest"
)

// Only the unavailable partition can show that the cluster uses holds, which makes the listed one a finding.
func TestAuditDoesNotTakeAnUnavailablePartitionForOneWithoutHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := recoverytest.StartOfSize[recoveryCluster](t, 9, 3)
		c.ApplySetting("balancer", "off")
		findKey := func(isSelected func(voterIDs []uint64) bool) string {
			for index := range 100 {
				partition, err := c.Admin.LocatePartition(t.Context(), fmt.Append(nil, "key", index))
				require.NoError(t, err)
				if isSelected(partition.Replicas) {
					return fmt.Sprint("key", index)
				}
			}
			require.FailNow(t, "no partition has such voters")
			return ""
		}
		var stoppedIDs []uint64
		heldKey := findKey(func(voterIDs []uint64) bool {
			stoppedIDs = voterIDs[:2]
			return true
		})
		listedKey := findKey(func(voterIDs []uint64) bool {
			return !slices.Contains(voterIDs, stoppedIDs[0]) || !slices.Contains(voterIDs, stoppedIDs[1])
		})
		_, err := c.Store.Put(t.Context(), []byte(listedKey), nil)
		require.NoError(t, err)
		require.NoError(t, c.Store.AddHolds(t.Context(), []hold.Hold{{Key: []byte(heldKey), Case: "other"}}))
		store := c.NewJobClient()
		defer store.Close()
		runAudit := func() (*auditjob.AuditReport, error) {
			return auditjob.Audit(t.Context(), store, strings.NewReader("key\n"+listedKey+"\n"), io.Discard, auditjob.AuditOptions{Process: newJobProcess(0, 1)})
		}

		c.StopNodes(stoppedIDs...)
		report, err := runAudit()
		require.ErrorIs(t, err, kvclient.ErrUnavailable)
		require.ErrorContains(t, err, "--require-enforced")
		require.False(t, report.IsComplete)

		c.StartNodes(stoppedIDs...)
		c.WaitForHealthyPartitions()
		report, err = runAudit()
		require.NoError(t, err)
		require.EqualValues(t, 1, report.CountFindings())
	})
}
