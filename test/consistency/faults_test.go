package consistency

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

// slowRate makes a pass last several seconds, in which each record moves many times.
const slowRate = "300"

// exportKind is one way to run an export.
type exportKind struct {
	flags        []string
	segmentCount int
	// isInTurn starts each segment after the previous one has exited.
	isInTurn bool
}

// listKinds needs a finished base for the increments.
func (f *fixture) listKinds(base string) map[string]exportKind {
	encrypt := []string{"--encrypt-to", f.key.Recipient}
	return map[string]exportKind{
		"native":               {},
		"jsonl":                {flags: []string{"--format", "jsonl"}},
		"increment":            {flags: []string{"--base", base}},
		"prefix":               {flags: []string{"--prefix", "mo"}},
		"encrypted":            {flags: encrypt},
		"encrypted jsonl":      {flags: append([]string{"--format", "jsonl"}, encrypt...)},
		"segments":             {segmentCount: 3},
		"segments of jsonl":    {flags: []string{"--format", "jsonl"}, segmentCount: 2},
		"segments in turn":     {flags: []string{"--no-wait"}, segmentCount: 3, isInTurn: true},
		"segmented increments": {flags: []string{"--base", base}, segmentCount: 2},
	}
}

// listCommands returns the arguments of each process.
func (k exportKind) listCommands(location string) (commands [][]string) {
	arguments := append([]string{"export", "--output", location, "--workers", "2", "--timeout", jobtest.Timeout.String()}, k.flags...)
	if k.segmentCount == 0 {
		return [][]string{arguments}
	}
	for index := range k.segmentCount {
		commands = append(commands, slices.Concat(arguments, []string{"--segment", fmt.Sprint(index, "/", k.segmentCount)}))
	}
	return commands
}

// runExport requires that every process exits 0.
func (f *fixture) runExport(t *testing.T, kind exportKind, location string, flags ...string) {
	var running []*jobtest.RunningCommand
	for _, arguments := range kind.listCommands(location) {
		running = append(running, jobtest.StartCommand(t, f.NewCommand(t.Context(), append(arguments, flags...)...)))
		if kind.isInTurn {
			running[0].WaitForExit(t, 0)
			running = nil
		}
	}
	for _, command := range running {
		command.WaitForExit(t, 0)
	}
}

// forEachKind runs test for all kinds at once. Their base lacks the present value of every stable record.
func (f *fixture) forEachKind(t *testing.T, test func(t *testing.T, kind exportKind, location string)) {
	base := newLocation(t)
	f.Run(t, 0, "export", "--output", base)
	f.PutRecords(t, f.stable)
	var tests sync.WaitGroup
	for name, kind := range f.listKinds(base) {
		tests.Go(func() { t.Run(name, func(t *testing.T) { test(t, kind, newLocation(t)) }) })
	}
	tests.Wait()
}

// waitForRecords returns once the export at location has committed a record.
func (f *fixture) waitForRecords(t *testing.T, location string) {
	jobtest.WaitUntil(t, "the export has a record", func() bool {
		export, err := jobtest.OpenEncryptedExport(t, f.key, location)
		return err == nil && archive.CountRecords(export.Files)+archive.CountRecords(export.CatchUpFiles) > 0
	})
}

func TestEveryKindOfExportIsACutUnderSplitsMovesAndKills(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 4)
	faults := jobtest.StartFaults(t, f.TestCluster, false)
	f.forEachKind(t, func(t *testing.T, kind exportKind, _ string) {
		for count := 0; count < 2 || min(faults.Counts.Splits.Load(), faults.Counts.Moves.Load()) == 0; count++ {
			location, minCounts := newLocation(t), f.moving.CountMoves()
			f.runExport(t, kind, location, "--max-rate", "1000")
			f.assertCut(t, location, minCounts)
		}
	})
	faults.RequireEveryFault(t)
}

