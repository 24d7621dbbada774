package wire

import (
	"context"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// maxDialsPerAddress bounds the TLS dials that the clients of one process run at a time.
const maxDialsPerAddress = 32

// clientDials belongs to the process, as its CPU does. Thousands of handshakes at once would all take
// longer than either end waits, and be repeated for ever.
var clientDials = dialLimiter{queues: map[Target]*dialQueue{}}

// dialLimiter has a queue for each path, so that a silent node delays no dial to another.
type dialLimiter struct {
	mu     sync.Mutex
	queues map[Target]*dialQueue
}

type dialQueue struct {
	running chan struct{}
	// userCount includes the waiting dials, and is guarded by the limiter's mutex.
	userCount int
}

// acquire waits up to DialTimeout for the permission to dial path.
func (l *dialLimiter) acquire(ctx context.Context, path Target) (release func(), err error) {
	queue := l.addUsers(path, 1)
	select {
	case queue.running <- struct{}{}:
		return func() {
			<-queue.running
			l.addUsers(path, -1)
		}, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(DialTimeout):
		err = pb.NewOverloadError(maxRefusalRetryDelay, "this process has too many TLS handshakes in progress")
	}
	l.addUsers(path, -1)
	return nil, err
}

// addUsers returns the queue of path, which exists while it has users.
func (l *dialLimiter) addUsers(path Target, count int) *dialQueue {
	l.mu.Lock()
	defer l.mu.Unlock()
	queue := l.queues[path]
	if queue == nil {
		queue = &dialQueue{running: make(chan struct{}, maxDialsPerAddress)}
		l.queues[path] = queue
	}
	queue.userCount += count
	if queue.userCount == 0 {
		delete(l.queues, path)
	}
	return queue
}
