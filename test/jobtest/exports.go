package jobtest

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/job/segment"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func (c *TestCluster) StartFollowing(t testing.TB, location, base string, arguments ...string) *RunningCommand {
	return StartCommand(t, c.NewCommand(t.Context(), append([]string{"export", "--follow", "--output", location, "--base", base}, arguments...)...))
}

// findState returns the time of the latest state at location, if that has every write acknowledged before startTime.
func findState(t testing.TB, location string, startTime time.Time, needsCut bool) (endTime time.Time, isFound bool) {
	export, err := archive.OpenComplete(t.Context(), location, Timeout)
	if err != nil || !export.GetSyncTime().After(startTime) || (needsCut && !export.IsConsistent) {
		return time.Time{}, false
	}
	return export.EndTime, true
}

// WaitForState returns the time of the first cut at location that has every write acknowledged before the call.
// On a slow machine, the limit on pauses delays that cut, and states without one precede it.
func WaitForState(t *testing.T, location string) time.Time { return waitForState(t, location, true) }

// WaitForUncutState is WaitForState for a follower that makes no cuts.
func WaitForUncutState(t *testing.T, location string) time.Time {
	return waitForState(t, location, false)
}

func waitForState(t *testing.T, location string, needsCut bool) (endTime time.Time) {
	startTime := time.Now()
	WaitUntil(t, "every segment has a new round", func() (isFound bool) {
		if endTime, isFound = findState(t, location, startTime, needsCut); !isFound {
			time.Sleep(100 * time.Millisecond)
		}
		return isFound
	})
	return endTime
}

// RecordState runs a follower until it has stored a new state, and returns its time. That is a cut, unless arguments say otherwise.
func (c *TestCluster) RecordState(t testing.TB, location, base string, arguments ...string) time.Time {
	startTime := time.Now()
	command := c.StartUntil(t, func() bool {
		_, isFound := findState(t, location, startTime, !slices.Contains(arguments, "--allow-inconsistent"))
		return isFound
	}, append([]string{"export", "--follow", "--output", location, "--base", base}, arguments...)...)
	require.NoError(t, command.Process.Signal(os.Interrupt))
	command.WaitForExit(t, 3)
	return OpenExport(t, location).EndTime
}

// StartRoundWriter starts a continuous backup in a new directory, whose rounds the caller writes.
func StartRoundWriter(t testing.TB, baseLocation string) (writer *archive.RoundWriter, location string) {
	location = t.TempDir()
	base, err := archive.OpenComplete(t.Context(), baseLocation, Timeout)
	require.NoError(t, err)
	header := archive.Header{Format: archive.FormatNative, ClusterID: base.ClusterID, StartTime: time.Now()}
	header.Base, err = base.NewLink(location)
	require.NoError(t, err)
	store, err := blob.Open(t.Context(), location, Timeout)
	require.NoError(t, err)
	backup, err := archive.StartContinuous(t.Context(), store, header, func(archive.Header) error { return nil })
	require.NoError(t, err)
	writer, err = backup.TakeOver(t.Context(), segment.Segment{}, base)
	require.NoError(t, err)
	return writer, location
}

// FollowWithBug writes a continuous backup in which plantBug changes each page, until the test ends.
func (c *TestCluster) FollowWithBug(t *testing.T, base string, plantBug func(roundIndex int, p *kvclient.Page)) (location string) {
	writer, location := StartRoundWriter(t, base)
	clusterID := OpenExport(t, base).ClusterID
	var follower sync.WaitGroup
	t.Cleanup(follower.Wait)
	follower.Go(func() {
		for roundIndex := 0; wakeup.Sleep(t.Context(), time.Second) == nil; roundIndex++ {
			scan, startTime := kvclient.ParallelOptions{Workers: 1}, time.Now()
			scan.Changes = &kvclient.ChangeOptions{ClusterID: clusterID, Since: writer.GetMarks(), Fallback: page.ProofUnchangedVersions}
			err := c.Client.ScanParallel(t.Context(), scan, func(_ context.Context, p *kvclient.Page) error {
				plantBug(roundIndex, p)
				writer.AddPage(p)
				return nil
			})
			if t.Context().Err() != nil || !assert.NoError(t, err) || !assert.NoError(t, writer.Commit(context.Background(), startTime, time.Now())) {
				return
			}
		}
	})
	return location
}

// ListBackups describes each export under root by its kind and state, by name.
func (c *TestCluster) ListBackups(t *testing.T, root string) map[string]string {
	var exports []struct{ Path, Kind, State string }
	require.NoError(t, json.Unmarshal([]byte(c.Run(t, 0, "backup", "list", root, "--json").Stdout), &exports))
	descriptions := map[string]string{}
	for _, export := range exports {
		descriptions[filepath.Base(export.Path)] = export.Kind + " " + export.State
	}
	return descriptions
}

func OpenEncryptedExport(t *testing.T, key testcluster.KeyPair, location string) (*archive.Export, error) {
	identities, err := encryption.ReadIdentities([]string{key.Path})
	require.NoError(t, err)
	return archive.Open(encryption.WithIdentities(t.Context(), identities), location, Timeout)
}