func TestEveryKindOfExportIsACutAfterAKillAndAResume(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	f.forEachKind(t, func(t *testing.T, kind exportKind, location string) {
		minCounts := f.moving.CountMoves()
		killed := jobtest.StartCommand(t, f.NewCommand(t.Context(), append(kind.listCommands(location)[0], "--max-rate", "30")...))
		f.waitForRecords(t, location)
		killed.Kill(t)
		f.moving.WaitForMoves(t)
		f.runExport(t, kind, location)
		f.assertCut(t, location, minCounts)
	})
}

func TestEveryKindOfExportIsACutAfterARestartOfEveryNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 3)
	var updatedCount atomic.Int64
	var started sync.WaitGroup
	started.Add(len(f.listKinds("")))
	restart := sync.OnceFunc(func() {
		started.Wait()
		restartEveryNode(t, f.TestCluster)
	})
	f.forEachKind(t, func(t *testing.T, kind exportKind, location string) {
		markStarted := sync.OnceFunc(started.Done)
		defer markStarted()
		minCounts, commands := f.moving.CountMoves(), kind.listCommands(location)
		first := jobtest.StartCommand(t, f.NewCommand(t.Context(), append(commands[0], "--max-rate", slowRate)...))
		f.waitForRecords(t, location)
		require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
		markStarted()
		restart()
		restartCounts := f.moving.CountMoves()
		require.NoError(t, first.Process.Signal(syscall.SIGCONT))
		if kind.isInTurn {
			first.WaitForExit(t, 0)
		}
		var others []*jobtest.RunningCommand
		for _, arguments := range commands[1:] {
			others = append(others, jobtest.StartCommand(t, f.NewCommand(t.Context(), arguments...)))
		}
		if !kind.isInTurn {
			others = append(others, first)
		}
		for _, command := range others {
			command.WaitForExit(t, 0)
		}
		export := f.assertCut(t, location, minCounts)
		if len(export.UpdateFiles) > 0 || strings.HasPrefix(export.Files[0].Name, "data-1000001") {
			updatedCount.Add(1)
			f.assertCut(t, location, restartCounts)
		}
	})
	assert.Greater(t, int(updatedCount.Load()), len(f.listKinds(""))/2, "only an export that had prefetched every page keeps its cut")
}

func TestExportWithoutACutSaysSoAndFailsTheCheck(t *testing.T) {
	t.Parallel()
	f, location := startFixture(t, 3), newLocation(t)
	f.runExport(t, exportKind{flags: []string{"--allow-inconsistent", "--max-rate", slowRate, "--no-wait"}, segmentCount: 3, isInTurn: true}, location)
	assert.Empty(t, listCuts(t, f.TestCluster))
	require.Error(t, testcluster.CheckMovingRecords(slices.Collect(maps.Keys(jobtest.ReadState(t, location))), testcluster.MoveCounts{}))
	assert.Contains(t, jobtest.ReadMatchingFiles(t, location+"/"+archive.ManifestName), `"is_consistent": false`)

	merged, increment, mergedIncrement := newLocation(t), newLocation(t), newLocation(t)
	f.Run(t, 0, "backup", "merge", location, "--output", merged)
	for _, inconsistent := range []string{location, merged} {
		assert.False(t, isListedAsConsistent(t, f.TestCluster, inconsistent))
		assert.Contains(t, f.Run(t, 0, "verify", inconsistent).Stderr, inconsistent+" is not a cut")
	}
	assert.Contains(t, f.Run(t, 0, "diff", location, merged).Stderr, merged+" is not a cut")

	minCounts := f.moving.CountMoves()
	f.Run(t, 0, "export", "--output", increment, "--base", location)
	f.Run(t, 0, "backup", "merge", increment, "--output", mergedIncrement)
	assert.Equal(t, f.assertCut(t, increment, minCounts).Cut, f.assertCut(t, mergedIncrement, minCounts).Cut)
}
