package jobmodel

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/simnet"
)

const (
	tagPrefix                      = "{u}/"
	plainKeyCount, dividedTagCount = 40, 200
	// heldKeyCount counts the leading keys that the source holds at times, each under a case of its own name.
	heldKeyCount = 4
)

// jobCommand has the flags of the job that the operator runs.
type jobCommand struct {
	jobID                        string
	segmentCount                 int
	follows, deletes, overwrites bool
	// maxDeletes is nil, or exactly what the job needs.
	maxDeletes *int64
}

// segmentStatus is what the operator knows of a segment.
type segmentStatus struct {
	checkpointPath string
	isDone         bool
}

// model is an operator who runs one copy or import under faults, and follows the manual.
type model struct {
	*testing.T
	random *randomSource
	// An import has export and no source. exported is the content of export.
	source, destination *cluster
	export              *archive.Export
	exported            clusterState
	// textPath, unless it is empty, names the JSON Lines that the import reads in place of export.
	textPath string
	keys     []string
	// requestFaults and events name the faults of this seed.
	requestFaults, events []string

	command   jobCommand
	segments  []segmentStatus
	processes []*process
	// claimTime, unless it is zero, is when a process has last reported that no segment of the job is unfinished.
	claimTime time.Time
	// lossTime is that of the last event which has invalidated finished work. It is zero without one.
	lossTime time.Time
	// mayBeRefused is set once the manual permits a refusal of command.
	mayBeRefused                           bool
	hasSourceLostWrites, hasLostCheckpoint bool
	// outdatedHeldKeys has the keys that the source had deleted when an earlier pass without deletions carried a hold on them.
	outdatedHeldKeys []string
	// onlyCopies has the keys that the source has lost, and that the destination must keep.
	onlyCopies                         []string
	processCount, jobCount, writeCount int

	// mutex guards the fields below, which the processes use.
	mutex   sync.Mutex
	history []string
	// faultRate scales the chance of a fault at each request.
	faultRate int
	// withholdsNextWrite is a fault that an event has requested.
	withholdsNextWrite bool
	// readOnlyTime is when the present cut-over began, and zero without one.
	readOnlyTime time.Time
	// verificationTime precedes the final checks of the job, which cannot notice every later loss. It is zero before the first request to finish.
	verificationTime time.Time
}

func TestCopyIsCompleteAfterExitCodeZero(t *testing.T) {
	runSeeds(t, 14, func(t *testing.T, random *randomSource) {
		m := newModel(t, random)
		m.prepareCopy()
		m.runJob()
	})
}

func TestImportIsCompleteAfterExitCodeZero(t *testing.T) {
	runSeeds(t, 14, func(t *testing.T, random *randomSource) {
		m := newModel(t, random)
		m.prepareImport()
		m.runJob()
	})
}

func newModel(t *testing.T, random *randomSource) *model {
	m := &model{T: t, random: random, requestFaults: drawSubset(random, slices.Sorted(maps.Keys(requestFaults)))}
	m.source = startCluster(t, "source", drawElement(random, 3, 3, 5), 1+random.drawNumber(4))
	m.destination = startCluster(t, "destination", drawElement(random, 3, 5, 5), 1+random.drawNumber(4))
	for _, c := range []*cluster{m.source, m.destination} {
		c.Network.SetConditions(simnet.Conditions{MaxDelay: 2 * time.Millisecond})
	}
	t.Cleanup(func() {
		m.killProcesses()
		if t.Failed() || testing.Verbose() {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			t.Log("\n" + strings.Join(m.history, "\n"))
		}
	})
	for index := range plainKeyCount {
		m.keys = append(m.keys, fmt.Sprint("key", random.drawNumber(1000), "/", index))
	}
	if random.drawChance(40) {
		for index := range dividedTagCount {
			m.keys = append(m.keys, fmt.Sprint(tagPrefix, 1000+index))
		}
	}
	m.source.writeKeys("initial", m.keys...)
	if m.hasDividedTag() && random.drawChance(30) {
		m.divideTag(m.source)
	}
	return m
}

