package writejob

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/archive"
	"github.com/telwick/telwick/internal/job/encryption"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
)

// checkpointFormatVersion 2 added the watermarks and the state of a copy, 3 the heads and the lock, and 4 the job's identity.
const checkpointFormatVersion = 4

// maxSaveAttempts bounds the superseded processes that one save outlasts.
const maxSaveAttempts = 5

// DestinationRollbackAdvice ends the error of a job whose destination has lost writes.
const DestinationRollbackAdvice = "Run the same command to check the destination and to write the lost records again."

// Checkpoint is the part of their progress that an import and a copy have in common. Both only repeat
// idempotent writes when they resume, so it may lag behind the acknowledged work, but never leads it.
type Checkpoint struct {
	FormatVersion int `json:"format_version"`
	// Job describes everything besides Scan that must be equal on a resume.
	Job string `json:"job"`
	// Identity and Generation are those of the process that saved the checkpoint. Both are zero before version 4.
	Identity   Identity `json:"identity,omitzero"`
	Generation uint64   `json:"generation,omitempty,string"`
	// Scan holds the cluster, the start time and the remaining intervals.
	Scan *kvclient.Checkpoint `json:"scan"`
	// Watermarks describes the cluster that the job writes to.
	Watermarks *watermark.Set `json:"destination_watermarks,omitempty"`

	IsResumed bool `json:"-"`
}

// Content is a struct that embeds Checkpoint.
type Content interface{ getCheckpoint() *Checkpoint }

func (c *Checkpoint) getCheckpoint() *Checkpoint { return c }

// BelongsTo reports whether a process with jobID, which is empty without --job-id, may resume c.
func (c *Checkpoint) BelongsTo(jobID string) bool {
	return c.Identity == Identity{} || (c.Identity.IsNamed && c.Identity.ID == jobID) || (!c.Identity.IsNamed && jobID == "")
}

// CheckpointFile stores a Content. It is not safe for concurrent use.
//
// The job's record decides which process works. The file only keeps a superseded one from discarding its successor's progress.
type CheckpointFile struct {
	// Path is empty for a job that cannot resume.
	Path string
	// Identities encrypt the file, unless there is none.
	Identities encryption.Identities
	// savedContent is what this process last stored.
	savedContent []byte
}

// Read decodes the file into stored and sets its IsResumed, if the file exists and matches expected.
func (f *CheckpointFile) Read(stored Content, expected *Checkpoint, scan kvclient.ScanOptions, maxAge time.Duration) error {
	if info, err := os.Stat(f.Path); err == nil && !info.Mode().IsRegular() {
		return job.NewInputError("checkpoint %s is not a regular file", f.Path)
	}
	content, err := os.ReadFile(f.Path)
	if err == nil {
		content, err = f.Identities.Decrypt(content)
	}
	if errors.Is(err, fs.ErrNotExist) || (err == nil && len(content) == 0) { // mktemp leaves an empty file.
		return nil
	} else if err != nil {
		return job.NewInputError("checkpoint %s: %v", f.Path, err)
	}
	if err := archive.CheckFormatVersion("checkpoint "+f.Path, content, checkpointFormatVersion); err != nil {
		return err
	}
	header := stored.getCheckpoint()
	switch err = json.Unmarshal(content, stored); {
	case err != nil:
	case header.Scan == nil || header.FormatVersion < 1:
		err = errors.New("it is not a checkpoint")
	case header.Job != expected.Job:
		err = errors.New("it belongs to the job " + header.Job + ", not " + expected.Job)
	default:
		err = header.Scan.Validate(expected.Scan.ClusterID, scan, maxAge)
	}
	header.IsResumed = err == nil
	return f.NewRefusal(err)
}

// NewRefusal returns the error for a file that cause, unless it is nil, makes unusable.
func (f *CheckpointFile) NewRefusal(cause error) error {
	if cause == nil {
		return nil
	}
	return job.NewInputError("checkpoint %s: %v; to start again, remove it or name a new --checkpoint", f.Path, cause)
}

