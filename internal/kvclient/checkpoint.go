package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// DefaultMaxCheckpointAge keeps last night's checkpoint from passing for tonight's.
const DefaultMaxCheckpointAge = 20 * time.Hour

// A checkpoint of version 1 has no watermarks, and is otherwise equal. Only one with Cut or Contains has version 3,
// so that an earlier release refuses it instead of resuming with other records.
const (
	maxCheckpointFormatVersion = 3
	checkpointFormatVersion    = 2
	minCheckpointFormatVersion = 1
)

// ErrCheckpointMismatch reports a checkpoint of another cluster or other options, or one that is
// too old. It wraps ErrInvalidArgument.
var ErrCheckpointMismatch = fmt.Errorf("%w: cannot resume from the checkpoint", ErrInvalidArgument)

// Checkpoint is the progress of a parallel scan. It does not depend on partitions or on the number
// of workers. Store it with encoding/json.
type Checkpoint struct {
	ClusterID string `json:"cluster_id"`
	// Interval, Prefix, Contains, KeysOnly, ValueDigests and Cut are the options of the scan.
	Interval     position.Interval `json:"interval"`
	Prefix       []byte            `json:"prefix"`
	Contains     []byte            `json:"contains,omitempty"`
	KeysOnly     bool              `json:"keys_only"`
	ValueDigests bool              `json:"value_digests,omitempty"`
	Cut          string            `json:"cut,omitempty"`
	StartTime    time.Time         `json:"start_time"`
	// Unread holds the positions that remain.
	Unread []position.Interval `json:"unread"`
	// IssuedUnread is Unread as Page.Checkpoint returned it, which shows what the caller has added.
	IssuedUnread []position.Interval `json:"issued_unread,omitempty"`
	// Watermarks holds what the scan has seen of the partitions. See Client.FindRollbacks.
	Watermarks watermark.Set `json:"watermarks"`
	// Unanswered is from release 0.3.0, which recorded no witnesses. A restore of any partition counts for these intervals too.
	Unanswered []position.Interval `json:"unanswered,omitempty"`
}

// NewCheckpoint returns the checkpoint of a scan that starts now.
func (c *Client) NewCheckpoint(ctx context.Context, options ScanOptions) (*Checkpoint, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	clusterID, err := c.GetClusterID(ctx)
	if err != nil {
		return nil, err
	}
	return BuildCheckpoint(clusterID, options), nil
}

// BuildCheckpoint is NewCheckpoint for a known cluster. It does not validate options.
func BuildCheckpoint(clusterID string, options ScanOptions) *Checkpoint {
	return &Checkpoint{
		ClusterID:    clusterID,
		Interval:     options.getInterval(),
		Prefix:       bytes.Clone(options.Prefix),
		Contains:     bytes.Clone(options.Contains),
		KeysOnly:     options.KeysOnly,
		ValueDigests: options.ValueDigests,
		Cut:          options.Cut,
		StartTime:    time.Now().UTC(),
		Unread:       position.NewSet(options.getInterval()).Intervals(),
	}
}

// IsDone reports whether the scan has covered its whole range.
func (c *Checkpoint) IsDone() bool { return position.NewSet(c.Unread...).IsEmpty() }

// Progress returns the share of the range that has been read, from 0 to 1.
func (c *Checkpoint) Progress() float64 {
	if total := c.Interval.Fraction(); total > 0 {
		return max(0, 1-position.NewSet(c.Unread...).Fraction()/total)
	}
	return float64(toInt(c.IsDone()))
}

