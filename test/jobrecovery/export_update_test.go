package jobrecovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/job/importjob"
	"github.com/telwick/telwick/internal/job/verifyjob"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/knownissue"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/testcluster"
)

func (c *recoveryCluster) exportSegment(ctx context.Context, location string, options exportjob.ExportOptions) error {
	output, err := blob.Open(ctx, location, time.Minute)
	if err == nil && options.Base != nil {
		options.CheckBaseLink = func(archive.BaseLink) error { return nil }
		options.BaseLink, err = options.Base.NewLink(location)
	}
	if err == nil {
		_, err = exportjob.Export(ctx, c.Store, output, options)
	}
	return err
}

func (c *recoveryCluster) requireExportEqualsCluster(location string) *archive.Export {
	export, err := archive.OpenComplete(c.Context(), location, time.Minute)
	require.NoError(c, err)
	assert.True(c, export.IsConsistent)
	_, problems, err := verifyjob.Verify(c.Context(), export, nil)
	require.NoError(c, err)
	require.Empty(c, problems)

	expected := c.readValues()
	result, err := c.runImport(export, c.newImportOptions(importjob.ImportDelete))
	require.NoError(c, err)
	assert.Zero(c, result.Written+result.Deleted)
	require.Equal(c, expected, c.readValues())
	return export
}

// exportWithShortCuts exports while every record is replaced twice: in the pass, and in the first update. Reading all
// records takes more than twice max-cut-age. It returns the errors of the segments.
func (c *recoveryCluster) exportWithShortCuts(ctx context.Context, location string, format archive.Format, segmentCount int, base *archive.Export) []error {
	const keyCount, maxRate = 200, 5
	require.NoError(c, c.Admin.SetSetting(c.Context(), "max-cut-age", "15s"))
	var keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("replaced", index))
	}
	c.replaceValues(keys, "first")
	errs := make([]error, max(segmentCount, 1))
	var segments sync.WaitGroup
	for index := range errs {
		options := exportjob.ExportOptions{Format: format, Base: base, Workers: 1, SilenceTimeout: time.Minute, Process: newJobProcess(index, segmentCount)}
		options.Limiter = ratelimit.New(maxRate / float64(len(errs)))
		segments.Go(func() { errs[index] = c.exportSegment(ctx, location, options) })
	}
	time.Sleep(35 * time.Second)
	c.replaceValues(keys, "second")
	time.Sleep(40 * time.Second)
	c.replaceValues(keys[:keyCount/4], "third")
	c.replaceValues(keys[keyCount/4:keyCount/2], "")
	segments.Wait()
	return errs
}

func TestExportFinishesIfItsFirstUpdateOutlastsMaxCutAge(t *testing.T) {
	for name, test := range map[string]struct {
		segmentCount  int
		isIncremental bool
	}{"whole": {}, "segments": {segmentCount: 2}, "increment": {isIncremental: true}} {
		t.Run(name, func(t *testing.T) {
			recoverytest.Run(t, 3, func(c *recoveryCluster) {
				var base *archive.Export
				if test.isIncremental {
					base, _ = c.exportRecords()
				}
				location := c.TempDir()
				for _, err := range c.exportWithShortCuts(c.Context(), location, archive.FormatNative, test.segmentCount, base) {
					require.NoError(c, err)
				}
				assert.NotEmpty(c, c.requireExportEqualsCluster(location).EarlierUpdates)
			})
		})
	}
}

func TestJSONLinesExportFinishesIfItsPassOutlastsMaxCutAge(t *testing.T) {
	for _, segmentCount := range []int{0, 2} {
		recoverytest.Run(t, 3, func(c *recoveryCluster) {
			location := c.TempDir()
			require.NoError(c, errors.Join(c.exportWithShortCuts(c.Context(), location, archive.FormatJSONLines, segmentCount, nil)...))
			export := c.requireExportEqualsCluster(location)
			assert.Equal(c, len(c.readValues()), strings.Count(jobtest.ReadMatchingFiles(c.T, filepath.Join(location, "data-*")), "\n"))

			increment := c.TempDir()
			require.NoError(c, c.exportSegment(c.Context(), increment, exportjob.ExportOptions{Format: archive.FormatNative, Base: export}))
			assert.Zero(c, c.requireExportEqualsCluster(increment).RecordCount, "the export has its watermarks")
		})
	}
}

func TestJSONLinesExportWithoutItsIdentityFinishesIfItsPassOutlastsMaxCutAge(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "max-cut-age", "15s"))
		recipients := encryption.Recipients{testcluster.GenerateKeyPair(c).Recipient}
		jobKey, err := encryption.GenerateJobKey(recipients)
		require.NoError(c, err)
		directory, err := blob.Open(c.Context(), c.TempDir(), time.Minute)
		require.NoError(c, err)
		output, err := encryption.NewOutput(directory, encryption.OutputKeys{Recipients: recipients, JobRecipients: jobKey.ListRecipients(), Identities: jobKey})
		require.NoError(c, err)
		options := exportjob.ExportOptions{Format: archive.FormatJSONLines, Workers: 1, Process: newJobProcess(0, 0)}
		options.Limiter = ratelimit.New(1)
		if _, err = exportjob.Export(c.Context(), c.Store, output, options); err != nil {
			require.ErrorContains(c, err, "max-cut-age")
		}
		knownissue.ExpectFailure(c, err)
	})
}

// An increment reads the earlier updates, to count the deleted keys.
func TestIncrementResumesIfTheUpdateThatItBuildsOnLosesAFile(t *testing.T) {
	recoverytest.Run(t, 3, func(c *recoveryCluster) {
		base, _ := c.exportRecords()
		location := c.TempDir()
		ctx, cancel := context.WithCancel(c.Context())
		defer cancel()
		go func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if _, err := os.Stat(filepath.Join(location, "segment-update-02.json")); err == nil {
					cancel()
				}
			}
		}()
		require.ErrorIs(c, c.exportWithShortCuts(ctx, location, archive.FormatNative, 0, base)[0], context.Canceled)
		paths, err := filepath.Glob(filepath.Join(location, jobtest.UpdateFiles))
		require.NoError(c, err)
		require.NotEmpty(c, paths)
		for _, path := range paths {
			require.NoError(c, os.Remove(path))
		}
		require.NoError(c, c.Admin.SetSetting(c.Context(), "max-cut-age", "1h"))
		require.NoError(c, c.exportSegment(c.Context(), location, exportjob.ExportOptions{Format: archive.FormatNative, Base: base}))
		c.requireExportEqualsCluster(location)
	})
}
