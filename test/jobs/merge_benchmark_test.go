package jobs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/test/jobtest"
)

// BenchmarkMerge merges a full export and 6 increments of 5% of the keys each.
func BenchmarkMerge(b *testing.B) {
	const incrementCount = 6
	cluster, root := startLoadedCluster(b), b.TempDir()
	getPath := func(index int) string { return filepath.Join(root, fmt.Sprint(index)) }
	cluster.Run(b, 0, "export", "--output", getPath(0))
	for index := 1; index <= incrementCount; index++ {
		overwritePhotos(b, cluster, *recordCount/20)
		cluster.Run(b, 0, "export", "--output", getPath(index), "--base", getPath(index-1))
	}
	cluster.Discard(b)
	exclusions := "key\n"
	for index := range uint64(1000) {
		exclusions += photo.FormatKey(index) + "\n"
	}
	input, output := getPath(incrementCount), filepath.Join(root, "merged")
	for range *roundCount {
		for _, arguments := range [][]string{
			{"verify", input},
			{"backup", "merge", input, "--output", output},
			{"backup", "merge", input, "--output", output, "--exclude", jobtest.WriteTemporaryFile(b, "exclusions.csv", exclusions)},
		} {
			timeCommand(b, arguments...)
			if arguments[0] == "backup" {
				b.ReportMetric(measureBytesPerRecord(b, output), "merged-B/record")
				require.NoError(b, os.RemoveAll(output))
			}
		}
	}
	b.ReportMetric(measureBytesPerRecord(b, getPath(0)), "full-B/record")
}

// BenchmarkMergeAndPruneADay takes the flags of BenchmarkRestoreAfterADay for the size of a round.
func BenchmarkMergeAndPruneADay(b *testing.B) {
	const roundsPerDay = 17_280
	cluster, root := startLoadedCluster(b), b.TempDir()
	base, changes := filepath.Join(root, "base"), filepath.Join(root, "changes")
	cluster.Run(b, 0, "export", "--output", base)
	cluster.Discard(b)
	writer, location := jobtest.StartRoundWriter(b, base)
	writeRounds(b, writer, 0, roundsPerDay, make([]uint64, *recordCount))
	require.NoError(b, os.Rename(location, changes))
	for index := range *roundCount {
		timeCommand(b, "backup", "list", root)
		timeCommand(b, "backup", "merge", changes, "--output", filepath.Join(root, fmt.Sprint("merged-", index)))
	}
	timeCommand(b, "backup", "prune", root, "--keep", "1ms")
}

// timeCommand needs GNU time, because the peak memory that Go reports for a child includes that of its parent.
func timeCommand(b *testing.B, arguments ...string) {
	command := exec.Command("time", append([]string{"-f", "%e s, %U s of user CPU, %M KiB", jobtest.GetBinary()}, arguments...)...)
	result := jobtest.StartCommand(b, command).WaitForExit(b, 0)
	lines := strings.Split(strings.TrimSpace(result.Stderr), "\n")
	fmt.Printf("%s: %.50q: %s\n", arguments[:2], result.Stdout, lines[len(lines)-1])
}
