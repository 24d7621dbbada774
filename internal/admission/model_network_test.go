package admission

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var linkSeed = flag.Uint64("link-seed", 1, "seed of the model network's noise")

const (
	// localRoundTripTime is that of TCP within a zone. A pong takes pongDelay longer, because a process sends it.
	localRoundTripTime = 100 * time.Microsecond
	pongDelay          = 200 * time.Microsecond
	// packetDuration bounds the bytes that one acknowledgement covers.
	packetDuration = 550 * time.Microsecond
	// maxUnsentSize is the part of a socket's buffer for bytes that TCP holds back.
	maxUnsentSize = 256 << 10
)

// modelNetwork runs on virtual time. Its mutex guards all of its links, nodes and connections.
type modelNetwork struct {
	t      *testing.T
	ctx    context.Context
	mu     sync.Mutex
	random *rand.Rand
	// getNoise returns a delay of an answer that no queue causes. Peers have the indexes 0 and 1, and all other hosts 0.
	getNoise func(peerIndex int) time.Duration
	links    []*modelLink
	senders  sync.WaitGroup
}

// runWithNode runs test with a node whose link has capacity, in bytes per second.
func runWithNode(t *testing.T, capacity float64, test func(*testing.T, *modelNode)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		network := &modelNetwork{t: t, ctx: ctx, random: rand.New(rand.NewPCG(*linkSeed, 2)), getNoise: func(int) time.Duration { return 0 }}
		defer network.senders.Wait()
		defer cancel()
		test(t, network.addNode(capacity))
	})
}

func (n *modelNetwork) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (n *modelNetwork) runAt(t time.Time, event func()) {
	time.AfterFunc(time.Until(t), func() { n.update(event) })
}

// modelLink is a FIFO queue.
type modelLink struct {
	network  *modelNetwork
	capacity float64
	// burstDuration of data pass without a delay after an idle time, as in a token bucket filter.
	burstDuration time.Duration
	emptyTime     time.Time
	// sentSize and delays describe the bulk data since the last measurement began.
	sentSize int
	delays   []time.Duration
}

func (n *modelNetwork) addLink(capacity float64) *modelLink {
	link := &modelLink{network: n, capacity: capacity}
	n.links = append(n.links, link)
	return link
}

func (l *modelLink) getQueueDelay() time.Duration {
	return max(time.Until(l.emptyTime)-l.burstDuration, 0)
}

// enqueue returns when size bytes will have left.
func (l *modelLink) enqueue(size int) time.Time {
	l.emptyTime = time.Now().Add(max(time.Until(l.emptyTime), 0) + time.Duration(float64(size)/l.capacity*float64(time.Second)))
	return time.Now().Add(l.getQueueDelay())
}

func (l *modelLink) enqueueBulk(size int) time.Time {
	departureTime := l.enqueue(size)
	l.sentSize, l.delays = l.sentSize+size, append(l.delays, l.getQueueDelay())
	return departureTime
}

// measure returns the share of the capacity that bulk data uses during duration, and the 99th percentile of the queue's delay after a packet.
func (l *modelLink) measure(duration time.Duration) (utilization float64, delayP99 time.Duration) {
	l.network.update(func() { l.sentSize, l.delays = 0, nil })
	time.Sleep(duration)
	l.network.update(func() {
		slices.Sort(l.delays)
		utilization, delayP99 = float64(l.sentSize)/duration.Seconds()/l.capacity, l.delays[len(l.delays)*99/100]
	})
	l.network.t.Logf("%s: capacity %g B/s for %v: utilization %.2f, delay p99 %v", l.network.t.Name(), l.capacity, duration, utilization, delayP99)
	return utilization, delayP99
}

// modelNode has an outbound link, which its bulk data shares with the pings of two peers.
type modelNode struct {
	*modelNetwork
	*modelLink
	scheduler *Scheduler
	// peerRoundTripTime applies to pings.
	peerRoundTripTime time.Duration
	isAwaitingPong    [2]bool
	pingCount         int
	// pollCount counts the calls of GetUnacknowledgedSize.
	pollCount int
}

func (n *modelNetwork) addNode(capacity float64) *modelNode {
	node := &modelNode{modelNetwork: n, modelLink: n.addLink(capacity), scheduler: newTestScheduler(n.t, Config{}), peerRoundTripTime: localRoundTripTime}
	node.scheduler.SetPinger(node.sendPing)
	return node
}

func (n *modelNode) sendPing() (isSent, hasPeer bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for index := range n.isAwaitingPong {
		peerIndex := (n.pingCount + index) % len(n.isAwaitingPong)
		if n.isAwaitingPong[peerIndex] {
			continue
		}
		pingTime := time.Now()
		n.pingCount, n.isAwaitingPong[peerIndex] = n.pingCount+1, true
		time.AfterFunc(n.getQueueDelay()+n.peerRoundTripTime+pongDelay+n.getNoise(peerIndex), func() {
			n.update(func() { n.isAwaitingPong[peerIndex] = false })
			n.scheduler.ObservePong(pingTime)
		})
		return true, true
	}
	return false, true
}

