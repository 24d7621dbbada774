package writejob

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/kvclient"
)

// RunPipeline lets readers fill runs while earlier runs are being written, and bounds their number.
type RunPipeline struct {
	freeRuns chan *kvclient.Run
	tasks    *errgroup.Group
}

// NewRunPipeline also returns the context for readers and writes, which the first error cancels.
func NewRunPipeline(ctx context.Context, runCount int) (*RunPipeline, context.Context) {
	p := &RunPipeline{freeRuns: make(chan *kvclient.Run, runCount)}
	for range runCount {
		p.freeRuns <- new(kvclient.Run)
	}
	p.tasks, ctx = errgroup.WithContext(ctx)
	return p, ctx
}

// Run returns the first error, once read and every write that it started have ended.
func (p *RunPipeline) Run(read func() error) error {
	p.tasks.Go(read)
	return p.tasks.Wait()
}

// TakeRun waits for an empty run.
func (p *RunPipeline) TakeRun(ctx context.Context) (*kvclient.Run, error) {
	select {
	case run := <-p.freeRuns:
		return run, nil
	case <-ctx.Done():
		return nil, interruption.GetError(ctx)
	}
}

// StartWrite calls write in the background, and then frees run.
func (p *RunPipeline) StartWrite(run *kvclient.Run, write func() error) {
	p.tasks.Go(func() error {
		if err := write(); err != nil {
			return err
		}
		run.Reset()
		p.freeRuns <- run
		return nil
	})
}
