package backup

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestFailedUpdateKeepsTheFilesOfThePass(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	location := f.bucket.NewURL()
	// The rate limit makes the pass save fragments, which its files then replace.
	output := f.startExportWithUpdate(t, "second", func() { f.denyWrites(updateCheckpointPrefix) }, "export", "--output", location, "--max-rate", "100").waitForExit(t, 3)
	require.Contains(t, output, "update to a later cut:")
	assert.Contains(t, f.runCommand(t, 1, "verify", location), "lacks 0% of the order")
	passFiles := listFiles(t, location, "data-0")

	f.bucket.SetFault(nil)
	f.runCommand(t, 0, "export", "--output", location)
	assert.Equal(t, passFiles, listFiles(t, location, "data-0"))
	f.assertExport(t, location, "second")
}

func TestWokenExportDoesNotStopItsSuccessor(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	location := f.bucket.NewURL()
	var commit *blockedRequests
	blockUpdate := func() { commit = f.blockRequests(t, http.MethodPut, updateCheckpointPrefix+"00000002") }
	// The rate limit keeps that checkpoint from being the last of the update.
	paused := f.startExportWithUpdate(t, "second", blockUpdate, "export", "--output", location, "--max-rate", "100")
	commit.waitForArrival(t)
	require.NoError(t, paused.Process.Signal(syscall.SIGSTOP))
	var status syscall.WaitStatus
	_, err := syscall.Wait4(paused.Process.Pid, &status, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	require.True(t, status.Stopped())

	// The successor owns the export once it waits for the lease of the update.
	leasePoll := f.blockRequests(t, http.MethodGet, updateCheckpointPrefix+"00000002")
	successor := f.startCommand(t, "export", "--output", location)
	leasePoll.waitForArrival(t)
	commit.release()
	require.NoError(t, paused.Process.Signal(syscall.SIGCONT))
	paused.waitForExit(t, 3)
	leasePoll.release()
	successor.waitForExit(t, 0)
	f.assertExport(t, location, "second")
}

// deleteLargestFile returns the name of the file, which contains namePart.
func deleteLargestFile(t *testing.T, location, namePart string) string {
	listing := listFiles(t, location, "")
	maps.DeleteFunc(listing, func(name string, _ int64) bool { return !strings.Contains(name, namePart) })
	require.NotEmpty(t, listing)
	name := slices.MaxFunc(slices.Sorted(maps.Keys(listing)), func(a, b string) int { return int(listing[a] - listing[b]) })
	require.NoError(t, openStore(t, location).Delete(t.Context(), name))
	return name
}

func TestFinishedSegmentExportsALostFileAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, location := range []string{t.TempDir(), f.bucket.NewURL()} {
		runSegment := func(expectedCode int, segment string) string {
			return f.runCommand(t, expectedCode, "export", "--output", location, "--segment", segment, "--no-wait")
		}
		runSegment(0, "0/2")
		lostName := deleteLargestFile(t, location, "data-")
		intactFiles := listFiles(t, location, "data-") // It is empty if one worker has read the whole segment.
		assert.Contains(t, runSegment(3, "1/2"), lostName+" is missing or truncated: run --segment 0/2 again")

		f.overwriteRecords(t, location)
		assert.Contains(t, runSegment(0, "0/2"), "the export is finished")
		assert.Subset(t, listFiles(t, location, "data-"), intactFiles)
		f.assertExport(t, location, location)
	}
}

func TestFinishedUpdateThatLosesAFileIsRepeated(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	for _, segment := range []string{"", "1/2"} {
		location := f.bucket.NewURL()
		arguments := []string{"export", "--output", location}
		if segment != "" {
			f.runCommand(t, 0, "export", "--output", location, "--segment", "0/2", "--no-wait")
			arguments = append(arguments, "--segment", segment)
		}
		f.startExportWithUpdate(t, location, func() { f.denyWrites("/manifest") }, arguments...).waitForExit(t, 3)
		f.bucket.SetFault(nil)
		deleteLargestFile(t, location, updateDataPrefix)
		f.runCommand(t, 0, arguments...)
		f.assertExport(t, location, location)
	}
}

func TestBackupsAdvanceIfTheFirstResponseToEachWriteIsLost(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var writtenPaths sync.Map
	f.bucket.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method == http.MethodPut {
			if _, isRepeated := writtenPaths.LoadOrStore(request.URL.Path, true); !isRepeated {
				serve(httptest.NewRecorder(), request)
				blobtest.WriteError(response, http.StatusInternalServerError, "InternalError")
				return
			}
		}
		serve(response, request)
	})
	location := f.bucket.NewURL()
	f.runCommand(t, 0, "export", "--output", location, "--segment", "0/2", "--no-wait")
	assert.Empty(t, listFiles(t, location, "segment-0000.alive-"))
	f.runCommand(t, 0, "export", "--output", location, "--segment", "1/2", "--no-wait")
	f.assertExport(t, location, "first")

	changes := f.bucket.NewURL()
	f.overwriteRecords(t, "second")
	follower := f.startCommand(t, "export", "--output", changes, "--base", location, "--follow")
	testcluster.WaitUntil(t, "the continuous backup has a state", func() bool {
		_, err := archive.OpenComplete(t.Context(), changes, testcluster.Timeout)
		return err == nil
	})
	require.NoError(t, follower.Process.Kill())
	follower.waitForExit(t, -1)
	f.assertExport(t, changes, "second")
}
