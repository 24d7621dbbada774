package importjob

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/telwick/telwick/internal/base/durable"
	"github.com/telwick/telwick/internal/job"
)

// claim makes this process the only one that can save c, until releaseClaim or the claim of another.
//
// A save renames a file out of the process's own staging directory, and a claim removes those of the others.
// Unlike a file lock, that does not wait for a suspended process, and it stops one at any instruction.
func (c *checkpointFile) claim() error {
	if err := c.registerProcess(); err != nil {
		return err
	}
	return c.removeOtherClaims()
}

func (c *checkpointFile) getStagingPrefix() string {
	return fmt.Sprintf(".telwick-owner-%016x-", xxh3.HashString(filepath.Base(c.path)))
}

// registerProcess is the first half of claim. It stops no other process, but lets another stop this one.
func (c *checkpointFile) registerProcess() (err error) {
	if err := durable.CreateDirectory(vfs.Default, filepath.Dir(c.path)); err != nil {
		return err
	}
	c.stagingDirectory, err = os.MkdirTemp(filepath.Dir(c.path), c.getStagingPrefix())
	return err
}

// removeOtherClaims is the second half of claim. It does nothing unless the process is registered.
func (c *checkpointFile) removeOtherClaims() error {
	if c.stagingDirectory == "" {
		return nil
	}
	directory, prefix := filepath.Dir(c.path), c.getStagingPrefix()
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && entry.Name() != filepath.Base(c.stagingDirectory) {
			err = errors.Join(err, removeStagingDirectory(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// removeStagingDirectory renames path first, so that its owner cannot add a file meanwhile.
func removeStagingDirectory(path string) error {
	if err := os.Rename(path, path+"x"); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return os.RemoveAll(path + "x")
}

func (c *checkpointFile) releaseClaim() {
	_ = os.RemoveAll(c.stagingDirectory) // The next claim removes what remains.
}

// checkClaim returns ErrSuperseded if another process has claimed c.
func (c *checkpointFile) checkClaim() error {
	if c.stagingDirectory == "" {
		return nil
	}
	if _, err := os.Stat(c.stagingDirectory); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: another process has taken over the checkpoint %s", job.ErrSuperseded, c.path)
	}
	return nil
}
