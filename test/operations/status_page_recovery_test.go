package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/control/loss"
	"github.com/telwick/telwick/internal/health"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestStatusPageShowsARecoveryThatMayHaveLostWrites(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 5, PartitionCount: 1})
	(&jobtest.TestCluster{Cluster: cluster.Cluster}).LoseWrites(t, func() { putSampleKeys(t, cluster) })
	index := slices.IndexFunc(cluster.Nodes(), func(node *localcluster.Node) bool {
		_, err := testcluster.ReadMetrics(node)
		return err == nil
	})
	b := openPage(t, cluster.Nodes()[index].GetURL("/"))
	b.waitForText("#health", "^Writes may be lost$")
	require.Regexp(t, "^recovery at .*, 100% of the positions: acknowledged writes may be lost", b.getText("#problems"))
	require.Contains(t, b.getText("#recoveries"), "quorum lost 100% of the positions")
	b.saveScreenshot("recovery")
}

func TestStatusPageDistinguishesRecoveriesAndLostWrites(t *testing.T) {
	page := openGeneratedPage(t, generateStatus(3, 4))
	addRecovery := func(index uint64, quorum string, age time.Duration) {
		page.changeStatus(func(s *admin.Status) {
			interval := position.Segment(index, 4)
			s.Partitions[index].ID += 100
			s.Recoveries = append(s.Recoveries, loss.Recovery{Start: interval.Start, End: interval.End, Time: time.Now().Add(-age), Kind: loss.KindPartition, Quorum: quorum})
		})
	}
	addRecovery(0, "lost", 25*time.Hour)
	addRecovery(1, "present", time.Hour)
	require.Equal(t, "Healthy", page.getText("#health"))
	require.Regexp(t, "quorum present 25.0% of the positions: no write is lost.*\n.*quorum lost 25.0%", page.getText("#recoveries li"))
	require.Regexp(t, "^[^\n]* recovery partition 103: rebuilt by a recovery\n[^\n]* recovery partition 102: [^\n]*$", page.getText("#events li"))

	addRecovery(2, "lost", 0)
	require.Equal(t, "Writes may be lost", page.getText("#health"))
	page.changeStatus(func(s *admin.Status) {
		s.Problems = []health.Problem{health.NewProblem(health.KindDiskSlow, 1, "is slow"), health.NewProblem("lost_writes", 2, "has quarantined 3 records")}
	})
	require.Equal(t, "Lost writes", page.getText("#health"))
	require.Regexp(t, "^recovery at .*\nlost writes node 2 has quarantined 3 records\ndisk slow", page.getText("#problems li"))
	require.GreaterOrEqual(t, callProbe[float64](page.browser, `measureContrast("#health")`), 4.5)
}
