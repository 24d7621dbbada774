package jobs

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestListAndPruneOfEncryptedExportsNeedNoIdentity(t *testing.T) {
	t.Parallel()
	cluster, key, jobKey, root := jobtest.StartCluster(t, 3, 2), testcluster.GenerateKeyPair(t), testcluster.GenerateKeyPair(t), t.TempDir()
	cluster.PutRecords(t, jobtest.MakeSmallRecords(3000, "value"))
	keys := []string{"--encrypt-to", key.Recipient, "--identity", jobKey.Path}
	export := func(name string, arguments ...string) {
		cluster.Run(t, 0, slices.Concat([]string{"export", "--output", filepath.Join(root, name)}, keys, arguments)...)
	}
	prune := func(arguments ...string) string {
		deleted := cluster.Run(t, 0, append([]string{"backup", "prune", root, "--keep", "1ms"}, arguments...)...).Stdout
		return strings.Join(strings.Fields(strings.ReplaceAll(deleted, "deleted "+root+"/", "")), " ")
	}
	export("expired")
	export("full")
	export("increment", "--base", filepath.Join(root, "full"))
	export("old-key1", "--prefix", "key1")
	export("key1", "--prefix", "key1")
	export("key2", "--prefix", "key2")
	cluster.KillAfterFiles(t, key, filepath.Join(root, "killed"), 1, keys...)
	assert.Equal(t, "expired", prune())
	assert.Equal(t, "old-key1", prune("--identity", jobKey.Path))
	assert.Equal(t, "3000\n", cluster.Run(t, 0, "verify", filepath.Join(root, "increment"), "--identity", key.Path).Stdout)

	paths, err := filepath.Glob(filepath.Join(root, "key2", "data-*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], 10))
	assert.Equal(t, map[string]string{
		"full": "full finished", "increment": "incremental finished", "key1": "full finished", "key2": "full broken", "killed": "full unfinished",
	}, cluster.ListBackups(t, root))
}

func TestMergeEncryptsAnExportAndReplacesItsKey(t *testing.T) {
	t.Parallel()
	cluster, oldKey, newKey := jobtest.StartCluster(t, 3, 2), testcluster.GenerateKeyPair(t), testcluster.GenerateKeyPair(t)
	cluster.PutRecords(t, makeSecretRecords(3000))
	plain, encrypted, merged, increment := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	cluster.Run(t, 0, "export", "--output", plain)
	cluster.Run(t, 0, "backup", "merge", plain, "--output", encrypted, "--encrypt-to", oldKey.Recipient)
	arguments := []string{"backup", "merge", encrypted, "--output", merged, "--identity", oldKey.Path}
	assert.Contains(t, cluster.Run(t, 2, arguments...).Stderr, "give --encrypt-to")
	cluster.Run(t, 0, append(arguments, "--encrypt-to", newKey.Recipient)...)
	assert.Contains(t, cluster.Run(t, 2, "verify", merged, "--identity", oldKey.Path).Stderr, "but --identity is that of")
	assert.NotContains(t, jobtest.ReadMatchingFiles(t, filepath.Join(merged, "*.json")), oldKey.Recipient)

	cluster.PutRecords(t, makeSecretRecords(10))
	assert.Contains(t, cluster.Run(t, 0, "export", "--output", increment, "--base", merged, "--encrypt-to", newKey.Recipient).Stdout, "exported 10 records")
	cluster.Run(t, 0, "diff", increment, cluster.GetURL(), "--identity", newKey.Path)
	assert.Empty(t, findLeaks(t, encrypted, merged, increment))
}
