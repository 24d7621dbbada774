package server_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/exportjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/virtualcluster"
)

// nearlyFullDisk has only a little more free space than pins must leave.
type nearlyFullDisk struct{ vfs.FS }

func (nearlyFullDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes, spareBytes = 100 << 30, 64 << 10
	pinReserve := limits.ComputePinReserve(limits.ComputeDiskReserve(totalBytes))
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: pinReserve + spareBytes}, nil
}

// runExport returns the export at location, with its values by key.
func runExport(ctx context.Context, store *kvclient.Client, location string, options exportjob.ExportOptions) (*archive.Export, map[string]string, error) {
	output, err := blob.Open(ctx, location, time.Minute)
	if err == nil {
		_, err = exportjob.Export(ctx, store, output, options)
	}
	if err != nil {
		return nil, nil, err
	}
	export, err := archive.OpenComplete(ctx, location, time.Minute)
	if err != nil {
		return nil, nil, err
	}
	values, err := readExportValues(ctx, export)
	return export, values, err
}

func readExportValues(ctx context.Context, export *archive.Export) (map[string]string, error) {
	values, cursor := map[string]string{}, export.NewCursor(position.All())
	defer cursor.Close()
	for {
		row, err := cursor.Next(ctx)
		if row == nil {
			return values, err
		}
		values[string(row.Key)] = string(row.Value)
	}
}

func newExportOptions(format archive.Format, maxRate float64) exportjob.ExportOptions {
	return exportjob.ExportOptions{Format: format, Workers: 1, Process: job.Process{Limiter: ratelimit.New(maxRate)}}
}

func TestFortyExportsAreCutsOnDisksWithoutRoomForALongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeRecordCount = 20
		c := startClusterOfSize(t, 3, 4, func(config *server.Config) {
			config.FS, config.Hooks = nearlyFullDisk{config.FS}, &testhook.Hooks{Sizes: map[testhook.Size]int64{testhook.MemtableSize: 64 << 10}}
		})
		for index := range largeRecordCount {
			value := make([]byte, 20<<10)
			rand.Read(value)
			_, err := c.Store.Put(t.Context(), fmt.Append(nil, "large", index), value)
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		_, err := c.Store.CreateCut(t.Context(), kvclient.CutOptions{})
		require.ErrorIs(t, err, kvclient.ErrNoRoomForCut)

		movers := c.startMovers(2)
		var exports errgroup.Group
		for index := range 40 {
			store, format := c.NewStore(), []archive.Format{archive.FormatNative, archive.FormatJSONLines}[index%2]
			exports.Go(func() error {
				export, values, err := runExport(t.Context(), store, t.TempDir(), newExportOptions(format, 100))
				if err == nil {
					assert.True(t, export.IsConsistent)
					assert.Equal(t, format == archive.FormatNative, len(export.UpdateFiles) > 0)
					assert.GreaterOrEqual(t, len(values), virtualcluster.RecordCount+largeRecordCount+2)
					movers.requireConsistent(t, values)
				}
				return err
			})
			time.Sleep(20 * time.Millisecond)
		}
		require.NoError(t, exports.Wait())
		movers.stop()
		cuts, err := c.Store.ListCuts(t.Context())
		require.NoError(t, err)
		assert.Empty(t, cuts)
	})
}

func TestExportFailsAndNamesTheCauseIfNoCutFits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCutCluster(t, 3, 2)
		var lastCut kvclient.Cut
		for cut, err := (kvclient.Cut{}), error(nil); !errors.Is(err, kvclient.ErrNoRoomForCut); cut, err = c.Store.CreateCut(t.Context(), kvclient.CutOptions{}) {
			require.NoError(t, err)
			lastCut = cut
		}
		locations := map[archive.Format]string{archive.FormatNative: t.TempDir(), archive.FormatJSONLines: t.TempDir()}
		for format, location := range locations {
			_, _, err := runExport(t.Context(), c.Store, location, newExportOptions(format, 0))
			require.Error(t, err)
			assert.Regexp(t, "the limit of 256 cuts.*\n--allow-inconsistent", err.Error())
		}
		c.replaceRecords()
		require.NoError(t, c.Store.DeleteCut(t.Context(), lastCut.ID))
		for format, location := range locations {
			export, values, err := runExport(t.Context(), c.Store, location, newExportOptions(format, 0))
			require.NoError(t, err)
			assert.True(t, export.IsConsistent)
			assert.Equal(t, c.readCut(""), values)
		}
	})
}

func TestExportRenewsItsCutReleasesWhatItHasStoredAndOutlastsAnExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cutTTL = 10 * time.Minute
		c := startCutCluster(t, 3, 8)
		expected, kept, expired := c.readCut(""), t.TempDir(), t.TempDir()
		slowOptions := func() exportjob.ExportOptions {
			return newExportOptions(archive.FormatNative, virtualcluster.RecordCount/(1.5*cutTTL.Seconds()))
		}
		interruptedCtx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, _, err := runExport(interruptedCtx, c.Store, expired, slowOptions())
		require.ErrorIs(t, err, context.DeadlineExceeded)

		var running errgroup.Group
		startTime := time.Now()
		running.Go(func() error {
			export, values, err := runExport(t.Context(), c.NewStore(), kept, slowOptions())
			if err == nil {
				assert.Empty(t, export.UpdateFiles)
				assert.Equal(t, expected, values)
			}
			return err
		})
		time.Sleep(time.Minute)
		c.replaceRecords()
		time.Sleep(cutTTL)
		cuts, err := c.Store.ListCuts(t.Context())
		require.NoError(t, err)
		require.Len(t, cuts, 1, "the cut of the interrupted export has expired")
		c.requireCutLost(cuts[0].ID)
		require.NoError(t, running.Wait())
		assert.Greater(t, time.Since(startTime), cutTTL)

		export, values, err := runExport(t.Context(), c.Store, expired, newExportOptions(archive.FormatNative, 0))
		require.NoError(t, err)
		assert.NotEmpty(t, export.UpdateFiles)
		assert.Equal(t, c.readCut(""), values)
	})
}
