package membership

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/control/identity"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

// listSampledMembers returns the sample of poller, without the controller's node. It requires that poller holds a lease.
func listSampledMembers(t *testing.T, members []*testMember, poller *testMember) (sampled []*testMember) {
	require.NotNil(t, poller.gate.leaseTime.Load())
	renewer := &leaseRenewer{gossiper: poller.gossiper, membership: poller.relay.Table.FindLeaseMembership()}
	for _, nodeID := range sampleNodeIDs(renewer.listPolledNodeIDs(), poller.Identity().NodeId) {
		if nodeID != 1 {
			sampled = append(sampled, members[nodeID-1])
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
		time.Sleep(LeaseExpiryDelay)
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

func TestOnlyAConfirmedPollOfANodeWithoutNewsIsAContact(t *testing.T) {
	const pollID, confirmationDelay = 7, 3 * time.Second
	for name, changeConfirmation := range map[string]func(*pb.Gossip){
		"unchanged":       nil,
		"another poll":    func(request *pb.Gossip) { request.ConfirmedPollId++ },
		"another node":    func(request *pb.Gossip) { request.NodeId = 2 },
		"newer directory": func(request *pb.Gossip) { request.DirectoryVersion += 100 },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				members := startMembers(t, 3)
				members[0].host.Kill()
				members[1].host.Kill()
				polled := members[2]
				require.True(t, waitForLeaseExpiry(polled))
				time.Sleep(leaseDuration)
				request, pollTime := polled.gossiper.buildGossip(), time.Now()
				request.NodeId, request.Address, request.PollId = 1, members[0].Identity().Address, pollID
				response, err := polled.gossiper.handleGossip(t.Context(), request)
				require.NoError(t, err)
				require.Equal(t, polled.Identity().Incarnation, response.UnconfirmedIncarnation)
				time.Sleep(confirmationDelay)
				require.True(t, polled.gate.isLeaseExpired(time.Now()), "the poll may have been delayed")

				request.PollId, request.ConfirmedPollId = 0, pollID
				if changeConfirmation != nil {
					changeConfirmation(request)
				}
				_, err = polled.gossiper.handleGossip(t.Context(), request)
				require.NoError(t, err)
				time.Sleep(time.Second)
				if changeConfirmation != nil {
					require.True(t, polled.gate.isLeaseExpired(time.Now()))
				} else {
					require.Equal(t, time.Since(pollTime), polled.gate.getLeaseAge(time.Now()))
				}
			})
		})
	}
}

func TestPollOfASupersededProcessIsNotConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 3)
		poller, polled := members[1].gossiper, members[2]
		later := polled.Identity()
		later.Incarnation++
		poller.peers.mu.Lock()
		poller.peers.getPeerLocked(later.NodeId).process = identity.NewPeerProcess(later.Incarnation)
		poller.peers.mu.Unlock()
		synctest.Wait()
		polled.gate.leaseTime.Store(new(time.Now().Add(-leasePollAge)))
		err := poller.pollNode(t.Context(), poller.listTargets([]uint64{later.NodeId})[0], poller.buildGossip())
		require.ErrorContains(t, err, "superseded")
	})
}

func TestFewNodesOfALargeMinorityPollAllNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, minorityCount = 90, 30
		members := startMembers(t, nodeCount)
		time.Sleep(5 * time.Second)
		minority := members[nodeCount-minorityCount:]
		for _, member := range members[:nodeCount-minorityCount] {
			member.host.SetPaused(true)
		}
		time.Sleep(leaseDuration)
		var fullPollerCount int
		for _, member := range minority {
			require.False(t, member.MayServe())
			if len(member.relay.Router.Pool.ListConnectedTargets()) >= minorityCount-1 {
				fullPollerCount++
			}
		}
		require.LessOrEqual(t, fullPollerCount, minorityCount/10)
	})
}

func TestExactlyHalfOfALargeClusterKeepsItsLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 70)
		time.Sleep(5 * time.Second)
		for _, member := range members[:35] {
			member.host.Kill()
		}
		for deadline := time.Now().Add(2 * leaseDuration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			for _, member := range members[35:] {
				require.False(t, member.gate.isLeaseExpired(time.Now()))
			}
		}
	})
}