// modelPath describes the way to one recipient. The zero value is a client in the node's zone.
type modelPath struct {
	extraRoundTripTime time.Duration
	// inboundLink, which may be nil, is that of the recipient.
	inboundLink *modelLink
	// congestionWindow, unless it is 0, bounds the bytes in flight.
	congestionWindow int
	// hasUnboundedBuffer lets the socket accept whole pages, as those of the gateway do.
	hasUnboundedBuffer bool
	isStalled          bool
	isToNode           bool
	// hidesAcknowledgements imitates a system other than Linux.
	hidesAcknowledgements bool
	// getWriteTime, which may be nil, returns the time for which the sender is busy after a write of size bytes.
	getWriteTime func(size int) time.Duration
}

// modelConnection is a TCP connection. It implements Connection.
type modelConnection struct {
	modelPath
	node                                        *modelNode
	hasRoom                                     *sync.Cond
	writtenSize, transmittedSize, deliveredSize int
	lastAcknowledgementTime                     time.Time
}

func (n *modelNode) connect(path modelPath) *modelConnection {
	c := &modelConnection{modelPath: path, node: n, hasRoom: sync.NewCond(&n.mu)}
	context.AfterFunc(n.ctx, func() { n.update(c.hasRoom.Broadcast) })
	return c
}

func (c *modelConnection) IsLoopback() bool { return false }
func (c *modelConnection) IsToNode() bool   { return c.isToNode }

func (c *modelConnection) GetUnacknowledgedSize() (size int, isKnown bool) {
	c.node.update(func() { size, c.node.pollCount = c.writtenSize-c.deliveredSize, c.node.pollCount+1 })
	return size, !c.hidesAcknowledgements
}

func (c *modelConnection) HasUnsentBytes() (hasUnsent bool) {
	c.node.update(func() { hasUnsent = c.transmittedSize < c.writtenSize })
	return hasUnsent && !c.hidesAcknowledgements
}

func (c *modelConnection) getDeliveredSize() (size int) {
	c.node.update(func() { size = c.deliveredSize })
	return size
}

func (c *modelConnection) Write(data []byte) (int, error) {
	var writeTime time.Duration
	defer func() { time.Sleep(writeTime) }()
	c.node.mu.Lock()
	defer c.node.mu.Unlock()
	if c.getWriteTime != nil {
		writeTime = c.getWriteTime(len(data))
	}
	for c.writtenSize-c.transmittedSize >= maxUnsentSize && !c.hasUnboundedBuffer && c.node.ctx.Err() == nil {
		c.hasRoom.Wait()
	}
	c.writtenSize += len(data)
	c.transmit()
	return len(data), c.node.ctx.Err()
}

func (c *modelConnection) transmit() {
	window := math.MaxInt
	if c.congestionWindow > 0 {
		window = c.congestionWindow
	}
	for !c.isStalled && c.node.ctx.Err() == nil {
		size := min(c.writtenSize-c.transmittedSize, window-(c.transmittedSize-c.deliveredSize), packetSize, max(int(c.node.capacity*packetDuration.Seconds()), minStepSize))
		if size == 0 {
			return
		}
		c.transmittedSize += size
		endOffset, departureTime := c.transmittedSize, c.node.enqueueBulk(size)
		if c.inboundLink == nil {
			c.acknowledge(departureTime, endOffset)
			continue
		}
		// A switch forwards the first frames of a packet while the last ones arrive.
		overlap := time.Duration(float64(size) / max(c.node.capacity, c.inboundLink.capacity) * float64(time.Second))
		c.node.runAt(departureTime.Add(-overlap), func() { c.acknowledge(c.inboundLink.enqueueBulk(size), endOffset) })
	}
}

func (c *modelConnection) acknowledge(arrivalTime time.Time, endOffset int) {
	if t := arrivalTime.Add(localRoundTripTime + c.extraRoundTripTime + c.node.getNoise(0)); t.After(c.lastAcknowledgementTime) {
		c.lastAcknowledgementTime = t
	}
	c.node.runAt(c.lastAcknowledgementTime, func() {
		c.deliveredSize = max(c.deliveredSize, endOffset)
		c.transmit()
		c.hasRoom.Broadcast()
	})
}

var modelPage = make([]byte, 1<<20)

// startSender writes pages of 1 MiB until the test ends. afterPage, which may be nil, follows each.
func (n *modelNode) startSender(class Class, path modelPath, afterPage func()) *modelConnection {
	connection := n.connect(path)
	writer := n.scheduler.NewFlow(connection).NewWriter(n.ctx, class, connection)
	n.senders.Go(func() {
		for {
			if _, err := writer.Write(modelPage); err != nil {
				return
			}
			if afterPage != nil {
				afterPage()
			}
		}
	})
	return connection
}

// startPages keeps as many pages in progress as a node with one core does.
func (n *modelNode) startPages(path modelPath) {
	for range 1 + extraPageSlotCount {
		n.startSender(ClassPage, path, nil)
	}
}