// Validate returns ErrCheckpointMismatch unless a scan of clusterID with options may resume from
// c. A maxAge of zero means DefaultMaxCheckpointAge.
func (c *Checkpoint) Validate(clusterID string, options ScanOptions, maxAge time.Duration) error {
	maxAge = cmp.Or(maxAge, DefaultMaxCheckpointAge)
	switch age := time.Since(c.StartTime); {
	case c.ClusterID != clusterID:
		return c.newClusterMismatchError(clusterID)
	case c.Interval != options.getInterval():
		return wrapf(ErrCheckpointMismatch, "it has the range %v, not %v", c.Interval, options.getInterval())
	case !bytes.Equal(c.Prefix, options.Prefix):
		return wrapf(ErrCheckpointMismatch, "it has the prefix %q, not %q", c.Prefix, options.Prefix)
	case !bytes.Equal(c.Contains, options.Contains):
		return wrapf(ErrCheckpointMismatch, "it selects the values that contain %q, not %q", c.Contains, options.Contains)
	case c.KeysOnly != options.KeysOnly:
		return wrapf(ErrCheckpointMismatch, "it has keys-only %t, not %t", c.KeysOnly, options.KeysOnly)
	case c.ValueDigests != options.ValueDigests:
		return wrapf(ErrCheckpointMismatch, "it has value digests %t, not %t", c.ValueDigests, options.ValueDigests)
	case !strings.EqualFold(c.Cut, options.Cut):
		return wrapf(ErrCheckpointMismatch, "it has the cut %q, not %q", c.Cut, options.Cut)
	case age > maxAge:
		return wrapf(ErrCheckpointMismatch, "its scan started %v ago; the limit is %v", age.Round(time.Second), maxAge)
	}
	for _, interval := range c.Unread {
		if interval.IsEmpty() || c.Interval.Intersect(interval) != interval {
			return wrapf(ErrCheckpointMismatch, "its unread interval %v is empty or outside its range %v", interval, c.Interval)
		}
	}
	return nil
}

func (c *Checkpoint) newClusterMismatchError(clusterID string) error {
	return wrapf(ErrCheckpointMismatch, "it belongs to cluster %q, not %q", c.ClusterID, clusterID)
}

// checkpointFields has the fields of Checkpoint without its methods.
type checkpointFields Checkpoint

type storedCheckpoint struct {
	FormatVersion int `json:"format_version"`
	checkpointFields
	// PackedHeads holds the heads of Watermarks, in a fifth of the size of their JSON.
	PackedHeads []byte `json:"packed_heads,omitempty"`
}

// MarshalJSON adds the format version.
func (c Checkpoint) MarshalJSON() ([]byte, error) {
	c.Unread = append([]position.Interval{}, c.Unread...)
	stored := storedCheckpoint{FormatVersion: checkpointFormatVersion, checkpointFields: checkpointFields(c)}
	if c.Cut != "" || len(c.Contains) > 0 {
		stored.FormatVersion = maxCheckpointFormatVersion
	}
	stored.Watermarks, stored.PackedHeads = c.Watermarks.SplitHeads()
	return json.Marshal(stored)
}

// UnmarshalJSON refuses another format version, and a checkpoint without its unread intervals,
// which would pass for a finished scan.
func (c *Checkpoint) UnmarshalJSON(data []byte) error {
	var stored storedCheckpoint
	if err := json.Unmarshal(data, &stored); err != nil {
		return fmt.Errorf("%w: checkpoint: %w", ErrInvalidArgument, err)
	}
	if stored.FormatVersion < minCheckpointFormatVersion || stored.FormatVersion > maxCheckpointFormatVersion {
		return wrapf(ErrInvalidArgument, "checkpoint format version %d is not supported: expected %d to %d",
			stored.FormatVersion, minCheckpointFormatVersion, maxCheckpointFormatVersion)
	}
	if stored.Unread == nil {
		return wrapf(ErrInvalidArgument, `checkpoint has no "unread" field`)
	}
	if err := stored.Watermarks.AddPackedHeads(stored.PackedHeads); err != nil {
		return fmt.Errorf("%w: checkpoint: %w", ErrInvalidArgument, err)
	}
	*c = Checkpoint(stored.checkpointFields)
	if stored.FormatVersion == minCheckpointFormatVersion {
		// The release that wrote this format had no recovery epochs.
		c.Watermarks.Add(watermark.Watermark{Interval: c.Interval})
	}
	return nil
}
