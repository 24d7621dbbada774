package jobmodel

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/copyjob"
	"github.com/telwick/telwick/internal/job/writejob"
	"github.com/telwick/telwick/internal/kvclient"
)

const (
	maxEventCount = 30
	// maxFinalRunCount bounds the runs of each segment that the documented steps need once the faults have ended.
	maxFinalRunCount = 6
	processTimeout   = 5 * time.Minute
)

func (m *model) runJob() {
	m.selectEvents()
	m.setFaultRate(drawElement(m.random, 0, 1, 2, 4, 6))
	isSequential := !m.command.follows && m.random.drawChance(50)
	for range 5 + m.random.drawNumber(maxEventCount-5) {
		if m.collectExits(); m.isFinished() {
			break
		}
		for _, index := range m.listIdleSegments() {
			if (!isSequential || len(m.processes) == 0) && m.random.drawChance(70) {
				m.startProcess(index)
			}
		}
		time.Sleep(m.drawDuration() / 8)
		if m.collectExits(); !m.isFinished() {
			m.applyEvent(drawElement(m.random, m.events...))
			m.resumeProcesses(60)
		}
	}
	m.logEvent("the faults end")
	m.setFaultRate(0)
	time.Sleep(time.Millisecond) // The last fault then has begun.
	m.resumeProcesses(100)
	m.destination.deliverLateRequests(m.random, drawElement(m.random, 0, 50, 100))
	m.finishJob()
	if !m.lossTime.IsZero() && !m.lossTime.Before(m.getVerificationTime()) {
		m.logEvent("the last loss does not precede the final checks")
		m.replaceJob()
		m.finishJob()
	}
	m.checkResult()
}

func (m *model) resumeProcesses(percent int) {
	for _, p := range m.processes {
		if m.random.drawChance(percent) {
			p.setPaused(false)
		}
	}
}

func (m *model) isFinished() bool {
	return len(m.processes) == 0 && !m.claimTime.IsZero() && !slices.ContainsFunc(m.segments, func(segment segmentStatus) bool { return !segment.isDone })
}

// listIdleSegments returns those that the operator must run. After a loss, that can be all of them again.
func (m *model) listIdleSegments() (indexes []int) {
	for index, segment := range m.segments {
		if !segment.isDone && !slices.ContainsFunc(m.processes, func(p *process) bool { return p.segmentIndex == index }) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) == 0 && len(m.processes) == 0 && !m.isFinished() {
		require.False(m, m.lossTime.IsZero(), "every segment has exited 0, and each has reported that others are unfinished")
		m.repeatSegments(func(int) bool { return true })
		return m.listIdleSegments()
	}
	return indexes
}

func (m *model) repeatSegments(isSelected func(index int) bool) {
	for index := range m.segments {
		m.segments[index].isDone = m.segments[index].isDone && !isSelected(index)
	}
	m.claimTime = time.Time{}
}

// finishJob runs one process at a time, without faults.
func (m *model) finishJob() {
	if isFollowing(m) && !m.isFinished() {
		m.startCutOver()
	}
	m.waitForProcesses()
	m.collectExits()
	for runCount := 0; !m.isFinished(); runCount++ {
		require.Less(m, runCount, maxFinalRunCount*len(m.segments), "the documented steps do not finish the job")
		if isFollowing(m) {
			m.startCutOver()
		}
		time.Sleep(5 * time.Second) // The controller then has released the lock of a killed process that had finished.
		before := m.destination.readState()
		indexes := m.listIdleSegments()
		p := m.startProcess(indexes[runCount%len(indexes)])
		m.waitForProcesses()
		if getExitCode(p.err) == exitRefused {
			require.Equal(m, before, m.destination.readState(), "%s has exited 2: %v", p.name, p.err)
		}
		m.collectExits()
	}
}

func (m *model) waitForProcesses() {
	for _, p := range m.processes {
		select {
		case <-p.exited:
		case <-time.After(processTimeout):
			require.FailNow(m, "a process does not exit", "%s, without faults", p.name)
		}
	}
}

// collectExits follows the advice of each process that has exited.
func (m *model) collectExits() {
	var exited []*process
	m.processes = slices.DeleteFunc(m.processes, func(p *process) bool {
		hasExited := p.hasExited()
		if hasExited {
			exited = append(exited, p)
		}
		return hasExited
	})
	slices.SortStableFunc(exited, func(a, b *process) int { return a.exitTime.Compare(b.exitTime) })
	needsNewJob := false
	for _, p := range exited {
		needsNewJob = !m.followAdvice(p) || needsNewJob
	}
	if needsNewJob {
		m.replaceJob()
	}
}

