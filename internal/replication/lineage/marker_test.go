package lineage

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createMarkerDirectory(t *testing.T) MarkerDirectory {
	path, err := os.MkdirTemp(DefaultMarkerDirectory, "telwick-test-") //nolint:usetesting // t.TempDir may be on a disk.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(path)) })
	return MarkerDirectory(path)
}

func TestMarkerFileSurvivesAProcessOfThePreviousRelease(t *testing.T) {
	const storeID, revision, previousFileSize = 7, 8, 32
	directory := createMarkerDirectory(t)
	marker, release, err := directory.OpenMarker(storeID)
	require.NoError(t, err)
	marker.revision.Store(revision)
	marker.fileID.Add(1) // The write below may fall into the same tick of the file's change time.
	require.NoError(t, release())
	file, err := os.OpenFile(fmt.Sprintf("%s/telwick-%016x", directory, storeID), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0}, previousFileSize)
	require.NoError(t, errors.Join(err, file.Close()))

	marker, release, err = directory.OpenMarker(storeID)
	require.NoError(t, err)
	require.True(t, marker.matches(revision, 0))
	require.NoError(t, release())
}

func TestMarkerFileLastsForOneBootAndOneHolder(t *testing.T) {
	const storeID, revision, logPosition = 7, 8, 9
	directory := createMarkerDirectory(t)
	marker, release, err := directory.OpenMarker(storeID)
	require.NoError(t, err)
	require.False(t, marker.matches(0, logPosition), "a directory without a record")
	marker.revision.Store(revision)
	marker.logPosition.Store(logPosition)
	_, _, err = directory.OpenMarker(storeID)
	require.ErrorContains(t, err, "copy of the data directory")
	require.NoError(t, release())

	marker, release, err = directory.OpenMarker(storeID)
	require.NoError(t, err)
	require.True(t, marker.matches(revision, logPosition))
	require.False(t, marker.matches(revision, logPosition-1))
	require.False(t, marker.matches(revision+1, logPosition))
	// A write to the file would void the marker by itself, so the boot ID changes through the mapping.
	(*markerFile)(unsafe.Add(unsafe.Pointer(marker), -int(unsafe.Offsetof(markerFile{}.marker)))).bootHash++
	require.NoError(t, release())

	marker, release, err = directory.OpenMarker(storeID)
	require.NoError(t, err)
	require.False(t, marker.matches(revision, logPosition))
	require.NoError(t, release())
}

func TestOpenMarkerWaitsForAHolderThatExits(t *testing.T) {
	const storeID, revision = 7, 8
	synctest.Test(t, func(t *testing.T) {
		directory := createMarkerDirectory(t)
		holderMarker, releaseHolder, err := directory.OpenMarker(storeID)
		require.NoError(t, err)
		holderErrors := make(chan error, 1)
		time.AfterFunc(time.Second, func() {
			holderMarker.revision.Store(revision)
			holderErrors <- releaseHolder()
		})
		marker, release, err := directory.OpenMarker(storeID)
		require.NoError(t, errors.Join(err, <-holderErrors))
		require.True(t, marker.matches(revision, 0))
		require.NoError(t, release())
	})
}

// The kernel closes the descriptors of a killed process, but may free its mappings later.
func TestMappingOfTheMarkerDoesNotHoldItsLock(t *testing.T) {
	const storeID = 7
	directory := createMarkerDirectory(t)
	file, err := os.Create(fmt.Sprintf("%s/telwick-%016x", directory, storeID))
	require.NoError(t, err)
	mapping, _, err := lockAndMapMarkerFile(file)
	require.NoError(t, errors.Join(err, file.Close()))
	_, release, err := directory.OpenMarker(storeID)
	require.NoError(t, err)
	require.NoError(t, errors.Join(release(), unix.Munmap(mapping)))
}

func TestMarkerFileThatReplacesTheLockedOneIsNotMapped(t *testing.T) {
	path := string(createMarkerDirectory(t)) + "/marker"
	file, err := os.Create(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, markerFileSize), 0o600)))
	_, _, err = lockAndMapMarkerFile(file)
	require.ErrorContains(t, err, "replaced")
}

func TestMarkerFileSurvivesAProcessThatIsKilledWhileItOpensTheFile(t *testing.T) {
	const storeID, revision = 7, 8
	directory := createMarkerDirectory(t)
	marker, release, err := directory.OpenMarker(storeID)
	require.NoError(t, err)
	marker.revision.Store(revision)
	require.NoError(t, release())
	time.Sleep(20 * time.Millisecond) // A write within the same clock tick would keep the change time.
	file, err := os.OpenFile(fmt.Sprintf("%s/telwick-%016x", directory, storeID), os.O_RDWR, 0)
	require.NoError(t, err)
	mapping, _, err := lockAndMapMarkerFile(file)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.Munmap(mapping), file.Close()))

	marker, release, err = directory.OpenMarker(storeID)
	require.NoError(t, err)
	require.True(t, marker.matches(revision, 0))
	require.NoError(t, release())
}
