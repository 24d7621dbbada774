package scanjob

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/telwick/telwick/internal/encoding/arrowstream"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const checkpointFormatVersion = 1

// checkpoint is the state of a scan at the start of an Arrow stream. The stream's reader adds the interval of each batch
// that it has processed to Read, because only it knows which those are.
type checkpoint struct {
	FormatVersion int                  `json:"format_version"`
	Scan          *kvclient.Checkpoint `json:"scan"`
	// ExportDigest is empty for a cluster.
	ExportDigest string              `json:"export_digest,omitempty"`
	Fields       []string            `json:"fields"`
	Read         []position.Interval `json:"read"`
}

func newCheckpoint(clusterID, exportDigest string, selection kvclient.ScanOptions, fields []arrowstream.Field) *checkpoint {
	c := &checkpoint{
		FormatVersion: checkpointFormatVersion, Scan: kvclient.BuildCheckpoint(clusterID, selection), ExportDigest: exportDigest, Read: []position.Interval{},
	}
	for _, field := range fields {
		c.Fields = append(c.Fields, field.Name+":"+field.Type)
	}
	return c
}

// resumeFrom replaces the progress of c by that of the checkpoint in text, which must be of the same scan.
func (c *checkpoint) resumeFrom(text []byte, selection kvclient.ScanOptions, maxAge time.Duration) error {
	var saved checkpoint
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err := errors.Join(err, json.Unmarshal(text, &saved)); err != nil {
		return job.NewInputError("the checkpoint is damaged: %v", err)
	}
	switch {
	case saved.FormatVersion != checkpointFormatVersion || saved.Scan == nil:
		return job.NewInputError("the checkpoint is not that of an Arrow stream with format_version %d", checkpointFormatVersion)
	case saved.ExportDigest != c.ExportDigest:
		return fmt.Errorf("%w: it is of another source, or of another state of a continuous backup, which --at selects", kvclient.ErrCheckpointMismatch)
	case !slices.Equal(saved.Fields, c.Fields):
		return fmt.Errorf("%w: it has the fields %q, not %q", kvclient.ErrCheckpointMismatch, saved.Fields, c.Fields)
	case c.ExportDigest != "" || selection.Cut != "": // The records do not change.
		maxAge = math.MaxInt64
	}
	if err := saved.Scan.Validate(c.Scan.ClusterID, selection, maxAge); err != nil {
		return err
	}
	unread := position.NewSet(saved.Scan.Unread...)
	for _, interval := range saved.Read {
		if interval.IsEmpty() || !unread.Covers(interval) {
			return job.NewInputError("the checkpoint is damaged: its read interval %v is empty, repeated or outside its scan", interval)
		}
		unread.Remove(interval)
	}
	c.Scan, saved.Scan.Unread = saved.Scan, unread.Intervals()
	return nil
}
