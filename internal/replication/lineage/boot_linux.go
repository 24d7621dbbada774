package lineage

import "os"

// DefaultMarkerDirectory is in memory, and writable for every user.
const DefaultMarkerDirectory = "/dev/shm"

func readBootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}