// KillAfterFiles kills a slow export once it has committed fileCount files with records.
func (c *TestCluster) KillAfterFiles(t *testing.T, key testcluster.KeyPair, location string, fileCount int, arguments ...string) {
	c.StartUntil(t, func() bool {
		export, err := OpenEncryptedExport(t, key, location)
		return err == nil && len(slices.DeleteFunc(export.Files, func(file archive.File) bool { return file.RecordCount == 0 })) >= fileCount
	}, slices.Concat([]string{"export", "--output", location, "--workers", "1", "--max-rate", "200"}, arguments)...).Kill(t)
}

// RunOnOtherHost is run without the default job key of the test's other commands.
func (c *TestCluster) RunOnOtherHost(t *testing.T, expectedCode int, arguments ...string) CommandResult {
	t.Helper()
	command, home := c.NewCommand(t.Context(), arguments...), t.TempDir()
	command.Env = append(command.Env, "XDG_CACHE_HOME="+home, "HOME="+home)
	return StartCommand(t, command).WaitForExit(t, expectedCode)
}

// AssertDeletedKeyCount compares the count of an increment with the keys that diff reports as removed.
func (c *TestCluster) AssertDeletedKeyCount(t *testing.T, expected int, base, increment, output string) {
	t.Helper()
	assert.Contains(t, output, fmt.Sprintf("; %d keys of the base are gone\n", expected))
	assert.Contains(t, ReadMatchingFiles(t, filepath.Join(increment, archive.ManifestName)), fmt.Sprintf("\n  \"deleted_key_count\": %d,", expected))
	assert.Equal(t, expected, strings.Count(c.Run(t, 1, "diff", base, increment).Stdout, `"removed"`))
}

// SegmentedExport starts the processes of one export.
type SegmentedExport struct {
	Cluster  *TestCluster
	Location string
	Count    int
}

func (e SegmentedExport) Start(t *testing.T, index int, flags ...string) *RunningCommand {
	arguments := []string{"export", "--output", e.Location, "--segment", fmt.Sprint(index, "/", e.Count)}
	return StartCommand(t, e.Cluster.NewCommand(t.Context(), append(arguments, flags...)...))
}

// ListNames returns nothing until the destination exists.
func (e SegmentedExport) ListNames(t *testing.T, pattern string) []string {
	store, err := blob.Open(t.Context(), e.Location, Timeout)
	require.NoError(t, err)
	listing, _ := store.List(t.Context())
	return slices.DeleteFunc(slices.Sorted(maps.Keys(listing)), func(name string) bool {
		isMatch, _ := filepath.Match(pattern, name)
		return !isMatch
	})
}

func (e SegmentedExport) WaitForFiles(t *testing.T, pattern string, count int) {
	WaitUntil(t, pattern+" exists", func() bool { return len(e.ListNames(t, pattern)) >= count })
}

func (r RecordMap) SelectInterval(interval position.Interval) RecordMap {
	selected := maps.Clone(r)
	maps.DeleteFunc(selected, func(key, _ string) bool { return !interval.Contains(position.OfKey([]byte(key))) })
	return selected
}

// UpdateFiles matches the data files of an export's first update.
const UpdateFiles = "data-1????01*"

// RunThirdRelease requires that a command of release 0.3.0 succeeds. Its exports end with a catch-up.
func (c *TestCluster) RunThirdRelease(t *testing.T, arguments ...string) {
	command := c.NewCommand(t.Context(), arguments...)
	command.Path = release.Third.GetBinary(t)
	StartCommand(t, command).WaitForExit(t, 0)
}

// DeleteCuts makes every unfinished export lose its cut, so that it ends with an update.
func (c *TestCluster) DeleteCuts(t testing.TB) { testcluster.DeleteCuts(t, c.Client) }

// KillDuringUpdate leaves an export whose update has stored a part of the records that were written after its pass.
func (e SegmentedExport) KillDuringUpdate(t *testing.T) {
	const recordCount = 20_000
	late := MakeSmallRecords(recordCount, "late").SelectInterval(position.Segment(0, 2))
	e.Cluster.PutRecords(t, late)
	e.Cluster.DeleteCuts(t)
	killed := e.Start(t, 1, "--max-rate", fmt.Sprint(recordCount/100))
	e.WaitForFiles(t, UpdateFiles, 1)
	killed.Kill(t)
}

// ChangeRecords overwrites, deletes and adds count keys each, in the cluster and in records.
func (c *TestCluster) ChangeRecords(t *testing.T, records RecordMap, count int) {
	keys, written, label := slices.Collect(maps.Keys(records)), RecordMap{}, fmt.Sprint(rand.Uint32())
	for i, key := range keys[:count] {
		written[key], written[fmt.Sprint("added/", label, "/", i)] = label, label
		delete(records, keys[count+i])
	}
	c.DeleteKeys(t, keys[count:2*count]...)
	c.PutRecords(t, written)
	maps.Copy(records, written)
}

func ReadState(t *testing.T, location string) RecordMap {
	export := OpenExport(t, location)
	return ReadExport(t, export, export.Files)
}

// RewriteEverySegment returns once no node has a deletion marker or a dead record.
func (c *TestCluster) RewriteEverySegment(t *testing.T) {
	c.Run(t, 0, "cluster", "set", "purge-after", "1s")
	for _, node := range c.Nodes() {
		WaitUntil(t, "every segment is rewritten", func() bool {
			metrics, err := testcluster.ReadMetrics(node)
			staleBytes, isPresent := metrics["telwick_storage_stale_bytes"]
			return err == nil && isPresent && staleBytes == 0
		})
	}
}