// CheckIdentity refuses stored unless it belongs to jobID.
func (f *CheckpointFile) CheckIdentity(stored *Checkpoint, jobID string) error {
	switch {
	case stored.BelongsTo(jobID):
		return nil
	case stored.Identity.IsNamed:
		return f.NewRefusal(fmt.Errorf("it belongs to the job with --job-id %q", stored.Identity.ID))
	}
	return f.NewRefusal(errors.New("it belongs to a job without --job-id"))
}

func (f *CheckpointFile) getTemporaryPrefix() string {
	return fmt.Sprintf(".telwick-owner-%016x-", xxh3.HashString(filepath.Base(f.Path)))
}

// CheckWritable must precede a takeover, so that a process which cannot save leaves a running one alone. It creates the directory.
func (f *CheckpointFile) CheckWritable() error {
	if f.Path == "" {
		return nil
	}
	if err := durable.CreateDirectory(vfs.Default, filepath.Dir(f.Path)); err != nil {
		return f.describeWriteError(err)
	}
	temporaryPath, err := f.writeTemporaryFile([]byte{'\n'})
	defer os.Remove(temporaryPath)
	return f.describeWriteError(err)
}

// Prepare must follow a takeover. It removes the temporary files of earlier processes, so that one which was
// suspended before its rename fails. That includes the directory by which a process of release 0.3.0 owns the file.
func (f *CheckpointFile) Prepare() error {
	if f.Path == "" {
		return nil
	}
	directory := filepath.Dir(f.Path)
	err := durable.CreateDirectory(vfs.Default, directory)
	entries, listErr := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), f.getTemporaryPrefix()) {
			_ = os.RemoveAll(filepath.Join(directory, entry.Name())) // The next takeover removes what remains.
		}
	}
	return f.describeWriteError(cmp.Or(err, listErr))
}

// describeWriteError makes err a refusal before the first save, when the job has not written yet.
func (f *CheckpointFile) describeWriteError(err error) error {
	if err == nil || f.savedContent != nil {
		return err
	}
	return job.NewInputError("cannot write the checkpoint %s: %v", f.Path, err)
}

// Save stores content durably. If the file is not as this process left it, record must first confirm the process.
func (f *CheckpointFile) Save(ctx context.Context, content Content, record *Record) error {
	if f.Path == "" {
		return nil
	}
	content.getCheckpoint().FormatVersion = checkpointFormatVersion
	encoded, err := json.Marshal(content)
	if err == nil {
		encoded, err = f.Identities.Encrypt(append(encoded, '\n'))
	}
	if err != nil {
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		if mayRetry, err := f.replaceContent(ctx, encoded, record); !mayRetry || attemptCount == maxSaveAttempts {
			return err
		}
	}
}

// replaceContent reports mayRetry if the late Prepare of a superseded process has removed its temporary file.
func (f *CheckpointFile) replaceContent(ctx context.Context, encoded []byte, record *Record) (mayRetry bool, err error) {
	temporaryPath, err := f.writeTemporaryFile(encoded)
	defer os.Remove(temporaryPath)
	if err != nil {
		return false, f.describeWriteError(err)
	}
	if !f.isUnchanged() {
		if err := record.Confirm(ctx); err != nil {
			return false, err
		}
	}
	if renameErr := os.Rename(temporaryPath, f.Path); renameErr != nil {
		if err := record.Confirm(ctx); err != nil {
			return false, err
		}
		return errors.Is(renameErr, fs.ErrNotExist), f.describeWriteError(renameErr)
	}
	f.savedContent = encoded
	return false, durable.SyncDirectory(vfs.Default, filepath.Dir(f.Path))
}

func (f *CheckpointFile) writeTemporaryFile(content []byte) (path string, err error) {
	file, err := os.CreateTemp(filepath.Dir(f.Path), f.getTemporaryPrefix())
	if err != nil {
		return "", err
	}
	_, err = file.Write(content)
	return file.Name(), errors.Join(err, file.Sync(), file.Close())
}

func (f *CheckpointFile) isUnchanged() bool {
	current, err := os.ReadFile(f.Path)
	return err == nil && f.savedContent != nil && bytes.Equal(current, f.savedContent)
}

// Remove deletes the file, unless another process has saved it since.
func (f *CheckpointFile) Remove() error {
	if !f.isUnchanged() {
		return nil
	}
	return os.Remove(f.Path)
}
