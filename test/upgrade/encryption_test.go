package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/release"
	"github.com/telwick/telwick/test/testcluster"
)

func TestEachReleaseWithoutEncryptionRefusesAnEncryptedExport(t *testing.T) {
	runWithReleases(t, func(t *testing.T, released, current build) {
		key, jobKey := testcluster.GenerateKeyPair(t), testcluster.GenerateKeyPair(t)
		source, _ := startLoadedCluster(t, current)
		finished, unfinished := t.TempDir(), t.TempDir()
		arguments := []string{"export", "--encrypt-to", key.Recipient, "--identity", jobKey.Path, "--output"}
		current.requireSuccess(t, source, append(arguments, finished)...)
		interruptJob(t, current, source, hasFiles(t, unfinished, "data-*"), append(arguments, unfinished)...)

		cluster, earlierFiles := startCluster(t, released), hashFiles(t, unfinished)
		for _, arguments := range [][]string{
			{"verify", finished}, {"import", finished}, {"import", finished, "--allow-partial"}, {"diff", finished, formatLocation(cluster)},
			{"verify", unfinished}, {"import", unfinished, "--allow-partial"}, {"export", "--output", unfinished},
		} {
			_, err := runCommand(released.newCommand(t, cluster, arguments...))
			require.ErrorContains(t, err, "exit status 2")
			require.ErrorContains(t, err, "format version 3")
		}
		require.Equal(t, earlierFiles, hashFiles(t, unfinished))
	}, release.First, release.Second)
}