// followAdvice reports false if the job cannot continue.
func (m *model) followAdvice(p *process) bool {
	p.mutex.Lock()
	isKilled, hasWritten, notices := p.isKilled, !p.lastWriteTime.IsZero(), p.notices.String()
	p.mutex.Unlock()
	segment, code, message := &m.segments[p.segmentIndex], getExitCode(p.err), fmt.Sprint(p.err)
	if isKilled {
		m.logEvent("%s was killed at %s", p.name, p.exitTime.Format("15:04:05.000"))
		segment.isDone = false
		return true
	}
	m.logEvent("%s has exited %d at %s: %s", p.name, code, p.exitTime.Format("15:04:05.000"), message)
	// After a loss, a process without the latest checkpoint can count a deletion twice, and stop at the limit.
	// So can any process after a hold has refused an outdated key, because the job counts a deletion before it is sent.
	mayReachLimit := (m.mayBeRefused && m.hasLostCheckpoint || len(m.outdatedHeldKeys) > 0) && strings.Contains(message, "would exceed its limit")
	if code == exitRefused && m.lossTime.Before(p.startTime) && !mayReachLimit {
		require.False(m, hasWritten, "%s has exited 2 after a write: %s", p.name, message)
	}
	switch {
	case code == exitSuccess || (code == exitRefused && strings.Contains(message, "has finished") && !strings.Contains(message, "others have written")):
		segment.isDone = true
		if !strings.Contains(notices, "have not finished yet") {
			m.claimTime = p.exitTime
		}
	case code == exitRefused:
		// An import without an ID starts again after a finish that the operator has not seen.
		isNewImport := m.export != nil && m.command.jobID == "" && !m.getVerificationTime().IsZero()
		require.True(m, m.mayBeRefused || isNewImport || mayReachLimit, "%s is refused without a loss: %s", p.name, message)
		return false
	case code == exitNegative && !m.mayBeRefused && m.refusesOnlyOutdatedKeys(p.err):
		// This is the known issue of TestCopyDeletesAKeyThatAPassWithoutDeletionsHasPutUnderAHold.
		for _, key := range listRefusedKeys(p.err) {
			if strings.HasPrefix(key, tagPrefix) {
				key = tagPrefix
			}
			m.logEvent("removal of the case %q, which holds an outdated key", key)
			m.destination.removeHolds(key)
		}
		m.lossTime, segment.isDone = time.Now(), false
	case code == exitNegative:
		require.True(m, m.mayBeRefused, "%s has exited 1 without a loss: %s", p.name, message)
		m.removeDestinationHolds()
		m.lossTime, segment.isDone = time.Now(), false
		return m.export == nil
	case errors.Is(p.err, job.ErrSuperseded):
	case errors.As(p.err, new(*continuity.RollbackError)) && strings.Contains(message, "cluster unlock"):
		// A job cannot tell a restore from a restart of every node while it was waiting for them.
		require.True(m, m.hasSourceLostWrites || strings.Contains(message, "cannot be told from a restore"), "%s reports a loss of the source: %s", p.name, message)
		return false
	default:
		segment.isDone = false
		_, names, namesSegments := strings.Cut(message, "repeat this command:")
		if repeatsAll := strings.Contains(message, "repeat the command of each finished segment"); repeatsAll || namesSegments {
			m.repeatSegments(func(index int) bool { return repeatsAll || strings.Contains(names, fmt.Sprint(index, "/")) })
		}
	}
	return true
}

func (m *model) refusesOnlyOutdatedKeys(err error) bool {
	keys := listRefusedKeys(err)
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key string) bool { return !slices.Contains(m.outdatedHeldKeys, key) })
}

// listRefusedKeys returns nil unless err is the refusal of a hold.
func listRefusedKeys(err error) []string {
	if refusal := (*writejob.HeldError)(nil); errors.As(err, &refusal) {
		return refusal.Keys
	}
	return nil
}

// replaceJob abandons the job, and starts one that may replace whatever the destination has.
func (m *model) replaceJob() {
	m.killProcesses()
	m.checkOnlyCopies(m.destination.readState())
	m.onlyCopies = nil
	_, err := copyjob.Unlock(m.Context(), m.destination.Store)
	require.NoError(m, err)
	command := m.command
	command.deletes, command.overwrites, command.maxDeletes = true, true, nil
	m.startJob(command)
}

func (m *model) checkOnlyCopies(state clusterState) {
	for _, key := range m.onlyCopies {
		require.NotEmpty(m, state.Values[key], "the copy has deleted the key %q, which its source has lost", key)
	}
}

func (m *model) checkResult() {
	expected := m.exported
	if m.source != nil {
		expected = m.source.readState()
	}
	requireComplete := func(moment string) {
		actual := m.destination.readState()
		m.checkOnlyCopies(actual)
		require.Equal(m, expected.Values, actual.Values, "records %s", moment)
		require.Equal(m, expected.Holds, actual.Holds, "holds %s", moment)
		// A hold that covers only a part of its prefix in the source is carried whole.
		require.Subset(m, actual.HeldKeys, expected.HeldKeys, "held keys %s", moment)
		require.Empty(m, actual.Locked, "locks %s", moment)
	}
	requireComplete("after the job")
	m.destination.deliverLateRequests(m.random, 50)
	requireComplete("after late requests")

	keys := expected.listKeys()
	heldKeys := m.destination.readState().HeldKeys
	if err := m.destination.tryWriteKeys("newest", keys...); len(heldKeys) > 0 {
		require.ErrorIs(m, err, kvclient.ErrHeld)
	} else {
		require.NoError(m, err)
	}
	expected.Values = maps.Clone(expected.Values)
	for _, key := range keys {
		if !heldKeys[key] {
			expected.Values[key] = "newest"
		}
	}
	m.destination.deliverLateRequests(m.random, 100)
	requireComplete("after new writes and all late requests")
}
