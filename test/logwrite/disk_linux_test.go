package logwrite

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/testcluster"
)

const diskSize = 1 << 30

// disk is ext4 on a loop device. The test serves the device's file through FUSE, where a flush of the device's cache is an fsync.
type disk struct {
	fs.Inode
	image      *os.File
	mountPoint string
	// flushDelay is a time.Duration.
	flushDelay atomic.Int64
	// stallLock is held for writing while the disk is stalled.
	stallLock sync.RWMutex
}

// mountDisk takes the arguments of mkfs -O and mount -o. It skips the test without root, FUSE or loop devices.
func mountDisk(t *testing.T, features, mountOptions string) *disk {
	testcluster.RequireTools(t, "mkfs.ext4", "losetup", "mount", "umount")
	directory := t.TempDir()
	imagePath, fusePath := filepath.Join(directory, "image"), filepath.Join(directory, "fuse")
	d := &disk{mountPoint: filepath.Join(directory, "ext4")}
	require.NoError(t, os.Mkdir(fusePath, 0o700))
	require.NoError(t, os.Mkdir(d.mountPoint, 0o700))
	require.NoError(t, runCommand("mkfs.ext4", "-q", "-b", "4096", "-O", features, "-E", "lazy_journal_init=1", imagePath, fmt.Sprint(diskSize>>10, "k")))
	var err error
	d.image, err = os.OpenFile(imagePath, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = d.image.Close() })
	root := &fs.Inode{}
	server, err := fs.Mount(fusePath, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true},
		OnAdd: func(ctx context.Context) {
			root.AddChild("device", root.NewPersistentInode(ctx, d, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		t.Skipf("the kernel cannot mount FUSE: %v", err)
	}
	closeFUSEOnExec(t)
	// The kernel releases the loop device some time after the file system.
	t.Cleanup(func() { testcluster.WaitUntil(t, "FUSE is unmounted", func() bool { return server.Unmount() == nil }) })
	// Unlike this, mount -o loop queries every loop device, and hangs on one that a killed test has left.
	output, err := exec.Command("losetup", "--find", "--show", filepath.Join(fusePath, "device")).CombinedOutput()
	if err != nil {
		t.Skipf("the kernel cannot attach a loop device: %v: %s", err, output)
	}
	device := strings.TrimSpace(string(output))
	mountErr := runCommand("mount", "-o", "noinit_itable,"+mountOptions, device, d.mountPoint)
	// A mounted device is detached after its unmount.
	require.NoError(t, errors.Join(mountErr, runCommand("losetup", "--detach", device)))
	t.Cleanup(func() {
		d.flushDelay.Store(0)
		require.NoError(t, runCommand("umount", "--lazy", d.mountPoint))
	})
	return d
}

// closeFUSEOnExec keeps the library's descriptors from child processes. A child that waits for the disk would otherwise
// keep it from failing after the test was killed, and every later use of a loop device on the machine would hang.
func closeFUSEOnExec(t *testing.T) {
	entries, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, entry := range entries {
		if target, _ := os.Readlink(filepath.Join("/proc/self/fd", entry.Name())); target == "/dev/fuse" {
			fd, err := strconv.Atoi(entry.Name())
			require.NoError(t, err)
			syscall.CloseOnExec(fd)
		}
	}
}

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

// stall keeps every write and flush from finishing until resume is called or the test ends.
func (d *disk) stall(t *testing.T) (resume func()) {
	d.stallLock.Lock()
	resume = sync.OnceFunc(d.stallLock.Unlock)
	t.Cleanup(resume)
	return resume
}

func (d *disk) waitWhileStalled() {
	d.stallLock.RLock()
	defer d.stallLock.RUnlock()
}

func (d *disk) Getattr(_ context.Context, _ fs.FileHandle, attributes *fuse.AttrOut) syscall.Errno {
	attributes.Mode, attributes.Size = 0o600, diskSize
	return fs.OK
}

func (d *disk) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, 0, fs.OK
}

func (d *disk) Read(_ context.Context, _ fs.FileHandle, buffer []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	return fuse.ReadResultFd(d.image.Fd(), offset, len(buffer)), fs.OK
}

func (d *disk) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	d.waitWhileStalled()
	size, err := d.image.WriteAt(data, offset)
	return uint32(size), fs.ToErrno(err)
}

func (d *disk) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	d.waitWhileStalled()
	time.Sleep(time.Duration(d.flushDelay.Load()))
	return fs.OK
}
