package limits

const (
	diskReserveDivisor = 5
	maxDiskReserveSize = 1 << 30
)

// ComputeDiskReserve returns the bytes of a disk that puts leave free for deletes, the log and rewrites.
func ComputeDiskReserve(totalBytes uint64) uint64 {
	return min(totalBytes/diskReserveDivisor, maxDiskReserveSize)
}

// ComputePinReserve returns the bytes that the pins of cuts leave free on a disk whose ComputeDiskReserve is reserveBytes.
func ComputePinReserve(reserveBytes uint64) uint64 { return reserveBytes * 3 / 2 }
