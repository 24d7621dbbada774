package client

import (
	"context"
	"iter"
	"time"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

// ScanOptions selects the records of a scan and bounds its pages. The zero value reads everything.
type ScanOptions struct {
	// Interval is the range to read. Nil means the whole order.
	Interval *position.Interval
	// Prefix selects the keys that start with it. If it contains a whole {tag}, only that tag's
	// positions are read; any other prefix filters the whole range.
	Prefix []byte
	// StartKey, unless it is empty, starts the range at the position of that key, which may be absent. If Prefix
	// contains a whole {tag}, StartKey must have the same one.
	StartKey []byte
	// Contains, unless it is empty, selects the records whose values contain it, byte for byte. It has at most 1,024 bytes.
	Contains []byte
	// KeysOnly omits values.
	KeysOnly bool
	// ValueDigests replaces each value of 32 bytes or more with its SHA-256, so that values can be
	// compared over a slow link.
	ValueDigests bool
	// PageRecords and PageBytes are upper bounds on the records of a page and on their key and
	// value bytes. Zero leaves the choice to the server. A page admits one record of any size.
	PageRecords, PageBytes int
	// JobID names the job to which the pages count when a node shares its capacity among jobs.
	// Zero means one ID for the whole Client.
	JobID uint64
	// Cut, unless it is empty, is the Cut.ID of the state to read in place of the live records. Tokens are the same.
	// Such a scan can fail with ErrCutLost, and never fails with ErrRolledBack.
	Cut string
}

func (o *ScanOptions) convert() kvclient.ScanOptions {
	return kvclient.ScanOptions{
		Interval:     o.Interval,
		Prefix:       o.Prefix,
		StartKey:     o.StartKey,
		Contains:     o.Contains,
		KeysOnly:     o.KeysOnly,
		ValueDigests: o.ValueDigests,
		PageRecords:  o.PageRecords,
		PageBytes:    o.PageBytes,
		JobID:        o.JobID,
		Cut:          o.Cut,

		FailsOnRollback: true,
	}
}

// Page holds exactly the matching records that were live in Interval at one moment during the
// call, or at its cut. A page can be empty and still advance.
type Page struct {
	// Interval ends at the position where the scan resumes; see Position.Token.
	Interval position.Interval
	// Records is in position order.
	Records []Record
	// Done reports that Interval reaches the end of the requested range. ScanParallel never sets
	// it, because its pages have no order.
	Done bool
	// ClusterID is the ID of the cluster that the page is from.
	ClusterID string
	// RequestTime is when the attempt that produced the page was sent. The page reflects every
	// write acknowledged before it.
	RequestTime time.Time
	// Worker is the index of the ScanParallel handler that has the page.
	Worker int
	// RecoveryEpoch increases whenever an operator recovers Interval with a possible loss of writes.
	// NextVersion exceeds every version in the page, and is 0 if unknown. It need not fall after a restore
	// of every disk, so use Client.FindRollbacks to notice one.
	RecoveryEpoch, NextVersion uint64

	inner *kvclient.Page
}

// convertPage returns nil for nil.
func convertPage(inner *kvclient.Page) *Page {
	if inner == nil {
		return nil
	}
	return &Page{
		Interval:      inner.Interval,
		Records:       convertRecords(inner.Records),
		Done:          inner.Done,
		ClusterID:     inner.ClusterID,
		RequestTime:   inner.RequestTime,
		Worker:        inner.Worker,
		RecoveryEpoch: inner.Watermark.RecoveryEpoch,
		NextVersion:   inner.Watermark.NextVersion,
		inner:         inner,
	}
}

// Release lets the client reuse the memory of Records, which nobody may read afterwards. Calling
// it is optional, and saves allocation.
func (p *Page) Release() {
	if p.inner != nil {
		p.inner.Release()
	}
	p.Records = nil
}

// ReadPage returns the page that starts at from, which must be in the requested range or at its
// end, or at options.StartKey if that is later. The caller owns the page. Only Page.Done ends a scan.
//
// A position holds no history, so a loop over ReadPage does not notice lost writes. Use ScanPages or ScanParallel for that.
func (c *Client) ReadPage(ctx context.Context, from position.Position, options ScanOptions) (*Page, error) {
	page, err := c.inner.ReadPage(ctx, from, options.convert())
	return convertPage(page), err
}

// ScanPages yields consecutive pages, and ends after the one that is Done or with one error. It
// reads one page ahead. The caller owns the pages; see Page.Release.
//
// It fails with ErrRolledBack at a partition that may have lost writes since the scan started. For
// that, a scan that still runs 0.5 s after its first page queries each unread partition of its range.
func (c *Client) ScanPages(ctx context.Context, options ScanOptions) iter.Seq2[*Page, error] {
	return func(yield func(*Page, error) bool) {
		for page, err := range c.inner.ScanPages(ctx, options.convert()) {
			if !yield(convertPage(page), err) {
				return
			}
		}
	}
}

// Scan yields the matching records in position order, and ends after the last one or with one
// error. The caller owns the records. To resume after a record, start a new scan at
// position.OfKey(record.Key).Successor(). It fails with ErrRolledBack as ScanPages does.
func (c *Client) Scan(ctx context.Context, options ScanOptions) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for record, err := range c.inner.Scan(ctx, options.convert()) {
			if !yield(Record(record), err) {
				return
			}
		}
	}
}
