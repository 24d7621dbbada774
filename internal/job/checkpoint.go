package job

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const checkpointFormatVersion = 1

// checkpointFile is the progress of an import or a copy. Both only repeat idempotent writes when
// they resume, so it may lag behind the acknowledged work, but never leads it.
type checkpointFile struct {
	FormatVersion int `json:"format_version"`
	// Job describes everything besides Scan that must be equal on a resume.
	Job string `json:"job"`
	// Scan holds the cluster, the start time and the remaining intervals.
	Scan *kvclient.Checkpoint `json:"scan"`
	// RecordCount is the number of leading records of a text file that are imported.
	RecordCount int64 `json:"record_count,omitempty"`

	path string
}

// resume replaces c with the content of its file, if that exists and matches c.
func (c *checkpointFile) resume(options kvclient.ParallelOptions) error {
	content, err := os.ReadFile(c.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0 { // mktemp leaves an empty file.
		return nil
	} else if err != nil {
		return newInputError("checkpoint: %v", err)
	}
	if err := archive.CheckFormatVersion("checkpoint "+c.path, content, checkpointFormatVersion); err != nil {
		return err
	}
	stored := checkpointFile{path: c.path}
	switch err = json.Unmarshal(content, &stored); {
	case err != nil:
	case stored.Scan == nil || stored.FormatVersion != checkpointFormatVersion || stored.RecordCount < 0:
		err = errors.New("it is not a checkpoint")
	case stored.Job != c.Job:
		err = errors.New("it belongs to the job " + stored.Job + ", not " + c.Job)
	default:
		err = stored.Scan.Validate(c.Scan.ClusterID, options.ScanOptions, options.MaxCheckpointAge)
	}
	if err != nil {
		return newInputError("checkpoint %s: %v; to start again, remove it or name a new --checkpoint", c.path, err)
	}
	*c = stored
	return nil
}

// save does nothing if c has no path.
func (c *checkpointFile) save() error {
	if c.path == "" {
		return nil
	}
	c.FormatVersion = checkpointFormatVersion
	content, err := json.Marshal(c)
	if err != nil {
		return err
	}
	directory := filepath.Dir(c.path)
	if err := durable.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	if err := renameio.WriteFile(c.path, append(content, '\n'), 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, directory)
}

// remainingSet tracks the intervals whose writes are not yet acknowledged.
type remainingSet struct {
	checkpoint *checkpointFile
	mutex      sync.Mutex
	intervals  *position.Set
}

func newRemainingSet(checkpoint *checkpointFile) *remainingSet {
	return &remainingSet{checkpoint: checkpoint, intervals: position.NewSet(checkpoint.Scan.Unread...)}
}

// remove is safe for concurrent use.
func (s *remainingSet) remove(interval position.Interval) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intervals.Remove(interval)
}

func (s *remainingSet) save() error {
	s.mutex.Lock()
	s.checkpoint.Scan.Unread = s.intervals.Intervals()
	s.mutex.Unlock()
	return s.checkpoint.save()
}
