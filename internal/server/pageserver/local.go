package pageserver

import (
	"cmp"
	"context"
	"sync"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// Local serves pages to the node's own gateway, with the same barrier and admission as a connection.
type Local struct {
	server *server
	// lifetime ends on Close. mutex orders that with the start of a read.
	lifetime    context.Context
	endLifetime context.CancelFunc
	mutex       sync.Mutex
	reads       sync.WaitGroup
}

func newLocal(s *server) *Local {
	l := &Local{server: s}
	l.lifetime, l.endLifetime = context.WithCancel(context.Background())
	return l
}

// Close returns once no read uses the store. Later reads fail.
func (l *Local) Close() {
	l.mutex.Lock()
	l.endLifetime()
	l.mutex.Unlock()
	l.reads.Wait()
}

func (l *Local) tryStartRead() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lifetime.Err() != nil {
		return false
	}
	l.reads.Add(1)
	return true
}

// ReadPage returns the header of a page, and copies its body to the result of allocate. It may lower request.MaxBytes.
func (l *Local) ReadPage(ctx context.Context, request *pb.PageRequest, allocate func(size int) []byte) (header *pb.PageHeader, err error) {
	interval, err := validateRequest(request)
	if err != nil {
		return nil, err
	}
	if !l.tryStartRead() {
		return nil, admission.ErrClosed
	}
	defer l.reads.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(l.lifetime, cancel)()
	b := pageBuild{server: l.server, request: request, interval: interval, isLocal: true, isAbandoned: func() bool { return ctx.Err() != nil }}
	defer b.release()
	err = b.serve(ctx, func(ctx context.Context) (err error) {
		runErr := l.server.Scheduler.Run(ctx, b.class, func() { header, err = b.buildAndCopy(allocate) })
		return cmp.Or(runErr, err)
	})
	switch {
	case err == nil:
		b.countSentPage()
		return header, nil
	case ctx.Err() != nil:
		return nil, admission.ErrClosed
	}
	l.server.metrics.countRefusal(err)
	return nil, pb.ToError(err)
}

func (b *pageBuild) buildAndCopy(allocate func(size int) []byte) (*pb.PageHeader, error) {
	header, err := b.buildPage()
	if err != nil {
		return nil, err
	}
	if err := b.body.CopyTo(allocate(b.body.Size())); err != nil {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "read the blocks of a page: %v", err)
	}
	return header, nil
}
