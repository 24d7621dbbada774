package pageserver

import (
	"context"
	"errors"
	"time"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// sendCachedIntervals needs no read barrier, because its reply is only a hint.
func (c *connection) sendCachedIntervals(ctx context.Context) error {
	header := &pb.PageHeader{ClusterId: c.ClusterID, QueueTime: int64(c.Scheduler.GetPageQueueTime()), ServiceTime: 1}
	err := c.Scheduler.Run(ctx, admission.ClassPage, func() {
		for _, interval := range c.ListCachedIntervals() {
			header.CachedIntervals = append(header.CachedIntervals, &pb.CachedInterval{StartHash: interval.Start.Hash(), EndHash: interval.End.Hash()})
		}
	})
	if err != nil {
		return c.sendError(err)
	}
	return errors.Join(c.conn.SetWriteDeadline(time.Now().Add(maxStallTime)), c.conn.WriteMessage(header))
}