// drawSubset returns at least one element. A seed with few kinds of fault repeats and combines those more often.
func drawSubset(random *randomSource, elements []string) []string {
	required := drawElement(random, elements...)
	return slices.DeleteFunc(elements, func(element string) bool { return element != required && random.drawChance(55) })
}

func (m *model) hasDividedTag() bool { return len(m.keys) > plainKeyCount }

func (m *model) divideTag(c *cluster) { c.divideTag(m.keys[plainKeyCount], m.keys[len(m.keys)-1]) }

func (m *model) drawCommand() jobCommand {
	command := jobCommand{segmentCount: drawElement(m.random, 1, 2, 2, 3)}
	if command.segmentCount > 1 || m.random.drawChance(50) {
		command.jobID = "job"
	}
	return command
}

func (m *model) prepareCopy() {
	command := m.drawCommand()
	command.follows, command.deletes = m.random.drawChance(60), m.random.drawChance(50)
	switch {
	case m.hasDividedTag() || m.random.drawChance(40): // The job follows an earlier pass.
		if m.random.drawChance(50) {
			m.addSourceHolds()
		}
		m.runEarlierPass()
		if m.random.drawChance(30) {
			m.changeSource()
			m.addSourceHolds()
			m.runEarlierPass()
			sourceValues := m.source.readState().Values
			m.outdatedHeldKeys = slices.DeleteFunc(slices.Sorted(maps.Keys(m.destination.readState().HeldKeys)), func(key string) bool { return sourceValues[key] != "" })
		}
		command.deletes = true
		if m.hasDividedTag() {
			m.divideTag(m.destination)
		}
	case m.random.drawChance(30):
		m.destination.writeKeys("foreign", append(m.drawKeys(), "extra")...)
		command.deletes, command.overwrites = true, true
	}
	if m.random.drawChance(30) {
		m.source.takeSnapshots()
	}
	m.changeSource()
	m.addSourceHolds()
	if command.deletes && !command.follows {
		command.maxDeletes = m.drawDeletionLimit(m.source.readState())
	}
	m.startJob(command)
}

func (m *model) runEarlierPass() {
	m.startJob(jobCommand{segmentCount: 1})
	p := m.startProcess(0)
	<-p.exited
	require.NoError(m, p.err)
	m.processes = nil
}

func (m *model) drawDeletionLimit(expected clusterState) *int64 {
	if m.random.drawChance(50) {
		return nil
	}
	return new(int64(len(slices.DeleteFunc(m.destination.readState().listKeys(), func(key string) bool { return expected.Values[key] != "" }))))
}

// writeTextInput gives each key an earlier line with another value, which the last line must replace.
func (m *model) writeTextInput() {
	var text []byte
	for _, key := range m.exported.listKeys() {
		text = fmt.Appendf(text, "{\"key\":%q,\"value\":\"earlier line\"}\n", key)
	}
	for _, key := range m.exported.listKeys() {
		text = fmt.Appendf(text, "{\"key\":%q,\"value\":%q}\n", key, m.exported.Values[key])
	}
	m.textPath = filepath.Join(m.TempDir(), "records.jsonl")
	require.NoError(m, os.WriteFile(m.textPath, text, 0o600))
	clear(m.exported.Holds)
	clear(m.exported.HeldKeys)
}

func (m *model) prepareImport() {
	command := m.drawCommand()
	m.changeSource()
	m.addSourceHolds()
	m.export, m.exported = m.source.writeExport(), m.source.readState()
	m.source.StopNodes(m.source.memberIDs...)
	m.source = nil
	if m.random.drawChance(30) {
		m.writeTextInput()
	}
	if m.hasDividedTag() {
		m.destination.writeKeys("foreign", m.keys...)
		m.divideTag(m.destination)
		m.destination.writeKeys("", m.keys...)
	}
	if m.random.drawChance(60) {
		keys := slices.DeleteFunc(m.drawKeys(), func(key string) bool { return m.exported.Values[key] == "" })
		if command.overwrites, command.deletes = true, m.textPath == "" && m.random.drawChance(70); command.deletes {
			keys = append(keys, "extra1", "extra2", "extra3", "extra4")
		}
		m.destination.writeKeys("foreign", keys...)
	}
	if command.deletes {
		command.maxDeletes = m.drawDeletionLimit(m.exported)
	}
	m.startJob(command)
}

