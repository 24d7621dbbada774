package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/test/recoverytest"
)

// A node keeps each result for 30 s, in a table of 1,024. The commands stand for one on more partitions than that.
func TestClusterCheckIsCompleteAfterManyRecentChecks(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		ctx := c.NewTimeoutContext(25 * time.Second)
		var commands errgroup.Group
		commands.SetLimit(20)
		for range 600 {
			commands.Go(func() error {
				report, err := c.Admin.CheckCluster(ctx, nil)
				if err == nil {
					assert.Equal(c, 2, report.PartitionCount)
					assert.Empty(c, report.Incomplete)
					assert.Empty(c, report.Differences)
				}
				return err
			})
		}
		assert.NoError(c, commands.Wait())
	})
}
