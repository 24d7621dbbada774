package lineage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// MarkerDirectory is a MarkerStore that outlives the process. Each marker is a mapped file, so an
// update costs no system call.
type MarkerDirectory string

type markerFile struct {
	bootHash uint64
	marker   Marker
}

const markerFileSize = int64(unsafe.Sizeof(markerFile{}))

// OpenMarker implements MarkerStore.
func (d MarkerDirectory) OpenMarker(storeID uint64) (*Marker, func() error, error) {
	bootID, err := readBootID()
	if err != nil {
		return nil, nil, fmt.Errorf("read the boot ID: %w", err)
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, nil, err
	}
	path := filepath.Join(string(d), fmt.Sprintf("telwick-%016x", storeID))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, nil, err
	}
	mapping, err := mapMarkerFile(file)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	content := (*markerFile)(unsafe.Pointer(&mapping[0]))
	if bootHash := xxh3.HashString(bootID); content.bootHash != bootHash {
		clear(mapping)
		content.bootHash = bootHash
	}
	return &content.marker, func() error { return errors.Join(unix.Munmap(mapping), file.Close()) }, nil
}

func mapMarkerFile(file *os.File) ([]byte, error) {
	descriptor := int(file.Fd())
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return nil, err
	}
	if int(status.Uid) != os.Geteuid() {
		return nil, fmt.Errorf("the file belongs to user %d", status.Uid)
	}
	if err := unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("lock the file, which a process on a copy of the data directory may hold: %w", err)
	}
	// A write allocates the page. A store into a hole of a full file system would raise SIGBUS.
	if _, err := file.WriteAt([]byte{0}, markerFileSize); err != nil {
		return nil, err
	}
	return unix.Mmap(descriptor, 0, int(markerFileSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}
