package jobs

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestChainOfIncrementsRestoresEachNightUnderFaults(t *testing.T) {
	t.Parallel()
	const incrementCount = 10
	cluster, records, directory := jobtest.StartCluster(t, 4, 4), jobtest.MakeStableRecords(3000), t.TempDir()
	cluster.PutRecords(t, records)
	getPath := func(night int) string { return filepath.Join(directory, fmt.Sprint(night)) }
	faults := jobtest.StartFaults(t, cluster, true)
	cluster.Run(t, 0, "export", "--output", getPath(0))
	nights := []jobtest.RecordMap{maps.Clone(records)}
	for night := 1; night < incrementCount; night++ {
		cluster.ChangeRecords(t, records, []int{20, 300}[night%2])
		nights = append(nights, maps.Clone(records))
		arguments := []string{"export", "--output", getPath(night), "--base", getPath(night - 1), "--timeout", "1m"}
		switch night % 4 {
		case 1:
			cluster.StartUntil(t, func() bool { return jobtest.HasExportedRecords(t, getPath(night)) }, append(arguments, "--max-rate", "50")...).Kill(t)
		case 2:
			cluster.Run(t, 0, append(arguments, "--segment", "1/2", "--no-wait")...)
			arguments = append(arguments, "--segment", "0/2")
		}
		cluster.Run(t, 0, arguments...)
	}
	jobtest.WaitUntil(t, "a split and a move have succeeded", func() bool { return min(faults.Counts.Splits.Load(), faults.Counts.Moves.Load()) > 0 })
	faults.Stop()
	faults.RequireEveryFault(t)
	cluster.Run(t, 0, "export", "--output", getPath(incrementCount), "--base", getPath(incrementCount-1))
	cluster.Run(t, 0, "diff", getPath(incrementCount), cluster.GetURL())
	nights = append(nights, maps.Clone(records))

	cluster.ChangeRecords(t, records, 100)
	// The earlier increments have made the replicas keep more written keys.
	cluster.RestartNodes(t)
	cluster.DeleteKeys(t, testcluster.MakeKeys(strings.Repeat("k", 4000), 2000)...) // The replicas forget the earlier writes.
	cluster.RewriteEverySegment(t)
	last, full := getPath(incrementCount+1), t.TempDir()
	assert.Contains(t, cluster.Run(t, 0, "export", "--output", last, "--base", getPath(incrementCount)).Stdout, "exported 200 records")
	cluster.Run(t, 0, "export", "--output", full)

	for night, expected := range append(nights, records) {
		jobtest.AssertSameRecords(t, expected, splitChurn(t, jobtest.ReadState(t, getPath(night))))
	}
	cluster.Run(t, 0, "diff", last, full)
	assert.Equal(t, cluster.Run(t, 0, "verify", full).Stdout, cluster.Run(t, 0, "verify", last).Stdout)
	restored := jobtest.StartCluster(t, 3, 2)
	restored.Run(t, 0, "import", last)
	jobtest.AssertSameRecords(t, cluster.ReadRecords(t), restored.ReadRecords(t))
}

