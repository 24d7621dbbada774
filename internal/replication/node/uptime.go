package node

import (
	"context"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

func (s *service) getUptime(context.Context, *pb.Empty) (*pb.Uptime, error) {
	return &pb.Uptime{Id: s.uptime.ID, Duration: time.Since(s.uptime.StartTime).Nanoseconds()}, nil
}

// addAges gives the watermark of r the durations by which a client tells an earlier loss from one since its scan started.
func (r *replica) addAges(watermark *pb.Watermark) *pb.Watermark {
	watermark.Uptime = max(r.group.MeasureIntactTime(time.Now()).Nanoseconds(), 1) // 0 stands for a node of release 0.3.0.
	return r.recoveryAge.addAge(watermark)
}
