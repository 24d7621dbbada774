package jobs

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/jobtest"
)

// delayProxy is a network that reaches each node through a loopback proxy, which delays both
// directions. The traffic between the nodes is not delayed.
type delayProxy struct {
	wire.TCP
	delay          time.Duration
	proxyAddresses map[string]string
	forwardedSize  atomic.Int64
}

// startDelayProxy limits each direction of all connections together to bytesPerSecond.
func startDelayProxy(t testing.TB, addresses []string, delay time.Duration, bytesPerSecond rate.Limit) *delayProxy {
	upstreamLink, downstreamLink := rate.NewLimiter(bytesPerSecond, 4*jobtest.ProxyChunkSize), rate.NewLimiter(bytesPerSecond, 4*jobtest.ProxyChunkSize)
	proxy := &delayProxy{delay: delay, proxyAddresses: map[string]string{}}
	for _, address := range addresses {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		proxy.proxyAddresses[address] = listener.Addr().String()
		go func() {
			for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
				if upstream, err := net.Dial("tcp", address); err != nil {
					downstream.Close()
				} else {
					go proxy.forward(upstream, downstream, upstreamLink)
					go proxy.forward(downstream, upstream, downstreamLink)
				}
			}
		}()
	}
	return proxy
}

func (p *delayProxy) Dial(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(2 * p.delay) // The TCP handshake.
	return p.TCP.Dial(ctx, p.proxyAddresses[address])
}

func (p *delayProxy) forward(destination, source net.Conn, link *rate.Limiter) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	// A chunk waits for one delay here, but occupies a real window for a whole round trip.
	chunks := make(chan chunk, jobtest.ProxyWindow/jobtest.ProxyChunkSize/2)
	go func() {
		defer close(chunks)
		buffer := make([]byte, jobtest.ProxyChunkSize)
		for size, err := source.Read(buffer); err == nil; size, err = source.Read(buffer) {
			time.Sleep(link.ReserveN(time.Now(), size).Delay())
			p.forwardedSize.Add(int64(size))
			chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now().Add(p.delay)}
		}
	}()
	defer destination.Close()
	for chunk := range chunks {
		time.Sleep(time.Until(chunk.dueTime))
		if _, err := destination.Write(chunk.data); err != nil {
			source.Close()
		}
	}
}
