package wire

import (
	"cmp"
	"crypto/tls"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/pb"
)

// A TLS handshake costs as much CPU as dozens of writes, so a node refuses a client before any of it.
// The client offers its start time as an ALPN protocol, which also shows that it understands the
// refusal. Nothing authenticates that offer, so it only ever leads to a refusal.
const (
	startTimeProtocolPrefix = "telwick-client-"
	// earlyRefusalPrefix and one byte, the delay in earlyRefusalUnit, replace the first TLS record's header.
	earlyRefusalPrefix = "\x89BSY"
	earlyRefusalUnit   = 50 * time.Millisecond
	// maxClientHandshakes bounds the work that is queued ahead of a write, or of an operator's handshake.
	maxClientHandshakes = 128
	// handshakeSpacing is about the CPU time of a TLS handshake.
	handshakeSpacing = time.Millisecond
)

var errRefusedEarly = errors.New("refused a client before its TLS handshake")

func (d *Dialer) listProtocols() []string {
	if !d.isOrdinaryClient() {
		return []string{applicationProtocol}
	}
	return []string{applicationProtocol, startTimeProtocolPrefix + strconv.FormatInt(d.getStartTime(), 10)}
}

func parseStartTime(protocols []string) (startTime int64, isOffered bool) {
	for _, protocol := range protocols {
		if digits, hasPrefix := strings.CutPrefix(protocol, startTimeProtocolPrefix); hasPrefix {
			startTime, err := strconv.ParseInt(digits, 10, 64)
			return startTime, err == nil
		}
	}
	return 0, false
}

// decodeEarlyRefusal returns OVERLOADED if the error of a TLS handshake is a refusal, and otherwise err.
func decodeEarlyRefusal(err error) error {
	header, ok := errors.AsType[tls.RecordHeaderError](err)
	if !ok || string(header.RecordHeader[:len(earlyRefusalPrefix)]) != earlyRefusalPrefix {
		return err
	}
	delay := time.Duration(header.RecordHeader[len(earlyRefusalPrefix)]) * earlyRefusalUnit
	return pb.NewOverloadError(delay, "the node has reached its limit of client connections or of their TLS handshakes")
}

// tlsAdmission runs a server's TLS handshakes. Clients get at most half of the slots for handshakes, so that
// nodes and operators do not wait behind them.
type tlsAdmission struct {
	config *tls.Config
	limits *connlimit.Set
	// gate may be nil.
	gate *HandshakeGate
	// fullRedials is for clients that would get no connection, and busyRedials for those that only have
	// to wait for other handshakes.
	fullRedials          *redialSchedule
	busyRedials          redialSchedule
	clientHandshakeCount atomic.Int64
	// attemptCount is the total of the handshakes of clients that were not refused for the limit on connections.
	attemptCount atomic.Uint64
}

// CountClientHandshakes returns the total of the TLS handshakes that Go clients have attempted while the server had room for them.
func (s *Server) CountClientHandshakes() uint64 { return s.tlsAdmission.attemptCount.Load() }

func (a *tlsAdmission) runHandshake(stream *socket) (*tls.Conn, error) {
	var countedHandshakes int64
	defer func() { a.clientHandshakeCount.Add(-countedHandshakes) }()
	gated := a.gate.Wrap(stream)
	defer gated.End()
	secure := tls.Server(gated, &tls.Config{
		SessionTicketsDisabled: true,
		GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			startTime, isClient := parseStartTime(hello.SupportedProtos)
			if isClient {
				if delay := a.admitClient(startTime); delay > 0 {
					_, _ = stream.Write(append([]byte(earlyRefusalPrefix), byte(delay/earlyRefusalUnit+1)))
					return nil, errRefusedEarly
				}
				countedHandshakes++
			}
			// Nodes, gateways and operators offer this protocol without a start time, and do not wait behind clients.
			if isClient || !slices.Contains(hello.SupportedProtos, applicationProtocol) {
				gated.Begin()
				gated.enter()
			}
			return a.getConfig(hello)
		},
	})
	return secure, secure.Handshake()
}

// admitClient counts one more handshake and returns 0, or returns the delay of a refusal.
func (a *tlsAdmission) admitClient(startTime int64) time.Duration {
	if !a.limits.Clients.CheckCapacity(-startTime) {
		return a.fullRedials.reserveDelay(redialSpacing)
	}
	a.attemptCount.Add(1)
	if !tryAdd(&a.clientHandshakeCount, 1, int64(min(a.limits.Handshakes.GetLimit()/2, maxClientHandshakes))) {
		return a.busyRedials.reserveDelay(handshakeSpacing)
	}
	return 0
}

func (a *tlsAdmission) getConfig(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	if a.config.GetConfigForClient == nil {
		return a.config, nil
	}
	config, err := a.config.GetConfigForClient(hello)
	return cmp.Or(config, a.config), err
}
