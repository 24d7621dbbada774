package jobs

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestSearchFindsKeysAndValuesOnlyInUnencryptedBackups(t *testing.T) {
	t.Parallel()
	records, cluster, key := makeSecretRecords(6000), jobtest.StartCluster(t, 3, 2), testcluster.GenerateKeyPair(t)
	cluster.PutRecords(t, records)
	flags := map[string][]string{t.TempDir(): nil, t.TempDir(): {"--encrypt-to", key.Recipient}}
	checkEach := func(name, pattern string, write func(location string, flags []string), expected ...string) {
		for root, flags := range flags {
			write(filepath.Join(root, name), flags)
			paths, err := filepath.Glob(filepath.Join(root, name, pattern))
			require.NoError(t, err)
			require.NotEmpty(t, paths, name)
			if flags == nil {
				assert.Subset(t, findLeaks(t, paths...), expected, "%s/%s", name, pattern)
			} else {
				assert.Empty(t, findLeaks(t, filepath.Join(root, name)), name)
			}
		}
	}
	export := func(arguments ...string) func(string, []string) {
		return func(location string, flags []string) {
			cluster.Run(t, 0, slices.Concat([]string{"export", "--output", location}, arguments, flags)...)
		}
	}
	kill := func(location string, flags []string) { cluster.KillAfterFiles(t, key, location, 2, flags...) }
	inspect := func(string, []string) {}

	checkEach("full", "checkpoint-*", kill, "key in base64", "hash in base64")
	checkEach("full", ".data-*.tmp", inspect, "key in block", "value in block")
	checkEach("full", "manifest*", export(), "key in base64", "hash in base64")
	checkEach("full", "data-*", inspect, "key in block", "value in block")
	checkEach("lines", "*.jsonl", export("--format", "jsonl"), "key in raw", "value in raw")
	checkEach("prefix", "manifest.json", export("--prefix", secretTag+secretKeyMarker), "key in base64")
	checkEach("segment", "segment-*.json", export("--segment", "0/2", "--no-wait", "--prefix", secretTag), "key in base64")

	keys := slices.Sorted(maps.Keys(records))
	cluster.DeleteKeys(t, keys[:10]...)
	cluster.PutRecords(t, jobtest.RecordMap{keys[10]: secretValueMarker})
	checkEach("increment", "data-*", func(location string, flags []string) {
		export("--base", filepath.Join(location, "..", "full"))(location, flags)
		cluster.Run(t, 0, "diff", location, cluster.GetURL(), "--identity", key.Path)
	}, "key in block", "value in block")
	checkEach("continuous", "round-*.native", func(location string, flags []string) {
		for _, deletedKey := range keys[11:13] { // The second process resumes, also without the identity.
			cluster.DeleteKeys(t, deletedKey)
			startTime := time.Now()
			cluster.StartUntil(t, func() bool {
				export, err := jobtest.OpenEncryptedExport(t, key, location)
				return err == nil && export.IsFinished() && export.GetSyncTime().After(startTime)
			}, slices.Concat([]string{"export", "--follow", "--output", location, "--base", filepath.Join(location, "..", "full")}, flags)...).Kill(t)
		}
		cluster.Run(t, 0, "diff", location, cluster.GetURL(), "--identity", key.Path)
		cluster.Run(t, 2*min(len(flags), 1), "verify", location)
	}, "key in raw")
}

