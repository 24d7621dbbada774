package gateway

import (
	"time"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// minTransferRate is the rate in bytes per second that a connection must sustain. Below it, the
	// largest value would exceed transferTimeout anyway.
	minTransferRate        = 16 << 10
	transferSampleInterval = time.Second / 4
	minBytesPerSample      = minTransferRate / int64(time.Second/transferSampleInterval)
)

// sendState is what TCP reports about the output of a connection.
type sendState struct {
	isKnown          bool
	acknowledgedSize int64
	// isCongested is set while this host holds back bytes that fit the peer's receive window, because a queue is full.
	isCongested bool
}

// transferMeter decides whether the peer of one transfer is too slow. It counts the bytes of the whole
// connection, because concurrent gRPC calls share its bandwidth. It counts samples instead of time, so a
// suspension of this process costs the peer at most one sample.
type transferMeter struct {
	conn *countedConn
	// lastTransferredSize and lastAcknowledgedSize are those of conn at the previous sample.
	lastTransferredSize, lastAcknowledgedSize int64
	// deficit is the number of bytes by which conn is behind minTransferRate.
	deficit, maxDeficit int64
}

// newTransferMeter allows a deficit of one second for each MiB of size, and at least one. conn may be nil.
func newTransferMeter(conn *countedConn, size int) *transferMeter {
	if conn == nil {
		conn = new(countedConn)
	}
	return &transferMeter{
		conn: conn, lastTransferredSize: conn.transferredSize.Load(), lastAcknowledgedSize: getSendState(wire.GetSocket(conn.Conn)).acknowledgedSize,
		maxDeficit: max(1, int64(size)/limits.MaxValueSize) * minTransferRate,
	}
}

// recordSample must be called once for each transferSampleInterval.
func (m *transferMeter) recordSample() { m.recordSendState(getSendState(wire.GetSocket(m.conn.Conn))) }

func (m *transferMeter) recordSendState(state sendState) {
	if m.conn.bulk.isWaitingToSend.Load() {
		return // The node's send window is the bottleneck, not the peer.
	}
	transferredSize, acknowledgedSize := m.conn.transferredSize.Load(), state.acknowledgedSize
	// A write shows no progress until it returns, which can take seconds while the peer keeps reading.
	progress := max(transferredSize-m.lastTransferredSize, acknowledgedSize-m.lastAcknowledgedSize)
	if state.isCongested {
		// Linux retries a local drop only every 500 ms, which is no fault of the peer.
		progress = max(progress, minBytesPerSample)
	}
	m.deficit = min(max(m.deficit+minBytesPerSample-progress, 0), m.maxDeficit)
	m.lastTransferredSize, m.lastAcknowledgedSize = transferredSize, acknowledgedSize
}

func (m *transferMeter) isTooSlow() bool { return m.deficit == m.maxDeficit }
