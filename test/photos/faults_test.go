package photos

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/test/jobtest"
)

// backup is a state to restore, with the actions that were acknowledged before it was requested.
type backup struct {
	importArguments []string
	actions         []action
}

// exportRate makes an export last for seconds, in which users change many records that it has yet to read.
const exportRate = "1500"

// startExports starts a whole and a segmented export. The result waits for them.
func (s service) startExports(t *testing.T, actions *actionLog) (wait func() []backup) {
	whole, segmented, preceding := filepath.Join(t.TempDir(), "whole"), filepath.Join(t.TempDir(), "segmented"), actions.listActions()
	flags := []string{"export", "--max-rate", exportRate, "--workers", "2", "--timeout", jobtest.Timeout.String(), "--output"}
	commands := append(s.StartSegments(t, 3, append(flags, segmented)...), jobtest.StartCommand(t, s.NewCommand(t.Context(), append(flags, whole)...)))
	return func() []backup {
		for _, command := range commands {
			command.WaitForExit(t, 0)
		}
		return []backup{{[]string{whole}, preceding}, {[]string{segmented}, preceding}}
	}
}

func (s service) restoreBackup(t *testing.T, importArguments ...string) {
	s.Run(t, 0, append([]string{"import", "--delete", "--max-deletes", "1000000"}, importArguments...)...)
}

// listContinuousStates returns the last cut before each of times.
func listContinuousStates(t *testing.T, location string, times []time.Time) (backups []backup) {
	for _, at := range times {
		state, err := jobtest.OpenExport(t, location).At(t.Context(), at)
		require.NoError(t, err)
		if !state.IsConsistent || state.IsStale() {
			var isFound bool
			at, isFound = state.FindLastCutTime(t.Context())
			require.True(t, isFound)
		}
		backups = append(backups, backup{importArguments: []string{location, "--at", archive.FormatTime(at)}})
	}
	return backups
}

func TestInvariantsSurviveKillsAndNodeFaultsLiveAndInEachBackup(t *testing.T) {
	t.Parallel()
	const roundCount, killsPerRound, actionRate = 4, 25, 500
	s, actions := startService(t, 4, 4, 40, 25), new(actionLog)
	base, continuous := t.TempDir(), t.TempDir()
	s.Run(t, 0, "export", "--output", base)
	s.StartFollowing(t, continuous, base, "--timeout", jobtest.Timeout.String())
	jobtest.WaitForState(t, continuous)
	faults := jobtest.StartFaultsWithWholeTags(t, s.TestCluster, false)

	var backups []backup
	var stateTimes []time.Time
	for round := 1; round <= roundCount || min(faults.Counts.Splits.Load(), faults.Counts.Moves.Load()) == 0; round++ {
		waitForExports := s.startExports(t, actions)
		for killCount := range killsPerRound {
			// Each backfill has work, and is killed too.
			backfill := jobtest.StartCommand(t, s.newProgramCommand(t, "backfill", "-rate", "2000", "-schema", fmt.Sprint(round*killsPerRound+killCount)))
			workload := s.startWorkload(t, actions, actionRate)
			time.Sleep(rand.N(200 * time.Millisecond))
			workload.Kill(t)
			_ = backfill.Process.Kill() // It may have finished.
			_ = backfill.Wait()
			require.Empty(t, backfill.Stderr.String())
			if killCount%10 == 5 {
				stateTimes = append(stateTimes, time.Now())
			}
		}
		backups = append(backups, waitForExports()...)
		s.requireValidState(t, actions.listActions())
	}
	faults.Stop()
	faults.RequireEveryFault(t)
	s.requireValidState(t, actions.listActions())

	backups = append(backups, backup{[]string{continuous, "--at", archive.FormatTime(jobtest.WaitForState(t, continuous))}, actions.listActions()})
	backups = append(backups, listContinuousStates(t, continuous, stateTimes)...)
	restored := service{jobtest.StartCluster(t, 3, 3), s.userCount}
	for _, b := range backups {
		t.Log("restoring", b.importArguments)
		restored.restoreBackup(t, b.importArguments...)
		restored.requireValidState(t, b.actions)
	}
	t.Logf("%d acknowledged actions; %d restored backups", len(actions.listActions()), len(backups))
}

func TestBackfillLosesNoEdit(t *testing.T) {
	t.Parallel()
	s, actions := startService(t, 3, 3, 20, 100), new(actionLog)
	workload := s.startWorkload(t, actions, 500)
	for schema, totalConflictCount := 1, 0; totalConflictCount < 30; schema++ {
		require.Less(t, schema, 300, "the backfills have met only %d edits", totalConflictCount)
		earlier := selectPhotos(s.ReadRecords(t))
		_, conflictCount := s.runBackfill(t, schema)
		totalConflictCount += conflictCount
		for key, stored := range parsePhotos(t, s.ReadRecords(t)) {
			require.True(t, stored.Schema == schema || earlier[key] == "", "backfill %d has skipped %s", schema, key)
		}
	}
	s.requireValidState(t, actions.listActions())

	// Both checks must notice a backfill without conditions.
	stale, actionCount := selectPhotos(s.ReadRecords(t)), len(actions.listActions())
	jobtest.WaitUntil(t, "users have made more changes", func() bool { return len(actions.listActions()) > actionCount+200 })
	workload.Kill(t)
	s.PutRecords(t, stale)
	violations, lostNames := s.runProgram(t, 1, "check").Stderr, map[string]bool{}
	for _, expected := range []string{"the quota of", "is missing", "belongs to no photo"} {
		require.Contains(t, violations, expected)
	}
	for _, lost := range findLostActions(t, s.ReadRecords(t), actions.listActions()) {
		lostNames[lost.name] = true
	}
	require.Equal(t, map[string]bool{"edit": true, "delete": true}, lostNames)
}

// The segments are read in turn, so a login in the second can name a user who registered after the first.
func TestCheckNoticesAnExportThatIsNoCut(t *testing.T) {
	t.Parallel()
	s, actions, location := startService(t, 3, 3, 20, 5), new(actionLog), filepath.Join(t.TempDir(), "export")
	workload := s.startWorkload(t, actions, 500)
	exportSegment := func(segment string) {
		s.Run(t, 0, "export", "--output", location, "--segment", segment, "--no-wait", "--allow-inconsistent")
	}
	exportSegment("0/2")
	countLogins := func() int { return strings.Count(fmt.Sprint(actions.listActions()), "register") }
	loginCount := countLogins()
	jobtest.WaitUntil(t, "more users have registered", func() bool { return countLogins() > loginCount+70 })
	exportSegment("1/2")
	workload.Kill(t)
	s.restoreBackup(t, location)
	require.Contains(t, s.runProgram(t, 1, "check").Stderr, "has a login, but does not exist")
}

func TestBackfillSkipsHeldPhotos(t *testing.T) {
	t.Parallel()
	s := startService(t, 3, 1, 4, 5)
	s.Run(t, 0, "hold", "add", "--case", "17", "--prefix", "{u1}/photo/")
	require.Equal(t, "rewrote 15 photos after 0 conflicts, and skipped 5 held ones\n", s.runProgram(t, 0, "backfill").Stdout)
}
