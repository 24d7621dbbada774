package recovery

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// pollTimeout is how long a command's request waits for the end of its attempt.
const pollTimeout = 2 * time.Second

// command is one attempt that this node coordinates.
type command struct {
	request *pb.RecoveryRequest
	// isAutomatic restricts the attempt to a plan that loses nothing, and evicts only nodes that have long been silent.
	isAutomatic bool
	step        atomic.Pointer[string]
	// doneSignal is closed after result or err is set.
	doneSignal chan struct{}
	result     *pb.RecoveryProgress
	err        error
}

func (c *command) finish(result *pb.RecoveryProgress, err error) {
	c.result, c.err = result, err
	close(c.doneSignal)
}

// coordinator runs one attempt at a time, in the background, so that it outlasts the operator's process.
type coordinator struct {
	*environment
	participant *participant
	// queue holds the command that runCommands has yet to take.
	queue chan *command

	mu sync.Mutex
	// last is nil before the first command.
	last *command
}

func newCoordinator(e *environment, p *participant) *coordinator {
	return &coordinator{environment: e, participant: p, queue: make(chan *command, 1)}
}

func (c *coordinator) runCommands(ctx context.Context) {
	for {
		select {
		case next := <-c.queue:
			c.runAttempt(ctx, next)
		case <-ctx.Done():
			return
		}
	}
}

// startCommand returns the command of request, which it starts if it is new. It returns another command while that runs.
func (c *coordinator) startCommand(request *pb.RecoveryRequest, isAutomatic bool) *command {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last != nil {
		select {
		case <-c.last.doneSignal:
			if c.last.request.CommandId == request.CommandId {
				return c.last
			}
		default:
			return c.last
		}
	}
	c.last = &command{request: request, isAutomatic: isAutomatic, doneSignal: make(chan struct{})}
	c.last.step.Store(new("finding the nodes that answer"))
	c.queue <- c.last // The previous command has left the queue, since it is done.
	return c.last
}

func (c *coordinator) handlePreview(ctx context.Context, request *pb.RecoveryRequest) (*pb.RecoveryPreview, error) {
	if err := c.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	s, err := c.surveyNodes(ctx, false, request.Endpoints, nil)
	if err != nil {
		return nil, err
	}
	return s.buildLivePreview()
}

func (c *coordinator) handleRecover(ctx context.Context, request *pb.RecoveryRequest) (*pb.RecoveryProgress, error) {
	state := c.identity.GetState()
	if state.Timeline.GetNumber() > request.TimelineNumber && (state.ClusterId == request.ClusterId || state.Timeline.FormerClusterId == request.ClusterId) {
		return &pb.RecoveryProgress{ClusterId: state.ClusterId, Timeline: state.Timeline}, nil
	}
	if err := c.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	if current := c.participant.attempt.Load(); current != nil && current.coordinatorNodeID != state.NodeId && c.participant.change.Load() == nil {
		step := fmt.Sprintf("waiting for the recovery that node %d coordinates", current.coordinatorNodeID)
		return &pb.RecoveryProgress{Step: step}, wakeup.Sleep(ctx, renewalInterval)
	}
	running := c.startCommand(request, false)
	select {
	case <-running.doneSignal:
		if running.err == nil {
			return running.result, nil
		}
		if running.request.CommandId != request.CommandId {
			break // The next request starts this command.
		}
		if pb.ToError(running.err).IsRetryable() {
			return &pb.RecoveryProgress{Failure: running.err.Error()}, nil
		}
		return nil, running.err
	case <-time.After(pollTimeout):
	case <-ctx.Done():
	}
	return &pb.RecoveryProgress{Step: *running.step.Load()}, ctx.Err()
}
