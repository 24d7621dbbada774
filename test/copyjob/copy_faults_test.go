package copyjob

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/test/jobtest"
)

var copyFaultCount = flag.Int("copy-faults", 14, "faults of TestFollowingCopyStaysExactUnderRandomFaults")

// modelWriter writes to the source, and knows its records.
type modelWriter struct {
	// mutex is held during each write, so holding it pauses the writer.
	mutex   sync.Mutex
	records jobtest.RecordMap
}

// writeUntilReadOnly overwrites and deletes a few keys often, and others so rarely that no later write hides a fault.
func (w *modelWriter) writeUntilReadOnly(t *testing.T, source *jobtest.TestCluster) {
	for index := 0; ; index++ {
		key := fmt.Sprint("key", rand.N([]int{50, 2000, 50_000}[index%3]))
		mutation := kvclient.Mutation{Key: []byte(key), Delete: rand.N(4) == 0}
		if !mutation.Delete {
			mutation.Value = fmt.Append(nil, index)
		}
		if err := w.write(t, source, mutation); err != nil {
			assert.True(t, t.Context().Err() != nil || errors.Is(err, kvclient.ErrPermissionDenied), err)
			return
		}
		time.Sleep(time.Millisecond)
	}
}

func (w *modelWriter) write(t *testing.T, source *jobtest.TestCluster, mutation kvclient.Mutation) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, err := source.Client.Batch(t.Context(), []kvclient.Mutation{mutation}); err != nil {
		return err
	}
	w.records[string(mutation.Key)] = string(mutation.Value)
	if mutation.Delete {
		delete(w.records, string(mutation.Key))
	}
	return nil
}

// copyProcess is a process whose exit can be polled.
type copyProcess struct {
	*jobtest.RunningCommand
	exited chan struct{}
}

func (p *copyProcess) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *copyProcess) sendSignal(signal syscall.Signal) {
	_ = p.Process.Signal(signal) // It fails only if the process has exited.
}

func (p *copyProcess) requireExitCode(t *testing.T, expectedCodes ...int) {
	t.Helper()
	jobtest.WaitUntil(t, "the copy has exited", p.hasExited)
	require.Contains(t, expectedCodes, p.ProcessState.ExitCode(), &p.Stderr)
}

// faultyCopy keeps one process of a following copy running, as a supervisor would.
type faultyCopy struct {
	t *testing.T
	*jobtest.CopyJob
	proxy   *holdingProxy
	writer  modelWriter
	current *copyProcess
	// lateEvents holds what an earlier fault has left to happen at any later time.
	lateEvents      []func()
	hasSnapshot     bool
	olderCheckpoint string
}

func (c *faultyCopy) startProcess() {
	process := &copyProcess{c.Start(c.t), make(chan struct{})}
	go func() {
		_ = process.Wait() // The exit code tells the outcome.
		close(process.exited)
	}()
	c.current = process
}

// restartIfExited accepts only the exit code that asks for the same command again.
func (c *faultyCopy) restartIfExited() {
	if c.current.hasExited() {
		c.current.requireExitCode(c.t, 3)
		c.startProcess()
	}
}

func (c *faultyCopy) killProcess() {
	c.current.sendSignal(syscall.SIGKILL)
	c.current.requireExitCode(c.t, -1, 3)
}

func (c *faultyCopy) kill() {
	c.killProcess()
	c.olderCheckpoint = c.ReadCheckpoint(c.t)
	c.startProcess()
}

func (c *faultyCopy) suspend() {
	c.current.sendSignal(syscall.SIGSTOP)
	time.Sleep(rand.N(2 * time.Second))
	c.current.sendSignal(syscall.SIGCONT)
}

// startSecondProcess leaves the first one running or suspended. A suspended one that has not yet
// claimed the checkpoint takes over in its turn.
func (c *faultyCopy) startSecondProcess() {
	first := c.current
	if rand.N(2) == 0 {
		first.sendSignal(syscall.SIGSTOP)
	}
	c.startProcess()
	c.lateEvents = append(c.lateEvents, func() {
		first.sendSignal(syscall.SIGCONT)
		time.Sleep(time.Second)
		first.sendSignal(syscall.SIGKILL)
		first.requireExitCode(c.t, -1, 0, 2, 3)
	})
}

func (c *faultyCopy) delayRequests() {
	held := c.proxy.hold()
	time.Sleep(rand.N(1500 * time.Millisecond))
	held.release()
}

