// The cluster of 12 nodes takes over 20 s with the race detector, which other tests of it already use.
//go:build !race

package recovery

import (
	"fmt"
	"slices"
	"testing"

	"github.com/telwick/telwick/test/knownissue"
)

func TestVoterThatALeaderWithoutALostWriteAddsAtFeatureLevel2IsNoWitness(t *testing.T) {
	restore := partialRestore{restoredCount: 2, isFirstVoterBehind: true, movesVoter: true, movesLastVoter: true}
	var violation error
	if isReported := runAcrossPartialRestore(t, restore, holdLevel); slices.Contains(isReported, false) {
		violation = fmt.Errorf("the history, the checkpoint and the job report the loss as %v", isReported)
	}
	knownissue.ExpectFailure(t, violation)
}
