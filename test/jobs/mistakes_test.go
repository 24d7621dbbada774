package jobs

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/test/jobtest"
)

func TestCopyRefusesImplausibleDeletions(t *testing.T) {
	t.Parallel()
	records, source, destination := jobtest.MakeSmallRecords(3000, "value"), jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 3)
	destination.PutRecords(t, records)
	checkpoint := filepath.Join(t.TempDir(), "checkpoint")
	getArguments := func(extra ...string) []string {
		return append([]string{"copy", "--to", destination.GetEndpoints(), "--checkpoint", checkpoint, "--delete", "--overwrite"}, extra...)
	}
	assert.Regexp(t, "source is empty.*--max-deletes", source.Run(t, 2, getArguments()...).Stderr)
	kept := jobtest.MakeSmallRecords(1999, "newer")
	source.PutRecords(t, kept)
	assert.Regexp(t, "1001 of the destination's 3000 keys.*--max-deletes", source.Run(t, 2, getArguments()...).Stderr)
	source.Run(t, 2, getArguments("--max-deletes", "1000")...)
	plan := source.Run(t, 0, getArguments("--dry-run")...)
	assert.Equal(t, "would copy 1999 records, delete 1001, leave 0 unchanged\n", plan.Stdout)
	assert.Contains(t, plan.Stderr, "would be refused")
	jobtest.AssertSameRecords(t, records, destination.ReadRecords(t))
	require.NoFileExists(t, checkpoint)

	assert.Equal(t, "copied 1999 records, deleted 1001, left 0 unchanged\n", source.Run(t, 0, getArguments("--max-deletes", "1001")...).Stdout)
	jobtest.AssertSameRecords(t, kept, destination.ReadRecords(t))

	// The source loses its keys after they were counted.
	require.NoError(t, os.Remove(checkpoint))
	source.StartUntil(t, func() bool { return jobtest.HasSavedProgress(t, checkpoint) }, getArguments("--max-rate", "20")...).Kill(t)
	source.DeleteKeys(t, slices.Collect(maps.Keys(kept))[1:]...)
	assert.Contains(t, source.Run(t, 2, getArguments()...).Stderr, "limit of 1000 deletions")
	assert.GreaterOrEqual(t, len(destination.ReadRecords(t)), len(kept)-1000)
}

func TestDryRunOfAnImportCountsAndChangesNothing(t *testing.T) {
	t.Parallel()
	cluster, export := jobtest.StartCluster(t, 3, 2), t.TempDir()
	records := jobtest.RecordMap{"a1": "old", "a2": "old", "a3": "old", "b1": "old", "b2": "old", "c": "old"}
	cluster.PutRecords(t, records)
	cluster.Run(t, 0, "export", "--output", export)
	cluster.DeleteKeys(t, "a1", "a2", "a3")
	cluster.PutRecords(t, jobtest.RecordMap{"b1": "new", "b2": "new"})
	for _, input := range []string{export, jobtest.WriteTemporaryFile(t, "records.jsonl", records.FormatLines())} {
		assert.Equal(t, "would create 3 records, overwrite 2, leave 1 unchanged\n", cluster.Run(t, 0, "import", input, "--dry-run").Stdout)
		assert.Equal(t, "would create 0 records, overwrite 0, leave 2 unchanged\n",
			cluster.Run(t, 0, "import", input, "--dry-run", "--if-absent", "--prefix", "b").Stdout)
	}
	assert.Equal(t, jobtest.RecordMap{"b1": "new", "b2": "new", "c": "old"}, cluster.ReadRecords(t))
}

