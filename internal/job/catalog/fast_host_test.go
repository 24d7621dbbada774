package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/knownissue"
)

// A local disk takes its times from the same clock, so checkClock passes.
func TestPruneOnAFastHostKeepsARecentExport(t *testing.T) {
	r := newTestRoot(t)
	r.writeChain("older")
	time.Sleep(time.Millisecond)
	r.writeChain("newest")
	deletedNames, err := r.prune(func(p *pruner) { p.getTime = func() time.Time { return time.Now().Add(2 * testKeep) } })
	require.NoError(t, err)
	var violation error
	if len(deletedNames) > 0 {
		violation = fmt.Errorf("prune has deleted %v, which is seconds old", deletedNames)
	}
	knownissue.ExpectFailure(t, violation)
}
