package bench

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/telwick/telwick/internal/bench/checker"
)

// String formats the distribution for the text report.
func (l Latency) String() string {
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, max %.1f ms", l.P50, l.P99, l.Max)
}

func formatCount[Number int64 | float64](count Number) string { return humanize.Comma(int64(count)) }

// WriteText writes the report for people.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	config := &r.Parameters
	fmt.Fprintf(table, "Profile\t%s: %d nodes, %s keys, %d jobs, %.1f s, TLS %t, pinned %t\n",
		r.Profile, config.NodeCount, formatCount(int64(config.KeyCount)), config.JobCount, r.Seconds, config.UseTLS, r.IsPinned)
	if r.RecordCount > 0 {
		r.writeScanRows(table)
	}
	fmt.Fprintf(table, "Servers\t%.2f cores a node, peak RSS %s\n", r.ServerCoresPerNode, humanize.IBytes(uint64(r.PeakResidentBytes)))
	r.writeResourceRows(table)
	r.writeLatencyRows(table)
	fmt.Fprintf(table, "Host\tquiet %t: probe p99 %.2f ms before and %.2f ms after; of the servers' CPUs, %.1f%% used by others and %.1f%% stolen\n",
		r.IsHostQuiet, r.Probe.P99, r.FinalProbe.P99, 100*r.ForeignCPUShare, 100*r.StolenCPUShare)
	fmt.Fprintf(table, "Cluster changes\t%d moves, %d splits, %d failed; faults: %s\n", r.Moves, r.Splits, r.FailedChanges, formatFaults(r.Faults))
	if config.CutInterval > 0 {
		fmt.Fprintf(table, "Cuts\t%d made, %d failed; longest pause of each: %s\n", r.Cuts.Pause.Count, r.Cuts.FailedCount, r.Cuts.Pause)
	}
	if export := r.Export; export.RestoredRecordCount > 0 {
		fmt.Fprintf(table, "Export\t%d segments in %.1f s; restored in %.1f s, and %s records checked\n",
			config.ExportSegmentCount, export.Seconds, export.RestoreSeconds, formatCount(export.RestoredRecordCount))
	}
	r.writeCheckRows(table)
	return table.Flush()
}

func (r *Report) writeScanRows(table io.Writer) {
	fmt.Fprintf(table, "Records per server CPU-second\t%s (%s with client CPU)\n", formatCount(r.RecordsPerServerCPUSecond),
		formatCount(r.RecordsPerTotalCPUSecond))
	if r.IsPinned {
		fmt.Fprintf(table, "  by whole core time\t%s, on %.2f cores a node\n", formatCount(r.RecordsPerServerCoreSecond), r.BusyCoresPerNode)
	}
	fmt.Fprintf(table, "Verified records\t%s in %d complete passes; %s/s, %s/s a node\n",
		formatCount(r.RecordCount), r.PassCount, formatCount(r.RecordsPerSecond), formatCount(r.RecordsPerSecondPerNode))
	if r.LastJobSeconds > 0 {
		fmt.Fprintf(table, "Last job finished\tafter %.1f s; the median pass took %.1f s\n", r.LastJobSeconds, r.MedianPassSeconds)
	}
	fmt.Fprintf(table, "Per record\t%.2f µs of client CPU, %.0f B on the wire, %.0f B read from disk, %.0f B written\n",
		r.ClientMicrosPerRecord, r.WireBytesPerRecord, r.DiskReadBytesPerRecord, r.DiskWrittenBytesPerRecord)
	fmt.Fprintf(table, "Per scan\t%.2f writes a key, %.1f moves and splits, %.4f requests a page\n", r.WritesPerKeyPerScan, r.ChangesPerScan, r.RequestsPerPage)
}

