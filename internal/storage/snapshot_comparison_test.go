package storage

import (
	"bytes"
	"fmt"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWholeSnapshotDiffersFromItsBaseOnlyInAChangedRecord(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			p, target := newReplicaPair(t, seed, 3000), startEngine(t, vfs.NewMem())
			sinceVersion, base := p.copyTo(target), maps.Clone(p.expected)
			p.write(p.random.IntN(1500))
			if seed%2 == 0 {
				moveToFiles(t, p.engines[1])
			}
			staged := stageSnapshot(t, target, allData, writeSnapshot(t, p.engines[1], allData))
			defer staged.Discard()
			require.NoError(t, target.CompareWithBase(t.Context(), staged, sinceVersion))

			batch := target.NewBatch()
			for _, at := range p.expected.listPositions()[500:] {
				if record := p.expected[at]; record.Version < sinceVersion && len(record.Value) > 0 {
					[]func(){
						func() { base.put(batch, at, bytes.Repeat([]byte{'?'}, len(record.Value)), record.Version) },
						func() { base.put(batch, at, record.Value, record.Version+1) },
						func() { base.delete(batch, at) },
					}[seed%3]()
					break
				}
			}
			require.NoError(t, batch.Commit())
			require.ErrorIs(t, target.CompareWithBase(t.Context(), staged, sinceVersion), ErrBaseDiffers)
		})
	}
}
