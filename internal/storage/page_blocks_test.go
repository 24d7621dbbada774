package storage

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/position"
)

// The framing of the spliced rows exceeds a block, and only clean blocks follow them.
func TestPageOfSplicedAndCleanBlocksStaysWithinTheRawSizeThatClientsAccept(t *testing.T) {
	const valueSize = 1000
	options := buildTestOptions(vfs.NewMem())
	options.Hooks.Sizes[testhook.DataFileSize], options.Hooks.Sizes[testhook.RewriteSize] = 4*page.MaxRawSize, 1<<40
	engine, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, engine.Close()) }()
	expected, batch := model{}, engine.NewBatch()
	for i := range page.MaxRawSize / valueSize {
		expected.put(batch, position.OfKey(fmt.Append(nil, "stored", i)), make([]byte, valueSize), 1)
	}
	require.NoError(t, batch.Commit())
	moveToFiles(t, engine)
	for i := range 6000 {
		if at := position.OfKey(fmt.Append(nil, "added", i)); position.Segment(0, 2).Contains(at) {
			expected.put(batch, at, nil, 2)
		}
	}
	require.NoError(t, batch.Commit())
	requireContents(t, engine, expected)
}
