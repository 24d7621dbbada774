package osfs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/base/durable"
)

func TestLogAvoidsTheRingOnStackedDevices(t *testing.T) {
	defer func(original string) { blockDeviceDirectory = original }(blockDeviceDirectory)
	dataDirectory := t.TempDir()
	var status unix.Stat_t
	require.NoError(t, unix.Stat(dataDirectory, &status))
	// usesRing describes the device by a directory at devicePath, and the other entries of sysfs.
	usesRing := func(devicePath string, entries ...string) bool {
		blockDeviceDirectory = t.TempDir()
		for _, entry := range entries {
			require.NoError(t, os.MkdirAll(filepath.Join(blockDeviceDirectory, entry), 0o700))
		}
		require.NoError(t, os.Symlink(devicePath, fmt.Sprintf("%s/%d:%d", blockDeviceDirectory, unix.Major(status.Dev), unix.Minor(status.Dev))))
		file, err := New().OpenReadWrite(filepath.Join(dataDirectory, "log"), LogWrite)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, durable.WriteAt(file, make([]byte, directAlignment), 0))
		return file.(*logFile).direct.Load() != nil
	}
	if !usesRing("sda", "sda/slaves") {
		t.Skip("the temporary directory gets no direct writes")
	}
	require.True(t, usesRing("sda/sda1", "sda/slaves", "sda/sda1/partition"))
	require.False(t, usesRing("md0", "md0/slaves/sda"))
	require.False(t, usesRing("md0/md0p1", "md0/slaves/sda", "md0/md0p1/partition"))
	require.False(t, usesRing("unknown"))
}
