package bench

import (
	"context"
	"io/fs"
	"math"
	"os"
	"path"
	"syscall"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
)

const footprintInterval = 2 * time.Second

// DataLayout locates the files of local servers.
type DataLayout struct {
	// Directories holds the data directory of each server.
	Directories []string
	// OverheadPatterns match the subdirectories whose size does not grow with the data, such as those of
	// logs. They would dominate a small run, so they do not count as stored data.
	OverheadPatterns []string
}

// measureSize returns the allocated bytes of the stored data of the server with index.
func (l DataLayout) measureSize(index int) (size int64) {
	const blockSize = 512
	// A running server deletes files during the walk, so errors are expected.
	_ = fs.WalkDir(os.DirFS(l.Directories[index]), ".", func(name string, entry fs.DirEntry, walkErr error) error {
		for _, pattern := range l.OverheadPatterns {
			if isOverhead, _ := path.Match(pattern, name); isOverhead {
				return fs.SkipDir
			}
		}
		if walkErr == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Sys().(*syscall.Stat_t).Blocks * blockSize
			}
		}
		return nil
	})
	return size
}

func (l DataLayout) measureTotalSize() (size int64) {
	for index := range l.Directories {
		size += l.measureSize(index)
	}
	return size
}

// footprint summarizes the stored data and the page cache of all servers during one phase.
type footprint struct {
	meanStoredSize, peakStoredSize, meanCacheSize int64
	// minDataOverCache is the lowest ratio, among the servers, of mean stored data to mean page cache.
	minDataOverCache float64
}

// measureFootprint samples until stop ends.
func measureFootprint(stop context.Context, layout DataLayout, limits MemoryLimits) (result footprint, err error) {
	storedSums, cacheSums := make([]int64, len(layout.Directories)), make([]int64, len(layout.Directories))
	var sampleCount int64
	for ; sampleCount == 0 || wakeup.Sleep(stop, footprintInterval) == nil; sampleCount++ {
		var totalSize int64
		for index := range layout.Directories {
			storedSize := layout.measureSize(index)
			cacheSize, err := limits.readCacheSize(index)
			if err != nil {
				return result, err
			}
			totalSize += storedSize
			storedSums[index] += storedSize
			cacheSums[index] += cacheSize
		}
		result.peakStoredSize = max(result.peakStoredSize, totalSize)
	}
	minRatio := math.Inf(1)
	for index := range layout.Directories {
		result.meanStoredSize += storedSums[index] / sampleCount
		result.meanCacheSize += cacheSums[index] / sampleCount
		minRatio = min(minRatio, divide(storedSums[index], float64(cacheSums[index])))
		result.minDataOverCache = minRatio
	}
	return result, nil
}
