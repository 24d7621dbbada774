package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkSnapshots compares an incremental snapshot with a whole one, after writes to a share of the records.
func BenchmarkSnapshots(b *testing.B) {
	openLoadedEngine := func(b *testing.B) *Engine {
		engine, err := Open(Options{Directory: b.TempDir()})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, engine.Close()) })
		putPhotos(b, engine, 1, 1)
		moveToFiles(b, engine)
		return engine
	}
	for _, stride := range []uint64{100, 20, 8, 4, 3} {
		for _, kind := range []string{"whole", "incremental"} {
			b.Run(fmt.Sprintf("changed=%d%%/%s", 100/stride, kind), func(b *testing.B) {
				source, target := openLoadedEngine(b), openLoadedEngine(b)
				putPhotos(b, source, stride, 2)
				moveToFiles(b, source)
				reportTime := func(unit string, work func()) {
					startTime := time.Now()
					work()
					b.ReportMetric(float64(time.Since(startTime).Nanoseconds())/benchmarkRecordCount, unit+"-ns/record")
				}
				var stream []byte
				reportTime("send", func() {
					if kind == "whole" {
						stream = writeSnapshot(b, source, allData)
					} else {
						stream = writeIncrement(b, source, allData, 2<<32)
					}
				})
				reportTime("receive", func() {
					staged, err := stageIncrement(b, target, allData, stream)
					require.NoError(b, err)
					require.NoError(b, target.Replace(Replacement{Clear: allData, Staged: staged}))
				})
				b.ReportMetric(float64(len(stream))/benchmarkRecordCount, "B/record")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