func (r *Report) writeResourceRows(table io.Writer) {
	config := &r.Parameters
	formatPerNode := func(size int64) string { return humanize.IBytes(uint64(size) / uint64(config.NodeCount)) }
	if config.LinkMbit > 0 {
		fmt.Fprintf(table, "Links\t%d Mbit/s, %s queue: %.1f%% in page bytes, %.1f%% in all\n", config.LinkMbit,
			config.LinkQueue, 100*r.LinkPageShare, 100*r.LinkShare)
	}
	if r.WrittenBytesPerReplicaWrite > 0 {
		fmt.Fprintf(table, "Written to files\t%.0f B for each write on each replica, the log included\n", r.WrittenBytesPerReplicaWrite)
	}
	if r.StoredBytes > 0 {
		fmt.Fprintf(table, "Stored data\t%s a node; %.3f bytes read for each byte delivered\n", formatPerNode(r.StoredBytes), r.DiskReadBytesPerDeliveredByte)
	}
	if r.FreshStoredBytes > 0 {
		fmt.Fprintf(table, "  over freshly loaded\t%.2f times, and at most %.2f\n", r.SpaceOverFresh, r.PeakSpaceOverFresh)
	}
	if r.PageCacheBytes > 0 {
		fmt.Fprintf(table, "Page cache\t%s a node; each node stores at least %.2f times its own\n", formatPerNode(r.PageCacheBytes), r.DataOverCache)
	}
	if cost := r.WriteCost; cost.CPUMicros > 0 {
		fmt.Fprintf(table, "Per %s, without scans\t%.0f µs of process time%s, %.2f wakeups, %.2f syncs%s, over all servers\n",
			cost.Operation, cost.CPUMicros, formatIfMeasured(", %.0f µs of core time", cost.CoreMicros),
			cost.Wakeups, cost.Syncs, formatIfMeasured(", %.2f packets", cost.Packets))
	}
}

// formatIfMeasured returns "" for a value of 0, which stands for a figure that the run has not measured.
func formatIfMeasured(format string, value float64) string {
	if value == 0 {
		return ""
	}
	return fmt.Sprintf(format, value)
}

func (r *Report) writeLatencyRows(table io.Writer) {
	const worstNodeFormat = "; worst node's p99 %.2f ms"
	fmt.Fprintf(table, "Writes\t%s/s; longest gap %.0f ms\n", formatCount(r.WritesPerSecond), r.LongestWriteGap)
	if r.BulkKeysPerSecond > 0 {
		fmt.Fprintf(table, "Bulk load\t%s keys/s\n", formatCount(r.BulkKeysPerSecond))
	}
	for _, row := range []struct {
		name    string
		latency Latency
		suffix  string
	}{
		{"Write latency", r.Write, "; gate " + r.LatencyGate},
		{"  worst node", r.WorstNodeWrite, fmt.Sprintf(" (node %d)", r.WorstNodeID)},
		{"  without scans", r.WriteWithoutScans, fmt.Sprintf("; %.2f cores a node", r.CoresWithoutScans) + formatIfMeasured(worstNodeFormat, r.WorstNodeWriteWithoutScans.P99)},
		{"  beside a bulk load", r.WriteDuringBulkLoad, formatIfMeasured(worstNodeFormat, r.WorstNodeWriteDuringBulkLoad.P99)},
		{"  1 MiB values", r.LargeWrite, ""},
		{"  writer's own delay", r.Lateness, ""},
		{"  bare probe", r.Probe, ""},
		{"Point-read latency", r.Read, ""},
		{"  without scans", r.ReadWithoutScans, ""},
		{"Listing latency", r.Listing, ""},
		{"  without scans", r.ListingWithoutScans, ""},
	} {
		if row.latency.Count > 0 {
			fmt.Fprintf(table, "%s\t%s%s\n", row.name, row.latency, row.suffix)
		}
	}
	if r.SlowWrites.LongestStage != "" {
		fmt.Fprintf(table, "Slow writes, by stage\t%s\n", r.SlowWrites)
	}
}

func (r *Report) writeCheckRows(table io.Writer) {
	fmt.Fprintf(table, "Failed operations\t%d writes with unknown outcome, %d rejected, %d unsent; %d reads\n",
		r.UnknownWriteCount, r.RejectedWriteCount, r.UnsentWriteCount, r.FailedReadCount)
	var counts []string
	for _, rule := range checker.ListRules() {
		counts = append(counts, fmt.Sprintf("%d %s", r.Violations[rule], strings.ReplaceAll(string(rule), "_", " ")))
	}
	fmt.Fprintf(table, "Violations\t%s\n", strings.Join(counts, ", "))
	if r.AuditedKeyCount > 0 {
		fmt.Fprintf(table, "Final read\t%s keys, each checked for linearizability\n", formatCount(r.AuditedKeyCount))
	}
	for _, example := range r.ErrorExamples {
		fmt.Fprintf(table, "Error\t%s\n", example)
	}
	for _, example := range r.ViolationExamples {
		fmt.Fprintf(table, "Violation\t%s\n", example)
	}
	if r.HasPassed {
		fmt.Fprintln(table, "Result\tpassed")
	} else {
		fmt.Fprintf(table, "Result\tFAILED: %s\n", strings.Join(r.FailedGates, "; "))
	}
}

func formatFaults(counts map[string]int) string {
	var parts []string
	for _, name := range ListFaults() {
		if counts[name] > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
		}
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}
