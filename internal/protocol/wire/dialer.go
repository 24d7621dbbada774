package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

// DialTimeout bounds a dial, including the TLS handshake and this protocol's.
const DialTimeout = 3 * time.Second

// Dialer opens connections to nodes.
type Dialer struct {
	// Network is TCP if nil.
	Network DialNetwork
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Identity returns the current identity of this end. It may be nil, or return nil.
	Identity func() *pb.Identity
	// AdmitPeer, which may be nil, decides on each RAFT connection. The caller of Dial calls
	// Conn.ReleaseAdmission.
	AdmitPeer AdmitFunc
	// OnRefusal, which may be nil, receives the error of each handshake that a node refuses.
	OnRefusal func(*pb.Error)
	Priority  Priority

	certificates CertificateMonitor
	refusals     refusalCache
	buffers      bufferShare
	// hosts is not shared by the process, because a new client accepts any cluster at an outdated address.
	hosts hostCache
	// startTime is that of the first dial, in Unix nanoseconds.
	startTime atomic.Int64
}

// Dial connects to target and completes the handshake. Its error wraps a *pb.Error: a refusal
// keeps its code, a credential problem is UNAUTHENTICATED, and any other failure is UNAVAILABLE.
func (d *Dialer) Dial(ctx context.Context, target Target, channel pb.Channel) (*Conn, error) {
	conn, err := d.dial(ctx, target, channel)
	if err != nil {
		failure := pb.Errorf(classifyDialError(err), "connect to %s: %v", target.Address, err)
		failure.LostNodeId = pb.ToError(err).LostNodeId
		failure.RetryAfterMs = min(pb.ToError(err).RetryAfterMs, uint32(maxRefusalRetryDelay.Milliseconds()))
		if IsLookupPending(err) {
			return nil, pendingLookupError{notSentError{failure}}
		}
		if errors.Is(err, errNoHandshake) {
			return nil, interruptedHandshakeError{notSentError{failure}}
		}
		return nil, notSentError{failure}
	}
	d.certificates.addUntilClosed(conn, d.TLS)
	return conn, nil
}

func (d *Dialer) dial(ctx context.Context, target Target, channel pb.Channel) (*Conn, error) {
	path := Target{Address: target.Address, ProxyAddress: target.ProxyAddress}
	if err := d.refusals.check(path); err != nil {
		return nil, err
	}
	if d.TLS != nil && d.isOrdinaryClient() {
		release, err := clientDials.acquire(ctx, path)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	ctx, cancel := context.WithTimeout(ctx, DialTimeout)
	defer cancel()
	stream, err := d.openStream(ctx, target)
	if err != nil {
		return nil, err
	}
	startTime := time.Now()
	stop := context.AfterFunc(ctx, func() { _ = stream.Close() })
	conn, err := d.startConn(stream, target, channel)
	if !stop() {
		err = fmt.Errorf("%w: %w", errNoHandshake, ctx.Err())
	}
	if err == nil && channel == pb.Channel_CHANNEL_RAFT {
		err = conn.admit(d.AdmitPeer, channel)
	}
	if err != nil {
		d.refusals.add(path, err, d.chooseRedialDelay(err, time.Since(startTime)))
		_ = stream.Close()
		return nil, err
	}
	return conn, nil
}

func (d *Dialer) startConn(stream net.Conn, target Target, channel pb.Channel) (*Conn, error) {
	s := newSocket(stream)
	var secure *tls.Conn
	if d.TLS != nil {
		config := adaptTLS(d.TLS, d.listProtocols()...)
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(target.Address)
		}
		secure = tls.Client(s, config)
		if err := secure.Handshake(); err != nil {
			return nil, decodeEarlyRefusal(err)
		}
	}
	conn := newConn(s, secure)
	conn.buffers = &d.buffers
	request := &pb.Handshake{Version: protocolVersion, Identity: getIdentity(d.Identity), Channel: channel, ExpectedNodeId: target.NodeID, IsWriter: target.isWriter}
	d.setPriority(request)
	// A listener that rejects the certificate may reset the connection before this write. Its
	// alert explains more than the write error does, so read in any case.
	writeErr := conn.writeHandshake(request)
	response, err := conn.readHandshake()
	switch {
	case err != nil:
		return nil, err
	case response.Error != nil:
		if d.OnRefusal != nil {
			d.OnRefusal(response.Error)
		}
		return nil, response.Error
	case writeErr != nil:
		return nil, writeErr
	case request.Identity.GetAddress() == "" && predatesFeatureLevels(conn.Remote()):
		return nil, pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT, "the node runs a release before 0.3.0, which this client cannot use safely; upgrade the nodes first")
	}
	conn.selectChannel(channel)
	return conn, checkVersion(response.Version)
}

// predatesFeatureLevels reports whether node runs release 0.2.0, which can apply only a part of a divided write.
func predatesFeatureLevels(node *pb.Identity) bool {
	return node.Address != "" && node.Incarnation != 0 && node.SupportedFeatureLevel == 0
}

func classifyDialError(err error) pb.Code {
	if refusal, ok := errors.AsType[*pb.Error](err); ok {
		return refusal.Code
	}
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	header, isPlaintext := errors.AsType[tls.RecordHeaderError](err)
	operation, isOperation := errors.AsType[*net.OpError](err)
	// crypto/tls exports no type for alerts. Those that do not name a certificate report corrupt bytes.
	isRejected := isOperation && operation.Op == "remote error" && strings.Contains(operation.Err.Error(), "certificate")
	isPlaintextNode := isPlaintext && string(header.RecordHeader[:len(preamble)]) == preamble
	if isUnverified || isRejected || isPlaintextNode {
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

// notSentError marks the failure of a request that never left this process.
type notSentError struct{ cause *pb.Error }

func (e notSentError) Error() string { return e.cause.Error() }
func (e notSentError) Unwrap() error { return e.cause }

// IsNotSent reports whether err proves that the request never left this process.
func IsNotSent(err error) bool {
	_, ok := errors.AsType[notSentError](err)
	return ok
}

var errNoHandshake = errors.New("no handshake, as from a paused node or an --http-listen address")

type interruptedHandshakeError struct{ notSentError }

func (e interruptedHandshakeError) Unwrap() error { return e.notSentError }

// IsHandshakeInterrupted reports whether err is from a dial whose context ended after the network had connected it.
func IsHandshakeInterrupted(err error) bool {
	_, ok := errors.AsType[interruptedHandshakeError](err)
	return ok
}
