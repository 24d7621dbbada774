package bench

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/chanlock"
	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/replication/writestage"
)

const (
	// ProcessUsageInterval is the sampling interval that suits ReadProcessUsage. What a process uses
	// between its last sample and its exit is not counted.
	ProcessUsageInterval = 250 * time.Millisecond

	scrapeInterval       = 5 * time.Second
	scrapeTimeout        = 2 * time.Second
	maxConcurrentScrapes = 256
)

// Usage is the resource use of server processes. ResidentSize is the high-water mark since a
// process started, and over several processes the largest.
type Usage struct {
	CPUSeconds                    float64
	DiskReadSize, DiskWrittenSize int64
	ResidentSize                  int64
	// WakeupCount is the number of voluntary context switches of the threads that still exist.
	WakeupCount int64
	// These are known only from metrics. FileWrittenSize counts the bytes of write calls, whereas
	// DiskWrittenSize counts a whole folio of the page cache each time that a part of it becomes dirty.
	SyncCount, FileWrittenSize int64
	// SlowWriteCounts is by the longest stage of each write.
	SlowWriteCounts [writestage.Count]int64
}

func (u *Usage) add(other Usage, sign int64) {
	u.CPUSeconds += float64(sign) * other.CPUSeconds
	u.WakeupCount += sign * other.WakeupCount
	u.SyncCount += sign * other.SyncCount
	u.FileWrittenSize += sign * other.FileWrittenSize
	u.DiskReadSize += sign * other.DiskReadSize
	u.DiskWrittenSize += sign * other.DiskWrittenSize
	for stage, count := range other.SlowWriteCounts {
		u.SlowWriteCounts[stage] += sign * count
	}
}

// usageMeter sums the use of every server process that it has seen, including those that ended.
type usageMeter struct {
	readUsage func(context.Context) map[string]Usage

	// sampling serializes the samples, so that an older one never replaces a newer one.
	sampling chanlock.Lock
	latest   map[string]Usage
	peakSize int64
}

func newUsageMeter(readUsage func(context.Context) map[string]Usage) *usageMeter {
	return &usageMeter{readUsage: readUsage, sampling: chanlock.New(), latest: map[string]Usage{}}
}

// sample returns the totals, and the largest ResidentSize of the processes that ran since resetPeak.
func (m *usageMeter) sample(ctx context.Context) Usage {
	m.sampling.Lock()
	defer m.sampling.Unlock()
	current := m.readUsage(ctx)
	maps.Copy(m.latest, current)
	for _, usage := range current {
		m.peakSize = max(m.peakSize, usage.ResidentSize)
	}
	total := Usage{ResidentSize: m.peakSize}
	for _, usage := range m.latest {
		total.add(usage, 1)
	}
	return total
}

func (m *usageMeter) resetPeak() {
	m.sampling.Lock()
	m.peakSize = 0
	m.sampling.Unlock()
}

func (m *usageMeter) sampleRepeatedly(ctx context.Context, interval time.Duration) {
	for wakeup.Sleep(ctx, interval) == nil {
		m.sample(ctx)
	}
}

// ReadProcessUsage reads /proc for each of pids that is running.
func ReadProcessUsage(pids []int) map[string]Usage {
	usages := map[string]Usage{}
	for _, pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, statErr := process.Stat()
		transfers, _ := process.IO() // Without I/O accounting in the kernel, the sizes stay 0.
		status, statusErr := process.NewStatus()
		if statErr == nil && statusErr == nil {
			usages[strconv.Itoa(pid)] = Usage{
				CPUSeconds: stat.CPUTime(), DiskReadSize: int64(transfers.ReadBytes), DiskWrittenSize: int64(transfers.WriteBytes),
				ResidentSize: int64(status.VmHWM), WakeupCount: countWakeups(pid),
			}
		}
	}
	return usages
}

func countWakeups(pid int) (count int64) {
	threads, _ := procfs.AllThreads(pid) // The process may have exited.
	for _, thread := range threads {
		if status, err := thread.NewStatus(); err == nil {
			count += int64(status.VoluntaryCtxtSwitches)
		}
	}
	return count
}

// metricsScraper reads the metrics of nodes, which lack the kernel's counts of disk traffic.
type metricsScraper struct {
	scheme string
	client *http.Client
}

func newMetricsScraper(tlsConfig *tls.Config) *metricsScraper {
	scraper := &metricsScraper{"http", &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}, Timeout: scrapeTimeout}}
	if tlsConfig != nil {
		scraper.scheme = "https"
	}
	return scraper
}

func (s *metricsScraper) readUsage(ctx context.Context, httpAddresses []string) map[string]Usage {
	var mutex sync.Mutex
	usages := map[string]Usage{}
	var group errgroup.Group
	group.SetLimit(maxConcurrentScrapes)
	for _, address := range httpAddresses {
		group.Go(func() error {
			name, usage, err := s.scrape(ctx, address)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				usages[name] = usage
			}
			return err
		})
	}
	_ = group.Wait() // A node that does not answer keeps its previous sample.
	return usages
}

func (s *metricsScraper) scrape(ctx context.Context, address string) (name string, usage Usage, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.scheme+"://"+address+"/metrics", nil)
	if err != nil {
		return "", usage, err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return "", usage, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	getValue := func(metricName string) (sum float64) {
		for _, metric := range families[metricName].GetMetric() {
			sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue() + float64(metric.GetHistogram().GetSampleCount())
		}
		return sum
	}
	usage = Usage{
		CPUSeconds: getValue("process_cpu_seconds_total"), ResidentSize: int64(getValue("telwick_peak_resident_memory_bytes")),
		SyncCount: int64(getValue("telwick_disk_sync_duration_seconds")), FileWrittenSize: int64(getValue("telwick_disk_written_bytes_total")),
		SlowWriteCounts: parseSlowWriteCounts(families[writestage.SlowWritesMetric]),
	}
	return fmt.Sprint(address, " ", getValue("process_start_time_seconds")), usage, err
}
