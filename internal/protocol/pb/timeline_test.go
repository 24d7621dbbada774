package pb

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLeaseNeedsHalfOfTheNodesOrAllButOneZone(t *testing.T) {
	// A node is its zone, or - without one. A star follows each node that is reached.
	for nodes, expected := range map[string]bool{
		"-* -* -": true, "-* - -": false, "-* -* - -": true, "-": false,
		"a a a b* c*": true, "a* a a a b* c": false, "a* a a a a a a b*": true, "a a a b* c": false,
		"a* a a": false, "a a a": false, "- - - b*": false, "a a a -*": true,
	} {
		var records []*NodeRecord
		fields := strings.Fields(nodes)
		for index, field := range fields {
			records = append(records, &NodeRecord{Id: uint64(index), Zone: strings.Trim(field, "-*")})
		}
		assert.Equal(t, expected, NewLeaseSet(records).CanRenew(func(nodeID uint64) bool { return strings.HasSuffix(fields[nodeID], "*") }), nodes)
	}
}

func TestUnconfirmedMembershipNeedsBothSets(t *testing.T) {
	membership := &LeaseMembership{Members: []*ZoneMembers{{NodeIds: []uint64{1, 2, 3, 4, 5}}}, FormerMembers: []*ZoneMembers{{NodeIds: []uint64{1, 2, 3}}}}
	for _, isListed := range []func(uint64) bool{func(nodeID uint64) bool { return nodeID <= 2 }, func(nodeID uint64) bool { return nodeID >= 3 }} {
		assert.False(t, membership.CanRenew(isListed))
		assert.False(t, membership.BlocksLeases(isListed))
	}
	assert.True(t, membership.BlocksLeases(func(nodeID uint64) bool { return nodeID <= 3 }))
}
