package admin

import (
	"context"
	"slices"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// repeatedProbeTimeout replaces downNodeTimeout at an address that was silent for that long in the last few seconds.
// A destroyed node would otherwise cost downNodeTimeout for each partition. Such a probe does not extend that period.
const repeatedProbeTimeout = 100 * time.Millisecond

func (r *Recovery) getProbeTimeout(address string) time.Duration {
	if slices.Contains(r.silentAddresses, address) && slices.Contains(r.unansweredAddresses, address) {
		return repeatedProbeTimeout
	}
	return downNodeTimeout
}

// prefetchSilentAddresses starts the request in the background. take returns no addresses once
// the request is older than maxPrefetchAge, or when it is called again.
func (o *operation) prefetchSilentAddresses() (take func() []string) {
	const maxPrefetchAge = time.Second
	startTime, results := time.Now(), make(chan []string, 1)
	go func(ctx context.Context) {
		defer close(results)
		results <- o.exchangeSilentAddresses(ctx, nil)
	}(o.ctx)
	return func() []string {
		if addresses := <-results; time.Since(startTime) <= maxPrefetchAge {
			return addresses
		}
		return nil
	}
}

// exchangeSilentAddresses reports addresses to the endpoint, and returns those that it holds. After
// an error, it returns none, so that every probe has the full timeout.
func (o *operation) exchangeSilentAddresses(ctx context.Context, addresses []string) []string {
	ctx, cancel := context.WithTimeout(ctx, downNodeTimeout)
	defer cancel()
	target := wire.Target{Address: o.config.Endpoints[o.endpointIndex.Load()]}
	response, _ := wire.MethodExchangeSilentAddresses.Call(ctx, o.router.Pool, target, &pb.SilentAddresses{Addresses: addresses})
	return response.GetAddresses()
}