func TestChainIsCheckedAsAWhole(t *testing.T) {
	t.Parallel()
	cluster, records, directory := jobtest.StartCluster(t, 3, 2), jobtest.MakeStableRecords(1000), filepath.Join(t.TempDir(), "chain")
	cluster.PutRecords(t, records)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	cluster.Run(t, 0, "export", "--output", getPath("full"))
	cluster.Run(t, 0, "export", "--output", getPath("equal"))
	cluster.ChangeRecords(t, records, 10)
	assert.Equal(t, "exported 20 records that the base lacks; 10 keys of the base are gone\n",
		cluster.Run(t, 0, "export", "--output", getPath("1"), "--base", getPath("full")).Stdout)
	assert.Equal(t, "exported 0 records that the base lacks; 0 keys of the base are gone\n",
		cluster.Run(t, 0, "export", "--output", getPath("2"), "--base", getPath("1")).Stdout)
	cluster.Run(t, 2, "export", "--output", getPath("3"), "--base", getPath("2"), "--format", "jsonl")
	cluster.Run(t, 2, "export", "--output", getPath("3"), "--base", getPath("2"), "--prefix", "{u1}")
	cluster.Run(t, 2, "export", "--output", getPath("3"), "--base", getPath("absent"))
	assert.Contains(t, jobtest.StartCluster(t, 3, 1).Run(t, 2, "export", "--output", getPath("3"), "--base", getPath("2")).Stderr, "is of cluster")

	require.NoError(t, os.Rename(directory, directory+"-moved"))
	directory += "-moved"
	link := filepath.Join(t.TempDir(), "latest")
	require.NoError(t, os.Symlink(getPath("2"), link))
	cluster.Run(t, 0, "diff", link, cluster.GetURL())
	holds := jobtest.WriteTemporaryFile(t, "holds.csv", "prefix\nadded/\n")
	cluster.Run(t, 0, "audit", "--holds", holds, "--baseline", link, "--check-values")
	cluster.DeleteKeys(t, slices.Collect(maps.Keys(records.SelectPrefix("added/")))...)
	assert.Len(t, jobtest.ParseLines(t, cluster.Run(t, 1, "audit", "--holds", holds, "--baseline", link).Stdout), 10)

	requireRefusal := func(reason string) {
		assert.Contains(t, cluster.Run(t, 1, "verify", link).Stderr, reason)
		cluster.Run(t, 2, "import", link)
		cluster.Run(t, 2, "diff", link, cluster.GetURL())
		assert.Empty(t, cluster.ReadRecords(t).SelectPrefix("added/"))
	}
	require.NoError(t, os.Truncate(filepath.Join(getPath("full"), jobtest.OpenExport(t, getPath("full")).Files[0].Name), 9))
	requireRefusal("9 bytes, expected")
	require.NoError(t, os.RemoveAll(getPath("full")))
	requireRefusal("missing or was replaced")
	require.NoError(t, os.Rename(getPath("equal"), getPath("full")))
	requireRefusal("SHA-256")
}

func TestPrefixExportNeverPassesForAFullOne(t *testing.T) {
	t.Parallel()
	cluster, records, server := jobtest.StartCluster(t, 3, 3), jobtest.MakeStableRecords(1000), blobtest.StartServer(t)
	cluster.PutRecords(t, records)
	for _, prefix := range []string{"{u1}", "photo/"} {
		full, increment := server.NewURL(), server.NewURL()
		cluster.Run(t, 0, "export", "--output", full, "--prefix", prefix)
		cluster.ChangeRecords(t, records, 100)
		cluster.Run(t, 0, "export", "--output", increment, "--prefix", prefix, "--base", full)
		jobtest.AssertSameRecords(t, records.SelectPrefix(prefix), jobtest.ReadState(t, increment))
		assert.Contains(t, cluster.Run(t, 0, "verify", increment).Stderr, "not a full export")
		cluster.Run(t, 1, "diff", increment, cluster.GetURL())
		cluster.Run(t, 2, "export", "--output", t.TempDir(), "--base", increment)
		holds := jobtest.WriteTemporaryFile(t, "holds.csv", "prefix\n{u2}\n")
		assert.Contains(t, cluster.Run(t, 2, "audit", "--holds", holds, "--baseline", increment).Stderr, "not a full export")
	}
}

func TestIncrementAfterALossOfWritesEqualsTheCluster(t *testing.T) {
	t.Parallel()
	cluster, records, base := jobtest.StartCluster(t, 5, 1), jobtest.MakeSmallRecords(200, "first"), t.TempDir()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "cluster", "set", "balancer", "off")
	cluster.Run(t, 0, "cluster", "check")
	operator := admin.New(admin.Config{Endpoints: cluster.Endpoints(), Timeout: jobtest.Timeout})
	defer operator.Close()
	view := &testcluster.Cluster{Cluster: cluster.Cluster, Admin: operator}
	nodes, partition := view.MapNodes(t), view.LocatePartition(t, "key")
	survivor, lostIDs := nodes[partition.Replicas[0]], partition.Replicas[1:]
	require.NoError(t, survivor.Kill())
	cluster.ChangeRecords(t, records, 20)
	cluster.Run(t, 0, "export", "--output", base)
	require.NoError(t, errors.Join(nodes[lostIDs[0]].Kill(), nodes[lostIDs[1]].Kill(), survivor.Start(t.Context())))
	cluster.Run(t, 0, "cluster", "recover", "--yes")

	increment := t.TempDir()
	cluster.Run(t, 0, "export", "--output", increment, "--base", base)
	jobtest.AssertSameRecords(t, jobtest.MakeSmallRecords(200, "first"), jobtest.ReadState(t, increment))
	jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, base))
}

