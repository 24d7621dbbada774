package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	// maxServerConnections bounds the connections of this protocol, and those being identified.
	maxServerConnections = 16384
	// handshakesPerClientConnection times ServerConfig.MaxClientConnections bounds those being
	// identified, each of which takes over 10 KiB with TLS.
	handshakesPerClientConnection = 2
	// maxHandlerGoroutines bounds the requests that run in Method.Handle handlers.
	maxHandlerGoroutines = 4096
	acceptRetryDelay     = 50 * time.Millisecond
	handshakeTimeout     = 10 * time.Second
)

// ServerConfig configures a Server. Every field may be zero.
type ServerConfig struct {
	// TLS supplies the certificate and ClientCAs. Every caller needs a client certificate.
	TLS *tls.Config
	// Identity returns the node's current identity.
	Identity func() *pb.Identity
	// Admit may refuse a connection from the given identity, which is never nil.
	Admit func(*pb.Identity) error
	// AdmitPeer decides on each connection from a node, after every other check.
	AdmitPeer AdmitFunc
	Logger    *slog.Logger
	// MaxClientConnections bounds the connections from callers that are not nodes.
	MaxClientConnections int64
	// CallMemory bounds the bytes of large requests that are arriving, and separately those of
	// unsent responses, over all connections.
	CallMemory int64
}

// Server accepts connections on a node's --listen port. Handlers may be registered while it
// serves; a method or channel without a handler answers UNAVAILABLE.
type Server struct {
	config       ServerConfig
	ctx          context.Context
	cancel       context.CancelFunc
	grpc         *grpcListener
	methods      [256]atomic.Pointer[methodHandler]
	replies      replyGate
	certificates CertificateMonitor

	connectionCount, handlerCount          atomic.Int32
	clientCount, requestSize, responseSize atomic.Int64
	handshakeCount                         atomic.Int64
	goroutines                             sync.WaitGroup

	mu       sync.Mutex
	channels map[pb.Channel]channelHandler
}

type channelHandler struct {
	role  Role
	serve func(context.Context, *Conn)
}

// NewServer returns a server without handlers.
func NewServer(config ServerConfig) *Server {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.MaxClientConnections = cmp.Or(config.MaxClientConnections, maxServerConnections)
	config.CallMemory = cmp.Or(config.CallMemory, 4*maxCallBacklog)
	if config.TLS != nil {
		config.TLS = adaptTLS(config.TLS, applicationProtocol, "h2")
	}
	s := &Server{config: config, channels: map[pb.Channel]channelHandler{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.certificates.Logger = config.Logger
	s.grpc = newGRPCListener(s.ctx)
	s.HandleChannel(pb.Channel_CHANNEL_CALL, RoleRead, s.serveCalls)
	return s
}

// HandleChannel runs serve for each connection to channel from a caller with role. The connection
// closes when serve returns. Closing the server ends the context and closes the connection.
func (s *Server) HandleChannel(channel pb.Channel, role Role, serve func(context.Context, *Conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.channels[channel] = channelHandler{role, serve}
}

// GRPCListener yields the gRPC connections, after TLS if the server has it, so the gRPC server
// needs no transport credentials. See GetAddressRole.
func (s *Server) GRPCListener() net.Listener { return s.grpc }

// Serve accepts connections until Close, after which it closes listener and returns nil.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	if !s.addGoroutine() {
		return nil
	}
	defer s.goroutines.Done()
	defer context.AfterFunc(s.ctx, func() { _ = listener.Close() })()
	s.grpc.address.Store(new(listener.Addr()))
	for {
		stream, err := listener.Accept()
		switch {
		case err == nil:
			s.goroutines.Go(func() { s.serveStream(stream) })
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.config.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *Server) addGoroutine() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.goroutines.Add(1)
	return true
}

// Close closes the listeners and the connections, except those that gRPC has accepted, and waits
// for the handlers.
func (s *Server) Close() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.goroutines.Wait()
}

func (s *Server) serveStream(stream net.Conn) {
	defer s.connectionCount.Add(-1)
	connectionCount, handshakeCount := s.connectionCount.Add(1), s.handshakeCount.Add(1)
	if connectionCount > maxServerConnections || handshakeCount > handshakesPerClientConnection*s.config.MaxClientConnections {
		s.handshakeCount.Add(-1)
		_ = stream.Close()
		return
	}
	stop := context.AfterFunc(s.ctx, func() { _ = stream.Close() })
	_ = stream.SetDeadline(time.Now().Add(handshakeTimeout))
	conn, isGRPC, err := s.identifyProtocol(stream)
	var handler channelHandler
	if err == nil && !isGRPC {
		defer conn.ReleaseAdmission()
		handler, err = s.acceptHandshake(conn)
	}
	s.handshakeCount.Add(-1)
	_ = stream.SetDeadline(time.Time{})
	switch {
	case !stop() || err != nil:
		s.config.Logger.Debug("connection refused", "remote", stream.RemoteAddr().String(), "error", err)
		_ = stream.Close()
	case isGRPC:
		s.certificates.addUntilClosed(conn, s.config.TLS)
		s.grpc.offer(conn)
	default:
		s.certificates.addUntilClosed(conn, s.config.TLS)
		ctx, cancel := context.WithCancel(context.WithValue(s.ctx, callerKey{}, conn.describeCaller()))
		defer cancel()
		defer conn.Close()
		if conn.remote.NodeId == 0 {
			s.clientCount.Add(1)
			defer s.clientCount.Add(-1)
		}
		defer context.AfterFunc(s.ctx, func() { _ = conn.Close() })()
		handler.serve(ctx, conn)
	}
}

const wrongPortMessage = "this port serves plaintext gRPC and Telwick clients; HTTP is on --http-listen"

var httpMethodPrefixes = []string{"GET ", "HEAD", "PUT ", "POST", "DELE"}

// identifyProtocol completes TLS, if the server has it, and tells gRPC from this protocol.
func (s *Server) identifyProtocol(stream net.Conn) (conn *Conn, isGRPC bool, err error) {
	socket := newSocket(stream)
	if s.config.TLS != nil {
		secure := tls.Server(socket, s.config.TLS)
		if err := secure.Handshake(); err != nil {
			if header, ok := errors.AsType[tls.RecordHeaderError](err); ok && string(header.RecordHeader[:len(preamble)]) == preamble {
				refusal := pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "the node requires TLS; pass --certs-dir")
				_ = newConn(socket, nil).writeHandshake(&pb.Handshake{Error: refusal})
			}
			return nil, false, err
		}
		return newConn(socket, secure), secure.ConnectionState().NegotiatedProtocol != applicationProtocol, nil
	}
	conn = newConn(socket, nil)
	start, err := conn.reader.Peek(len(preamble))
	if err != nil || string(start) == preamble || string(start) == grpcPreamble {
		return conn, string(start) == grpcPreamble, err
	}
	if slices.Contains(httpMethodPrefixes, string(start)) {
		_, _ = io.WriteString(stream, "HTTP/1.0 400 Bad Request\r\n\r\n"+wrongPortMessage+"\n")
		return nil, false, errors.New("HTTP request")
	}
	// The preamble tells a dialer with TLS that the node has none. A dialer without TLS reads the
	// error only if its own preamble was corrupted, so the error is retryable.
	_ = conn.writeHandshake(&pb.Handshake{Error: pb.Errorf(pb.Code_CODE_UNAVAILABLE, wrongPortMessage)})
	return nil, false, fmt.Errorf("unknown protocol starting with %q", start)
}

