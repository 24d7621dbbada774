package jobmodel

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// event is a fault, or an action of the operator or the application.
type event struct {
	isPossible func(*model) bool
	apply      func(*model)
}

func hasProcess(m *model) bool { return len(m.processes) > 0 }

func isFollowing(m *model) bool { return m.command.follows && m.readOnlyTime.IsZero() }

var events = map[string]event{
	"kill": {hasProcess, func(m *model) { drawElement(m.random, m.processes...).kill() }},
	"second process with the same checkpoint": {hasProcess, func(m *model) { m.startProcess(drawElement(m.random, m.processes...).segmentIndex) }},
	"takeover without the checkpoint": {func(m *model) bool { return hasProcess(m) && m.command.jobID != "" }, func(m *model) {
		index := drawElement(m.random, m.processes...).segmentIndex
		m.segments[index].checkpointPath, m.hasLostCheckpoint = filepath.Join(m.TempDir(), "checkpoint"), true
		m.startProcess(index)
	}},
	"resume from an old checkpoint": {hasProcess, func(m *model) {
		p := drawElement(m.random, m.processes...)
		if checkpoint, err := os.ReadFile(p.checkpointPath); err == nil {
			time.Sleep(m.drawDuration() / 4)
			m.hasLostCheckpoint = true
			p.kill()
			<-p.exited
			require.NoError(m, os.WriteFile(p.checkpointPath, checkpoint, 0o600))
		}
	}},
	"late requests":  {hasProcess, func(m *model) { m.destination.deliverLateRequests(m.random, 50) }},
	"source writes":  {func(m *model) bool { return m.command.follows }, (*model).changeSource},
	"source holds":   {isFollowing, (*model).addSourceHolds},
	"source release": {isFollowing, (*model).releaseSourceHold},
	"cut-over":       {isFollowing, (*model).startCutOver},
	"cancelled cut-over": {func(m *model) bool { return m.command.follows && !isFollowing(m) }, func(m *model) {
		require.NoError(m, m.source.Admin.SetSetting(m.Context(), "read-only", "off"))
		m.setReadOnlyTime(time.Time{})
		m.lossTime = time.Now()
		m.changeSource()
	}},
	"removal of the destination's holds": {func(m *model) bool { return m.source != nil }, func(m *model) {
		m.removeDestinationHolds()
		m.lossTime, m.mayBeRefused = time.Now(), true
	}},
}

// clusterEvents apply to either cluster, unless their apply reports false.
var clusterEvents = map[string]func(*model, *cluster) bool{
	"outage": func(m *model, c *cluster) bool {
		c.stopTwoNodes(m.random, m.drawDuration())
		return true
	},
	"clock step": func(m *model, c *cluster) bool {
		c.clockOffset.Store(int64(drawElement(m.random, -time.Hour, -10*time.Second, 0, 10*time.Second, time.Hour)))
		return true
	},
	"leader change": func(m *model, c *cluster) bool {
		partition := drawElement(m.random, c.ListDataPartitions()...)
		return c.Admin.TransferLeader(c.NewTimeoutContext(2*time.Second), partition.ID, drawElement(m.random, partition.Replicas...)) == nil
	},
	"split": func(m *model, c *cluster) bool {
		_, err := c.Admin.SplitPartition(c.Context(), drawElement(m.random, c.ListDataPartitions()...).ID)
		return err == nil
	},
	"restore": func(m *model, c *cluster) bool {
		if c.snapshots == nil {
			c.takeSnapshots()
			return false
		}
		m.recordLoss(c, c.restoreSnapshots)
		return true
	},
	"recovery": func(m *model, c *cluster) bool {
		if c.laggingID != 0 {
			m.recordLoss(c, func() time.Time { return c.recoverFromLaggingNode(m.random) })
			return true
		} else if c.canLoseQuorum() {
			c.stopLaggingNode(m.random)
		}
		return false
	},
}

// selectEvents chooses the events of the seed, and may prepare a loss of the whole job.
func (m *model) selectEvents() {
	names := slices.Sorted(maps.Keys(events))
	for _, name := range slices.Sorted(maps.Keys(clusterEvents)) {
		names = append(names, name+" of the destination")
		if m.source != nil && m.random.drawChance(50) {
			names = append(names, name+" of the source")
		}
	}
	m.events = drawSubset(m.random, names)
	if m.command.follows {
		m.events = append(m.events, "source writes", "source holds", "source release")
	}
	for _, name := range []string{"restore of the destination", "recovery of the destination"} {
		if slices.Contains(m.events, name) && m.random.drawChance(60) {
			m.applyEvent(name)
		}
	}
}

func (m *model) applyEvent(name string) {
	if e, isKnown := events[name]; isKnown {
		if e.isPossible(m) {
			m.logEvent("%s", name)
			e.apply(m)
		}
		return
	}
	kind, clusterName, _ := strings.Cut(name, " of the ")
	c := map[string]*cluster{"source": m.source, "destination": m.destination}[clusterName]
	m.logEvent("%s begins", name)
	m.logEvent("%s ends, applied=%t", name, clusterEvents[kind](m, c))
}

// releaseSourceHold then changes the released key twice, so that a late request would leave an outdated value.
func (m *model) releaseSourceHold() {
	caseID := drawElement(m.random, m.listCases()...)
	m.swapWithholding(m.random.drawChance(50))
	defer m.swapWithholding(false)
	_, _ = m.source.Store.RemoveCase(m.Context(), caseID)
	key := caseID
	if caseID == tagPrefix {
		key += "1000"
	}
	for range 2 {
		_ = m.source.tryWriteKeys(m.newValue(), key)
		time.Sleep(drawElement(m.random, time.Second/2, 5*time.Second, 5*time.Second))
	}
}

func (m *model) removeDestinationHolds() {
	for _, caseID := range m.listCases() {
		m.destination.removeHolds(caseID)
	}
}

func (m *model) startCutOver() {
	m.setReadOnlyTime(time.Now())
	require.NoError(m, m.source.Admin.SetSetting(m.Context(), "read-only", "on"))
}

func (m *model) setReadOnlyTime(readOnlyTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.readOnlyTime = readOnlyTime
}

// recordLoss calls loseWrites, which returns the time of the loss in c, or zero if there was none.
func (m *model) recordLoss(c *cluster, loseWrites func() time.Time) {
	var copiedKeys []string
	if c == m.source {
		copiedKeys = m.destination.readState().listKeys()
	}
	lossTime := loseWrites()
	if lossTime.IsZero() {
		return
	}
	m.logEvent("the %s has lost writes at %s", c.name, lossTime.Format("15:04:05.000"))
	m.lossTime, m.mayBeRefused = lossTime, true
	if c == m.destination {
		m.onlyCopies = nil
		return
	}
	// The loss may have ended read-only mode, or brought it back, in some partitions.
	m.hasSourceLostWrites = true
	require.NoError(m, c.Admin.SetSetting(m.Context(), "read-only", "off"))
	m.setReadOnlyTime(time.Time{})
	remaining := c.readState().Values
	for _, key := range copiedKeys {
		if strings.HasPrefix(key, "permanent/") && remaining[key] == "" && !m.command.overwrites {
			m.onlyCopies = append(m.onlyCopies, key)
		}
	}
}
