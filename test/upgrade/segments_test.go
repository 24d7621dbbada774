package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/position"
	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func hasFiles(t *testing.T, directory, pattern string) func() bool {
	return func() bool {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		return len(paths) > 0
	}
}

func TestSegmentedExportsAndIncrementsThatEachReleaseBeganFinish(t *testing.T) {
	t.Parallel()
	// Release 0.1.0 has no segments, and those of 0.2.0 never wait for each other.
	for r, flags := range map[release.Release][]string{release.Second: nil, release.Third: {"--no-wait"}} {
		t.Run(r.Version, func(t *testing.T) {
			t.Parallel()
			checkSegmentedExportsFinish(t, getRelease(t, r), flags)
		})
	}
}

// checkSegmentedExportsFinish passes firstSegmentFlags to each segment that must exit before the other starts.
func checkSegmentedExportsFinish(t *testing.T, released build, firstSegmentFlags []string) {
	third, current := getRelease(t, release.Third), getCurrentBuild(t)
	cluster, lines := startLoadedCluster(t, released)
	base, inPass, inCatchUp, increment := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	released.requireSuccess(t, cluster, "export", "--output", base)
	released.requireSuccess(t, cluster, append([]string{"export", "--output", inPass, "--segment", "0/2"}, firstSegmentFlags...)...)
	// One segment has every key of the tag, so the other can only be interrupted in its catch-up of that one.
	taggedSegment, emptySegment := "0/2", "1/2"
	if position.Segment(1, 2).Contains(position.OfKey([]byte("{tag}/"))) {
		taggedSegment, emptySegment = emptySegment, taggedSegment
	}
	exportTag := []string{"export", "--output", inCatchUp, "--prefix", "{tag}/", "--segment"}
	released.requireSuccess(t, cluster, slices.Concat(exportTag, []string{taggedSegment}, firstSegmentFlags)...)
	interruptJob(t, released, cluster, hasFiles(t, inPass, "data-10001*"), "export", "--output", inPass, "--segment", "1/2")

	path := filepath.Join(t.TempDir(), "records.jsonl")
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(lines, []byte(`"value":"0`), []byte(`"value":"1`)), 0o600))
	released.requireSuccess(t, cluster, append([]string{"import", path, "--checkpoint", path + ".checkpoint"}, listOverwriteFlags(released)...)...)
	catchUp := released.newCommand(t, cluster, append(exportTag, emptySegment, "--max-rate", fmt.Sprint(interruptedRate/2))...)
	require.NoError(t, catchUp.Start())
	testcluster.WaitUntil(t, "the catch-up has a file", hasFiles(t, inCatchUp, "catchup-*.native"))
	require.NoError(t, catchUp.Process.Kill())
	require.Error(t, catchUp.Wait())
	interruptJob(t, released, cluster, hasFiles(t, increment, "data-*"), "export", "--output", increment, "--base", base)

	upgradeAtOnce(t, cluster, current)
	waitForNewestLevel(t, cluster, current)
	current.requireSuccess(t, cluster, "export", "--output", inPass, "--segment", "1/2")
	current.requireSuccess(t, cluster, append(exportTag, emptySegment)...)
	current.requireSuccess(t, cluster, "export", "--output", increment, "--base", base)
	for export, flags := range map[string][]string{inPass: nil, inCatchUp: {"--prefix", "{tag}/"}, increment: nil} {
		require.NotContains(t, current.requireSuccess(t, cluster, append([]string{"diff", export, formatLocation(cluster)}, flags...)...).stderr, "not a cut")
		_, err := runCommand(third.newCommand(t, cluster, "verify", export))
		require.ErrorContains(t, err, "upgrade it", "release 0.3.0 would ignore the update")
	}
}

func TestExportIsRefusedBelowFeatureLevel2AndReadByTheThirdReleaseAboveIt(t *testing.T) {
	t.Parallel()
	third, current := getRelease(t, release.Third), getCurrentBuild(t)
	cluster, _ := startLoadedCluster(t, third)
	whole, segmented, consistent := filepath.Join(t.TempDir(), "export"), t.TempDir(), t.TempDir()
	exports := [][]string{{"export", "--output", whole}, {"export", "--output", segmented, "--no-wait", "--segment", "0/2"}}
	for _, arguments := range append(exports, []string{"export", "--output", whole, "--allow-inconsistent"}) {
		_, err := runCommand(current.newCommand(t, cluster, arguments...))
		require.Regexp(t, "(?s)exit status 2.*needs feature level 2", err)
	}

	upgradeAtOnce(t, cluster, current)
	waitForNewestLevel(t, cluster, current)
	for _, arguments := range exports {
		current.requireSuccess(t, cluster, append(arguments, "--allow-inconsistent")...)
	}
	require.Contains(t, current.requireSuccess(t, cluster, "verify", whole).stderr, "not a cut")
	_, err := runCommand(third.newCommand(t, cluster, "export", "--output", segmented, "--segment", "1/2"))
	require.ErrorContains(t, err, "upgrade it")
	current.requireSuccess(t, cluster, "export", "--output", segmented, "--segment", "1/2")
	require.NotContains(t, current.requireSuccess(t, cluster, "diff", segmented, whole).stderr, segmented+" is not a cut")
	current.requireSuccess(t, cluster, "export", "--output", consistent)
	third.requireSuccess(t, cluster, "diff", whole, consistent)
}

// listOverwriteFlags returns the flags with which an import of b replaces existing records.
func listOverwriteFlags(b build) []string {
	if b.name == release.First.Version || b.name == release.Second.Version {
		return nil
	}
	return []string{"--overwrite"}
}
