package jobs

import (
	byteorder "encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/telwick/telwick/test/jobtest"
)

func TestAmbiguousLinesAreRefusedWithTheFlagThatLoadsThem(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	const byID = "--key-field id"
	for name, test := range map[string]struct {
		content, keyFlags, refusal, flags string
		expected                          jobtest.RecordMap
	}{
		"sorted":      {"a,1\nkey,value\nz,2\n", "", "line 1: .*--header-line 2", "--header-line 2", jobtest.RecordMap{"z": "2"}},
		"sorted rows": {"1,\nid,a\nz,\n", byID, "line 1: .*--header-line 2", "--header-line 2", jobtest.RecordMap{"z": `{"id":"z","a":""}`}},
		"concatenated": {
			"id\n1\n\ufeffID\n2\n", byID, "line 3: .*--repeated-headers skip", "--repeated-headers skip", jobtest.RecordMap{"1": `{"id":"1"}`, "2": `{"id":"2"}`},
		},
		"record like header":  {"key,value\nkey,value\n", "", "line 2: .*keep", "--repeated-headers keep", jobtest.RecordMap{"key": "value"}},
		"reordered header":    {"key,value\na,1\nvalue,key\n2,b\n", "--repeated-headers skip", "line 3: .*another order", "", nil},
		"short row":           {"id,a,b\n1,x\n", byID, "line 2: .*--allow-short-rows", "--allow-short-rows", jobtest.RecordMap{"1": `{"id":"1","a":"x","b":""}`}},
		"short record":        {"key,value,note\na,1\n", "", "line 2: .*--allow-short-rows", "--allow-short-rows", jobtest.RecordMap{"a": "1"}},
		"truncated row":       {"id,a,b\n1,x", byID + " --allow-short-rows", "line 2: .*truncated", "", nil},
		"footer":              {"id\n1\n2\n(2 rows)\n", byID, "", "", jobtest.RecordMap{"1": `{"id":"1"}`, "2": `{"id":"2"}`}},
		"footer of more rows": {"id|a\n1|x\n(2 rows)\n", byID, "line 3: the footer states", "", nil},
		"quoted title":        {"key\tvalue\na\t\"Heroes\"\n", "", "line 2: .*--quoting none", "--quoting none", jobtest.RecordMap{"a": `"Heroes"`}},
		"title with a quote":  {"key\tvalue\na\t\"Heroes\" live\n", "", "line 2: .*--quoting none", "--quoting none", jobtest.RecordMap{"a": `"Heroes" live`}},
		"swallowed rows": {
			"key\tvalue\na\t\"Untitled\nb\tx\nc\t12\"", "", "line 2: .*--quoting none", "--quoting none", jobtest.RecordMap{"a": `"Untitled`, "b": "x", "c": `12"`},
		},
		"quoted by Excel": {"key\tvalue\na\t\"x, y\"\n", "", "line 2: .*--quoting standard", "--quoting standard", jobtest.RecordMap{"a": "x, y"}},
		"Spark's quote":   {"key,value\n" + `a,"say \"hi\""`, "", "line 2: .*--quoting backslash", "--quoting backslash", jobtest.RecordMap{"a": `say "hi"`}},
		"Spark's backslash": {
			"key,value\n" + `a,"x,\\y"` + "\n" + `b,x\\y`, "", "line 2: .*--quoting backslash", "--quoting backslash", jobtest.RecordMap{"a": `x,\y`, "b": `x\\y`},
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster.CheckImport(t, jobtest.WriteTemporaryFile(t, "input", test.content), test.keyFlags, test.refusal, test.flags, test.expected)
		})
	}
}

func TestValidKeysOfOtherStoresAreLoaded(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	check := func(keyFlags, refusal, flags string, expected jobtest.RecordMap) {
		t.Helper()
		cluster.CheckImport(t, jobtest.WriteTemporaryFile(t, "input", strings.Join(slices.Collect(maps.Values(expected)), "\n")), keyFlags, refusal, flags, expected)
	}
	check("--key-field pk --key-field sk", `both have the key "a/b/c".*--key-separator`, "--key-separator |", jobtest.RecordMap{
		"a/b|c": `{"Item":{"pk":{"S":"a/b"},"sk":{"S":"c"}}}`, "a|b/c": `{"Item":{"pk":{"S":"a"},"sk":{"S":"b/c"}}}`,
	})
	check("--key-field item", "", "", jobtest.RecordMap{"a": `{"Item":{"item":{"S":"a"}}}`, "b": `{"Item":{"Item":{"S":"b"},"n":{"N":"1"}}}`, "c": `{"item":"c"}`})
	check("--key-field _id", "", "", jobtest.RecordMap{
		"73ffd264-44b3-4c69-90e8-e7d1dfc035d4": `{"_id":{"$binary":{"base64":"c//SZESzTGmQ6OfR38A11A==","subType":"04"}}}`,
		"2020-01-02T03:04:05Z":                 `{"_id":{"$date":{"$numberLong":"1577934245000"}}}`,
		"2020-01-02T03:04:06Z":                 `{"_id":{"$date":"2020-01-02T03:04:06.000Z"}}`,
	})
}

