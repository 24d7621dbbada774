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

	"github.com/spf13/cobra"

	"github.com/telwick/telwick/internal/bench"
)

func newSummarizeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "summarize SCENARIO.SYSTEM.RUN.json...", Args: cobra.MinimumNArgs(1),
		Short: "Print one line for each scenario and system: medians, and the range of records per CPU-second",
		RunE: func(command *cobra.Command, paths []string) error {
			runs := map[string][]bench.Report{}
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
				runs[scenario+"\t"+system] = append(runs[scenario+"\t"+system], report)
			}
			return writeSummary(command.OutOrStdout(), runs)
		},
	}
}

func writeSummary(output io.Writer, runs map[string][]bench.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "scenario\tsystem\truns\tkrec/cpu-s (range)\twith client\tkrec/s\twrites/s\tp50 ms\tp99 ms\tRSS MiB\tviolations")
	for _, name := range slices.Sorted(maps.Keys(runs)) {
		listValues := func(getValue func(*bench.Report) float64) []float64 {
			var values []float64
			for _, report := range runs[name] {
				values = append(values, getValue(&report))
			}
			slices.Sort(values)
			return values
		}
		findMedian := func(getValue func(*bench.Report) float64) float64 {
			values := listValues(getValue)
			return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
		}
		getHeadline := func(r *bench.Report) float64 { return r.RecordsPerServerCPUSecond / 1000 }
		fmt.Fprintf(table, "%s\t%d\t%.0f (%.0f-%.0f)\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%.0f\n", name, len(runs[name]),
			findMedian(getHeadline), slices.Min(listValues(getHeadline)), slices.Max(listValues(getHeadline)),
			findMedian(func(r *bench.Report) float64 { return r.RecordsPerTotalCPUSecond / 1000 }),
			findMedian(func(r *bench.Report) float64 { return r.RecordsPerSecond / 1000 }),
			findMedian(func(r *bench.Report) float64 { return r.WritesPerSecond }),
			findMedian(func(r *bench.Report) float64 { return r.Write.P50 }),
			findMedian(func(r *bench.Report) float64 { return r.Write.P99 }),
			findMedian(func(r *bench.Report) float64 { return float64(r.PeakResidentBytes >> 20) }),
			slices.Max(listValues(func(r *bench.Report) float64 { return float64(r.ViolationCount) })))
	}
	return table.Flush()
}
