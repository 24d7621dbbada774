package health

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
)

// firewall is a proxy at each node's advertised address. Like a packet filter, it holds back the
// bytes of a blocked connection without closing it.
type firewall struct {
	addresses []string
	// isBlocked takes node IDs. The source of a client's connection is 0.
	isBlocked atomic.Pointer[func(sourceID, targetID uint64) bool]
}

// startFirewalledCluster starts a cluster whose nodes reach each other, and are reached, through a firewall.
func startFirewalledCluster(t *testing.T, nodeCount int) (*cluster, *firewall) {
	t.Parallel()
	f := &firewall{}
	f.heal()
	var listeners []net.Listener
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		listeners, f.addresses = append(listeners, listener), append(f.addresses, listener.Addr().String())
	}
	return startCluster(t, 4*nodeCount, "--advertise", f.addresses, func(index int, node *localcluster.Node) {
		go f.serve(t.Context(), listeners[index], uint64(index+1), node.Address)
	}), f
}

func (f *firewall) block(isBlocked func(sourceID, targetID uint64) bool) {
	f.isBlocked.Store(&isBlocked)
}

func (f *firewall) heal() { f.block(func(uint64, uint64) bool { return false }) }

func (f *firewall) serve(ctx context.Context, listener net.Listener, targetID uint64, targetAddress string) {
	for {
		source, err := listener.Accept()
		if err != nil {
			return
		}
		go f.forward(ctx, source, targetID, targetAddress)
	}
}

func (f *firewall) forward(ctx context.Context, source net.Conn, targetID uint64, targetAddress string) {
	defer source.Close()
	// A node's handshake arrives in one write, and holds its advertised address.
	input := bufio.NewReader(source)
	_, _ = input.Peek(1) // The copy below sees the same error.
	handshake, _ := input.Peek(input.Buffered())
	sourceID := uint64(1 + slices.IndexFunc(f.addresses, func(address string) bool { return bytes.Contains(handshake, []byte(address)) }))
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	go f.copyBytes(ctx, target, input, sourceID, targetID)
	f.copyBytes(ctx, source, target, sourceID, targetID)
}

func (f *firewall) copyBytes(ctx context.Context, to net.Conn, from io.Reader, sourceID, targetID uint64) {
	chunks := make(chan []byte, 64)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 64<<10)
		for size, err := from.Read(buffer); err == nil; size, err = from.Read(buffer) {
			chunks <- slices.Clone(buffer[:size])
		}
	}()
	waitUntilUnblocked := func() {
		for (*f.isBlocked.Load())(sourceID, targetID) && ctx.Err() == nil {
			time.Sleep(20 * time.Millisecond)
		}
	}
	for chunk := range chunks {
		waitUntilUnblocked()
		if _, err := to.Write(chunk); err != nil {
			_ = to.Close() // That ends the opposite direction, which closes from.
		}
	}
	waitUntilUnblocked()
	_ = to.Close()
}
