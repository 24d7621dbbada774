package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureGrantedLeaseAge returns the greatest age of the leases that the controller of members grants during duration.
func measureGrantedLeaseAge(members []*testMember, duration time.Duration) (maxAge time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		maxAge = max(maxAge, time.Since(members[1].reporter.GetLeaseTime()))
	}
	return maxAge
}

func TestControllerOfALargeClusterPollsOnlyDelegates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, delegateCount = 82, 9
		members := startMembers(t, nodeCount)
		time.Sleep(10 * time.Second)
		require.Less(t, measureGrantedLeaseAge(members, 2*leaseDuration), 2*time.Second)
		// Only a delegate has contacts with other nodes, and only the controller's node has them with all.
		var pollerCount int
		for _, member := range members[1:] {
			if len(member.gossiper.contacts.exportAges()) > 0 {
				pollerCount++
			}
		}
		require.Equal(t, delegateCount-1, pollerCount, "the last group has only its delegate")
		require.Len(t, members[0].gossiper.contacts.exportAges(), nodeCount-1)

		for index := 1; index < nodeCount; index += 10 {
			members[index].host.SetPaused(index > 1)
		}
		require.Less(t, measureGrantedLeaseAge(members, 2*leaseDuration), leasePollAge, "all delegates but one are silent")
	})
}

func TestDelegatesRenewNoLeaseOfAMinority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := startMembers(t, 82)
		time.Sleep(10 * time.Second)
		// The delegates, which are every tenth node, are among the 40 that remain.
		for index, killedCount := 2, 0; killedCount < 42; index++ {
			if index%10 != 1 {
				members[index].host.Kill()
				killedCount++
			}
		}
		time.Sleep(LeaseExpiryDelay)
		require.False(t, members[0].MayServe() || members[1].MayServe())
	})
}
