package blockfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/knownissue"
)

// An open file keeps its index outside every budget of the node, so the index must be negligible.
func TestIndexOfKeysWithALongCommonPrefixIsUnderOnePercentOfItsBlocks(t *testing.T) {
	const blockCount, rawBlockSize = 1000, 64 << 10
	index, prefix := newIndex(), "{tag}"+strings.Repeat("p", 4000)
	for blockIndex := range blockCount {
		index.addBlock(position.OfKey(fmt.Appendf(nil, "%s%04d", prefix, blockIndex)), &block.Header{})
	}
	var violation error
	if size := len(index.entries)*indexEntrySize + len(index.boundKeys); size > blockCount*rawBlockSize/100 {
		violation = fmt.Errorf("the index of %d blocks of %d bytes has %d bytes", blockCount, rawBlockSize, size)
	}
	knownissue.ExpectFailure(t, violation)
}
