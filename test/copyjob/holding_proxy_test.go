package copyjob

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/test/jobtest"
)

// replyTimeout is how long a node may take to answer the last requests of a closed connection.
const replyTimeout = time.Second

// holdingProxy stands at the advertised address of each node. It can hold the requests of clients back, and
// deliver them after the client has exited, as a kernel or a proxy does. As a network, it bypasses itself.
type holdingProxy struct {
	wire.TCP
	mutex sync.Mutex
	// nodeAddresses maps the address of each proxy to that of its node.
	nodeAddresses map[string]string
	// current takes the new connections of clients.
	current *connectionGroup
}

// connectionGroup is the connections that are held and released together.
type connectionGroup struct {
	// gate is locked while the requests are held.
	gate sync.RWMutex
	// pendingCount is the number of chunks that have been read and not delivered.
	pendingCount atomic.Int64
	mutex        sync.Mutex
	isHeld       bool
	heldBytes    []byte
	// passesLockChanges lets lock changes pass until another request is held.
	passesLockChanges bool
}

type requestChunk struct {
	data       []byte
	passesGate bool
}

func startProxiedCluster(t *testing.T, partitionCount int) (*jobtest.TestCluster, *holdingProxy) {
	proxy := &holdingProxy{nodeAddresses: map[string]string{}, current: &connectionGroup{}}
	listeners := make([]net.Listener, 3)
	for i := range listeners {
		var err error
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { listeners[i].Close() })
	}
	cluster := jobtest.StartClusterWith(t, localcluster.Config{
		NodeCount: len(listeners), PartitionCount: partitionCount, SkipInit: true,
		WrapCommand: func(index int) []string {
			return []string{"sh", "-c", `exec "$@" --advertise ` + listeners[index].Addr().String(), "sh"}
		},
	}, proxy)
	proxy.mutex.Lock()
	for i, node := range cluster.Nodes() {
		proxy.nodeAddresses[listeners[i].Addr().String()] = node.Address
		go func() {
			for conn, err := listeners[i].Accept(); err == nil; conn, err = listeners[i].Accept() {
				go proxy.forward(conn, node.Address)
			}
		}()
	}
	proxy.mutex.Unlock()
	require.NoError(t, cluster.Init(t.Context()))
	return cluster, proxy
}

func (p *holdingProxy) Dial(ctx context.Context, address string) (net.Conn, error) {
	p.mutex.Lock()
	address = cmp.Or(p.nodeAddresses[address], address)
	p.mutex.Unlock()
	return p.TCP.Dial(ctx, address)
}

// joinGroup gives a node, whose handshake names its advertised address, a group that is never held.
func (p *holdingProxy) joinGroup(handshake []byte) *connectionGroup {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	group := p.current
	for address := range p.nodeAddresses {
		if bytes.Contains(handshake, []byte(address)) {
			group = &connectionGroup{}
		}
	}
	return group
}

func (p *holdingProxy) forward(client net.Conn, address string) {
	defer client.Close()
	requests := bufio.NewReader(client)
	_, _ = requests.Peek(1) // The next read sees the same error.
	handshake, _ := requests.Peek(requests.Buffered())
	group := p.joinGroup(handshake)
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer node.Close()
	go func() {
		_, _ = io.Copy(client, node)
		client.Close()
	}()
	for chunk := range group.readChunks(requests) {
		if !chunk.passesGate {
			group.gate.RLock()
		}
		_, _ = node.Write(chunk.data) // A closed node ends the copy above, and so the chunks.
		if !chunk.passesGate {
			group.gate.RUnlock()
		}
		group.pendingCount.Add(-1)
	}
	time.Sleep(replyTimeout)
}

func (g *connectionGroup) readChunks(requests io.Reader) <-chan requestChunk {
	chunks := make(chan requestChunk, 1024)
	go func() {
		defer close(chunks)
		buffer := make([]byte, jobtest.ProxyChunkSize)
		for size, err := requests.Read(buffer); err == nil; size, err = requests.Read(buffer) {
			g.mutex.Lock()
			passesGate := g.passesLockChanges && len(g.heldBytes) == 0 && bytes.Contains(buffer[:size], []byte(`"heads"`))
			if g.isHeld && !passesGate {
				g.heldBytes = append(g.heldBytes, buffer[:size]...)
			}
			g.mutex.Unlock()
			g.pendingCount.Add(1)
			chunks <- requestChunk{bytes.Clone(buffer[:size]), passesGate}
		}
	}()
	return chunks
}

// hold delays the requests on every present connection, and on the new ones until admitNewConnections.
func (p *holdingProxy) hold() *connectionGroup {
	p.mutex.Lock()
	group := p.current
	p.mutex.Unlock()
	group.gate.Lock()
	group.mutex.Lock()
	defer group.mutex.Unlock()
	group.isHeld = true
	return group
}

// holdAfterLockChanges is hold, from the first request that changes no lock. A copy changes its lock before it writes records.
func (p *holdingProxy) holdAfterLockChanges() *connectionGroup {
	group := p.hold()
	group.mutex.Lock()
	defer group.mutex.Unlock()
	group.passesLockChanges = true
	return group
}

func (p *holdingProxy) admitNewConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current = &connectionGroup{}
}

func (g *connectionGroup) isHolding(text string) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return bytes.Contains(g.heldBytes, []byte(text))
}

// release delivers the held requests.
func (g *connectionGroup) release() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isHeld, g.heldBytes, g.passesLockChanges = false, nil, false
	g.gate.Unlock()
}

// deliver is release, and returns once the nodes have had time to apply the requests.
func (g *connectionGroup) deliver(t *testing.T) {
	g.release()
	jobtest.WaitUntil(t, "the held requests are delivered", func() bool { return g.pendingCount.Load() == 0 })
	time.Sleep(replyTimeout)
}
