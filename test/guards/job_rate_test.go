package guards

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/testcluster"
)

func (c testCluster) waitForJobID(t *testing.T) (jobID string) {
	testcluster.WaitUntil(t, "a job is listed", func() bool {
		jobs, err := c.Admin.ListJobs(t.Context())
		require.NoError(t, err)
		if len(jobs) > 0 {
			jobID = jobs[0].ID
		}
		return jobID != ""
	})
	return jobID
}

func TestSetRateBindsASegmentThatStartsAfterARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2)
	cluster.putValue(t, testcluster.MakeKeys("photo/", 5000), "value")
	arguments := []string{"export", "--output", t.TempDir(), "--max-rate", "10", "--timeout", "2m", "--segment"}
	cluster.startCommand(t, append(arguments, "0/2")...)
	require.NoError(t, cluster.Admin.SetJobRate(t.Context(), cluster.waitForJobID(t), 4))
	cluster.RestartAll(t)
	cluster.waitForJobID(t)

	messages, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	defer messages.Close()
	second := cluster.newCommand(t, append(arguments, "1/2")...)
	second.Stderr = messages
	require.NoError(t, second.Start())
	defer killCommand(second)
	testcluster.WaitUntil(t, "the second segment has the rate", func() bool {
		text, err := os.ReadFile(messages.Name())
		require.NoError(t, err)
		return strings.Contains(string(text), "has set --max-rate to 4")
	})
}

// The bound is a minimum duration, which a busy machine cannot violate.
func TestMaxRateLimitsDeletions(t *testing.T) {
	t.Parallel()
	runForCopyAndImport(t, func(t *testing.T, source, destination testCluster, arguments []string) {
		const extraCount, maxRate = 12000, 2000
		destination.putValue(t, testcluster.MakeKeys("extra/", extraCount), "extra")
		startTime := time.Now()
		source.runCommand(t, 0, append(arguments, "--max-deletes", fmt.Sprint(extraCount), "--max-rate", fmt.Sprint(maxRate),
			"--checkpoint", filepath.Join(t.TempDir(), "checkpoint"))...)
		require.Greater(t, time.Since(startTime), (extraCount/maxRate-1)*time.Second)
		require.Equal(t, map[string]int{"source": sourceKeyCount}, destination.countValues(t))
	})
}

func TestMaxRateLimitsTheDeletionsOfAFollowingCopy(t *testing.T) {
	t.Parallel()
	const keyCount, maxRate = 4000, 1000
	source, destination, keys := startCluster(t, 2), startCluster(t, 2), testcluster.MakeKeys("photo/", 2*keyCount)
	source.putValue(t, keys, "value")
	source.startCommand(t, "copy", "--to", destination.getEndpoints(), "--follow", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint"),
		"--max-rate", fmt.Sprint(maxRate))
	testcluster.WaitUntil(t, "every record is copied", func() bool { return destination.countValues(t)["value"] == len(keys) })
	startTime := time.Now()
	source.DeleteKeys(t, keys[:keyCount])
	testcluster.WaitUntil(t, "every deletion is copied", func() bool { return destination.countValues(t)["value"] == keyCount })
	require.Greater(t, time.Since(startTime), (keyCount/maxRate-1)*time.Second)
}
