package bench

import (
	"context"
	"crypto/rand"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/bench/workload"
)

func parseConfig(t *testing.T, commandLine string) *Config {
	config, flags := &Config{}, pflag.NewFlagSet("bench", pflag.ContinueOnError)
	config.AddFlags(flags)
	flags.String("memory-limit", "", "")
	require.NoError(t, flags.Parse(strings.Fields(commandLine)))
	require.NoError(t, config.ApplyProfile(flags))
	return config
}

func TestEveryProfileIsValid(t *testing.T) {
	for name := range profiles {
		assert.NoError(t, parseConfig(t, "--profile "+name).Validate(), name)
	}
}

func TestPacedProfileKeepsItsRatiosWhenResized(t *testing.T) {
	config := parseConfig(t, "--profile paced --nodes 20 --scan-duration 160s")
	config.resolve()
	assert.Equal(t, 20*463*160, config.KeyCount)
	assert.InDelta(t, 10_000, config.WriteRate, 0)
	assert.Equal(t, 2*time.Second, config.ChangeInterval)
}

func TestValidateNamesTheInvalidFlag(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"--keys 0": "--keys", "--zipf 1": "--zipf", "--nodes 2": "--nodes", "--faults fire": `"fire"`, "--write-rate NaN": "--write-rate",
		"--delete-share 0.6": "shares", "--jobs -1": "negative", "--duration 0s": "--duration",
	} {
		assert.ErrorContains(t, parseConfig(t, commandLine).Validate(), expected, commandLine)
	}
}

func TestGates(t *testing.T) {
	slowWrites := func(m *measurement) { m.WriteLatency.Record(11 * time.Millisecond) }
	failedWrite := func(m *measurement) { m.UnknownWrites++ }
	for name, testCase := range map[string]struct {
		flags        string
		probeP99     float64
		alter        func(*measurement)
		expectedGate string
		isPass       bool
	}{
		"good run":                  {"", 1, func(*measurement) {}, gateMet, true},
		"slow writes":               {"", 1, slowWrites, gateMissed, false},
		"slow writes, slow machine": {"", 6, slowWrites, gateInconclusive, true},
		"slow writes under faults":  {"--external-faults", 1, slowWrites, gateDisabled, true},
		"one slow node": {"", 1, func(m *measurement) {
			var slow workload.Histogram
			for range minNodeWriteCount {
				slow.Record(11 * time.Millisecond)
			}
			m.WriteLatencyByLeader = map[uint64]workload.Histogram{1: slow}
		}, gateMissed, false},
		"late writers": {"", 1, func(m *measurement) {
			slowWrites(m)
			m.Lateness.Record(9 * time.Millisecond)
		}, gateUnmeasured, false},
		"failed write":              {"", 1, failedWrite, gateMet, false},
		"failed write under faults": {"--faults kill", 1, failedWrite, gateDisabled, true},
		"retry storm":               {"", 1, func(m *measurement) { m.scanners.PageRequests = 106 }, gateMet, false},
		"violation under faults": {"--faults kill", 6, func(m *measurement) {
			m.Findings.Counts = map[checker.Rule]int64{checker.Missed: 1}
		}, gateDisabled, false},
	} {
		nightly := &measurement{duration: time.Second}
		nightly.servers.CPUSeconds, nightly.scanners = 2, workload.Counters{Records: 1000, Pages: 100, PageRequests: 104, CPUSeconds: 3}
		testCase.alter(nightly)
		report := &Report{Parameters: *parseConfig(t, "--profile paced "+testCase.flags), Probe: Latency{P99: testCase.probeP99}}
		report.fill(&measurements{nightly: *nightly})
		assert.Equal(t, testCase.expectedGate, report.LatencyGate, name)
		assert.Equal(t, testCase.isPass, report.HasPassed, name)
		assert.Equal(t, [2]float64{500, 200}, [2]float64{report.RecordsPerServerCPUSecond, report.RecordsPerTotalCPUSecond})
	}
}

func TestUsageMeterKeepsTheUseOfEndedProcesses(t *testing.T) {
	current := map[string]Usage{"first": {CPUSeconds: 5, ResidentSize: 900}}
	meter := newUsageMeter(func(context.Context) map[string]Usage { return current })
	meter.sample(t.Context())
	meter.resetPeak()
	current = map[string]Usage{"restarted": {CPUSeconds: 1, ResidentSize: 100}}
	assert.Equal(t, Usage{CPUSeconds: 6, ResidentSize: 100}, meter.sample(t.Context()))
}

