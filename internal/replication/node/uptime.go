package node

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func (s *service) getUptime(context.Context, *pb.Empty) (*pb.Uptime, error) {
	return &pb.Uptime{Id: s.uptime.ID, Duration: s.measureUptime()}, nil
}

// measureUptime returns nanoseconds, and never 0, which stands for a node of release 0.3.0.
func (s *service) measureUptime() int64 { return max(time.Since(s.uptime.StartTime).Nanoseconds(), 1) }

// addAges gives the watermark of r the durations by which a client tells an earlier loss from one since its scan started.
func (s *service) addAges(r *replica, watermark *pb.Watermark) *pb.Watermark {
	watermark.Uptime = s.measureUptime()
	return r.recoveryAge.addAge(watermark)
}
