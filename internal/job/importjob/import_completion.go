package importjob

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/telwick/telwick/internal/job"
)

const (
	completionNamePrefix = "completed-"
	completionRetention  = 90 * 24 * time.Hour
)

// completionRecord is a file in the user's cache directory with the time at which an import last finished, in any
// mode. It distinguishes an obsolete checkpoint from that of an interrupted import.
type completionRecord struct{ jobID string }

func newCompletionRecord(clusterID, inputID string, options ImportOptions) completionRecord {
	return completionRecord{jobID: fmt.Sprintf("%s %s %q %q %v", clusterID, inputID, options.Key, options.Prefix, options.getInterval())}
}

func (c completionRecord) preparePath() (string, error) {
	return prepareCachePath(completionNamePrefix+"%x", c.jobID)
}

// isAfter reports whether the import is known to have finished after startTime.
func (c completionRecord) isAfter(startTime time.Time) bool {
	path, err := c.preparePath()
	if err != nil {
		return false
	}
	var finishTime time.Time
	content, err := os.ReadFile(path)
	return err == nil && finishTime.UnmarshalText(content) == nil && finishTime.After(startTime)
}

// save only prints an error to notices, because the import has succeeded.
func (c completionRecord) save(notices io.Writer) {
	path, err := c.preparePath()
	if err == nil {
		removeExpiredRecords(filepath.Dir(path), completionNamePrefix)
		err = renameio.WriteFile(path, time.Now().AppendFormat(nil, time.RFC3339Nano), 0o600)
	}
	if err != nil {
		job.PrintNotice(notices, "cannot record the completion of the import, so remove any copy of its checkpoint: %v", err)
	}
}

// removeExpiredRecords ignores errors, because the next import repeats it.
func removeExpiredRecords(directory, namePrefix string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), namePrefix) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > completionRetention {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}
