package server_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/catalog"
)

func TestPruneKeepsAnExportOfSlowNodes(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		// The host records its own time only if newestOffset exceeds a minute.
		newestOffset, keep time.Duration
		hasWrite           bool
	}{
		"the host's clock is right": {newestOffset: -year, keep: time.Hour},
		"after --keep":              {newestOffset: -year, keep: time.Second},
		"only watermarks disagree":  {newestOffset: -50 * time.Second, keep: time.Second, hasWrite: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, root := startClockCluster(t), t.TempDir()
				export := func(name string, offset time.Duration) {
					c.setAllOffsets(offset)
					time.Sleep(10 * time.Second)
					_, _, err := runExport(t.Context(), c.Store, filepath.Join(root, name), newExportOptions(archive.FormatNative, 0))
					require.NoError(t, err)
				}
				export("older", 0)
				if test.hasWrite {
					c.WriteRecords()
				}
				export("newest", test.newestOffset)
				require.Empty(t, pruneAfterOneMinute(t, root, test.keep))
				export("third", 0)
				if test.keep == time.Hour {
					require.Empty(t, pruneAfterOneMinute(t, root, test.keep))
				} else {
					require.ElementsMatch(t, []string{"older", "newest"}, pruneAfterOneMinute(t, root, test.keep))
				}
			})
		})
	}
}

func pruneAfterOneMinute(t *testing.T, root string, keep time.Duration) (deletedNames []string) {
	time.Sleep(time.Minute)
	require.NoError(t, catalog.Prune(t.Context(), root, catalog.PruneOptions{
		Options: catalog.Options{Timeout: time.Minute}, Keep: keep, Report: func(entry *catalog.Entry, keepReason string) {
			if keepReason == "" {
				deletedNames = append(deletedNames, filepath.Base(entry.Path))
			}
		}}))
	return deletedNames
}
