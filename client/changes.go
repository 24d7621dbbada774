package client

import (
	"context"
	"encoding/json"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/watermark"
	"github.com/telwick/telwick/position"
)

// Watermarks states, for each interval, up to which write its holder has the records. It names no
// node, holds nothing on the server, and never expires. The zero value has no records. It is
// immutable; store it with encoding/json.
type Watermarks struct{ stored storedWatermarks }

type storedWatermarks struct {
	Scope watermark.Scope `json:"scope"`
	Marks watermark.Marks `json:"marks"`
}

// MarshalJSON implements json.Marshaler.
func (w Watermarks) MarshalJSON() ([]byte, error) { return json.Marshal(w.stored) }

// UnmarshalJSON implements json.Unmarshaler.
func (w *Watermarks) UnmarshalJSON(data []byte) error {
	*w = Watermarks{}
	return json.Unmarshal(data, &w.stored)
}

// ChangeOptions configures ScanChanges.
type ChangeOptions struct {
	// Since is the result of an earlier call in this cluster with the same Prefix. Any other is ignored.
	Since Watermarks
	// IsResumed states that the caller may have applied pages that Since does not cover, as before a crash.
	// A restore may have lost their writes, so a partition whose leader has changed sends every record.
	IsResumed bool
	// Interval, Prefix, PageRecords, PageBytes and Cut are as in ScanOptions.
	Interval               *position.Interval
	Prefix                 []byte
	PageRecords, PageBytes int
	Cut                    string
	// Workers is the number of concurrent handlers. Zero means DefaultWorkers.
	Workers int
}

// ChangePage turns the caller's records of Interval into those that were live at one moment during the
// call. The caller may hold each key as of any moment since its watermark.
type ChangePage struct {
	// Interval holds only keys with the prefix, if that contains a whole {tag}.
	Interval position.Interval
	// Records holds the live records that were written since the watermark, in position order. If the
	// watermark is missing, or from another cluster or prefix, or from before a loss of writes, it holds all.
	Records []Record
	// DeletedKeys are absent. It is empty if ListsAllKeys is set.
	DeletedKeys [][]byte
	// ListsAllKeys reports that every key of Interval with the prefix is absent unless it is in Records or UnchangedKeys.
	ListsAllKeys  bool
	UnchangedKeys [][]byte
	// RequestTime and Worker are as in Page.
	RequestTime time.Time
	Worker      int
}

// ScanChanges calls handle, as ScanParallel does, with the changes since options.Since. It returns the
// watermarks for the next call, also with an error: they cover each page whose handler has returned nil.
func (c *Client) ScanChanges(ctx context.Context, options ChangeOptions, handle func(context.Context, *ChangePage) error) (Watermarks, error) {
	if options.IsResumed { // Also the result of a failed call must record it.
		options.Since.stored.Marks = options.Since.stored.Marks.ExtendHeads()
	}
	clusterID, err := c.inner.GetClusterID(ctx)
	if err != nil {
		return options.Since, err
	}
	since := options.Since.stored
	scope := watermark.NewScope(clusterID, options.Prefix)
	if since.Scope != scope {
		since = storedWatermarks{Scope: scope}
	}
	scan := kvclient.ParallelOptions{Workers: options.Workers, ScanOptions: kvclient.ScanOptions{
		Interval: options.Interval, Prefix: options.Prefix, PageRecords: options.PageRecords, PageBytes: options.PageBytes, Cut: options.Cut,
	}}
	since.Marks, err = c.inner.ScanChanges(ctx, scan, since.Marks, func(ctx context.Context, p *kvclient.Page) error {
		if p.LimitToPrefix(options.Prefix).IsEmpty() {
			return nil
		}
		changes := &ChangePage{Interval: p.LimitToPrefix(options.Prefix), Records: convertRecords(p.Records), RequestTime: p.RequestTime, Worker: p.Worker}
		changes.DeletedKeys, changes.UnchangedKeys, changes.ListsAllKeys = p.Deletions.SplitKeys()
		return handle(ctx, changes)
	})
	return Watermarks{since}, err
}
