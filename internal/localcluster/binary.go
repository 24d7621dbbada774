package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// BuildBinary returns the path of a telwick executable for tests: $TELWICK_BINARY if it is set, and
// otherwise one that it builds in directory. The working directory must be inside the module.
func BuildBinary(directory string) (string, error) {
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
