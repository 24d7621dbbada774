package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/bench/checker"
	"github.com/telwick/telwick/internal/bench/workload"
)

const (
	// maxProbeP99 is the probe latency, in milliseconds, above which a missed latency gate says more
	// about the machine than about the store.
	maxProbeP99 = 5
	// maxForeignCPUShare and maxStolenCPUShare are the like limits for the servers' CPUs.
	maxForeignCPUShare, maxStolenCPUShare = 0.05, 0.02
	// maxLatenessShare is the share of the write p99 above which the writers' own p99 delay says more about them than about the store.
	maxLatenessShare = 0.5
	// minNodeWriteCount is the least number of writes for which a node's p99 is meaningful.
	minNodeWriteCount = 200
)

// The values of Report.LatencyGate.
const (
	gateDisabled     = "disabled"
	gateMet          = "met"
	gateMissed       = "missed"
	gateInconclusive = "inconclusive"
	gateUnmeasured   = "unmeasured"
)

// Latency summarizes a distribution.
type Latency struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

func summarizeLatency(h workload.Histogram) Latency {
	return Latency{h.Count(), h.GetPercentile(50), h.GetPercentile(99), h.GetPercentile(99.9), h.GetPercentile(100)}
}

// Report is the outcome of a run. Its JSON names are stable; docs/benchmark.md defines them.
type Report struct {
	Profile     string   `json:"profile"`
	HasPassed   bool     `json:"passed"`
	FailedGates []string `json:"failed_gates"`
	LatencyGate string   `json:"latency_gate"`
	IsPinned    bool     `json:"pinned"`

	IsHostQuiet     bool    `json:"host_quiet"`
	FinalProbe      Latency `json:"final_probe_latency"`
	ForeignCPUShare float64 `json:"foreign_cpu_share"`
	StolenCPUShare  float64 `json:"stolen_cpu_share"`
	Resources
	WriteCost WriteCost `json:"write_cost"`

	RecordsPerServerCPUSecond float64   `json:"records_per_server_cpu_second"`
	RecordsPerTotalCPUSecond  float64   `json:"records_per_total_cpu_second"`
	RecordsPerSecond          float64   `json:"records_per_second"`
	RecordsPerSecondPerNode   float64   `json:"records_per_second_per_node"`
	RecordCount               int64     `json:"records"`
	PassCount                 int64     `json:"passes"`
	Seconds                   float64   `json:"seconds"`
	LastJobSeconds            float64   `json:"last_job_seconds"`
	JobSeconds                []float64 `json:"job_seconds"`
	MedianPassSeconds         float64   `json:"median_pass_seconds"`
	LoadSeconds               float64   `json:"load_seconds"`

	ServerCPUSeconds          float64 `json:"server_cpu_seconds"`
	ServerCoresPerNode        float64 `json:"server_cores_per_node"`
	ClientMicrosPerRecord     float64 `json:"client_cpu_microseconds_per_record"`
	WireBytesPerRecord        float64 `json:"wire_bytes_per_record"`
	DiskReadBytesPerRecord    float64 `json:"disk_read_bytes_per_record"`
	DiskWrittenBytesPerRecord float64 `json:"disk_written_bytes_per_record"`
	PeakResidentBytes         int64   `json:"peak_rss_bytes"`
	RequestsPerPage           float64 `json:"requests_per_page"`

	WritesPerSecond              float64 `json:"writes_per_second"`
	Write                        Latency `json:"write_latency"`
	WorstNodeWrite               Latency `json:"worst_node_write_latency"`
	WorstNodeID                  uint64  `json:"worst_node_id"`
	LargeWrite                   Latency `json:"large_write_latency"`
	Read                         Latency `json:"read_latency"`
	Listing                      Latency `json:"listing_latency"`
	ListingWithoutScans          Latency `json:"listing_latency_without_scans"`
	Page                         Latency `json:"page_latency"`
	Lateness                     Latency `json:"writer_lateness"`
	Probe                        Latency `json:"probe_latency"`
	LongestWriteGap              float64 `json:"longest_write_gap_ms"`
	WriteWithoutScans            Latency `json:"write_latency_without_scans"`
	CoresWithoutScans            float64 `json:"server_cores_per_node_without_scans"`
	WorstNodeWriteWithoutScans   Latency `json:"worst_node_write_latency_without_scans"`
	WriteDuringBulkLoad          Latency `json:"write_latency_during_bulk_load"`
	WorstNodeWriteDuringBulkLoad Latency `json:"worst_node_write_latency_during_bulk_load"`
	BulkKeysPerSecond            float64 `json:"bulk_keys_per_second"`
	ReadWithoutScans             Latency `json:"read_latency_without_scans"`
	UnsentWriteCount             int64   `json:"unsent_writes"`
	UnknownWriteCount            int64   `json:"unknown_writes"`
	RejectedWriteCount           int64   `json:"rejected_writes"`
	FailedReadCount              int64   `json:"failed_reads"`

	SlowWrites SlowWrites `json:"slow_writes"`
	// WriterP99s has the order of --writers.
	WriterP99s []float64    `json:"write_p99_ms_by_writer"`
	Timeline   []Period     `json:"timeline"`
	Export     ExportReport `json:"export"`
	// exportErr is the failure of the export, its restore or the check. It is a failed gate, so that a long run keeps its other figures.
	exportErr error

	Disturbances
	WritesPerKeyPerScan float64 `json:"writes_per_key_per_scan"`
	ChangesPerScan      float64 `json:"changes_per_scan"`

	ViolationCount    int64                  `json:"violation_count"`
	Violations        map[checker.Rule]int64 `json:"violations"`
	ViolationExamples []checker.Violation    `json:"violation_examples"`
	ErrorExamples     []string               `json:"error_examples"`
	AuditedKeyCount   int64                  `json:"audited_keys"`

	Parameters Config `json:"parameters"`
}

