package importjob

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/base/interruption"
	"github.com/telwick/telwick/internal/kvclient"
)

// runPipeline lets readers fill runs while earlier runs are being written, and bounds their number.
type runPipeline struct {
	freeRuns chan *kvclient.Run
	tasks    *errgroup.Group
}

// newRunPipeline also returns the context for readers and writes, which the first error cancels.
func newRunPipeline(ctx context.Context, runCount int) (*runPipeline, context.Context) {
	p := &runPipeline{freeRuns: make(chan *kvclient.Run, runCount)}
	for range runCount {
		p.freeRuns <- new(kvclient.Run)
	}
	p.tasks, ctx = errgroup.WithContext(ctx)
	return p, ctx
}

// run returns the first error, once read and every write that it started have ended.
func (p *runPipeline) run(read func() error) error {
	p.tasks.Go(read)
	return p.tasks.Wait()
}

// takeRun waits for an empty run.
func (p *runPipeline) takeRun(ctx context.Context) (*kvclient.Run, error) {
	select {
	case run := <-p.freeRuns:
		return run, nil
	case <-ctx.Done():
		return nil, interruption.GetError(ctx)
	}
}

// startWrite calls write in the background, and then frees run.
func (p *runPipeline) startWrite(run *kvclient.Run, write func() error) {
	p.tasks.Go(func() error {
		if err := write(); err != nil {
			return err
		}
		run.Reset()
		p.freeRuns <- run
		return nil
	})
}