// formatHadoopChecksums returns the .crc file of content.
func formatHadoopChecksums(content string) string {
	const chunkSize = 512
	encoded := byteorder.BigEndian.AppendUint32([]byte("crc\x00"), chunkSize)
	for chunk := range slices.Chunk([]byte(content), chunkSize) {
		encoded = byteorder.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(chunk))
	}
	return string(encoded)
}

func TestADirectoryIsCheckedAgainstWhatItsWriterLeft(t *testing.T) {
	t.Parallel()
	assert.Equal(t, "crc\x00\x00\x00\x02\x00\xdd\xea\xa1\x07", formatHadoopChecksums("a\n"), "the file that Spark 3.5 wrote")
	cluster := jobtest.StartCluster(t, 3, 1)
	const part0, part1 = "part-00000-6b48e532-9ded-489e-b9fa-1da9569792e4-c000.csv", "part-00001-6b48e532-9ded-489e-b9fa-1da9569792e4-c000.csv"
	const rowA, rowB = "key,value\na,1\n", "key,value\nb,2\n"
	longRow, onlyA, both := "key,value\nb,"+strings.Repeat("x", 2000)+"\n", jobtest.RecordMap{"a": "1"}, jobtest.RecordMap{"a": "1", "b": "2"}
	withLongPart := func(content string) map[string]string {
		return map[string]string{
			"_SUCCESS": "", part0: rowA, "." + part0 + ".crc": formatHadoopChecksums(rowA), part1: content, "." + part1 + ".crc": formatHadoopChecksums(longRow),
		}
	}
	listItem := func(name string) string {
		return fmt.Sprintf(`{"itemCount":1,"dataFileS3Key":"AWSDynamoDB/01/data/%s"}`+"\n", name)
	}
	for name, test := range map[string]struct {
		files    map[string]string
		refusal  string
		expected jobtest.RecordMap
	}{
		"failed job":           {map[string]string{part0: rowA}, "has no _SUCCESS", onlyA},
		"failed job with .crc": {map[string]string{"part-0.csv": rowA, ".part-0.csv.crc": formatHadoopChecksums(rowA)}, "has no _SUCCESS", onlyA},
		"one failed table":     {map[string]string{"x/_SUCCESS": "", "x/" + part0: rowA, "y/" + part0: rowB}, "y/part.* has no _SUCCESS", both},
		"partitioned":          {map[string]string{"_SUCCESS": "", "p=0/" + part0: rowA, "p=1/" + part0: rowB}, "", both},
		"another writer":       {map[string]string{"part-00000.csv": rowA, "part-00001-of-00002.csv": rowB}, "", both},
		"intact parts":         {withLongPart(longRow), "", jobtest.RecordMap{"a": "1", "b": strings.Repeat("x", 2000)}},
		"cut value":            {withLongPart(longRow[:1500]), part1 + ": the file is truncated or changed.*byte 1024", onlyA},
		"cut at a chunk":       {withLongPart(longRow[:1024]), "truncated or changed.*byte 1024", onlyA},
		"cut to nothing":       {withLongPart(""), "truncated or changed.*byte 0", onlyA},
		"changed byte":         {withLongPart(strings.Replace(longRow, "x\n", "y\n", 1)), "truncated or changed.*byte 1536", onlyA},
		"being copied":         {map[string]string{"a.csv": rowA, "b.csv._COPYING_": rowB}, "b.csv._COPYING_ shows", onlyA},
		"removed by a commit": {map[string]string{
			"_committed_1": `{"added":["old","vacuumed"],"removed":[]}`, "_committed_2": `{"added":["new"],"removed":["old","vacuumed"]}`,
			"old": rowB, "new": rowA,
		}, "", onlyA},
		"committed but absent": {map[string]string{"_committed_1": `{"added":["a","b"],"removed":[]}`, "a": rowA}, "has _committed_1, but lacks b", onlyA},
		"listed but absent":    {map[string]string{"_SUCCESS": `{"filenames":["/out/a","/out/day=2/b"]}`, "a": rowA}, "has _SUCCESS, but lacks /out/day=2/b", onlyA},
		"listed in part":       {map[string]string{"_SUCCESS": `{"filenames":["abfs://host/out/day=1%202/a"]}`, "day=1 2/a": rowA, "day=2/b": rowB}, "", both},
		"marker with text":     {map[string]string{"_SUCCESS": "done", "a": rowA}, "", onlyA},
		"not committed": {
			map[string]string{"_committed_1": `{"added":["a"],"removed":[]}`, "a": rowA, "b": rowB}, "b is not listed in _committed_1", both,
		},
		"truncated commit": {map[string]string{"_committed_1": `{"added":["a`, "a": rowA}, "_committed_1 is damaged", onlyA},
		"whole table": {map[string]string{
			"manifest-summary.json": `{"itemCount":1}`, "manifest-files.json": listItem("a.gz"), "data/a.gz": compressGzip(t, rowA),
		}, "", onlyA},
		"truncated manifest": {map[string]string{
			"manifest-summary.json": `{"itemCount":2}`, "manifest-files.json": listItem("a"), "data/a": rowA,
		}, "states 2 items, but manifest-files.json lists 1", onlyA},
		"unlisted file": {map[string]string{"manifest-files.json": listItem("a"), "data/a": rowA, "data/b": rowB}, "data/b is not listed", both},
	} {
		t.Run(name, func(t *testing.T) {
			refusal, flags := "", ""
			if test.refusal != "" {
				refusal, flags = test.refusal+".*--allow-partial", "--allow-partial"
			}
			cluster.CheckImport(t, writeDirectory(t, test.files), "", refusal, flags, test.expected)
		})
	}
	cluster.CheckImport(t, filepath.Join(writeDirectory(t, map[string]string{"_SUCCESS": "", "p=0/" + part0: rowA}), "p=0"), "", "", "", onlyA)
	cluster.CheckImport(t, filepath.Join(writeDirectory(t, withLongPart(longRow[:1500])), part1), "", "truncated or changed", "", nil)
}

