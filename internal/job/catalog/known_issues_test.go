package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

// The base has no back reference to the increment's location, as after a move.
func TestPruneKeepsTheBaseOfAMovedIncrementThatListingsOmit(t *testing.T) {
	t.Parallel()
	server, r := startRootWithExpiredBase(t)
	omitIncrementFromListings(server)
	deletedNames, err := r.prune()
	require.NoError(t, err)
	var violation error
	if slices.Contains(deletedNames, "monday") {
		violation = fmt.Errorf("prune has deleted %v, of which monday is the base of tuesday", deletedNames)
	}
	knownissue.ExpectFailure(t, violation)
}