func TestEncryptedChainNeedsTheIdentityOnlyToRead(t *testing.T) {
	t.Parallel()
	blobtest.RunOnEachStore(t, func(t *testing.T, full string) {
		t.Parallel()
		records, cluster, key, spareKey := jobtest.MakeStableRecords(4000), jobtest.StartCluster(t, 3, 2), testcluster.GenerateKeyPair(t), testcluster.GenerateKeyPair(t)
		cluster.PutRecords(t, records)
		encrypt := []string{"--encrypt-to", key.Recipient, "--encrypt-to", spareKey.Recipient}
		cluster.KillAfterFiles(t, key, full, 2, encrypt...)
		unfinished, err := jobtest.OpenEncryptedExport(t, key, full)
		require.NoError(t, err)
		assert.Contains(t, cluster.Run(t, 1, "verify", full, "--identity", key.Path).Stderr, "missing interval")
		cluster.ChangeRecords(t, records, 100) // For the update.
		cluster.DeleteCuts(t)
		cluster.Run(t, 0, append([]string{"export", "--output", full}, encrypt...)...)
		finished, err := jobtest.OpenEncryptedExport(t, key, full)
		require.NoError(t, err)
		assert.Subset(t, finished.Files, unfinished.Files, "a resume keeps the committed files")

		exportIncrement := func(expectedCode int, base string, arguments ...string) (location, stdout string) {
			location = t.TempDir()
			return location, cluster.Run(t, expectedCode, slices.Concat([]string{"export", "--output", location, "--base", base}, encrypt, arguments)...).Stdout
		}
		cluster.ChangeRecords(t, records, 100)
		uncounted, stdout := exportIncrement(0, full)
		assert.Contains(t, stdout, "did not count the keys that are gone")
		deletedKeys := slices.Sorted(maps.Keys(records))[:7]
		cluster.DeleteKeys(t, deletedKeys...)
		maps.DeleteFunc(records, func(key, _ string) bool { return slices.Contains(deletedKeys, key) })
		counted, stdout := exportIncrement(0, uncounted, "--identity", key.Path)
		assert.Contains(t, stdout, "; 7 keys of the base are gone")

		holds := jobtest.WriteTemporaryFile(t, "holds.csv", "prefix\nphoto/\n")
		for _, reader := range [][]string{
			{"verify", counted}, {"diff", counted, cluster.GetURL()}, {"audit", "--holds", holds, "--baseline", counted},
			{"import", counted, "--if-absent", "--allow-partial"},
		} {
			assert.Contains(t, cluster.Run(t, 2, reader...).Stderr, "is encrypted: give --identity")
			assert.Contains(t, cluster.Run(t, 2, append(reader, "--identity", testcluster.GenerateKeyPair(t).Path)...).Stderr, "but --identity is that of")
			cluster.Run(t, 0, append(reader, "--identity", spareKey.Path)...)
		}
		cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))...)
		empty, _ := exportIncrement(1, counted)
		assert.NoFileExists(t, filepath.Join(empty, archive.ManifestName))
		cluster.Run(t, 0, "import", counted, "--identity", key.Path)
		jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
	})
}

func TestSegmentsOnSeveralHostsShareAJobKeyThatReadsNoRecord(t *testing.T) {
	t.Parallel()
	records, cluster, key, jobKey := jobtest.MakeSmallRecords(1000, "value"), jobtest.StartCluster(t, 3, 4), testcluster.GenerateKeyPair(t), testcluster.GenerateKeyPair(t)
	cluster.PutRecords(t, records)
	var location string
	var baseArguments []string
	for range 2 {
		location = t.TempDir()
		arguments := append([]string{"export", "--output", location, "--encrypt-to", key.Recipient, "--no-wait"}, baseArguments...)
		cluster.RunOnOtherHost(t, 0, append(arguments, "--segment", "0/2", "--identity", jobKey.Path)...)
		assert.Contains(t, cluster.RunOnOtherHost(t, 2, append(arguments, "--segment", "1/2")...).Stderr, "another job key")
		cluster.PutRecords(t, jobtest.MakeSmallRecords(100, location))
		cluster.DeleteCuts(t)
		cluster.RunOnOtherHost(t, 0, append(arguments, "--segment", "1/2", "--identity", jobKey.Path)...)
		cluster.Run(t, 0, "diff", location, cluster.GetURL(), "--identity", key.Path)
		baseArguments = []string{"--base", location}
	}
	assert.Contains(t, cluster.Run(t, 2, "verify", location, "--identity", jobKey.Path).Stderr, "reads no record")

	export, err := jobtest.OpenEncryptedExport(t, key, location)
	require.NoError(t, err)
	require.NotEmpty(t, export.UpdateFiles)
	for _, file := range slices.Concat(export.Files, export.UpdateFiles) {
		content := jobtest.ReadMatchingFiles(t, filepath.Join(location, file.Name))
		_, err := age.Decrypt(strings.NewReader(content), jobKey.Identity)
		require.ErrorAs(t, err, new(*age.NoIdentityMatchError))
		decrypted, err := age.Decrypt(strings.NewReader(content), key.Identity)
		require.NoError(t, err)
		size, err := io.Copy(io.Discard, decrypted)
		require.NoError(t, err)
		assert.Equal(t, file.Size, size)
	}
}

