package limits

const (
	diskReserveDivisor = 5
	maxDiskReserveSize = 1 << 30
)

// ComputeDiskReserve returns the bytes of a disk that puts leave free for deletes, the log and rewrites.
func ComputeDiskReserve(totalBytes uint64) uint64 {
	return min(totalBytes/diskReserveDivisor, maxDiskReserveSize)
}
