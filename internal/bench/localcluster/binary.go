package localcluster

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// maxPackageDepth bounds the search for go.mod in parent directories.
const maxPackageDepth = 8

// BuildBinary returns the path of a telwick executable for tests: $TELWICK_BINARY if it is set, and
// otherwise one that it builds in directory. The working directory must be inside the module.
func BuildBinary(directory string) (string, error) {
	TrackSources()
	if binary := os.Getenv("TELWICK_BINARY"); binary != "" {
		return filepath.Abs(binary)
	}
	binary := filepath.Join(directory, "telwick")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-o", binary, "github.com/telwick/telwick/cmd/telwick").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build telwick: %w: %s", err, output)
	}
	return binary, nil
}

// TrackSources makes the cached result of the running test depend on every file of the module.
// go test records the directories that a test lists, but not what a child process such as go build
// reads. It records nothing before m.Run, so a call from TestMain has no effect.
func TrackSources() {
	root := "."
	for range maxPackageDepth {
		if _, err := os.Stat(filepath.Join(root, "go.mod")); err == nil {
			_ = fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
				if err == nil && entry.IsDir() && path != "." && strings.HasPrefix(entry.Name(), ".") {
					return fs.SkipDir
				}
				return nil
			})
			return
		}
		root = filepath.Join(root, "..")
	}
}
