package deltastore

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOnlyLargeValuesLeaveSmallWritesARateDuringASlowFlush(t *testing.T) {
	for valueSize, hasRate := range map[int]bool{minLargeValueSize / 2: false, minLargeValueSize: true} {
		resumed := make(chan struct{})
		store := openStore(t, buildTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
				<-resumed
			}
			return nil
		}))))
		t.Cleanup(func() { close(resumed) })
		backlog, generation := &store.Backlog, store.NewGeneration()
		for backlog.GetWriteRateLimit() > 0 {
			require.NoError(t, commitValue(store, generation, valueSize))
		}
		require.Equal(t, hasRate, backlog.GetSmallWriteRateLimit() > 0, "valueSize %d", valueSize)
		for backlog.GetSmallWriteRateLimit() > 0 {
			require.Less(t, backlog.countUnflushedMemtables(), stallMemtableCount+partialMemtableCount-1.0, "Commit would stall")
			require.NoError(t, commitValue(store, generation, 1000))
		}
	}
}
