package recovery

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/verifyjob"
	"github.com/telwick/telwick/test/knownissue"
)

// exportWithShortCuts exports while every record is replaced twice: in the pass, and in the first update. Reading all
// records takes more than twice max-cut-age. It returns the location, and the errors of the segments.
func (c *recoveryCluster) exportWithShortCuts(format archive.Format, segmentCount int, base *archive.Export) (location string, errs []error) {
	const keyCount, maxRate = 200, 5
	require.NoError(c, c.Admin.SetSetting(c.Context(), "max-cut-age", "15s"))
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("replaced", index))
	}
	c.replaceValues(keys, "first")
	location, errs = c.TempDir(), make([]error, max(segmentCount, 1))
	var segments sync.WaitGroup
	for index := range errs {
		output, err := blob.Open(c.Context(), location, time.Minute)
		require.NoError(c, err)
		options := exportjob.ExportOptions{Format: format, Base: base, Workers: 1, SilenceTimeout: time.Minute, Process: newJobProcess(index, segmentCount)}
		if base != nil {
			options.BaseLink, err = base.NewLink(location)
			require.NoError(c, err)
			options.CheckBaseLink = func(archive.BaseLink) error { return nil }
		}
		options.Limiter = ratelimit.New(maxRate / float64(len(errs)))
		segments.Go(func() { _, errs[index] = exportjob.Export(c.Context(), c.Store, output, options) })
	}
	time.Sleep(35 * time.Second)
	c.replaceValues(keys, "second")
	time.Sleep(40 * time.Second)
	c.replaceValues(keys[:keyCount/4], "third")
	c.replaceValues(keys[keyCount/4:keyCount/2], "")
	segments.Wait()
	return location, errs
}

func TestExportFinishesIfItsFirstUpdateOutlastsMaxCutAge(t *testing.T) {
	for name, test := range map[string]struct {
		segmentCount  int
		isIncremental bool
	}{"whole": {}, "segments": {segmentCount: 2}, "increment": {isIncremental: true}} {
		t.Run(name, func(t *testing.T) {
			runRecoveryCluster(t, 3, func(c *recoveryCluster) {
				var base *archive.Export
				if test.isIncremental {
					base, _ = c.exportRecords()
				}
				location, errs := c.exportWithShortCuts(archive.FormatNative, test.segmentCount, base)
				for _, err := range errs {
					require.NoError(c, err)
				}
				export, err := archive.OpenComplete(c.Context(), location, time.Minute)
				require.NoError(c, err)
				assert.True(c, export.IsConsistent)
				assert.NotEmpty(c, export.EarlierUpdates)
				_, problems, err := verifyjob.Verify(c.Context(), export, nil)
				require.NoError(c, err)
				require.Empty(c, problems)

				expected := c.readValues()
				options := c.newImportOptions(importjob.ImportDelete)
				result, err := c.runImport(export, options)
				require.NoError(c, err)
				assert.Zero(c, result.Written+result.Deleted)
				require.Equal(c, expected, c.readValues())
			})
		})
	}
}

func TestJSONLinesExportFinishesIfItsPassOutlastsMaxCutAge(t *testing.T) {
	runRecoveryCluster(t, 3, func(c *recoveryCluster) {
		_, errs := c.exportWithShortCuts(archive.FormatJSONLines, 0, nil)
		if errs[0] != nil {
			require.ErrorContains(c, errs[0], "max-cut-age")
		}
		knownissue.ExpectFailure(c, errs[0])
	})
}
