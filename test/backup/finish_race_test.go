package backup

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/internal/job/blob/blobtest"
)

func isPutOf(request *http.Request, pathPart string) bool {
	return request.Method == http.MethodPut && strings.Contains(request.URL.Path, pathPart)
}

// finishRace is an export without a cut. The process of segment 1 has --allow-inconsistent, and is blocked while it finishes the export.
type finishRace struct {
	location     string
	arguments    []string
	inconsistent *runningCommand
	blocked      *blockedRequests
	// deniesManifest refuses the manifest of every other process.
	deniesManifest atomic.Bool
}

// startFinishRace blocks the first request after the pass of segment 1 for which shouldBlock returns true. It drops the heartbeats of that segment, which
// therefore counts as absent.
func (f *fixture) startFinishRace(t *testing.T, format string, shouldBlock func(*http.Request) bool) *finishRace {
	released := make(chan struct{})
	race := &finishRace{location: f.bucket.NewURL(), blocked: &blockedRequests{release: sync.OnceFunc(func() { close(released) })}}
	t.Cleanup(race.blocked.release)
	race.arguments = []string{"export", "--output", race.location, "--format", format, "--no-wait", "--segment"}
	f.runCommand(t, 0, race.listArguments("0/2", "--allow-inconsistent")...)
	var hasFinishedPass atomic.Bool
	f.bucket.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		switch {
		case isPutOf(request, "/segment-0001.alive-"):
			return
		case isPutOf(request, "/segment-0001.json"):
			hasFinishedPass.Store(true)
		case hasFinishedPass.Load() && shouldBlock(request) && race.blocked.hasArrived.CompareAndSwap(false, true):
			<-released
		case isPutOf(request, "/manifest.json") && race.deniesManifest.Load():
			blobtest.WriteError(response, http.StatusForbidden, "AccessDenied")
			return
		}
		serve(response, request)
	})
	race.inconsistent = f.startCommand(t, race.listArguments("1/2", "--allow-inconsistent")...)
	race.blocked.waitForArrival(t)
	return race
}

func (r *finishRace) listArguments(last ...string) []string { return slices.Concat(r.arguments, last) }

func TestLateInconsistentSegmentDeletesNoFileOfAnUpdate(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	race := f.startFinishRace(t, "native", func(request *http.Request) bool {
		query := request.URL.Query()
		return query.Has("list-type") && strings.HasSuffix(query.Get("prefix"), "/") // The first listing of the whole export.
	})
	f.overwriteRecords(t, "second")
	f.runCommand(t, 0, race.listArguments("0/2")...)
	race.blocked.release()
	race.inconsistent.waitForExit(t, 0)
	f.assertExport(t, race.location, "second")
	assert.Empty(t, listFiles(t, race.location, "segment-"))
}

func TestUpdateDeletesNoFileOfAnInconsistentManifestInFlight(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	race := f.startFinishRace(t, "jsonl", func(request *http.Request) bool { return isPutOf(request, "/manifest.json") })
	race.deniesManifest.Store(true)
	output := f.runCommand(t, 3, race.listArguments("0/2")...)
	race.blocked.release()
	race.inconsistent.waitForExit(t, 0)
	f.assertExport(t, race.location, "first")
	assert.Contains(t, output, "add --allow-inconsistent")
}

func TestInconsistentExportResumesAfterItsFinalPlan(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	location := f.bucket.NewURL()
	f.denyWrites("/manifest.json")
	f.runCommand(t, 3, "export", "--output", location, "--allow-inconsistent")
	f.bucket.SetFault(nil)
	assert.Contains(t, f.runCommand(t, 3, "export", "--output", location), "add --allow-inconsistent")
	f.runCommand(t, 0, "export", "--output", location, "--allow-inconsistent")
	f.assertExport(t, location, "first")
	assert.Empty(t, listFiles(t, location, "segment-"))
}
