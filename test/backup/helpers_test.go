package backup

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

const recordCount = 400

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

// fixture is a cluster with recordCount records, and an empty bucket.
type fixture struct {
	*testcluster.Cluster
	bucket         *blobtest.Server
	homeDirectory  string
	internalClient *kvclient.Client
}

func startFixture(t *testing.T) *fixture {
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 4})
	f := &fixture{cluster, blobtest.StartServer(t), t.TempDir(), cluster.NewInternalClient(t)}
	f.overwriteRecords(t, "first")
	return f
}

func (f *fixture) overwriteRecords(t *testing.T, value string) {
	f.PutKeys(t, testcluster.MakeKeys("key", recordCount), func(int) []byte { return []byte(value) })
}

type runningCommand struct {
	*exec.Cmd
	output bytes.Buffer
}

func (f *fixture) startCommand(t *testing.T, arguments ...string) *runningCommand {
	return f.startExecutable(t, testcluster.GetBinary(t), arguments)
}

// runThirdRelease requires that a command of release 0.3.0 succeeds. Its exports end with a catch-up.
func (f *fixture) runThirdRelease(t *testing.T, arguments ...string) {
	t.Helper()
	f.startExecutable(t, release.Third.GetBinary(t), arguments).waitForExit(t, 0)
}

func (f *fixture) startExecutable(t *testing.T, path string, arguments []string) *runningCommand {
	command := &runningCommand{Cmd: f.NewCommand(t.Context(), arguments...)}
	command.Path = path
	command.Args = append(command.Args, "--timeout", testcluster.Timeout.String())
	command.Env = append(command.Env, "HOME="+f.homeDirectory, "XDG_CACHE_HOME="+f.homeDirectory)
	command.Stdout, command.Stderr = &command.output, &command.output
	require.NoError(t, command.Start())
	return command
}

// waitForExit returns the standard output and the standard error.
func (c *runningCommand) waitForExit(t *testing.T, expectedCode int) string {
	t.Helper()
	defer time.AfterFunc(2*testcluster.Timeout, func() { _ = c.Process.Kill() }).Stop()
	_ = c.Wait() // The exit code tells the outcome.
	require.Equal(t, expectedCode, c.ProcessState.ExitCode(), "%v\n%s", c.Args[1:], &c.output)
	return c.output.String()
}

func (f *fixture) runCommand(t *testing.T, expectedCode int, arguments ...string) string {
	t.Helper()
	return f.startCommand(t, arguments...).waitForExit(t, expectedCode)
}

// blockedRequests are requests to the bucket that wait until release is called.
type blockedRequests struct {
	hasArrived atomic.Bool
	release    func()
}

// blockRequests replaces the bucket's fault. It selects the requests with method whose path contains pathPart.
func (f *fixture) blockRequests(t *testing.T, method, pathPart string) *blockedRequests {
	released := make(chan struct{})
	blocked := &blockedRequests{release: sync.OnceFunc(func() { close(released) })}
	t.Cleanup(blocked.release)
	f.bucket.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method == method && strings.Contains(request.URL.Path, pathPart) {
			blocked.hasArrived.Store(true)
			<-released
		}
		serve(response, request)
	})
	return blocked
}

func (b *blockedRequests) waitForArrival(t *testing.T) {
	testcluster.WaitUntil(t, "a request is blocked", b.hasArrived.Load)
}

// denyWrites replaces the bucket's fault. It refuses each PUT whose path contains pathPart.
func (f *fixture) denyWrites(pathPart string) {
	f.bucket.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method == http.MethodPut && strings.Contains(request.URL.Path, pathPart) {
			blobtest.WriteError(response, http.StatusForbidden, "AccessDenied")
		} else {
			serve(response, request)
		}
	})
}

// These start the names of the files of the first update of an export without segments, or of segment 0.
const (
	updateDataPrefix       = "data-1000001"
	updateCheckpointPrefix = "checkpoint-1000001"
)

func (f *fixture) deleteCuts(t *testing.T) { testcluster.DeleteCuts(t, f.internalClient) }

// startExportWithUpdate deletes the cut of an export to the bucket before its first page. It sets every record to value once
// the export has read some, and calls setFault before the export continues.
func (f *fixture) startExportWithUpdate(t *testing.T, value string, setFault func(), arguments ...string) *runningCommand {
	firstCheckpoint := f.blockRequests(t, http.MethodPut, "/checkpoint-")
	command := f.startCommand(t, arguments...)
	firstCheckpoint.waitForArrival(t)
	f.deleteCuts(t)
	uploads := f.blockRequests(t, http.MethodPost, "/data-")
	firstCheckpoint.release()
	uploads.waitForArrival(t)
	f.overwriteRecords(t, value)
	setFault()
	uploads.release()
	return command
}

func openStore(t *testing.T, location string) blob.Store {
	store, err := blob.Open(t.Context(), location, testcluster.Timeout)
	require.NoError(t, err)
	return store
}

func listFiles(t *testing.T, location, prefix string) map[string]int64 {
	listing, err := openStore(t, location).ListPrefix(t.Context(), prefix)
	require.NoError(t, err)
	return listing
}

// assertExport checks that the export at location has recordCount records, each with expectedValue.
func (f *fixture) assertExport(t *testing.T, location, expectedValue string) {
	t.Helper()
	assert.Contains(t, f.runCommand(t, 0, "verify", location), fmt.Sprintln(recordCount))
	assert.Equal(t, map[string]int{expectedValue: recordCount}, countValues(t, location))
}

// countValues returns the number of records of the export at location, by value.
func countValues(t *testing.T, location string) map[string]int {
	export, err := archive.OpenComplete(t.Context(), location, testcluster.Timeout)
	require.NoError(t, err)
	cursor, countsByValue := export.NewCursor(position.All()), map[string]int{}
	defer cursor.Close()
	for row, err := cursor.Next(t.Context()); row != nil || err != nil; row, err = cursor.Next(t.Context()) {
		require.NoError(t, err)
		countsByValue[string(row.Value)]++
	}
	return countsByValue
}
