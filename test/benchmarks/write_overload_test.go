package benchmarks

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/bench/workload"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/testcluster"
)

var (
	serverCPUs     = flag.String("server-cpus", "0", "the CPUs that all nodes of BenchmarkWriteOverload share; run the benchmark on others")
	overloadFactor = flag.Float64("overload-factor", 3, "the offered rate of BenchmarkWriteOverload over the capacity")
	callTimeout    = flag.Duration("call-timeout", 2*time.Second, "the deadline of each put of BenchmarkWriteOverload")
	phaseDuration  = flag.Duration("phase-duration", 8*time.Second, "how long BenchmarkWriteOverload measures the capacity, and the overload")
)

// putResults summarizes the puts that ended after startTime.
type putResults struct {
	startTime, endTime time.Time

	mutex                          sync.Mutex
	successLatency, failureLatency workload.Histogram
	unknownCount                   int
}

func (r *putResults) add(err error, latency time.Duration) {
	if now := time.Now(); now.Before(r.startTime) || now.After(r.endTime) {
		return
	}
	isRefused := err != nil && isRefusal(err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.successLatency.Record(latency)
		return
	}
	r.failureLatency.Record(latency)
	if !isRefused {
		r.unknownCount++
	}
}

// isRefusal reads the text of err, which is all that every interface has.
func isRefusal(err error) bool {
	text := err.Error()
	return (strings.Contains(text, "overloaded") || strings.HasPrefix(text, "unavailable")) && !strings.Contains(text, "outcome unknown")
}

func (r *putResults) getSuccessRate() float64 {
	return float64(r.successLatency.Count()) / r.endTime.Sub(r.startTime).Seconds()
}

// putLoad sends puts of random keys under keyPrefix, each through a random one of stores.
type putLoad struct {
	stores    []testcluster.Store
	keyPrefix string
	// Each value is valueSize bytes at a random offset of randomBytes.
	randomBytes []byte
	valueSize   int
	calls       sync.WaitGroup
}

func (l *putLoad) put(timeout time.Duration, results *putResults) {
	const keyCount = 5000
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	startTime := time.Now()
	err := l.stores[rand.N(len(l.stores))].Put(ctx, fmt.Sprint(l.keyPrefix, rand.N(keyCount)), l.randomBytes[rand.N(len(l.randomBytes)-l.valueSize):][:l.valueSize])
	results.add(err, time.Since(startTime))
}

func newPutResults(warmUpDuration, duration time.Duration) *putResults {
	return &putResults{startTime: time.Now().Add(warmUpDuration), endTime: time.Now().Add(warmUpDuration + duration)}
}

func (l *putLoad) runClosedLoop(callerCount int, results *putResults) {
	for range callerCount {
		l.calls.Go(func() {
			for time.Now().Before(results.endTime) {
				l.put(testcluster.Timeout, results)
			}
		})
	}
	l.calls.Wait()
}

// runOpenLoop returns the rate that it has reached, while its last puts are in progress.
func (l *putLoad) runOpenLoop(putsPerSecond float64, results *putResults) (actualRate float64) {
	startTime, count := time.Now(), 0
	for ; time.Now().Before(results.endTime); time.Sleep(time.Millisecond) {
		for expectedCount := int(putsPerSecond * time.Since(startTime).Seconds()); count < expectedCount; count++ {
			l.calls.Go(func() { l.put(*callTimeout, results) })
		}
	}
	return float64(count) / time.Since(startTime).Seconds()
}

