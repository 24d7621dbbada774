package jobmodel

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// The layout of requests, and the IDs of their methods; see package wire.
const (
	handshakeHeaderSize, callHeaderSize = 8, 9

	methodPing, methodBarrier, methodCancel           = 0, 252, 253
	methodWrite, methodRemoveHolds, methodWriteLevel2 = 1, 23, 215
	methodUpdateJob                                   = 170
)

// request describes one frame that a job sends.
type request struct {
	// target names the method and, if the request has one, the partition. It is equal for a request and its retries.
	target string

	writesRecords, changesHolds, changesLock, updatesJob, finishesSegment bool
}

// requestFault is what happens to one request.
type requestFault int

const (
	faultNone requestFault = iota
	// faultDrop discards the request. Its connection goes on answering.
	faultDrop
	// faultReset closes the connection in place of sending the request.
	faultReset
	// faultLoseResponse sends the request, after which its connection is silent.
	faultLoseResponse
	// faultWithhold keeps the request and the rest of its connection for deliverLateRequests.
	faultWithhold
)

// faultyNetwork connects one process to one cluster.
type faultyNetwork struct {
	*simnet.Host
	cluster *cluster
	// chooseFault must be safe for concurrent use. It is not called for a connection that is already silent.
	chooseFault func(request) requestFault
}

type faultyConnection struct {
	net.Conn
	network  *faultyNetwork
	address  string
	isSilent atomic.Bool

	// mutex guards the fields below.
	mutex      sync.Mutex
	incomplete []byte
	handshake  []byte
	channel    pb.Channel
	withheld   []byte
}

func (n *faultyNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Host.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &faultyConnection{Conn: conn, network: n, address: address}, nil
}

func (c *faultyConnection) Read(buffer []byte) (int, error) {
	for {
		if size, err := c.Conn.Read(buffer); err != nil || !c.isSilent.Load() {
			return size, err
		}
	}
}

func (c *faultyConnection) Write(data []byte) (int, error) {
	for _, frame := range c.cutFrames(data) {
		if err := c.writeFrame(frame); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// cutFrames returns the frames that data completes. The first write is the handshake.
func (c *faultyConnection) cutFrames(data []byte) (frames [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.handshake == nil {
		return [][]byte{bytes.Clone(data)}
	}
	c.incomplete = append(c.incomplete, data...)
	for len(c.incomplete) >= wire.FrameHeaderSize && len(c.incomplete) >= wire.FrameHeaderSize+int(binary.LittleEndian.Uint32(c.incomplete)) {
		var frame []byte
		frame, c.incomplete = wire.CutFrame(c.incomplete)
		frames = append(frames, bytes.Clone(frame))
	}
	return frames
}

func (c *faultyConnection) writeFrame(frame []byte) error {
	sent, isRequest := c.decodeRequest(frame)
	fault := faultNone
	switch {
	case c.isSilent.Load() && isRequest:
		fault = faultWithhold
	case c.isSilent.Load():
		fault = faultDrop
	case isRequest:
		fault = c.network.chooseFault(sent)
	}
	switch fault {
	case faultDrop:
		return nil
	case faultReset:
		_ = c.Close()
		return net.ErrClosed
	case faultWithhold:
		c.isSilent.Store(true)
		c.withholdFrame(frame)
		return nil
	case faultLoseResponse:
		c.isSilent.Store(true)
	case faultNone:
	}
	_, err := c.Conn.Write(frame)
	return err
}

func (c *faultyConnection) withholdFrame(frame []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.channel != pb.Channel_CHANNEL_CALL || bytes.Equal(frame, c.handshake) {
		return // Only a call can change the cluster.
	}
	if c.withheld == nil {
		c.network.cluster.addLateConnection(c)
	}
	c.withheld = append(c.withheld, frame...)
}

// decodeRequest reports false for a ping, a barrier or a cancellation, which a node handles without a partition.
func (c *faultyConnection) decodeRequest(frame []byte) (sent request, isRequest bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.handshake == nil {
		c.handshake, c.channel = frame, mustDecode(frame[handshakeHeaderSize:], &pb.Handshake{}).Channel
		return request{target: "handshake of " + c.channel.String()}, true
	}
	body := frame[wire.FrameHeaderSize:]
	if c.channel != pb.Channel_CHANNEL_CALL {
		return request{target: "page" + describeFirstField(body)}, true
	}
	method, body := body[0], body[callHeaderSize:]
	sent.target = fmt.Sprint("method ", method, describeFirstField(body))
	switch method {
	case methodWrite, methodRemoveHolds, methodWriteLevel2:
		write := mustDecode(body, &pb.WriteRequest{})
		sent.writesRecords, sent.changesHolds, sent.changesLock = len(write.Mutations) > 0 || write.Run != nil, write.HoldChange != nil, write.LockChange != nil
	case methodUpdateJob:
		sent.updatesJob, sent.finishesSegment = true, mustDecode(body, &pb.JobUpdate{}).GetState().GetIsFinished()
	}
	return sent, method != methodPing && method != methodBarrier && method != methodCancel
}

func mustDecode[Message proto.Message](body []byte, message Message) Message {
	if err := proto.Unmarshal(body, message); err != nil {
		panic(fmt.Sprintf("decode %T: %v", message, err))
	}
	return message
}

// describeFirstField returns the varint field 1 of message, which is the partition ID in a request to a partition.
func describeFirstField(message []byte) string {
	number, kind, size := protowire.ConsumeTag(message)
	if size < 0 || number != 1 || kind != protowire.VarintType {
		return ""
	}
	value, _ := protowire.ConsumeVarint(message[size:])
	return fmt.Sprint(" of ", value)
}

// deliverWithheld sends the withheld requests on a new connection, which no idle timeout has closed. They are lost if the node is down.
func (c *faultyConnection) deliverWithheld(ctx context.Context, host *simnet.Host) {
	c.mutex.Lock()
	frames := append(bytes.Clone(c.handshake), c.withheld...)
	c.withheld = nil
	c.mutex.Unlock()
	conn, err := host.Dial(ctx, c.address)
	if err != nil {
		return
	}
	defer conn.Close()
	go func() { _, _ = io.Copy(io.Discard, conn) }()
	_, _ = conn.Write(frames)
	time.Sleep(time.Second)
}