func TestSmallCompressedFilesCannotExhaustMemory(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	// A frame header with a window of 2^exponent bytes, and one last block that is not compressed.
	makeFrame := func(exponent byte) string {
		const content = "key,value\na,1\n"
		return "\x28\xb5\x2f\xfd\x00" + string([]byte{(exponent - 10) << 3, byte(len(content))<<3 | 1, 0, 0}) + content
	}
	cluster.CheckImport(t, jobtest.WriteTemporaryFile(t, "a.zst", makeFrame(27)), "", "", "", jobtest.RecordMap{"a": "1"})
	cluster.CheckImport(t, jobtest.WriteTemporaryFile(t, "a.zst", makeFrame(28)), "", "exceeds the limit of 128 MiB", "", nil)
	// A billion equal rows, of which the refusal needs only the first.
	rows := compressZstd(t, "id\n") + strings.Repeat(compressZstd(t, strings.Repeat("1\n", 1<<20)), 1000)
	cluster.CheckImport(t, jobtest.WriteTemporaryFile(t, "a.zst", rows), "--key-field id", "line 2 and line 3 both have the key", "", nil)
}

func TestBackupFilesInADirectoryAreNotImported(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 1)
	const current, outdated = "key,value\na,new\n", "key,value\na,old\nremoved,old\n"
	for _, name := range []string{"a.csv~", "a.csv.~1~", "#a.csv#", "~$a.csv", "a.csv.bak", "a.csv.BAK", "a.csv.orig", "a.csv.save.1", "a.csv-e"} {
		directory := writeDirectory(t, map[string]string{"p=x~/a.csv": current, "p=x~/" + name: outdated})
		assert.Contains(t, cluster.Run(t, 0, "import", directory).Stderr, "skipping p=x~/"+name)
		jobtest.AssertSameRecords(t, jobtest.RecordMap{"a": "new"}, cluster.ReadRecords(t))
		cluster.DeleteKeys(t, "a")
	}
	withoutOriginal := writeDirectory(t, map[string]string{"a.csv": current, "b.csv~": outdated})
	cluster.CheckImport(t, withoutOriginal, "", "b.csv~ is named as a backup.*--allow-partial", "--allow-partial", jobtest.RecordMap{"a": "new"})
}