func TestExportKeepsRecordsThatMoveBetweenKeys(t *testing.T) {
	t.Parallel()
	const photoCount = 3000
	cluster := jobtest.StartCluster(t, 3, 8)
	for name, runs := range map[string][][]string{"whole": {nil}, "segments": {{"--segment", "0/2", "--no-wait"}, {"--segment", "1/2"}}} {
		photos := jobtest.RecordMap{}
		for i := range photoCount {
			photos[fmt.Sprint(name, "/photo/", i)] = fmt.Sprint(i)
		}
		cluster.PutRecords(t, photos)
		location, exported, moved := t.TempDir(), make(chan struct{}), make(chan struct{})
		go func() {
			defer close(moved)
			for keys := range slices.Chunk(slices.Collect(maps.Keys(photos)), 10) {
				trash := jobtest.RecordMap{}
				for _, key := range keys {
					trash[strings.Replace(key, "photo", "trash", 1)] = photos[key]
				}
				cluster.PutRecords(t, trash)
				cluster.DeleteKeys(t, keys...)
				select {
				case <-exported:
					return
				case <-time.After(15 * time.Millisecond):
				}
			}
		}()
		for _, arguments := range runs {
			cluster.Run(t, 0, append([]string{"export", "--output", location, "--prefix", name, "--max-rate", "1500", "--workers", "2"}, arguments...)...)
		}
		close(exported)
		<-moved
		assert.True(t, jobtest.OpenExport(t, location).IsConsistent)
		assert.Len(t, slices.Compact(slices.Sorted(maps.Values(jobtest.ReadState(t, location)))), photoCount, name)

		increment := t.TempDir()
		cluster.DeleteKeys(t, slices.Collect(maps.Keys(cluster.ReadRecords(t).SelectPrefix(name+"/trash/")))...)
		cluster.Run(t, 0, "export", "--output", increment, "--base", location, "--prefix", name)
		jobtest.AssertSameRecords(t, cluster.ReadRecords(t).SelectPrefix(name), jobtest.ReadState(t, increment))
	}
}

func TestKilledUpdateResumes(t *testing.T) {
	t.Parallel()
	cluster, location, records := jobtest.StartCluster(t, 3, 4), t.TempDir(), jobtest.MakeSmallRecords(2000, "value")
	cluster.Run(t, 0, "export", "--output", location, "--segment", "0/2", "--no-wait")
	maps.DeleteFunc(records, func(key, _ string) bool { return !position.Segment(0, 2).Contains(position.OfKey([]byte(key))) })
	cluster.PutRecords(t, records)
	cluster.DeleteCuts(t)
	arguments := []string{"export", "--output", location, "--segment", "1/2"}
	listNames := func(pattern string) []string {
		names, err := fs.Glob(os.DirFS(location), pattern)
		require.NoError(t, err)
		return names
	}
	cluster.StartUntil(t, func() bool { return len(listNames(jobtest.UpdateFiles)) > 0 }, append(arguments, "--max-rate", "100")...).Kill(t)
	cluster.Run(t, 1, "verify", location)
	cluster.Run(t, 0, arguments...)
	jobtest.AssertSameRecords(t, records, jobtest.ReadState(t, location))
	export, expectedNames := jobtest.OpenExport(t, location), append(listNames("manifest-copy-*"), archive.ManifestName)
	for _, file := range slices.Concat(export.Files, export.UpdateFiles) {
		expectedNames = append(expectedNames, file.Name)
	}
	assert.ElementsMatch(t, expectedNames, listNames("*"))
}
