package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestImportOfAQuarantinedFileNeedsAMode(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	writeFile := func(name string) (path string) {
		path = filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, []byte(`{"key":"photo","value":"outdated","version":1}`+"\n"), 0o644))
		return path
	}
	f.runCommand(t, 0, "put", "photo", "newer")
	systemPath := writeFile("partition-1-replica-3-1799539200000.jsonl")
	for _, location := range []string{systemPath, filepath.Dir(systemPath)} {
		for _, flag := range []string{"--if-absent", "--overwrite"} {
			assert.Contains(t, f.runCommand(t, 2, "import", location, flag), "system partition")
		}
	}
	var path string
	for _, name := range []string{
		"partition-12-replica-3-1799539200000.jsonl", "partition-2-replica-1-1799539200000-recent.jsonl", "unowned-00000000000000a0-1799539200000000000.jsonl",
	} {
		path = writeFile(name)
		assert.Contains(t, f.runCommand(t, 2, "import", path), "--if-absent")
		assert.Contains(t, f.runCommand(t, 2, "import", filepath.Dir(path)), "--if-absent")
		assert.Contains(t, f.runCommand(t, 0, "import", path, "--if-absent"), "skipped 1 existing keys")
	}
	assert.Contains(t, f.runCommand(t, 0, "get", "photo"), "newer")
	f.runCommand(t, 0, "import", path, "--overwrite")
	assert.Contains(t, f.runCommand(t, 0, "get", "photo"), "outdated")
	f.runCommand(t, 0, "import", writeFile("partition-1.jsonl"))
}