// divide returns 0 for a zero divisor, because JSON has no infinity.
func divide[Number int64 | float64](dividend Number, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return float64(dividend) / divisor
}

func (r *Report) fill(phases *measurements) {
	bulkLoad, writeOnly, nightly := &phases.bulkLoad, &phases.writeOnly, &phases.nightly
	r.fillThroughput(nightly)
	r.fillLatency(nightly)
	r.WriteWithoutScans, r.ListingWithoutScans = summarizeLatency(writeOnly.WriteLatency), summarizeLatency(writeOnly.ListingLatency)
	r.fillResources(nightly)
	if r.Parameters.JobCount == 0 {
		r.WriteCost = computeWriteCost(nightly)
	} else {
		r.WriteCost = computeWriteCost(writeOnly)
	}
	r.StolenCPUShare = divide(nightly.hosts.stolenSeconds, r.Seconds*float64(r.Parameters.NodeCount*r.Parameters.CoresPerNode))
	r.IsHostQuiet = max(r.Probe.P99, r.FinalProbe.P99) <= maxProbeP99 && r.ForeignCPUShare <= maxForeignCPUShare && r.StolenCPUShare <= maxStolenCPUShare
	r.ReadWithoutScans, r.WriteDuringBulkLoad = summarizeLatency(writeOnly.ReadLatency), summarizeLatency(bulkLoad.WriteLatency)
	_, r.WorstNodeWriteWithoutScans = findWorstNode(writeOnly)
	_, r.WorstNodeWriteDuringBulkLoad = findWorstNode(bulkLoad)
	r.BulkKeysPerSecond = cmp.Or(divide(nightly.writers.BulkKeys, r.Seconds), divide(bulkLoad.writers.BulkKeys, bulkLoad.duration.Seconds()))
	r.CoresWithoutScans = divide(writeOnly.servers.CPUSeconds, writeOnly.duration.Seconds()*float64(r.Parameters.NodeCount))

	r.Disturbances = nightly.disturbances
	r.WritesPerKeyPerScan = r.WritesPerSecond * r.MedianPassSeconds / float64(r.Parameters.KeyCount)
	r.ChangesPerScan = float64(r.Moves+r.Splits) * r.MedianPassSeconds / r.Seconds

	total := workload.Result{Errors: []string{}, Findings: workload.Findings{Examples: []checker.Violation{}}}
	for _, result := range []*workload.Result{&phases.warmUp.Result, &bulkLoad.Result, &writeOnly.Result, &nightly.Result, &phases.audit} {
		total.Merge(result)
	}
	r.UnsentWriteCount, r.UnknownWriteCount = total.UnsentWrites, total.UnknownWrites
	r.RejectedWriteCount, r.FailedReadCount = total.FailedWrites, total.FailedReads
	r.ErrorExamples, r.ViolationExamples, r.AuditedKeyCount = total.Errors, total.Findings.Examples, total.AuditedKeys
	r.Violations = map[checker.Rule]int64{}
	for _, rule := range checker.ListRules() {
		r.Violations[rule] = total.Findings.Counts[rule]
		r.ViolationCount += r.Violations[rule]
	}
	r.applyGates()
}