func TestEncryptionMistakesAreRefusedAndChangeNothing(t *testing.T) {
	t.Parallel()
	cluster, key, otherKey := jobtest.StartCluster(t, 3, 1), testcluster.GenerateKeyPair(t), testcluster.GenerateKeyPair(t)
	cluster.PutRecords(t, jobtest.MakeSmallRecords(3000, "value"))
	root, secret := t.TempDir(), key.Identity.String()
	getPath := func(name string) string { return filepath.Join(root, name) }
	cluster.Run(t, 0, "export", "--output", getPath("plain"))
	cluster.Run(t, 0, "export", "--output", getPath("encrypted"), "--encrypt-to", key.Recipient)
	cluster.KillAfterFiles(t, key, getPath("plain-killed"), 1)
	cluster.KillAfterFiles(t, key, getPath("encrypted-killed"), 1, "--encrypt-to", key.Recipient)
	cluster.Run(t, 0, "export", "--output", getPath("plain-segment"), "--segment", "0/2", "--no-wait")
	cluster.Run(t, 0, "export", "--output", getPath("encrypted-segment"), "--segment", "0/2", "--no-wait", "--encrypt-to", key.Recipient)
	postQuantum, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	listFiles := func() []string {
		paths, err := filepath.Glob(getPath("*/*"))
		require.NoError(t, err)
		return paths
	}
	earlierFiles := listFiles()
	for _, mistake := range []struct {
		output, message string
		arguments       []string
	}{
		{"new", "is a secret key", []string{"--encrypt-to", secret}},
		{"new", "is a secret key", []string{"--encrypt-to", key.Recipient + "," + strings.ToLower(secret)}},
		{"new", "not a valid age public key", []string{"--encrypt-to", key.Recipient[:len(key.Recipient)-1]}},
		{"new", "not a valid age public key", []string{"--encrypt-to", ""}},
		{"new", "not a valid age public key", []string{"--encrypt-to", key.Path}},
		{"new", "post-quantum", []string{"--encrypt-to", key.Recipient, "--encrypt-to", postQuantum.Recipient().String()}},
		{"new", "not the secret key itself", []string{"--encrypt-to", key.Recipient, "--identity", secret}},
		{"new", "not an age identity file", []string{"--encrypt-to", key.Recipient, "--identity", jobtest.WriteTemporaryFile(t, "cut", secret[:70])}},
		{"new", "(a secret key)", []string{"--encrypt-to", key.Recipient, secret}},
		{"new", "does not encrypt", []string{"--identity", key.Path}},
		{"new", "is not encrypted", []string{"--base", getPath("plain"), "--encrypt-to", key.Recipient}},
		{"new", "in plaintext", []string{"--base", getPath("encrypted")}},
		{"new", "not to " + otherKey.Recipient, []string{"--base", getPath("encrypted"), "--encrypt-to", otherKey.Recipient}},
		{"new", "another job key", []string{"--base", getPath("encrypted"), "--encrypt-to", key.Recipient, "--identity", otherKey.Path}},
		{"encrypted", "finished export", []string{"--encrypt-to", key.Recipient}},
		{"plain", "finished export", []string{"--encrypt-to", key.Recipient}},
		{"plain-killed", "is not encrypted", []string{"--encrypt-to", key.Recipient}},
		{"encrypted-killed", "in plaintext", nil},
		{"encrypted-killed", "give the same --encrypt-to", []string{"--encrypt-to", key.Recipient, "--encrypt-to", otherKey.Recipient}},
		{"encrypted-killed", "another job key", []string{"--encrypt-to", key.Recipient, "--identity", otherKey.Path}},
		{"plain-segment", "is not encrypted", []string{"--segment", "1/2", "--encrypt-to", key.Recipient}},
		{"encrypted-segment", "in plaintext", []string{"--segment", "1/2"}},
		{"encrypted-segment", "give the same --encrypt-to", []string{"--segment", "1/2", "--encrypt-to", otherKey.Recipient}},
	} {
		result := cluster.Run(t, 2, append([]string{"export", "--output", getPath(mistake.output)}, mistake.arguments...)...)
		assert.Contains(t, result.Stderr, mistake.message)
		assert.NotContains(t, strings.ToUpper(result.Stdout+result.Stderr), secret[20:40])
		require.Equal(t, earlierFiles, listFiles())
	}
	cluster.RunOnOtherHost(t, 0, "export", "--output", getPath("encrypted-killed"), "--encrypt-to", key.Recipient, "--identity", key.Path)
	assert.Equal(t, "3000\n", cluster.Run(t, 0, "verify", getPath("encrypted-killed"), "--identity", key.Path).Stdout)
}

