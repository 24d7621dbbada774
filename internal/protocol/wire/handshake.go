package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// protocolVersion is the newest version that this build supports, and minProtocolVersion the oldest.
	protocolVersion    = 1
	minProtocolVersion = 1

	// preamble starts each direction of a connection. No HTTP request or TLS record starts so.
	preamble = "\x89TWK"
	// grpcPreamble is the start of the HTTP/2 connection preface.
	grpcPreamble = "PRI "
	// applicationProtocol is the ALPN name of this protocol.
	applicationProtocol = "telwick"

	maxHandshakeSize = 4 << 10
	// DialTimeout bounds a dial, including the TLS handshake and this protocol's.
	DialTimeout = 3 * time.Second
)

// Dialer opens connections to nodes.
type Dialer struct {
	// Network is TCP if nil.
	Network interface {
		Dial(ctx context.Context, address string) (net.Conn, error)
	}
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Identity returns the current identity of this end. It may be nil, or return nil.
	Identity func() *pb.Identity
}

// Dial connects to target and completes the handshake. Its error wraps a *pb.Error: a refusal
// keeps its code, a credential problem is UNAUTHENTICATED, and any other failure is UNAVAILABLE.
func (d *Dialer) Dial(ctx context.Context, target Target, channel pb.Channel) (*Conn, error) {
	conn, err := d.dial(ctx, target, channel)
	if err != nil {
		failure := pb.Errorf(classifyDialError(err), "connect to %s: %v", target.Address, err)
		failure.LostNodeId = pb.ToError(err).LostNodeId
		return nil, notSentError{failure}
	}
	return conn, nil
}

func (d *Dialer) dial(ctx context.Context, target Target, channel pb.Channel) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	network := d.Network
	if network == nil {
		network = TCP{}
	}
	stream, err := network.Dial(ctx, target.Address)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { _ = stream.Close() })
	conn, err := d.startConn(stream, target, channel)
	if !stop() {
		err = fmt.Errorf("no handshake, as from a paused node or an --http-listen address: %w", ctx.Err())
	}
	if err != nil {
		_ = stream.Close()
		return nil, err
	}
	return conn, nil
}

func (d *Dialer) startConn(stream net.Conn, target Target, channel pb.Channel) (*Conn, error) {
	s := newSocket(stream)
	var secure *tls.Conn
	if d.TLS != nil {
		config := adaptTLS(d.TLS, applicationProtocol)
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(target.Address)
		}
		secure = tls.Client(s, config)
		if err := secure.Handshake(); err != nil {
			return nil, err
		}
	}
	conn := newConn(s, secure)
	request := &pb.Handshake{Version: protocolVersion, Identity: getIdentity(d.Identity), Channel: channel, ExpectedNodeId: target.NodeID}
	// A listener that rejects the certificate may reset the connection before this write. Its
	// alert explains more than the write error does, so read in any case.
	writeErr := conn.writeHandshake(request)
	response, err := conn.readHandshake()
	switch {
	case err != nil:
		return nil, err
	case response.Error != nil:
		return nil, response.Error
	case writeErr != nil:
		return nil, writeErr
	}
	return conn, checkVersion(response.Version)
}

func classifyDialError(err error) pb.Code {
	if refusal, ok := errors.AsType[*pb.Error](err); ok {
		return refusal.Code
	}
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	header, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	operation, isOperation := errors.AsType[*net.OpError](err)
	if isUnverified || isPlaintext && string(header.RecordHeader[:len(preamble)]) == preamble || isOperation && operation.Op == "remote error" {
		return pb.Code_CODE_UNAUTHENTICATED
	}
	return pb.Code_CODE_UNAVAILABLE
}

// adaptTLS returns a copy of config that offers protocols, sends full records from the start and,
// on a server, requires a client certificate.
func adaptTLS(config *tls.Config, protocols ...string) *tls.Config {
	config = config.Clone()
	config.NextProtos = protocols
	config.DynamicRecordSizingDisabled = true
	config.ClientAuth = tls.RequireAndVerifyClientCert
	if getConfig := config.GetConfigForClient; getConfig != nil {
		config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			current, err := getConfig(hello)
			if current == nil {
				return nil, err
			}
			return adaptTLS(current, protocols...), err
		}
	}
	return config
}

func getIdentity(get func() *pb.Identity) *pb.Identity {
	if get == nil {
		return nil
	}
	return get()
}

func checkVersion(version uint32) error {
	if version < minProtocolVersion || version > protocolVersion {
		return pb.Errorf(pb.Code_CODE_FAILED_PRECONDITION, "the peer uses protocol version %d; this build supports versions %d to %d",
			version, minProtocolVersion, protocolVersion)
	}
	return nil
}

func (c *Conn) writeHandshake(handshake *pb.Handshake) error {
	c.queued = append(c.queued, preamble...)
	return c.WriteMessage(handshake)
}

func (c *Conn) readHandshake() (*pb.Handshake, error) {
	var start [len(preamble)]byte
	if _, err := io.ReadFull(c, start[:]); err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	}
	if string(start[:]) != preamble {
		return nil, fmt.Errorf("the peer sent %q instead of a handshake; is this a node's --listen address?", start)
	}
	handshake := &pb.Handshake{}
	if err := c.ReadBoundedMessage(handshake, maxHandshakeSize); err != nil {
		return nil, fmt.Errorf("handshake: %w", err)
	}
	if c.remote = handshake.Identity; c.remote == nil {
		c.remote = &pb.Identity{}
	}
	return handshake, nil
}

// notSentError marks the failure of a request that never left this process.
type notSentError struct{ cause *pb.Error }

func (e notSentError) Error() string { return e.cause.Error() }
func (e notSentError) Unwrap() error { return e.cause }

// IsNotSent reports whether err proves that the request never left this process.
func IsNotSent(err error) bool {
	_, ok := errors.AsType[notSentError](err)
	return ok
}
