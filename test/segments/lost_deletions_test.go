package segments

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
)

func TestDeletionsThatTheDestinationLostAreCountedOnce(t *testing.T) {
	t.Parallel()
	source, export := jobtest.StartCluster(t, 3, 1), t.TempDir()
	source.PutPrefixedRecords(t, "photo/", 4000)
	source.Run(t, 0, "export", "--output", export)
	extraRecords := jobtest.RecordMap{}
	for key := range jobtest.MakeSmallRecords(3000, "") {
		if len(extraRecords) < 1000 && position.Segment(0, 2).Contains(position.OfKey([]byte(key))) {
			extraRecords[key] = "extra"
		}
	}
	for _, name := range []string{"import and restore", "import and recovery", "copy and recovery"} {
		t.Run(name, func(t *testing.T) {
			destination := jobtest.StartCluster(t, 5, 1)
			destination.PutRecords(t, extraRecords)
			cluster, arguments := destination, []string{"import", export}
			if name == "copy and recovery" {
				cluster, arguments = source, []string{"copy", "--to", destination.GetEndpoints(), "--overwrite"}
			}
			arguments = append(arguments, "--delete", "--segment", "0/2", "--job-id", "job", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))
			deleteSomeKeys := func() {
				hasDeleted := func() bool { return len(destination.ReadRecords(t).SelectPrefix("key")) < len(extraRecords)-100 }
				cluster.StartUntil(t, hasDeleted, append(arguments, "--max-rate", "200")...).Interrupt(t)
			}
			if name == "import and restore" {
				destination.SnapshotDisks(t)
				deleteSomeKeys()
				destination.RestoreDisks(t)
				assert.Contains(t, cluster.Run(t, 3, arguments...).Stderr, "versions went back")
				// The restore may have erased a finish of the other segment.
				assert.Contains(t, cluster.Run(t, 3, arguments...).Stderr, "repeat this command: 1/2")
				cluster.Run(t, 0, "import", export, "--delete", "--segment", "1/2", "--job-id", "job")
			} else {
				destination.LoseWrites(t, deleteSomeKeys)
			}
			cluster.Run(t, 0, arguments...)
			assert.Empty(t, destination.ReadRecords(t).SelectPrefix("key"))
		})
	}
}
