package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
)

const preemptionInterval = 100 * time.Millisecond

var errPreempted = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a partition of the request has no quorum, and other requests are waiting for memory")

// newPreemptibleContext returns the context for a request that holds a lease of b. It ends with errPreempted
// once others wait while lacksQuorum returns true, so that an unavailable partition does not block the rest.
func (b *budget) newPreemptibleContext(ctx context.Context, lacksQuorum func() bool) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(preemptionInterval, func() {
		for b.waiterCount.Load() == 0 || !lacksQuorum() {
			if wakeup.Sleep(ctx, preemptionInterval) != nil {
				return
			}
		}
		cancel(errPreempted)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// newWriteContext returns the context for writing mutations, which hold a lease of b if they are large.
func (b *budget) newWriteContext(ctx context.Context, store *kvclient.Client, mutations ...kvclient.Mutation) (_ context.Context, release func()) {
	size := estimateMutationMemory(mutations)
	ctx = addCallerDeadline(ctx, size)
	if size <= maxUnleasedSize {
		return ctx, func() {}
	}
	ctx, releaseExtension := extendWriteContext(ctx, size)
	ctx, releasePreemption := b.newPreemptibleContext(ctx, func() bool {
		return slices.ContainsFunc(mutations, func(m kvclient.Mutation) bool { return store.LacksQuorum(position.OfKey(m.Key)) })
	})
	return ctx, func() {
		releasePreemption()
		releaseExtension()
	}
}

func estimateMutationMemory(mutations []kvclient.Mutation) (size int) {
	for _, mutation := range mutations {
		size += minRecordCost + len(mutation.Key) + len(mutation.Value)
	}
	return size
}