func (m *model) drawKeys() []string {
	return slices.DeleteFunc(slices.Clone(m.keys), func(string) bool { return m.random.drawChance(70) })
}

func (m *model) drawDuration() time.Duration {
	return drawElement(m.random, 10*time.Millisecond, 300*time.Millisecond, time.Second, 3*time.Second, 6*time.Second, 12*time.Second, 40*time.Second)
}

func (m *model) newValue() string {
	m.writeCount++
	return fmt.Sprint("value", m.writeCount)
}

// changeSource ignores errors, as of holds and read-only mode: the result is compared with whatever the source then has.
// It creates one key that is never deleted.
func (m *model) changeSource() {
	value := m.newValue()
	_ = m.source.tryWriteKeys(value, append(m.drawKeys(), "permanent/"+value)...)
	_ = m.source.tryWriteKeys("", drawElement(m.random, m.keys...), drawElement(m.random, m.keys[:heldKeyCount]...))
}

func (m *model) addSourceHolds() {
	holds := []hold.Hold{{Key: []byte(tagPrefix), IsPrefix: true, Case: tagPrefix}}
	for _, key := range m.keys[:heldKeyCount] {
		holds = append(holds, hold.Hold{Key: []byte(key), Case: key})
	}
	_ = m.source.Store.AddHolds(m.Context(), slices.DeleteFunc(holds, func(hold.Hold) bool { return m.random.drawChance(25) }))
}

func (m *model) listCases() []string { return append(slices.Clone(m.keys[:heldKeyCount]), tagPrefix) }

// startJob gives each segment a new checkpoint.
func (m *model) startJob(command jobCommand) {
	if m.jobCount++; command.jobID != "" {
		command.jobID = fmt.Sprint("job", m.jobCount)
	}
	m.command, m.segments, m.claimTime = command, make([]segmentStatus, command.segmentCount), time.Time{}
	for index := range m.segments {
		m.segments[index].checkpointPath = filepath.Join(m.TempDir(), "checkpoint")
	}
	m.mutex.Lock()
	m.verificationTime = time.Time{}
	m.mutex.Unlock()
	m.logEvent("new job %+v", command)
}

func (m *model) logEvent(format string, arguments ...any) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.history = append(m.history, time.Now().Format("15:04:05.000 ")+fmt.Sprintf(format, arguments...))
}

func (m *model) setFaultRate(faultRate int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faultRate = faultRate
}

// swapWithholding returns the previous value of withholdsNextWrite.
func (m *model) swapWithholding(withholdsNextWrite bool) (previous bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, m.withholdsNextWrite = m.withholdsNextWrite, withholdsNextWrite
	return previous
}

// drawRequestFault prefers the rare requests that change something.
func (m *model) drawRequestFault(sent request) bool {
	perMille := 2
	switch {
	case sent.changesHolds:
		perMille = 200
	case sent.finishesSegment:
		perMille = 80
	case sent.writesRecords || sent.updatesJob:
		perMille = 25
	case sent.changesLock:
		perMille = 10
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.random.drawNumber(1000) < perMille*m.faultRate
}

// recordFinishRequest takes times that precede the final checks of the process.
func (m *model) recordFinishRequest(startTime, lastWriteTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.verificationTime = slices.MaxFunc([]time.Time{m.verificationTime, startTime, lastWriteTime, m.readOnlyTime}, time.Time.Compare)
}

func (m *model) getVerificationTime() time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.verificationTime
}

func (m *model) killProcesses() {
	for _, p := range m.processes {
		p.kill()
		<-p.exited
	}
	m.processes = nil
}
