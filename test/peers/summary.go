package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/bench"
)

func newSummarizeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "summarize SCENARIO.SYSTEM.RUN.json...", Args: cobra.MinimumNArgs(1),
		Short: "Print the medians of each scenario and system, and the ratios to the best peer",
		RunE: func(command *cobra.Command, paths []string) error {
			runs := map[string]map[string]runSet{}
			for _, path := range paths {
				var report bench.Report
				encoded, err := os.ReadFile(path)
				if err == nil {
					err = json.Unmarshal(encoded, &report)
				}
				if err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
				scenario, rest, _ := strings.Cut(filepath.Base(path), ".")
				system, _, _ := strings.Cut(rest, ".")
				if runs[scenario] == nil {
					runs[scenario] = map[string]runSet{}
				}
				runs[scenario][system] = append(runs[scenario][system], report)
			}
			return writeSummary(command.OutOrStdout(), runs)
		},
	}
}

// runSet holds the reports of one scenario on one system.
type runSet []bench.Report

type column struct {
	name, format string
	getValue     func(*bench.Report) float64
}

// comparedColumns are those for which the summary gives the range, and Telwick's ratio to the best peer.
var comparedColumns = []column{
	{"krec/cpu-s", "%.0f", func(r *bench.Report) float64 { return r.RecordsPerServerCPUSecond / 1000 }},
	{"krec/core-s", "%.0f", func(r *bench.Report) float64 { return r.RecordsPerServerCoreSecond / 1000 }},
	{"krec/s/node", "%.0f", func(r *bench.Report) float64 { return r.RecordsPerSecondPerNode / 1000 }},
	{"writes/s/node", "%.0f", func(r *bench.Report) float64 { return r.WritesPerSecond / float64(r.Parameters.NodeCount) }},
}

var otherColumns = []column{
	{"with client", "%.0f", func(r *bench.Report) float64 { return r.RecordsPerTotalCPUSecond / 1000 }},
	{"p50 ms", "%.1f", func(r *bench.Report) float64 { return r.Write.P50 }},
	{"p99 ms", "%.1f", func(r *bench.Report) float64 { return r.Write.P99 }},
	{"link", "%.2f", func(r *bench.Report) float64 { return r.LinkShare }},
	{"disk/sent", "%.2f", func(r *bench.Report) float64 { return r.DiskReadBytesPerDeliveredByte }},
	{"data/cache", "%.1f", func(r *bench.Report) float64 { return r.DataOverCache }},
	{"RSS MiB", "%.0f", func(r *bench.Report) float64 { return float64(r.PeakResidentBytes >> 20) }},
}

func (s runSet) summarize(c column) (median, lowest, highest float64) {
	var values []float64
	for _, report := range s {
		values = append(values, c.getValue(&report))
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2, values[0], values[len(values)-1]
}

func (s runSet) writeCells(table io.Writer) {
	for _, c := range comparedColumns {
		median, lowest, highest := s.summarize(c)
		fmt.Fprintf(table, c.format+" ("+c.format+"-"+c.format+")\t", median, lowest, highest)
	}
	for _, c := range otherColumns {
		median, _, _ := s.summarize(c)
		fmt.Fprintf(table, c.format+"\t", median)
	}
	var quietCount, violationCount int64
	for _, report := range s {
		violationCount += report.ViolationCount
		if report.IsHostQuiet {
			quietCount++
		}
	}
	memoryLimit := "none"
	if limit := s[0].Parameters.MemoryLimit; limit > 0 {
		memoryLimit = humanize.IBytes(uint64(limit))
	}
	fmt.Fprintf(table, "%s\t%d of %d\t%d\n", memoryLimit, quietCount, len(s), violationCount)
}

// writeSummary takes the runs by scenario and system.
func writeSummary(output io.Writer, runs map[string]map[string]runSet) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	fmt.Fprint(table, "scenario\tsystem\t")
	for _, c := range slices.Concat(comparedColumns, otherColumns) {
		fmt.Fprint(table, c.name, "\t")
	}
	fmt.Fprintln(table, "memory limit\tquiet runs\tviolations")
	scenarios := slices.Sorted(maps.Keys(runs))
	for _, scenario := range scenarios {
		for _, system := range slices.Sorted(maps.Keys(runs[scenario])) {
			fmt.Fprint(table, scenario, "\t", system, "\t")
			runs[scenario][system].writeCells(table)
		}
	}
	fmt.Fprintln(table)
	for _, scenario := range scenarios {
		writeRatios(table, scenario, runs[scenario])
	}
	return table.Flush()
}

func writeRatios(table io.Writer, scenario string, systems map[string]runSet) {
	for _, c := range comparedColumns {
		bestPeer, bestMedian := "", 0.0
		for system, runs := range systems {
			name, _, _ := strings.Cut(system, "-")
			_, isPeer := peers[name]
			if median, _, _ := runs.summarize(c); isPeer && median > bestMedian {
				bestPeer, bestMedian = system, median
			}
		}
		for _, system := range []string{"telwick", "baseline"} {
			if bestMedian > 0 && systems[system] != nil {
				median, _, _ := systems[system].summarize(c)
				fmt.Fprintf(table, "%s\t%s\t%s\t%.2f times\t%s\n", scenario, c.name, system, median/bestMedian, bestPeer)
			}
		}
	}
}
