package storage

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// tryResume continues the staged snapshot of target from the store with sourceIndex, and returns the sender's error.
func (p *replicaPair) tryResume(sourceIndex int, target *Engine) error {
	staged := target.StageSnapshot(allData)
	prefix, _ := staged.GetPrefix()
	view, err := p.engines[sourceIndex].OpenView(allData)
	require.NoError(p.t, err)
	var stream bytes.Buffer
	sendErr := errors.Join(view.ResumeSnapshot(p.t.Context(), &stream, prefix), view.Close())
	receiveErr := target.ReceiveSnapshot(p.t.Context(), staged, p.getOrigin(), &stream)
	require.Equal(p.t, sendErr == nil, receiveErr == nil, "the sender returned %v, and the receiver %v", sendErr, receiveErr)
	if receiveErr == nil {
		staged.Discard()
	}
	return sendErr
}

// No virtual time passes, so maintenance rewrites nothing.
func TestSendersWithDifferentDamagedValuesCompleteOneSnapshot(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// Each store has one file. The first also has deltas, so it sends merged blocks.
				p, target := newReplicaPair(t, seed, 170), startEngine(t, vfs.NewMem())
				positions := p.expected.listPositions()
				firstIndex := int(seed % 2)
				require.Len(t, p.engines[firstIndex].table.listSegments(allData), 1)
				corruptBlockValues(t, p.engines[firstIndex], positions[len(positions)/3])
				corruptBlockValues(t, p.engines[1-firstIndex], positions[2*len(positions)/3])
				for _, sourceIndex := range []int{firstIndex, firstIndex, 1 - firstIndex} {
					require.ErrorIs(t, p.tryResume(sourceIndex, target), ErrCorrupt)
					p.write(int(seed / 4 * 5))
				}
				p.finish(firstIndex, target, allData)
			})
		})
	}
}
