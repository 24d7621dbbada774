package controller

import (
	"context"

	"github.com/telwick/telwick/internal/control/jobrecord"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

func loadJobRecords(config Config, records []page.Record, lossTimeMs int64) (*jobrecord.Store, error) {
	write := func(ctx context.Context, mutations []*pb.Mutation) error {
		if len(mutations) == 0 {
			return writeBarrier(ctx, config)
		}
		return writeMutations(ctx, config, mutations)
	}
	return jobrecord.Load(records, jobrecord.Config{Write: write, ReleaseLock: config.ReleaseLock, LossTimeMs: lossTimeMs, Clock: config.Clock})
}

func (h *Host) registerJobMethods(server *wire.Server) {
	handleOnController(h, server, wire.MethodUpdateJob, (*Controller).UpdateJob)
	handleOnController(h, server, wire.MethodPreviewJob, (*Controller).PreviewJob)
	wire.MethodUpdateJobPass.Handle(server, refuseJobPass)
	wire.MethodPreviewJobPass.Handle(server, refuseJobPass)
}

// UpdateJob is jobrecord.Store.Update.
func (c *Controller) UpdateJob(ctx context.Context, update *pb.JobUpdate) (*pb.JobStatus, error) {
	level := feature.Level(c.table.GetFeatureLevels().GetActive())
	if err := level.Require(feature.Level2, "the record of a job"); err != nil {
		return nil, err
	}
	if level >= feature.Level3 && update.Identity.GetSegmentCount() > 1 && !update.VerifiesSegments {
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "this cluster no longer coordinates the segments of telwick 0.4.0, "+
			"which do not verify each other: run the job with the new executable, or without --segment")
	}
	return c.jobs.Update(ctx, update)
}

// PreviewJob is jobrecord.Store.Preview.
func (c *Controller) PreviewJob(ctx context.Context, update *pb.JobUpdate) (*pb.JobStatus, error) {
	return c.jobs.Preview(ctx, update)
}

// refuseJobPass answers a segment of release 0.3.0, which asks before its first write and before further deletions.
func refuseJobPass(context.Context, *pb.Empty) (*pb.Empty, error) {
	return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "this cluster no longer coordinates the segments of telwick 0.3.0: "+
		"run the job without --segment, or, once the cluster's upgrade is complete, with the new executable and --job-id")
}