func TestDivideCPUsUsesOnlyAllowedOnes(t *testing.T) {
	expected := Placement{serverCPUs: [][]uint64{{4}, {5}, {9}}, WriterCPUs: []uint64{10}, ScannerCPUs: []uint64{11, 12}}
	assert.Equal(t, expected, divideCPUs([]uint64{4, 5, 9, 10, 11, 12}, 3, 1))
	assert.False(t, divideCPUs([]uint64{0, 1}, 3, 1).IsPinned())
}

func TestStalledWorkerHoldsUpOnlyItsCurrentRanges(t *testing.T) {
	stalled, ranges := &workload.Remote{}, workload.NewLayout(1_000_000, 7).ListLoadRanges()
	var keyCount, rangeCount atomic.Int64
	othersFinished := make(chan struct{})
	err := distributeRanges(t.Context(), []*workload.Remote{stalled, {}}, ranges, func(worker *workload.Remote, _ context.Context, keys workload.KeyRange) error {
		if worker == stalled {
			<-othersFinished
		}
		keyCount.Add(int64(keys.End - keys.Start))
		if rangeCount.Add(1) == int64(len(ranges)-rangesPerWorker) {
			close(othersFinished)
		}
		return nil
	})
	require.NoError(t, err)
	assert.EqualValues(t, 1_000_000, keyCount.Load())
}

func TestStoredDataExcludesOverhead(t *testing.T) {
	const fileSize = 1 << 20
	directory, file := t.TempDir(), &fstest.MapFile{Data: make([]byte, fileSize)}
	_, _ = rand.Read(file.Data)
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{"v1/log/1": file, "v1/store/1": file, "v1/store/log/1": file}))
	layout := DataLayout{Directories: []string{directory}, OverheadPatterns: []string{"*/log"}}
	assert.InEpsilon(t, 2*fileSize, layout.measureTotalSize(), 0.1)
}

func TestResourcesAndCacheGate(t *testing.T) {
	nightly := measurement{duration: 10 * time.Second, footprint: footprint{meanStoredSize: 1400, minDataOverCache: 3.9}}
	nightly.scanners, nightly.writers = workload.Counters{Records: 1e7, PageWireSize: 3.5e9}, workload.Counters{Writes: 1000}
	nightly.servers, nightly.hosts = Usage{CPUSeconds: 16, DiskReadSize: 7e8, FileWrittenSize: 9e6}, hostUsage{busySeconds: 20, stolenSeconds: 1, sentSize: 4e9}
	report := &Report{Parameters: *parseConfig(t, "--profile production"), Resources: Resources{FreshStoredBytes: 1000}}
	report.Parameters.MemoryLimit = 1
	report.fill(&measurements{nightly: nightly})
	assert.Equal(t, Resources{
		RecordsPerServerCoreSecond: 500_000, BusyCoresPerNode: 0.5, LinkPageShare: 0.7, LinkShare: 0.8, DiskReadBytesPerDeliveredByte: 0.2,
		WrittenBytesPerReplicaWrite: 3000, FreshStoredBytes: 1000, StoredBytes: 1400, SpaceOverFresh: 1.4, DataOverCache: 3.9,
	}, report.Resources)
	assert.False(t, report.IsHostQuiet, "2.5% of the servers' CPU time was stolen")
	assert.Contains(t, report.FailedGates[0], "--min-data-over-cache")
}

func TestJobOnSeveralScannersFinishesWithItsLastSegment(t *testing.T) {
	nightly := measurement{duration: time.Minute}
	nightly.Merge(&workload.Result{JobTimes: map[int]time.Duration{0: 5 * time.Second, 1: 2 * time.Second}})
	nightly.Merge(&workload.Result{JobTimes: map[int]time.Duration{0: 3 * time.Second, 1: 4 * time.Second}})
	for finishedSegmentCount, expectedSeconds := range map[int64]float64{2: 0, 4: 5} {
		nightly.scanners.FinishedJobs = finishedSegmentCount
		report := &Report{Parameters: *parseConfig(t, "--jobs 2")}
		report.Parameters.ScannerAddresses = make([]string, 4)
		report.fill(&measurements{nightly: nightly})
		assert.Equal(t, []float64{5, 4}, report.JobSeconds)
		assert.InDelta(t, expectedSeconds, report.LastJobSeconds, 0)
	}
}
