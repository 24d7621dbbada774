package membership

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// listSampledMembers returns the sample of poller, without the controller's node. It requires that poller holds a lease.
func listSampledMembers(t *testing.T, members []*testMember, poller *testMember) (sampled []*testMember) {
	require.NotNil(t, poller.gate.leaseTime.Load())
	renewer := &leaseRenewer{gossiper: poller.gossiper}
	for _, node := range sampleNodes(renewer.listPolledNodes(), poller.Identity().NodeId) {
		if node.Id != 1 {
			sampled = append(sampled, members[node.Id-1])
		}
	}
	return sampled
}

// waitForLeaseExpiry reports whether the lease of member is expired at any time in the next minute.
func waitForLeaseExpiry(member *testMember) bool {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if member.gate.isLeaseExpired(time.Now()) {
			return true
		}
	}
	return false
}

func TestLeaseExpiresOnlyIfMostOfAllNodesAreSilent(t *testing.T) {
	for name, stopMember := range map[string]func(*testMember){
		"killed": func(member *testMember) { member.host.Kill() },
		"paused": func(member *testMember) { member.host.SetPaused(true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				members := startMembers(t, 22)
				time.Sleep(5 * time.Second)
				poller := members[21]
				sampled := listSampledMembers(t, members, poller)
				for _, member := range slices.Concat(members[:1], sampled[:10]) {
					stopMember(member)
				}
				require.False(t, waitForLeaseExpiry(poller), "11 of 22 nodes are silent")
				stopMember(sampled[10])
				require.True(t, waitForLeaseExpiry(poller), "12 of 22 nodes are silent")
			})
		})
	}
}

func TestLeaseExpiresInAMinorityThatHoldsHalfOfTheSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 17)
		time.Sleep(5 * time.Second)
		poller := members[16]
		reachable := listSampledMembers(t, members, poller)[:7]
		for _, member := range members[:16] {
			if !slices.Contains(reachable, member) {
				member.host.Kill()
			}
		}
		require.True(t, waitForLeaseExpiry(poller), "8 of 17 nodes reach each other")
	})
}

func TestLeasesOfAMinorityWithTheControllerEndBeforeARecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 5)
		time.Sleep(5 * time.Second)
		// Nodes that are down count only if they have replicas.
		route := proto.CloneOf(members[0].FindRoutes(position.All())[0])
		route.Partition.Epoch++
		for index, member := range route.Partition.Members {
			member.NodeId = uint64(index + 3)
		}
		for _, member := range members[:2] {
			member.relay.Table.MergeRoutes([]*pb.Route{route})
		}
		for _, member := range members[2:] {
			member.host.Kill()
		}
		time.Sleep(leaseExpiryDelay)
		require.True(t, members[1].reporter.IsReporting())
		require.False(t, members[0].MayServe() || members[1].MayServe())
	})
}

func TestSamplesRenewTheLeasesOfALargeMajorityWithoutAController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 90)
		time.Sleep(5 * time.Second)
		for _, member := range members[:30] {
			member.host.SetPaused(true)
		}
		for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			for _, member := range members[30:] {
				require.Less(t, member.gate.getLeaseAge(time.Now()), leaseDuration-fullPollMargin, "a poll of all nodes is due")
			}
		}
	})
}