// BenchmarkWriteOverload measures the rate of 500 callers that each wait for their last put. It then offers -overload-factor
// times that capacity, with -call-timeout on each put, and reports the share of the capacity that succeeds. Afterwards it
// offers a third of the capacity, and reports the puts that end 1.5 to 3 s later.
func BenchmarkWriteOverload(b *testing.B) {
	for _, limit := range []struct {
		name, keyPrefix string
		valueSize       int
		// wrapper precedes the command of each node.
		wrapper []string
	}{
		{"cpu-1KB", "", 1000, nil},
		{"cpu-8KB", "", 8000, nil},
		{"hot-partition", "{hot}", 8000, nil},
		{"disk", "", 8000, newDelayingTracer("sync_file_range", 40*time.Millisecond)},
	} {
		for _, callers := range []struct {
			interfaceName string
			clientCount   int
		}{{testcluster.InterfaceGo, 1}, {testcluster.InterfaceGo, 300}, {testcluster.InterfaceGRPC, 30}, {testcluster.InterfaceHTTP, 3}} {
			b.Run(fmt.Sprintf("%s/%s-%d", limit.name, callers.interfaceName, callers.clientCount), func(b *testing.B) {
				cluster := testcluster.Start(b, localcluster.Config{NodeCount: 3, PartitionCount: 18, ExtraArguments: []string{"--memory", *nodeMemory},
					WrapCommand: func(int) []string { return slices.Concat([]string{"taskset", "-c", *serverCPUs}, limit.wrapper) }})
				load := &putLoad{keyPrefix: limit.keyPrefix, randomBytes: photo.AppendRandomValue(nil, 0, 1, 32<<20), valueSize: limit.valueSize}
				for i := range callers.clientCount {
					load.stores = append(load.stores, cluster.Connect(b, callers.interfaceName, cluster.Nodes()[i%3], wire.TCP{}))
				}
				for b.Loop() {
					measureOverload(b, load)
				}
				b.ReportMetric(float64(countLogLines(b, cluster, "kind=inbound_blocked problem")), "false-blocked")
			})
		}
	}
}

func measureOverload(b *testing.B, load *putLoad) {
	const callerCount, warmUpDuration = 500, 4 * time.Second
	closed := newPutResults(warmUpDuration, *phaseDuration)
	load.runClosedLoop(callerCount, closed)
	capacity := closed.getSuccessRate()
	overloaded := newPutResults(warmUpDuration, *phaseDuration)
	offeredRate := load.runOpenLoop(*overloadFactor*capacity, overloaded)
	recovered := newPutResults(1500*time.Millisecond, 1500*time.Millisecond)
	load.runOpenLoop(capacity/3, recovered)
	load.calls.Wait()
	// The store's work for a write changes as it fills, so the capacity is the mean of two measurements.
	closed = newPutResults(time.Second, *phaseDuration)
	load.runClosedLoop(callerCount, closed)
	capacity = (capacity + closed.getSuccessRate()) / 2

	b.ReportMetric(0, "ns/op")
	b.ReportMetric(capacity, "capacity/s")
	b.ReportMetric(offeredRate/capacity, "offered/capacity")
	b.ReportMetric(overloaded.getSuccessRate()/capacity, "succeeded/capacity")
	b.ReportMetric(float64(overloaded.unknownCount)/float64(max(overloaded.failureLatency.Count(), 1)), "unknown/failure")
	b.ReportMetric(overloaded.successLatency.GetPercentile(99), "success-p99-ms")
	b.ReportMetric(overloaded.failureLatency.GetPercentile(50), "failure-p50-ms")
	b.ReportMetric(recovered.successLatency.GetPercentile(99), "recovered-p99-ms")
	b.ReportMetric(float64(recovered.failureLatency.Count()), "recovered-failures")
}

// newDelayingTracer returns a wrapper command that delays each of the system calls. With -D, the traced command keeps its process ID.
func newDelayingTracer(systemCalls string, delay time.Duration) []string {
	return []string{"strace", "-D", "-f", "--seccomp-bpf", "-o", os.DevNull, "--trace=" + systemCalls, fmt.Sprintf("--inject=%s:delay_exit=%d", systemCalls, delay.Microseconds())}
}

func countLogLines(b *testing.B, cluster *testcluster.Cluster, part string) (count int) {
	for _, node := range cluster.Nodes() {
		content, err := os.ReadFile(node.LogPath)
		require.NoError(b, err)
		count += strings.Count(string(content), part)
	}
	return count
}
