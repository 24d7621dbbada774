// Package storeerr classifies the errors of the store's parts.
package storeerr

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/telwick/telwick/internal/encoding/block"
	"github.com/telwick/telwick/internal/encoding/page"
)

// ErrCorrupt classifies stored or streamed bytes that fail a checksum, or are missing.
var ErrCorrupt = errors.New("storage is corrupt")

// ErrUnreadableTable classifies an I/O error in a read of one of Pebble's tables. It may be transient.
var ErrUnreadableTable = errors.New("a storage table is unreadable")

var temporaryErrors = []error{
	syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.ENOSPC, syscall.EDQUOT,
	syscall.EINTR, syscall.EAGAIN, syscall.EBUSY, syscall.ENOLCK, syscall.ETIMEDOUT,
	// The same defect could otherwise take every replica out of service.
	block.ErrRecordCount,
}

// IsTemporary reports whether err is a lack of resources or an interruption. Such an error says
// nothing about the stored bytes, and a retry may succeed.
func IsTemporary(err error) bool {
	return !errors.Is(err, ErrCorrupt) && slices.ContainsFunc(temporaryErrors, func(target error) bool { return errors.Is(err, target) })
}

// errStructureNeedsCleaning is EUCLEAN, which package syscall has only for Linux.
const errStructureNeedsCleaning = syscall.Errno(117)

// IsDiskError reports whether the device or the file system could not return stored bytes. ext4 and XFS
// report a failed checksum as EBADMSG, and damaged metadata as EUCLEAN.
func IsDiskError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errStructureNeedsCleaning)
}

// Classify makes every checksum failure match ErrCorrupt.
func Classify(err error) error {
	if err == nil || errors.Is(err, ErrCorrupt) || IsTemporary(err) {
		return err
	}
	if pebble.IsCorruptionError(err) || errors.Is(err, page.ErrChecksum) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