func (s *Server) acceptHandshake(conn *Conn) (channelHandler, error) {
	request, err := conn.readHandshake()
	if err != nil {
		return channelHandler{}, err
	}
	s.mu.Lock()
	handler := s.channels[request.Channel]
	s.mu.Unlock()
	response := &pb.Handshake{Version: min(request.Version, protocolVersion), Identity: getIdentity(s.config.Identity)}
	if err = s.checkHandshake(conn, request, response, handler); err != nil {
		response.Error = pb.ToError(err)
	}
	err = errors.Join(err, conn.writeHandshake(response))
	conn.selectProtocol(response.Version, request.Channel)
	return handler, err
}

func (s *Server) checkHandshake(conn *Conn, request, response *pb.Handshake, handler channelHandler) error {
	local, remote := response.Identity, conn.remote
	if err := checkVersion(response.Version); err != nil {
		return err
	}
	if remote.NodeId != 0 {
		if err := conn.role.Authorize(RoleNode, "a node identity"); err != nil {
			return err
		}
	}
	if err := conn.role.Authorize(handler.role, request.Channel.String()); err != nil {
		return err
	}
	if local.GetClusterId() != "" && remote.ClusterId != "" && local.ClusterId != remote.ClusterId {
		return pb.Errorf(pb.Code_CODE_WRONG_CLUSTER, "the node belongs to cluster %s, not to cluster %s", local.ClusterId, remote.ClusterId)
	}
	if request.ExpectedNodeId != 0 && request.ExpectedNodeId != local.GetNodeId() {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node has ID %d, expected %d", local.GetNodeId(), request.ExpectedNodeId)
	}
	if s.config.Admit != nil {
		if err := s.config.Admit(remote); err != nil {
			return err
		}
	}
	if remote.NodeId == 0 && s.clientCount.Load() >= s.config.MaxClientConnections {
		return newOverloadError(fmt.Sprintf("the node has reached its limit of %d client connections", s.config.MaxClientConnections))
	}
	if handler.serve == nil {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node does not serve %s yet", request.Channel)
	}
	return conn.admit(s.config.AdmitPeer, request.Channel)
}
