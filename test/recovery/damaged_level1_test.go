package recovery

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// Feature level 1 has no patches, so each replica is rebuilt from the resumed snapshots of its damaged peers.
func TestReplicasWithDifferentDamagedValuesRepairEachOtherAtFeatureLevel1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClusterAtLevel1(t)
		c.damageDifferentBlocks(damageOptions{})
		c.detectDamageByCheck()
		for range 7 {
			time.Sleep(90 * time.Second) // Frequent checks could take each new leader out of service before it has sent a snapshot.
			if report, err := c.Admin.CheckCluster(c.newTimeoutContext(10*time.Second), nil); err == nil && len(report.Incomplete) == 0 {
				require.Empty(t, report.Differences)
				return
			}
		}
		require.Fail(t, "a replica is still damaged, although each block is intact on one")
	})
}
