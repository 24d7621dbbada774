package control

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/replication/lineage"
	"github.com/telwick/telwick/test/prerequisite"
	"github.com/telwick/telwick/test/testcluster"
)

func createMemoryDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp(lineage.DefaultMarkerDirectory, "telwick-test-") //nolint:usetesting // t.TempDir may be on a disk.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func createDiskDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("/var/tmp", "telwick-test-") // t.TempDir may be in memory.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	var status unix.Statfs_t
	require.NoError(t, unix.Statfs(directory, &status))
	if status.Type == unix.TMPFS_MAGIC {
		prerequisite.Skipf(t, "%s is in memory", directory)
	}
	return directory
}

func createLink(t *testing.T, target string) string {
	link := filepath.Join(createMemoryDirectory(t), "link")
	require.NoError(t, os.Symlink(target, link))
	return link
}

func TestServerRefusesARuntimeDirectoryThatCanBeRestoredWithTheData(t *testing.T) {
	const onDisk, inData = "memory-backed", "outside --data-dir"
	for name, test := range map[string]struct {
		createVolume func(*testing.T) string
		// locate returns the runtime directory for the data directory VOLUME/data.
		locate          func(t *testing.T, volume string) string
		expectedMessage string
	}{
		"beside the data":  {createDiskDirectory, func(_ *testing.T, volume string) string { return volume + "/run" }, onDisk},
		"link to the disk": {createDiskDirectory, createLink, onDisk},
		"parent of a link": {createDiskDirectory, func(t *testing.T, volume string) string { return createLink(t, volume) + "/.." }, onDisk},
		"below the data":   {createMemoryDirectory, func(_ *testing.T, volume string) string { return volume + "/data/a/b" }, inData},
		"link to the data": {createMemoryDirectory, func(t *testing.T, volume string) string { return createLink(t, volume+"/data") }, inData},
		"dangling link":    {createMemoryDirectory, func(t *testing.T, volume string) string { return createLink(t, volume+"/data/run") }, "--runtime-dir"},
		"empty path":       {createMemoryDirectory, func(*testing.T, string) string { return "" }, "--runtime-dir"},
	} {
		t.Run(name, func(t *testing.T) {
			volume := test.createVolume(t)
			address, err := localcluster.FindFreeAddress()
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
			defer cancel()
			command := exec.CommandContext(ctx, testcluster.GetBinary(t), "server", "--exit-on-stdin-close", "--listen", address, "--http-listen=",
				"--data-dir", volume+"/data", "--runtime-dir", test.locate(t, volume))
			output, _ := command.CombinedOutput()
			require.Equal(t, 2, command.ProcessState.ExitCode(), "%s", output)
			require.Contains(t, string(output), test.expectedMessage)
		})
	}
}

// No check of the file system can keep a tool from copying the marker together with the data.
func TestMarkerThatIsRestoredWithTheDiskIsNoEvidence(t *testing.T) {
	for name, copyFlag := range map[string]string{"as a new file": "--remove-destination", "in place": "--force"} {
		t.Run(name, func(t *testing.T) { restoreDiskAndMarker(t, copyFlag) })
	}
}

func restoreDiskAndMarker(t *testing.T, copyFlag string) {
	copyFiles := func(source, destination string) {
		output, err := exec.CommandContext(t.Context(), "cp", "-a", copyFlag, source+"/.", destination).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	const restoredID = 2
	c := startCluster(t, localcluster.Config{NodeCount: 3, PartitionCount: 4}, 100)
	runtimeDirectory, oldMarkers := c.getNode(restoredID).GetRuntimeDirectory(), createMemoryDirectory(t)
	c.pause(restoredID)
	oldDirectory := c.copyDataDirectory(restoredID)
	copyFiles(runtimeDirectory, oldMarkers)
	c.resume(restoredID)
	c.kill(3)
	c.putKeys("later", 100)

	c.kill(1, restoredID)
	copyFiles(oldMarkers, runtimeDirectory)
	c.restartOnDirectory(restoredID, oldDirectory)
	c.start(3)
	c.requireFailure(3, "no progress", "get %s --timeout 3s", c.keys[0])
	c.waitForStatus("the replicas wait for node 1", func(status *admin.Status) bool { return slices.Equal(status.AwaitedNodeIDs, []uint64{1}) })
	c.start(1)
	c.requireKeys()
}
