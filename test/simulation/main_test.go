package simulation

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/encoding/block"
)

const (
	defaultSeedCount = 40
	// These are in real time. Virtual time stands still in a busy loop, and while a goroutine waits
	// for a sync.Mutex.
	runTimeout        = 5 * time.Minute
	standstillTimeout = 20 * time.Second

	failurePrefix  = "FAILURE: "
	countersPrefix = "COUNTERS: "
)

var (
	firstSeed      = flag.Uint64("first-seed", 1, "the first seed to simulate")
	seedCount      = flag.Uint64("seed-count", defaultSeedCount, "the number of seeds to simulate")
	traceDirectory = flag.String("trace-dir", filepath.Join(os.TempDir(), "telwick-simulation"), "where the traces of failed runs are kept")
	faultFilter    = flag.String("faults", "", "inject only the faults whose names match this regular expression")
	scenarioFilter = flag.String("scenarios", "", "run only the scenarios whose names match this regular expression")
	childSeed      = flag.Uint64("child-seed", 0, "simulate this seed in this process, with the trace on standard output")
)

// TestSimulation runs each seed in a process of its own, so that a panic or a deadlock of one run
// still leaves its seed and its trace.
func TestSimulation(t *testing.T) {
	if *childSeed != 0 {
		simulateSeed(t, *childSeed)
		return
	}
	require.NotEmpty(t, selectNames(faults, *faultFilter), "-faults matches none of %q", selectNames(faults, "."))
	require.NotEmpty(t, selectNames(scenarios, *scenarioFilter), "-scenarios matches none of %q", selectNames(scenarios, "."))
	var mu sync.Mutex
	totals := counters{}
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				counts := runChild(t, seed)
				mu.Lock()
				defer mu.Unlock()
				totals.addAll(counts)
			})
		}
	})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12.0f %s", totals[name], name)
	}
	if *seedCount >= defaultSeedCount && *faultFilter+*scenarioFilter == "" {
		for _, name := range requiredCounters {
			assert.Positive(t, totals[name], "no run reached %s", name)
		}
	}
}

func runChild(t *testing.T, seed uint64) counters {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSimulation$", "-test.timeout="+runTimeout.String(),
		fmt.Sprint("-child-seed=", seed), "-faults="+*faultFilter, "-scenarios="+*scenarioFilter)
	// One thread is the cheapest on virtual time. Some seeds get two, for true data races.
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", 1+seed%4/3), "GOGC=300", "GOTRACEBACK=all")
	trace, err := command.CombinedOutput()
	counts := counters{"CPU seconds": (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()}
	var failures []string
	for line := range bytes.Lines(trace) {
		if encoded, ok := bytes.CutPrefix(line, []byte(countersPrefix)); ok {
			require.NoError(t, json.Unmarshal(encoded, &counts))
		} else if len(failures) < 3 && isFailureLine(line) {
			failures = append(failures, string(line[:min(len(line)-1, 400)]))
		}
	}
	// Retries hide this error from clients.
	if bytes.Contains(trace, []byte(block.ErrRecordCount.Error())) {
		err = errors.Join(err, block.ErrRecordCount)
	}
	if err != nil {
		path := filepath.Join(*traceDirectory, fmt.Sprintf("seed-%d.log", seed))
		require.NoError(t, os.MkdirAll(*traceDirectory, 0o700))
		require.NoError(t, os.WriteFile(path, trace, 0o600))
		t.Errorf("seed %d failed (%v); trace: %s\n%s", seed, err, path, strings.Join(failures, "\n"))
	}
	return counts
}

func isFailureLine(line []byte) bool {
	return slices.ContainsFunc([]string{failurePrefix, "panic: ", "fatal error: ", "WARNING: DATA RACE"}, func(prefix string) bool {
		return bytes.HasPrefix(line, []byte(prefix))
	})
}

func simulateSeed(t *testing.T, seed uint64) {
	cryptotest.SetGlobalRandom(t, seed)
	var s *simulation
	var hasAdvanced atomic.Bool
	hasAdvanced.Store(true)
	watchdog := time.NewTicker(standstillTimeout)
	go func() {
		for range watchdog.C {
			if !hasAdvanced.Swap(false) {
				panic("virtual time stands still")
			}
		}
	}()
	// A failure in the bubble ends only this subtest, so the history is checked even then.
	t.Run("bubble", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			go func() {
				for sleep(t.Context(), 10*time.Millisecond) {
					hasAdvanced.Store(true)
				}
			}()
			s = newSimulation(t, seed)
			s.run()
		})
	})
	watchdog.Stop()
	s.t = t // The T of the bubble has completed.
	for _, violation := range checker.Check(s.workload.history, s.workload.scans) {
		s.reportFailure("%v", violation)
	}
	encoded, err := json.Marshal(s.counters)
	require.NoError(t, err)
	fmt.Printf("%s%s\n", countersPrefix, encoded)
}
