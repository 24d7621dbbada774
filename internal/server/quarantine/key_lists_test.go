package quarantine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/durable"
)

func TestListOfUncommittedKeysIsErasedWithinPurgeAfter(t *testing.T) {
	const path = replicaDirectory + "/uncommitted-1000-partition-2.keys"
	e := startEraserTest(t, nil, nil)
	require.NoError(t, durable.WriteFile(e.disk, path, []byte(`{"key":"key"}`+"\n")))
	e.now = e.now.Add(testPurgeAfter / 2)
	e.eraser.visitItems(t.Context())
	require.Contains(t, e.readFiles(), path)
	e.passDeadline()
	require.NotContains(t, e.readFiles(), path)
}
