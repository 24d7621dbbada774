package node

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/test/knownissue"
)

func TestRecoveryGivesAnUncommittedPutOfFeatureLevel1AnUnusedVersion(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *testCluster) {
		c.featureLevel.Store(uint32(feature.Level1))
		survivorID, otherIDs, lostVersion := c.replaceUncommittedPut()
		c.featureLevel.Store(uint32(feature.Level2))
		c.recoverWithout(otherIDs)
		record := c.getContestedRecord(survivorID)
		require.Equal(t, "uncommitted", string(record.Value))
		var violation error
		if record.Version == lostVersion {
			violation = errors.New("the uncommitted put has the version of the lost, acknowledged put")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
