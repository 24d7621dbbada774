package importjob

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/continuity"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// checkpointFormatVersion 2 added the watermarks and the state of a copy, and 3 the heads and the lock.
const checkpointFormatVersion = 3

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
	// WriterID is the client ID of the last process of an import that may have sent a write.
	WriterID uint64 `json:"writer_id,omitempty,string"`
	// WriterHasAdoptedClock is the kvclient.Client.HasAdoptedClock of that process.
	WriterHasAdoptedClock bool `json:"writer_adopted_clock,omitempty"`
	// Watermarks describes the cluster that the job writes to.
	Watermarks *watermark.Set `json:"destination_watermarks,omitempty"`
	Copy       *copyState     `json:"copy,omitempty"`
	Import     *importState   `json:"import,omitempty"`

	path      string
	isResumed bool
	// identities encrypt the file, unless there is none.
	identities encryption.Identities
	// stagingDirectory is empty unless the file is claimed.
	stagingDirectory string
	destination      *continuity.Monitor
	// writer is the client of an import that has started to run, and otherwise nil.
	writer *kvclient.Client
}

// resume replaces c with the content of its file, if that exists and matches c.
func (c *checkpointFile) resume(scan kvclient.ScanOptions, maxAge time.Duration) error {
	if info, err := os.Stat(c.path); err == nil && !info.Mode().IsRegular() {
		return job.NewInputError("checkpoint %s is not a regular file", c.path)
	}
	content, err := os.ReadFile(c.path)
	if err == nil {
		content, err = c.identities.Decrypt(content)
	}
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(content) == 0) { // mktemp leaves an empty file.
		return nil
	} else if err != nil {
		return job.NewInputError("checkpoint %s: %v", c.path, err)
	}
	if err := archive.CheckFormatVersion("checkpoint "+c.path, content, checkpointFormatVersion); err != nil {
		return err
	}
	stored := checkpointFile{path: c.path, isResumed: true, identities: c.identities}
	err = json.Unmarshal(content, &stored)
	switch {
	case err != nil:
	case stored.Scan == nil || stored.FormatVersion < 1 || stored.RecordCount < 0:
		err = errors.New("it is not a checkpoint")
	case stored.Job != c.Job:
		err = errors.New("it belongs to the job " + stored.Job + ", not " + c.Job)
	default:
		err = stored.Scan.Validate(c.Scan.ClusterID, scan, maxAge)
	}
	if err != nil {
		return job.NewInputError("checkpoint %s: %v; to start again, remove it or name a new --checkpoint", c.path, err)
	}
	*c = stored
	return nil
}

// monitorDestination sets c.destination, which the caller must stop.
func (c *checkpointFile) monitorDestination(ctx context.Context, cluster *kvclient.Client) {
	options := continuity.Options{Interval: c.Scan.Interval, CanRedo: true, Advice: destinationRollbackAdvice}
	if c.isResumed {
		options.Saved = continuity.GetSavedWatermarks(c.Watermarks)
	}
	c.destination = continuity.Start(ctx, cluster, options)
}

// getCompleted returns the positions that the checkpoint lets a run skip.
func (c *checkpointFile) getCompleted() *position.Set {
	return position.NewSet(c.Scan.Unread...).Complement(c.Scan.Interval)
}

// save requires monitorDestination. It does nothing if c has no path.
func (c *checkpointFile) save() error {
	if c.path == "" {
		return nil
	}
	c.FormatVersion, c.Watermarks = checkpointFormatVersion, c.destination.Summarize()
	if c.writer != nil && c.writer.HasAdoptedClock() {
		c.WriterHasAdoptedClock = true
	}
	content, err := json.Marshal(c)
	if err == nil {
		content, err = c.identities.Encrypt(append(content, '\n'))
	}
	if err != nil {
		return err
	}
	directory := filepath.Dir(c.path)
	if err := durable.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	if err := renameio.WriteFile(c.path, content, 0o600, renameio.WithTempDir(cmp.Or(c.stagingDirectory, directory))); err != nil {
		return cmp.Or(c.checkClaim(), err)
	}
	return durable.SyncDirectory(vfs.Default, directory)
}

// remainingSet tracks the intervals whose writes are not yet acknowledged. It is safe for
// concurrent use.
type remainingSet struct {
	mutex     sync.Mutex
	intervals position.Set
}

func (s *remainingSet) add(intervals []position.Interval) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, interval := range intervals {
		s.intervals.Add(interval)
	}
}

func (s *remainingSet) remove(interval position.Interval) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.intervals.Remove(interval)
}

func (s *remainingSet) listIntervals() []position.Interval {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.intervals.Intervals()
}