func (r *Report) fillThroughput(m *measurement) {
	const microsecondsPerSecond, millisecondsPerSecond = 1e6, 1e3
	nodeCount, recordCount := float64(r.Parameters.NodeCount), float64(m.scanners.Records)
	r.RecordCount, r.PassCount, r.Seconds = m.scanners.Records, m.PassDuration.Count(), m.duration.Seconds()
	segmentCount := r.Parameters.CountSegments(len(r.Parameters.ScannerAddresses))
	r.PassCount /= int64(segmentCount)
	r.ServerCPUSeconds, r.PeakResidentBytes = m.servers.CPUSeconds, m.servers.ResidentSize
	r.ServerCoresPerNode = divide(r.ServerCPUSeconds, r.Seconds*nodeCount)
	r.RecordsPerServerCPUSecond = divide(recordCount, r.ServerCPUSeconds)
	r.RecordsPerTotalCPUSecond = divide(recordCount, r.ServerCPUSeconds+m.scanners.CPUSeconds+m.writers.CPUSeconds)
	r.RecordsPerSecond = divide(recordCount, r.Seconds)
	r.RecordsPerSecondPerNode = divide(r.RecordsPerSecond, nodeCount)
	r.MedianPassSeconds = m.PassDuration.GetPercentile(50) / millisecondsPerSecond
	r.JobSeconds = make([]float64, r.Parameters.JobCount)
	for jobIndex, elapsed := range m.JobTimes {
		r.JobSeconds[jobIndex] = elapsed.Seconds()
	}
	if r.Parameters.JobCount > 0 && m.scanners.FinishedJobs == int64(r.Parameters.JobCount*segmentCount) {
		r.LastJobSeconds = slices.Max(r.JobSeconds)
	}
	r.ClientMicrosPerRecord = divide(m.scanners.CPUSeconds*microsecondsPerSecond, recordCount)
	r.WireBytesPerRecord = divide(m.scanners.PageWireSize, recordCount)
	r.DiskReadBytesPerRecord = divide(m.servers.DiskReadSize, recordCount)
	r.DiskWrittenBytesPerRecord = divide(m.servers.DiskWrittenSize, recordCount)
	r.RequestsPerPage = divide(m.scanners.PageRequests, float64(m.scanners.Pages))
	r.WritesPerSecond = divide(m.writers.Writes, r.Seconds)
}

func (r *Report) fillLatency(m *measurement) {
	r.Write, r.LargeWrite = summarizeLatency(m.WriteLatency), summarizeLatency(m.LargeWriteLatency)
	r.Read, r.Lateness = summarizeLatency(m.ReadLatency), summarizeLatency(m.Lateness)
	r.SlowWrites = summarizeSlowWrites(m)
	r.WriterP99s, r.Timeline = m.WriterP99s, summarizeTimeline(m, r.Parameters.PeriodLength)
	r.Page, r.Listing = summarizeLatency(m.PageLatency), summarizeLatency(m.ListingLatency)
	r.LongestWriteGap = convertToMilliseconds(m.LongestWriteGap)
	r.WorstNodeID, r.WorstNodeWrite = findWorstNode(m)
}

// findWorstNode returns the leader whose writes have the highest p99.
func findWorstNode(m *measurement) (worstID uint64, worst Latency) {
	for nodeID, histogram := range m.WriteLatencyByLeader {
		if latency := summarizeLatency(histogram); latency.Count >= minNodeWriteCount && latency.P99 > worst.P99 {
			worstID, worst = nodeID, latency
		}
	}
	return worstID, worst
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}

func (r *Report) applyGates() {
	config := &r.Parameters
	r.FailedGates = []string{}
	require := func(isMet bool, format string, value float64) {
		if !isMet {
			r.FailedGates = append(r.FailedGates, fmt.Sprintf(format, value))
		}
	}
	if r.exportErr != nil {
		r.FailedGates = append(r.FailedGates, r.exportErr.Error())
	}
	failureCount := r.UnknownWriteCount + r.RejectedWriteCount + r.FailedReadCount
	require(r.ViolationCount == 0, "%.0f violations", float64(r.ViolationCount))
	require(failureCount == 0 || config.hasFaults(), "%.0f operations failed without a fault", float64(failureCount))
	require(r.Cuts.FailedCount == 0 || config.hasFaults(), "%.0f cuts failed without a fault", float64(r.Cuts.FailedCount))
	require(config.MaxRequestsPerPage == 0 || config.hasFaults() || r.RequestsPerPage <= config.MaxRequestsPerPage,
		"%.3f requests per page exceed --max-requests-per-page", r.RequestsPerPage)
	require(config.MemoryLimit == 0 || config.JobCount == 0 || r.DataOverCache >= config.MinDataOverCache,
		"stored data of %.2f times the page cache is below --min-data-over-cache", r.DataOverCache)
	writeP99 := max(r.Write.P99, r.WorstNodeWrite.P99)
	switch {
	case config.MaxWriteP99 == 0 || config.hasFaults() || config.ClosedLoopWriters > 0:
		r.LatencyGate = gateDisabled
	case writeP99 <= convertToMilliseconds(config.MaxWriteP99):
		r.LatencyGate = gateMet
	case !r.IsHostQuiet:
		r.LatencyGate = gateInconclusive
	case r.Lateness.P99 > maxLatenessShare*writeP99:
		r.LatencyGate = gateUnmeasured
	default:
		r.LatencyGate = gateMissed
	}
	require(r.LatencyGate != gateMissed, "the worst node's write p99 of %.1f ms exceeds --max-write-p99"+r.SlowWrites.formatCause(), writeP99)
	require(r.LatencyGate != gateUnmeasured, "the run measured no write latency, because the writers were %.1f ms late at p99: add writers", r.Lateness.P99)
	r.HasPassed = len(r.FailedGates) == 0
}