func (c *faultyCopy) delayRequestsPastTheProcess() {
	held := c.proxy.holdAfterLockChanges()
	time.Sleep(700 * time.Millisecond)
	c.killProcess()
	c.proxy.admitNewConnections()
	c.startProcess()
	c.lateEvents = append(c.lateEvents, func() { held.deliver(c.t) })
}

func (c *faultyCopy) takeSnapshot() {
	if !c.hasSnapshot {
		c.Destination.SnapshotDisks(c.t)
		c.hasSnapshot = true
	}
}

func (c *faultyCopy) restoreDestination() {
	if !c.hasSnapshot {
		c.takeSnapshot()
		c.checkExactness()
	}
	c.Destination.RestoreDisks(c.t)
	c.hasSnapshot = false
	if rand.N(2) == 0 {
		c.lateEvents = append(c.lateEvents, c.takeSnapshot)
	}
}

func (c *faultyCopy) restoreCheckpoint() {
	c.killProcess()
	require.NoError(c.t, os.WriteFile(c.CheckpointPath, []byte(c.olderCheckpoint), 0o600))
	c.startProcess()
}

func (c *faultyCopy) runLateEvent() {
	index := rand.N(len(c.lateEvents))
	event := c.lateEvents[index]
	c.lateEvents = slices.Delete(c.lateEvents, index, index+1)
	event()
}

// checkExactness pauses the writer until the destination equals the source. Without writes, nothing can hide a lost one.
func (c *faultyCopy) checkExactness() {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	for deadline := time.Now().Add(jobtest.Timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		c.restartIfExited()
		if maps.Equal(c.writer.records, c.Destination.ReadRecords(c.t)) {
			return
		}
	}
	jobtest.AssertSameRecords(c.t, c.writer.records, c.Destination.ReadRecords(c.t))
	c.t.FailNow()
}

func TestFollowingCopyStaysExactUnderRandomFaults(t *testing.T) {
	t.Parallel()
	source := jobtest.StartCluster(t, 3, 3)
	destination, proxy := startProxiedCluster(t, 4)
	c := &faultyCopy{t: t, CopyJob: jobtest.NewCopyJob(t, source, destination, "--follow"), proxy: proxy}
	c.writer.records = source.PutPrefixedRecords(t, "key", 5000)
	var writing sync.WaitGroup
	writing.Go(func() { c.writer.writeUntilReadOnly(t, source) })
	t.Cleanup(writing.Wait)
	c.startProcess()
	c.checkExactness()
	jobtest.WaitUntil(t, "the copy has saved progress", func() bool { return jobtest.HasSavedProgress(t, c.CheckpointPath) })
	c.olderCheckpoint = c.ReadCheckpoint(t)

	faults := map[string]func(){
		"kill": c.kill, "suspension": c.suspend, "second process": c.startSecondProcess, "delay": c.delayRequests,
		"delay past the process": c.delayRequestsPastTheProcess, "restored destination": c.restoreDestination, "restored checkpoint": c.restoreCheckpoint,
	}
	// Each fault comes equally often, in a random order.
	names := slices.Repeat(slices.Collect(maps.Keys(faults)), *copyFaultCount)[:*copyFaultCount]
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	for index, name := range names {
		t.Logf("fault %d: %s", index+1, name)
		c.restartIfExited()
		faults[name]()
		time.Sleep(rand.N(time.Second))
		if len(c.lateEvents) > 0 && rand.N(3) == 0 {
			c.runLateEvent()
		}
		if rand.N(3) == 0 {
			c.checkExactness()
		}
	}

	source.SetReadOnly(t)
	writing.Wait()
	c.finish()
	jobtest.AssertSameRecords(t, c.writer.records, destination.ReadRecords(t))
	maps.Copy(c.writer.records, destination.PutPrefixedRecords(t, "after the cut-over/", 100))
	for len(c.lateEvents) > 0 {
		c.runLateEvent()
	}
	jobtest.AssertSameRecords(t, c.writer.records, destination.ReadRecords(t))
}

// finish reruns the copy of a read-only source until one process has exited 0, which may be an earlier one that took over.
func (c *faultyCopy) finish() {
	for range 5 {
		c.current.requireExitCode(c.t, 0, 2, 3)
		if c.current.ProcessState.ExitCode() != 3 {
			require.Contains(c.t, c.ReadCheckpoint(c.t), `"finished":true`, &c.current.Stderr)
			return
		}
		c.startProcess()
	}
	require.FailNow(c.t, "the copy does not finish", &c.current.Stderr)
}
