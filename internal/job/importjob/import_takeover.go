package importjob

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/telwick/telwick/internal/job"
)

const (
	takeoverNamePrefix      = "takeover-"
	defaultCheckpointPrefix = "import-"
)

// takeoverRecords detects the takeover of a default checkpoint before the process knew its path, which depends on the
// content of the input. Each takeover replaces an empty file in the cache directory with one of a new name.
// The methods of a nil value do nothing.
type takeoverRecords struct {
	directory string
	// initialNames holds the records of all checkpoints at the start of the process.
	initialNames []string
}

// readTakeoverRecords returns nil if the cache directory is unusable, in which case there is no default checkpoint.
func readTakeoverRecords() *takeoverRecords {
	directory, err := PrepareCacheDirectory()
	if err != nil {
		return nil
	}
	removeExpiredRecords(directory, takeoverNamePrefix)
	records := &takeoverRecords{directory: directory}
	if records.initialNames, err = records.listNames(takeoverNamePrefix); err != nil {
		return nil
	}
	return records
}

// isDefaultCheckpointPath reports whether an import without CheckpointPath could choose path.
func isDefaultCheckpointPath(path string) bool {
	if !strings.HasPrefix(filepath.Base(path), defaultCheckpointPrefix) {
		return false
	}
	cacheDirectory, _ := PrepareCacheDirectory() // Stat fails too after an error.
	cacheInfo, cacheErr := os.Stat(cacheDirectory)
	parentInfo, parentErr := os.Stat(filepath.Dir(path))
	return cacheErr == nil && parentErr == nil && os.SameFile(cacheInfo, parentInfo)
}

func formatTakeoverPrefix(checkpointPath string) string {
	return takeoverNamePrefix + strings.TrimSuffix(filepath.Base(checkpointPath), ".json") + "-"
}

func (r *takeoverRecords) listNames(prefix string) (names []string, err error) {
	entries, err := os.ReadDir(r.directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// checkUnchanged returns ErrSuperseded if a process has called addRecord for checkpointPath since this one started.
func (r *takeoverRecords) checkUnchanged(checkpointPath string) error {
	if r == nil {
		return nil
	}
	names, err := r.listNames(formatTakeoverPrefix(checkpointPath))
	if slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(r.initialNames, name) }) {
		return fmt.Errorf("%w: another process has taken over the checkpoint %s since this one started", job.ErrSuperseded, checkpointPath)
	}
	return err
}

// addRecord removes only records that precede its own, so concurrent calls leave at least one.
func (r *takeoverRecords) addRecord(checkpointPath string) error {
	if r == nil || checkpointPath == "" {
		return nil
	}
	prefix := formatTakeoverPrefix(checkpointPath)
	earlierNames, err := r.listNames(prefix)
	if err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(r.directory, prefix+rand.Text()), nil, 0o600); err != nil {
		return err
	}
	for _, name := range earlierNames {
		_ = os.Remove(filepath.Join(r.directory, name)) // It expires otherwise.
	}
	return nil
}
