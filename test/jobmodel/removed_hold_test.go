package jobmodel

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/copyjob"
)

// copyAcrossHoldRemoval removes the destination's holds once isReady reports true, and then sets hasRemoved. It returns the result of the copy.
func (f *guardFixture) copyAcrossHoldRemoval(options copyjob.CopyOptions, chooseFault func(request) requestFault, isReady func() bool, hasRemoved *atomic.Bool) error {
	result := make(chan error, 1)
	command, source, destination := f.newCopy(options, exitSuccess, ""), f.source.connectForTest(nil), f.destination.connectForTest(chooseFault)
	go func() { result <- command.run(f.Context(), source, destination) }()
	f.destination.WaitUntil("the copy has added its hold", isReady)
	f.destination.removeHolds(holdCase)
	hasRemoved.Store(true)
	return <-result
}

// The destination deduplicates the retry, which therefore adds nothing.
func TestCopyRestoresAHoldThatIsRemovedBeforeTheRetryOfItsAddition(t *testing.T) {
	runFixture(t, func(f *guardFixture) {
		f.source.addKeyHolds(holdCase, f.firstKey)
		var hasSent, hasRemoved atomic.Bool
		chooseFault := func(sent request) requestFault {
			switch {
			case !sent.changesHolds || hasRemoved.Load():
				return faultNone
			case hasSent.Swap(true):
				return faultReset
			}
			return faultLoseResponse
		}
		isHeld := func() bool { return f.destination.readState().HeldKeys[f.firstKey] }
		require.NoError(f, f.copyAcrossHoldRemoval(copyjob.CopyOptions{}, chooseFault, isHeld, &hasRemoved))
		require.Equal(f, f.source.readState(), f.destination.readState())
	})
}

func TestLastSegmentNoticesAHoldThatIsRemovedBetweenTheLastComparisonAndTheFinish(t *testing.T) {
	for name, isOwnSegment := range map[string]bool{"own segment": true, "other segment": false} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *guardFixture) {
				f.source.addKeyHolds(holdCase, f.firstKey)
				if isOwnSegment {
					f.runCopy(f.newSegmentOptions(1))
				}
				var hasSent, isFinishing, hasRemoved atomic.Bool
				chooseFault := func(sent request) requestFault {
					hasSent.CompareAndSwap(false, sent.changesHolds)
					if sent.updatesJob && hasSent.Load() && !hasRemoved.Load() {
						isFinishing.Store(true)
						return faultReset
					}
					return faultNone
				}
				err := f.copyAcrossHoldRemoval(f.newSegmentOptions(0), chooseFault, isFinishing.Load, &hasRemoved)
				if !isOwnSegment {
					require.NoError(f, err)
					err = f.tryCopy(f.newSegmentOptions(1))
				}
				require.ErrorContains(f, err, "repeat this command: 0/2")
				require.Equal(f, exitIncomplete, getExitCode(err))

				f.runCopy(f.newSegmentOptions(0))
				if !isOwnSegment {
					f.runCopy(f.newSegmentOptions(1))
				}
				require.Equal(f, f.source.readState(), f.destination.readState())
			})
		})
	}
}