func TestDamageToAnEncryptedExportIsFoundAndTheRestIsRestored(t *testing.T) {
	t.Parallel()
	records, cluster, key, location := jobtest.MakeStableRecords(4000), jobtest.StartCluster(t, 3, 4), testcluster.GenerateKeyPair(t), t.TempDir()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", location, "--encrypt-to", key.Recipient)
	export, err := jobtest.OpenEncryptedExport(t, key, location)
	require.NoError(t, err)
	require.Greater(t, len(export.Files), 1)
	damaged := export.Files[0]
	flipBit := func(content []byte, offset int) []byte {
		content = bytes.Clone(content)
		content[offset] ^= 1
		return content
	}
	for _, name := range []string{archive.ManifestName, damaged.Name} {
		path := filepath.Join(location, name)
		intact := []byte(jobtest.ReadMatchingFiles(t, path))
		for _, content := range [][]byte{
			flipBit(intact, 0), flipBit(intact, 25), flipBit(intact, 40), flipBit(intact, 150), flipBit(intact, 300), flipBit(intact, len(intact)/2),
			flipBit(intact, len(intact)-5), intact[:len(intact)-5], intact[:100], append(bytes.Clone(intact), 'x'), nil,
		} {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			assert.Contains(t, cluster.Run(t, 1, "verify", location, "--identity", key.Path).Stderr, name)
		}
		require.NoError(t, os.WriteFile(path, intact, 0o600))
	}

	expected := jobtest.ReadExport(t, export, export.Files[1:])
	path := filepath.Join(location, damaged.Name)
	require.NoError(t, os.WriteFile(path, flipBit([]byte(jobtest.ReadMatchingFiles(t, path)), 40), 0o600))
	for _, lostName := range []string{"nothing", archive.ManifestName, fmt.Sprintf("manifest-copy-%.16s.json", export.ManifestSHA256)} {
		require.NoError(t, os.RemoveAll(filepath.Join(location, lostName)))
		cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))...)
		assert.Contains(t, cluster.Run(t, 2, "import", location, "--allow-partial").Stderr, "is encrypted")
		assert.Contains(t, cluster.Run(t, 0, "import", location, "--allow-partial", "--identity", key.Path).Stdout, "missing interval")
		jobtest.AssertSameRecords(t, expected, cluster.ReadRecords(t))
	}
}

func TestCheckpointOfAnImportIsEncryptedWithItsIdentity(t *testing.T) {
	t.Parallel()
	records, cluster, key, location := makeSecretRecords(3000), jobtest.StartCluster(t, 3, 1), testcluster.GenerateKeyPair(t), t.TempDir()
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", location, "--encrypt-to", key.Recipient)
	cluster.DeleteKeys(t, slices.Collect(maps.Keys(records))...)
	checkpoint := filepath.Join(t.TempDir(), "checkpoint.json")
	arguments := []string{"import", location, "--prefix", secretTag, "--checkpoint", checkpoint, "--identity", key.Path}
	cluster.StartUntil(t, func() bool { return jobtest.ReadMatchingFiles(t, checkpoint) != "" }, append(arguments, "--max-rate", "50")...).Kill(t)
	assert.Empty(t, findLeaks(t, filepath.Dir(checkpoint)))
	assert.Contains(t, cluster.Run(t, 0, arguments...).Stdout, "after resuming")
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
}
