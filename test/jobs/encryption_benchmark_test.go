package jobs

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/photo"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

// BenchmarkEncryption times whole commands on a plain and on an encrypted export.
func BenchmarkEncryption(b *testing.B) {
	cluster, key, results := startLoadedCluster(b), testcluster.GenerateKeyPair(b), map[string][]float64{}
	location := b.TempDir()
	for round := range *roundCount {
		for _, contender := range []struct {
			name                     string
			writerFlags, readerFlags []string
		}{{"plain", nil, nil}, {"encrypted", []string{"--encrypt-to", key.Recipient}, []string{"--identity", key.Path}}} {
			record := func(measure string, value float64) {
				results[measure+", "+contender.name] = append(results[measure+", "+contender.name], value)
			}
			runTimed := func(flags []string, arguments ...string) string {
				startTime := time.Now()
				command := jobtest.StartCommand(b, cluster.NewCommand(b.Context(), append(arguments, flags...)...))
				output := command.WaitForExit(b, 0)
				record(arguments[0]+" ms", time.Since(startTime).Seconds()*1000)
				record(arguments[0]+" CPU ms", (command.ProcessState.UserTime()+command.ProcessState.SystemTime()).Seconds()*1000)
				return output.Stdout
			}
			require.NoError(b, os.RemoveAll(location))
			runTimed(contender.writerFlags, "export", "--output", location)
			record("stored kB", measureBytesPerRecord(b, location)*float64(*recordCount)/1000)
			require.Equal(b, fmt.Sprintln(*recordCount), runTimed(contender.readerFlags, "verify", location))
			require.Contains(b, runTimed(contender.readerFlags, "import", location, "--overwrite", "--key", photo.FormatKey(uint64(round))), "imported 1 record")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(results)) {
		fmt.Printf("%-26s median %7.0f, of %.0f\n", name, slices.Sorted(slices.Values(results[name]))[*roundCount/2], results[name])
	}
}

// encryptFiles writes an encrypted copy of the files of source to destination.
func encryptFiles(b *testing.B, source, destination string, key testcluster.KeyPair) {
	require.NoError(b, os.Mkdir(destination, 0o700))
	store, err := blob.Open(b.Context(), destination, jobtest.Timeout)
	require.NoError(b, err)
	store, err = encryption.NewOutput(store, encryption.OutputKeys{Recipients: encryption.Recipients{key.Recipient}})
	require.NoError(b, err)
	entries, err := os.ReadDir(source)
	require.NoError(b, err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(source, entry.Name()))
		require.NoError(b, err)
		require.NoError(b, blob.WriteFile(b.Context(), store, entry.Name(), content))
	}
}

// BenchmarkEncryptedDay restores one key from a day of rounds, and from an encrypted copy of them.
func BenchmarkEncryptedDay(b *testing.B) {
	cluster, key, base, root := startLoadedCluster(b), testcluster.GenerateKeyPair(b), b.TempDir(), b.TempDir()
	cluster.Run(b, 0, "export", "--output", base)
	writer, plain := jobtest.StartRoundWriter(b, base)
	generations, encrypted := slices.Repeat([]uint64{1}, *recordCount), filepath.Join(root, "continuous")
	writeRounds(b, writer, 0, *dayRoundCount, generations)
	encryptFiles(b, base, filepath.Join(root, "base"), key)
	encryptFiles(b, plain, encrypted, key)
	for run := range *roundCount {
		liveKey := photo.FormatKey(uint64(slices.IndexFunc(generations[1000*run:], func(generation uint64) bool { return generation != 0 }) + 1000*run))
		measureRestore(b, cluster, "plain", measureDirectorySize(b, plain), plain, "--overwrite", "--key", liveKey)
		measureRestore(b, cluster, "encrypted", measureDirectorySize(b, encrypted), encrypted, "--overwrite", "--key", liveKey, "--identity", key.Path)
	}
}
