package compaction

import (
	"math"

	"github.com/telwick/telwick/internal/base/limits"
)

// On a small disk, a rewrite's file and an epoch's compaction must fit in the reserve together.
const (
	segmentsPerReserve  = 8
	memtablesPerReserve = 16
	minScaledSize       = 1 << 20
	// Space is low below lowSpaceReserves times the reserve, so that dead records go before puts are refused.
	lowSpaceReserves = 2
	// An epoch's compaction needs as much free space as the epoch takes.
	epochsPerFreeSpace = 4
)

// DiskSpace is a measurement of the store's disk. A file system without a size has unlimited space.
type DiskSpace struct{ freeBytes, reserveBytes int64 }

// NewDiskSpace describes a disk of totalBytes, or one without a size if that is 0.
func NewDiskSpace(freeBytes, totalBytes uint64) DiskSpace {
	if totalBytes == 0 {
		freeBytes, totalBytes = math.MaxInt64, math.MaxInt64
	}
	return DiskSpace{int64(freeBytes), int64(limits.ComputeDiskReserve(totalBytes))}
}

// LimitSegmentSize lowers size for a small disk.
func (s DiskSpace) LimitSegmentSize(size int64) int64 { return s.limitSize(size, segmentsPerReserve) }

// LimitMemtableSize lowers size for a small disk.
func (s DiskSpace) LimitMemtableSize(size int64) int64 { return s.limitSize(size, memtablesPerReserve) }

// IsLow reports whether reclaiming space matters more than the writes that it costs.
func (s DiskSpace) IsLow() bool { return s.freeBytes < lowSpaceReserves*s.reserveBytes }

// HasRoomForPins reports whether pins may go on holding heldBytes. A nearly full disk still admits those of a short cut.
func (s DiskSpace) HasRoomForPins(heldBytes int64) bool {
	isSmall := heldBytes <= s.reserveBytes/segmentsPerReserve && s.freeBytes >= s.reserveBytes/2
	return isSmall || s.freeBytes >= int64(limits.ComputePinReserve(uint64(s.reserveBytes)))
}

// AddFreeBytes returns the disk with size more free bytes.
func (s DiskSpace) AddFreeBytes(size int64) DiskSpace {
	return DiskSpace{s.freeBytes + min(size, math.MaxInt64-s.freeBytes), s.reserveBytes}
}

// limitSize lowers size until count of it fit in the reserve.
func (s DiskSpace) limitSize(size, count int64) int64 {
	return min(size, max(s.reserveBytes/count, minScaledSize))
}
