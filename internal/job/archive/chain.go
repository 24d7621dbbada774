package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// maxChainLength bounds the open files and the memory of a cursor.
const maxChainLength = 100

// errBrokenChain is the kind of ErrCorrupt that lies in an earlier export of a chain.
var errBrokenChain = fmt.Errorf("%w: a link of its chain is missing or was replaced", ErrCorrupt)

// BaseLink names the export whose state an incremental one changes.
type BaseLink struct {
	// Location is a reference for blob.Resolve.
	Location       string `json:"location"`
	ManifestSHA256 string `json:"manifest_sha256"`
}

// NewLink returns the link to e from a new incremental export at location.
func (e *Export) NewLink(location string) (BaseLink, error) {
	if len(e.ListChain()) >= maxChainLength {
		return BaseLink{}, newRefusal("the chain of %s has reached the limit of %d exports: start a new one without --base", e.Store, maxChainLength)
	}
	reference, err := blob.FindRelative(location, e.location)
	return BaseLink{Location: reference, ManifestSHA256: e.ManifestSHA256}, err
}

// ListChain returns e and its bases, newest first.
func (e *Export) ListChain() (chain []*Export) {
	for ; e != nil; e = e.base {
		chain = append(chain, e)
	}
	return chain
}

// openBases opens the chain below e. Each link holds the digest of the next, so there is no cycle.
func (e *Export) openBases(ctx context.Context, timeout time.Duration) error {
	for ; e.IsIncremental(); e = e.base {
		location, err := blob.Resolve(e.location, e.Base.Location)
		if err != nil {
			return err
		}
		e.base, err = openLink(ctx, location, timeout)
		if err == nil {
			err = e.base.CheckComplete()
		}
		if err == nil && e.base.ManifestSHA256 != e.Base.ManifestSHA256 {
			err = newRefusal("the manifest of %s has the SHA-256 %s, expected %s", e.base.Store, e.base.ManifestSHA256, e.Base.ManifestSHA256)
		}
		if pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) {
			return fmt.Errorf("%w: the base of %s: %s", errBrokenChain, e.Store, err.Error())
		} else if err != nil {
			return err
		}
	}
	return nil
}

// CheckFileSizes returns an error if a file of e or its bases is missing or has another size. It reads no file.
func (e *Export) CheckFileSizes(ctx context.Context) error {
	for _, link := range e.ListChain() {
		listing, err := link.Store.List(ctx)
		if err != nil {
			return err
		}
		for _, file := range slices.Concat(link.Files, link.CatchUpFiles) {
			if !file.isIn(listing) {
				return link.newFileError(file, fmt.Errorf("the file is missing or does not have %d bytes", file.Size))
			}
		}
	}
	return nil
}

// ListMarks returns the watermarks of files, which are in position order.
func ListMarks(files []File) (marks watermark.Marks) {
	for _, file := range files {
		marks = append(marks, file.Marks...)
	}
	return marks
}

// Cursor reads the records of an interval in position order.
type Cursor interface {
	// Next returns the next record, which is valid until the next call, or nil after the last one
	// and with an error.
	Next(context.Context) (*page.Row, error)
	// NextChunk is Next, but may return a column block whole if it has at most maxBlockRecords records.
	NextChunk(ctx context.Context, maxBlockRecords int) (Chunk, error)
	Close()
}

// NewCursor returns a cursor over the state that e and its bases describe. It opens only the files that
// overlap interval.
func (e *Export) NewCursor(interval position.Interval) Cursor {
	return e.applyChanges(e.newPassCursor(interval), findOverlapping(e.CatchUpFiles, interval), interval)
}

// newPassCursor applies no catch-up. An increment starts from the watermarks of its base's pass, so it
// repeats the writes of that catch-up, except those that the cluster has lost.
func (e *Export) newPassCursor(interval position.Interval) Cursor {
	if e.base == nil {
		return e.newFileCursor(interval)
	}
	return e.applyChanges(e.base.newPassCursor(interval), e.FindFiles(interval), interval)
}

// CheckInterval is CheckFile for every file that a cursor over interval opens.
func (e *Export) CheckInterval(ctx context.Context, interval position.Interval) error {
	for _, link := range e.ListChain() {
		for _, file := range slices.Concat(link.FindFiles(interval), findOverlapping(link.CatchUpFiles, interval)) {
			if err := link.CheckFile(ctx, file); err != nil {
				return err
			}
		}
	}
	return nil
}
