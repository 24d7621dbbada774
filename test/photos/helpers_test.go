package photos

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

var program string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "telwick-photos")
	if err != nil {
		log.Fatal(err)
	}
	program = filepath.Join(directory, "photos")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", program, "../../examples/photos").CombinedOutput(); err != nil {
		log.Fatalf("build the example: %v\n%s", err, output)
	}
	defer os.RemoveAll(directory)
	jobtest.Main(m)
}

// service runs the example on one cluster.
type service struct {
	*jobtest.TestCluster
	userCount int
}

func startService(t testing.TB, nodeCount, partitionCount, userCount, photoCount int) service {
	s := service{jobtest.StartCluster(t, nodeCount, partitionCount), userCount}
	s.runProgram(t, 0, "load", "-photos", fmt.Sprint(photoCount))
	return s
}

func (s service) newProgramCommand(t testing.TB, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), program, append(arguments, "-endpoints", s.GetEndpoints(), "-users", fmt.Sprint(s.userCount))...)
}

func (s service) runProgram(t testing.TB, expectedCode int, arguments ...string) jobtest.CommandResult {
	t.Helper()
	return jobtest.StartCommand(t, s.newProgramCommand(t, arguments...)).WaitForExit(t, expectedCode)
}

// runBackfill returns the number of writes that a user's change has preceded.
func (s service) runBackfill(t testing.TB, schema int, flags ...string) (writtenCount, conflictCount int) {
	output := s.runProgram(t, 0, append([]string{"backfill", "-schema", fmt.Sprint(schema)}, flags...)...).Stdout
	_, err := fmt.Sscanf(output, "rewrote %d photos after %d conflicts", &writtenCount, &conflictCount)
	require.NoError(t, err, output)
	return writtenCount, conflictCount
}

// startWorkload returns once a change is acknowledged.
func (s service) startWorkload(t testing.TB, actions *actionLog, rate int) *jobtest.RunningCommand {
	running := &jobtest.RunningCommand{Cmd: s.newProgramCommand(t, "workload", "-rate", fmt.Sprint(rate))}
	running.Stdout, running.Cmd.Stderr = actions, &running.Stderr
	previousCount := len(actions.listActions())
	require.NoError(t, running.Start())
	jobtest.WaitUntil(t, "the workload has made a change", func() bool { return len(actions.listActions()) > previousCount })
	return running
}

// action is an acknowledged change.
type action struct {
	name, key string
	revision  int
	latency   time.Duration
}

// actionLog parses the output of workloads that run one at a time. It is safe for concurrent use.
type actionLog struct {
	mutex    sync.Mutex
	unparsed []byte
	actions  []action
}

func (l *actionLog) Write(output []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unparsed = append(l.unparsed, output...)
	for {
		line, rest, isComplete := bytes.Cut(l.unparsed, []byte("\n"))
		if !isComplete {
			return len(output), nil
		}
		var parsed action
		if _, err := fmt.Sscan(string(line), &parsed.name, &parsed.key, &parsed.revision, &parsed.latency); err != nil {
			return 0, fmt.Errorf("parse the action %q: %w", line, err)
		}
		parsed.latency *= time.Microsecond
		l.actions, l.unparsed = append(l.actions, parsed), rest
	}
}

func (l *actionLog) listActions() []action {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.actions[:len(l.actions):len(l.actions)]
}

type storedPhoto struct{ Revision, Schema int }

func parsePhotos(t testing.TB, records jobtest.RecordMap) map[string]storedPhoto {
	photos := map[string]storedPhoto{}
	for key, value := range selectPhotos(records) {
		var parsed storedPhoto
		require.NoError(t, json.Unmarshal([]byte(value), &parsed), key)
		photos[key] = parsed
	}
	return photos
}

// findLostActions returns the actions that records contradict. It does not rely on the example's own check.
// An absent photo is not reported, since a killed workload may have deleted it without saying so. The quota covers that.
func findLostActions(t testing.TB, records jobtest.RecordMap, actions []action) (lost []action) {
	photos := parsePhotos(t, records)
	for _, a := range actions {
		stored, isPresent := photos[a.key]
		if (isPresent && (a.name == "delete" || stored.Revision < a.revision)) || (a.name == "register" && records[a.key] == "") {
			lost = append(lost, a)
		}
	}
	return lost
}

// requireValidState requires the invariants, and the effects of actions.
func (s service) requireValidState(t *testing.T, actions []action) {
	t.Helper()
	var photoCount int
	_, err := fmt.Sscanf(s.runProgram(t, 0, "check").Stdout, "%d photos, and no violation", &photoCount)
	require.NoError(t, err)
	require.GreaterOrEqual(t, photoCount, s.userCount)
	require.Empty(t, findLostActions(t, s.ReadRecords(t), actions))
}

// selectPhotos returns the records of photos.
func selectPhotos(records jobtest.RecordMap) jobtest.RecordMap {
	photos := maps.Clone(records)
	maps.DeleteFunc(photos, func(key, _ string) bool { return !strings.Contains(key, "}/photo/") })
	return photos
}
