package lineage

import (
	"errors"
	"fmt"
	"os"
	"time"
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

const (
	markerFileSize = int64(unsafe.Sizeof(markerFile{}))
	// markerLockTimeout bounds the wait for a killed process, whose lock of the data directory ends first.
	markerLockTimeout       = 2 * time.Second
	markerLockRetryInterval = 10 * time.Millisecond
)

// Locate implements MarkerStore. It creates the directory.
func (d MarkerDirectory) Locate(dataDirectory string) (location MarkerLocation, err error) {
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return location, err
	}
	location.IsOnDisk, err = isOnDisk(string(d))
	if err != nil {
		return location, err
	}
	location.IsInDataDirectory, err = isWithin(string(d), dataDirectory)
	return location, err
}

// isWithin reports whether directory is ancestor or lies below it. The kernel resolves each link and "..".
func isWithin(directory, ancestor string) (bool, error) {
	ancestorInfo, err := os.Stat(ancestor)
	if err != nil {
		return false, err
	}
	var childInfo os.FileInfo
	for ; ; directory += "/.." {
		info, err := os.Stat(directory)
		switch {
		case err != nil:
			return false, err
		case os.SameFile(info, ancestorInfo):
			return true, nil
		case os.SameFile(info, childInfo):
			return false, nil
		}
		childInfo = info
	}
}

func (d MarkerDirectory) getMarkerPath(storeID uint64) string {
	// filepath.Join would remove a ".." after a link, and leave the directory that Locate has checked.
	return fmt.Sprintf("%s/telwick-%016x", d, storeID)
}

// RemoveMarker implements MarkerStore.
func (d MarkerDirectory) RemoveMarker(storeID uint64) error {
	// A read-only file system refuses to remove even a file that does not exist.
	if _, err := os.Lstat(d.getMarkerPath(storeID)); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return os.Remove(d.getMarkerPath(storeID))
}

// OpenMarker implements MarkerStore.
func (d MarkerDirectory) OpenMarker(storeID uint64) (*Marker, func() error, error) {
	bootID, err := readBootID()
	if err != nil {
		return nil, nil, fmt.Errorf("read the boot ID: %w", err)
	}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, nil, err
	}
	path := d.getMarkerPath(storeID)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, nil, err
	}
	mapping, fileID, err := lockAndMapMarkerFile(file)
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	_ = unix.Mlock(mapping)
	content := (*markerFile)(unsafe.Pointer(&mapping[0]))
	if bootHash := xxh3.HashString(bootID); content.bootHash != bootHash {
		clear(mapping)
		content.bootHash = bootHash
	}
	release := func() error { return errors.Join(unix.Munmap(mapping), file.Close()) }
	content.marker.clearIfCopied(fileID)
	content.marker.uptime.recordOpen(true)
	// The first store into the page can set the change time. Later ones cannot while the page stays in
	// memory. If it does not, the next start only counts as a reboot.
	content.marker.fileID.Store(fileID)
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), release())
	}
	content.marker.fileID.Store(computeFileID(&status))
	return &content.marker, release, nil
}

// lockAndMapMarkerFile also returns the ID that the last holder of the lock left.
func lockAndMapMarkerFile(file *os.File) (mapping []byte, fileID uint64, err error) {
	descriptor := int(file.Fd())
	if err := lockMarkerFile(descriptor); err != nil {
		return nil, 0, fmt.Errorf("lock the file, which a process on a copy of the data directory may hold: %w", err)
	}
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return nil, 0, err
	}
	if int(status.Uid) != os.Geteuid() {
		return nil, 0, fmt.Errorf("the file belongs to user %d", status.Uid)
	}
	// A write allocates the page. A store into a hole of a full file system would raise SIGBUS.
	// It also changes the file's ID, so a kill before the new ID is stored would void an existing marker.
	if status.Size != markerFileSize+1 || status.Blocks == 0 {
		if _, err := file.WriteAt([]byte{0}, markerFileSize); err != nil {
			return nil, 0, err
		}
	}
	mapping, err = mapMarkerFile(file.Name(), &status)
	return mapping, computeFileID(&status), err
}

func lockMarkerFile(descriptor int) error {
	for deadline := time.Now().Add(markerLockTimeout); ; time.Sleep(markerLockRetryInterval) {
		err := unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) || !time.Now().Before(deadline) {
			return err
		}
	}
}

// mapMarkerFile opens path again, which must still be the file with lockedStatus. A mapping of the locked
// descriptor would hold the lock until the kernel frees the address space, which can outlast the process.
func mapMarkerFile(path string, lockedStatus *unix.Stat_t) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return nil, err
	}
	if status.Dev != lockedStatus.Dev || status.Ino != lockedStatus.Ino {
		return nil, errors.New("the file was replaced after it was opened")
	}
	return unix.Mmap(int(file.Fd()), 0, int(markerFileSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}
