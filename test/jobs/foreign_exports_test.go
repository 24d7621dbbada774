package jobs

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

func compressGzip(t *testing.T, text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.String()
}

func compressZstd(t *testing.T, text string) string {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	require.NoError(t, err)
	return string(encoder.EncodeAll([]byte(text), nil))
}

func writeDirectory(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
	return directory
}

func TestPartFilesImportInSegmentsAndResume(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	expected, parts := jobtest.RecordMap{}, make([]string, 3)
	for i := range 3000 {
		row := fmt.Sprintf(`{"_id":{"$oid":"%024x"},"index":%d}`, i, i)
		expected[fmt.Sprintf("%024x", i)] = row
		parts[i%3] += row + "\n"
	}
	directory := writeDirectory(t, map[string]string{
		"_SUCCESS": "", "._SUCCESS.crc": "crc\x00", ".part-0.json.crc": "crc\x00", "part-3.json": "",
		"part-0.json": parts[0], "part-1.json.gz": compressGzip(t, parts[1]), "nested/part-2.json.zst": compressZstd(t, parts[2]),
	})
	arguments := []string{"import", directory, "--key-field", "_id", "--job-id", "job", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
	assert.Contains(t, cluster.Run(t, 0, append(arguments, "--dry-run")...).Stdout, "would create 3000 records")
	assert.Empty(t, cluster.ReadRecords(t))
	cluster.StartUntil(t, func() bool { return len(cluster.ReadRecords(t)) > 0 }, append(arguments, "--segment", "0/2", "--max-rate", "50")...).Kill(t)
	cluster.Run(t, 2, append(arguments, "--segment", "0/2", "--key-field", "index")...)
	assert.Contains(t, cluster.Run(t, 0, append(arguments, "--segment", "0/2")...).Stdout, "after resuming")
	assert.Less(t, len(cluster.ReadRecords(t)), len(expected))
	cluster.Run(t, 0, append(arguments, "--segment", "1/2")...)
	jobtest.AssertSameRecords(t, expected, cluster.ReadRecords(t))
}

func TestImportRefusesDirectoriesThatWouldLoseRows(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	const item, manifest = `{"Item":{"id":{"S":"1"}}}`, `{"itemCount":1,"dataFileS3Key":"AWSDynamoDB/01/data/a.json.gz"}`
	gzipItem, zstdItem := compressGzip(t, item), compressZstd(t, item)
	for expected, files := range map[string]map[string]string{
		"line 1 of a.json and line 2 of b.csv both": {"a.json": item, "b.csv": "id\n1\n"},
		"a.gz: the compressed data is damaged":      {"a.gz": gzipItem[:len(gzipItem)-8]},
		"a.zst: the compressed data is damaged":     {"a.zst": zstdItem[:len(zstdItem)-4]},
		"b.gz is truncated":                         {"a.gz": gzipItem, "b.gz": ""},
		"has not finished":                          {"part-0": item, "_temporary/0/part-1": ""},
		"lacks part-1":                              {"part-0": item, ".part-1.crc": ""},
		"lacks manifest-files.json":                 {"_started": "", "data/a.json.gz": gzipItem},
		"lacks data/a.json.gz":                      {"manifest-files.json": manifest, "data/b.json.gz": gzipItem},
		"has 0 rows, but its manifest states 1":     {"manifest-files.json": manifest, "data/a.json.gz": compressGzip(t, "")},
		"notes.txt: line 1":                         {"a.json": item, "notes.txt": "text"},
		"belongs to a Telwick export":               {"night/data-00000001-000000.jsonl": item},
		"--key-field applies to":                    {"data-00000001-000000.jsonl": item},
	} {
		assert.Contains(t, cluster.Run(t, 2, "import", writeDirectory(t, files), "--key-field", "id").Stderr, expected)
	}
	command := cluster.NewCommand(t.Context(), "import", "-", "--key-field", "id")
	command.Stdin = strings.NewReader(`{"id":1}` + "\n" + `{"id":"1"}`)
	assert.Contains(t, jobtest.StartCommand(t, command).WaitForExit(t, 2).Stderr, `line 1 and line 2 both have the key "1"`)
	assert.Empty(t, cluster.ReadRecords(t))

	cluster.Run(t, 0, "import", "--key-field", "id", writeDirectory(t, map[string]string{
		"01/_started": "", "01/manifest-files.json": manifest, "01/manifest-files.md5": "x", "01/manifest-summary.json": "{}", "01/data/a.json.gz": gzipItem,
	}))
	assert.Equal(t, jobtest.RecordMap{"1": item}, cluster.ReadRecords(t))
}

func TestDataFilesOfAnUnfinishedExportAreNotImportedAsText(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	cluster.Run(t, 0, "import", writeDirectory(t, map[string]string{"a.csv.gz": compressGzip(t, "key,value\na,1\nb,2\nc,3\nd,4\ne,5\n")}))
	for _, segment := range []string{"0/1", "1/2"} {
		directory := t.TempDir()
		cluster.Run(t, 0, "export", "--output", directory, "--format", "jsonl", "--segment", segment, "--no-wait")
		metadataPaths, err := filepath.Glob(filepath.Join(directory, "*.json"))
		require.NoError(t, err)
		for _, path := range metadataPaths {
			require.NoError(t, os.Remove(path))
		}
		require.NotEmpty(t, jobtest.ReadMatchingFiles(t, filepath.Join(directory, "*.jsonl")))
		assert.Contains(t, cluster.Run(t, 2, "import", directory).Stderr, "export")
	}
}