func TestMistakenArgumentsFailAndChangeNothing(t *testing.T) {
	t.Parallel()
	cluster, other, directory := jobtest.StartCluster(t, 3, 2), jobtest.StartCluster(t, 3, 1), t.TempDir()
	cluster.PutRecords(t, jobtest.RecordMap{"a": "old", "p/1": "old"})
	cluster.Run(t, 0, "export", "--output", filepath.Join(directory, "export"))
	cluster.Run(t, 0, "copy", "--to", other.GetEndpoints(), "--checkpoint", filepath.Join(directory, "copy.json"))
	cluster.PutRecords(t, jobtest.RecordMap{"a": "new"})
	cluster.DeleteKeys(t, "p/1")
	require.NoError(t, os.Mkdir(filepath.Join(directory, "set-aside-1"), 0o700))
	for name, content := range map[string]string{
		"holds.csv": "Case,Key,Key Prefix\n1,a,\n2,,p/\n", "header.csv": "key,value\n", "partial.csv": "case,key\n1,a\n2,\n",
		"delete.jsonl": `{"key":"a","value":"","delete":true}`,
		"utf16.csv":    "\xff\xfek\x00e\x00y\x00,\x00v\x00a\x00l\x00u\x00e\x00\n\x00a\x00\x00\xd8,\x00",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	describeDirectory := func() string {
		names, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		return fmt.Sprint(names, jobtest.ReadMatchingFiles(t, filepath.Join(directory, "*.*")), jobtest.ReadMatchingFiles(t, filepath.Join(directory, "*", "*")))
	}
	expectedFiles := describeDirectory()

	for _, test := range []struct {
		commandLine     string
		expectedCode    int
		expectedMessage string
	}{
		{"import export --prefix=", 2, "the value is empty"},
		{"import export --key a --key b", 2, "only once"},
		{"import export --prefix absent", 1, "no key of the input"},
		{"import -", 1, "no records"},
		{"import header.csv", 1, "no records"},
		{"import set-aside-1 --allow-partial", 2, "salvage"},
		{"import delete.jsonl", 2, `unknown field "delete"`},
		{"import utf16.csv", 2, "invalid UTF-16"},
		{"import export --checkpoint copy.json", 2, "belongs to the job copy"},
		{"import export --checkpoint export/manifest.json", 2, "not a checkpoint"},
		{"import export --checkpoint set-aside-1", 2, "not a regular file"},
		{"import export --checkpoint s3://bucket/checkpoint", 2, "local path"},
		{"export --output s3:/bucket/x", 2, "s3://BUCKET/PREFIX"},
		{"export --output=~/backup", 2, "local path"},
		{"export --output -", 2, "local path"},
		{"audit --holds holds.csv --baseline export", 1, "findings: 2"},
		{"audit --holds holds.csv --baseline export --endpoints OTHER", 2, "--allow-foreign-baseline"},
		{"audit --holds holds.csv --baseline export --endpoints OTHER --allow-foreign-baseline", 0, "keys checked: 2"},
		{"audit --holds header.csv", 2, "no hold"},
		{"audit --holds partial.csv", 2, "line 3"},
		{"audit --holds holds.csv --baseline=", 2, "the value is empty"},
		{"audit --holds copy.json --report holds.csv", 2, "names a holds file"},
		{"audit --holds holds.csv --baseline export --report export/manifest.json", 2, "file of an export"},
		{"audit --holds holds.csv --baseline export --report export/dependent-0", 2, "file of an export"},
		{"diff telwick://OTHER telwick://OTHER", 2, "the same cluster"},
		{"copy --to OTHER --checkpoint new --max-deletes 5", 2, "needs --delete"},
		{"copy --to OTHER", 2, "--checkpoint is required"},
		{"dev --data-dir= --base-port 0", 2, "the value is empty"},
		{"certs create --certs-dir certs --host=", 2, "the value is empty"},
		{"certs create --certs-dir certs --lifetime 0", 2, "must be positive"},
		{"certs issue --certs-dir certs --role read --output=~/reader", 2, "local path"},
		{"certs issue --role read --output=", 2, "the value is empty"},
	} {
		command := cluster.NewCommand(t.Context(), strings.Fields(strings.ReplaceAll(test.commandLine, "OTHER", other.GetEndpoints()))...)
		command.Dir = directory
		assert.Contains(t, jobtest.StartCommand(t, command).WaitForExit(t, test.expectedCode).Stderr, test.expectedMessage, test.commandLine)
	}
	assert.Equal(t, jobtest.RecordMap{"a": "new"}, cluster.ReadRecords(t))
	assert.Equal(t, expectedFiles, describeDirectory())
}
