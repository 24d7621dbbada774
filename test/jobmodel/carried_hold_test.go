package jobmodel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/protocol/hold"
)

func TestCopyKeepsTheKeysThatWereCreatedUnderAnUnchangedCarriedHold(t *testing.T) {
	for name, firstOptions := range map[string]copyjob.CopyOptions{"first pass without deletions": {}, "first pass with deletions": {Delete: true}} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *guardFixture) {
				const destinationKey, commonKey = tagPrefix + "destination", tagPrefix + "common"
				require.NoError(f, f.source.Store.AddHolds(f.Context(), []hold.Hold{{Key: []byte(tagPrefix), IsPrefix: true, Case: holdCase}}))
				f.runCopy(firstOptions)
				f.destination.writeKeys("evidence", destinationKey, commonKey)
				f.source.writeKeys("other", commonKey)
				expected := f.destination.readState()

				err := f.tryCopy(copyjob.CopyOptions{Delete: true, Overwrite: true})
				actual := f.destination.readState()
				require.Equal(f, expected.Values, actual.Values)
				require.Equal(f, expected.HeldKeys, actual.HeldKeys)
				require.Equal(f, exitNegative, getExitCode(err), "%v", err)
				require.ErrorContains(f, err, "legal hold")
			})
		})
	}
}

func (f *guardFixture) tryCopy(options copyjob.CopyOptions) error {
	return f.newCopy(options, exitSuccess, "").run(f.Context(), f.source.Store, f.destination.Store)
}
