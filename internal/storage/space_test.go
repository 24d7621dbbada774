package storage

import (
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// ReclaimLowSpace is the step of TestEngineMatchesModel that deletes and compacts rows of ended epochs.
func (m *engineMachine) ReclaimLowSpace(t *rapid.T) {
	m.engine.table.isSpaceLow.Store(true)
	defer m.engine.table.isSpaceLow.Store(false)
	m.Rewrite(t)
	m.Replace(t)
	require.NoError(t, m.engine.table.flushAndReleaseFiles())
	require.NoError(t, m.engine.deltas.CompactDeletedRows())
}
