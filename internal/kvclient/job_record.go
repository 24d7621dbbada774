package kvclient

import (
	"context"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// GetFeatureLevel returns the active level in the client's directory. The client must be connected.
func (c *Client) GetFeatureLevel() feature.Level {
	return feature.Level(c.table.GetFeatureLevels().GetActive())
}

// UpdateJob repeats update until the controller answers, or the client's timeout ends. The cluster must have feature.Level2.
func (c *Client) UpdateJob(ctx context.Context, update *pb.JobUpdate) (*pb.JobStatus, error) {
	return c.callJobMethod(ctx, wire.MethodUpdateJob, update)
}

// PreviewJob is UpdateJob without an effect.
func (c *Client) PreviewJob(ctx context.Context, update *pb.JobUpdate) (*pb.JobStatus, error) {
	return c.callJobMethod(ctx, wire.MethodPreviewJob, update)
}

// WaitForJob repeats PreviewJob until checkStatus returns nil, or the client's timeout ends.
func (c *Client) WaitForJob(ctx context.Context, update *pb.JobUpdate, checkStatus func(*pb.JobStatus) error) (*pb.JobStatus, error) {
	for state := c.newRetryState(); ; {
		status, err := c.PreviewJob(ctx, update)
		if err != nil {
			return nil, err
		}
		if state.lastErr = checkStatus(status); state.lastErr == nil {
			return status, nil
		}
		_ = wakeup.Sleep(ctx, state.backoff.NextDelay(c.budget, state.lastErr)) // The next line checks the context.
		if err := c.checkInterruption(ctx, &state); err != nil {
			return nil, err
		}
	}
}

func (c *Client) callJobMethod(ctx context.Context, method wire.Method[*pb.JobUpdate, *pb.JobStatus], update *pb.JobUpdate) (*pb.JobStatus, error) {
	isFinal := func(err error) bool {
		return pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT) || pb.HasCode(err, pb.Code_CODE_PERMISSION_DENIED)
	}
	return controllerCall[*pb.JobUpdate, *pb.JobStatus]{client: c, method: method, request: update, isFinal: isFinal}.run(ctx)
}
