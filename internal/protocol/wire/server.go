package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/pb"
)

const (
	acceptRetryDelay = 50 * time.Millisecond
	handshakeTimeout = 10 * time.Second
)

// ServerConfig configures a Server. Every field may be zero.
type ServerConfig struct {
	// TLS supplies the certificate and ClientCAs. Every caller needs a client certificate.
	TLS *tls.Config
	// Identity returns the node's current identity.
	Identity func() *pb.Identity
	// AdmitPeer decides on each connection from a node, after every other check.
	AdmitPeer AdmitFunc
	Logger    *slog.Logger
	// HandshakeGate makes the TLS handshakes of clients yield.
	HandshakeGate *HandshakeGate
	// Connections bounds the connections.
	Connections *connlimit.Set
	// CallMemory bounds the bytes of large requests that are arriving, those in handlers, and those of
	// unsent responses, each over all connections of clients. Nodes and operators have as much again.
	CallMemory int64
	// ChannelRefusal answers every handshake of this protocol, in a server that accepts only gRPC.
	ChannelRefusal error
}

// Server accepts connections on a node's --listen port. Handlers may be registered while it
// serves; a method or channel without a handler answers UNAVAILABLE.
type Server struct {
	config       ServerConfig
	ctx          context.Context
	cancel       context.CancelFunc
	grpc         *grpcListener
	methods      [256]atomic.Pointer[methodHandler]
	replies      replyBatcher
	writers      writerSet
	certificates CertificateMonitor

	clientBudget, reservedBudget callBudget
	redials                      redialSchedule
	tlsAdmission                 *tlsAdmission
	goroutines                   sync.WaitGroup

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
	if config.Connections == nil {
		config.Connections = connlimit.NewSet(math.MaxInt, math.MaxInt)
	}
	config.CallMemory = cmp.Or(config.CallMemory, 4*maxCallBacklog)
	if config.TLS != nil {
		config.TLS = adaptTLS(config.TLS, applicationProtocol, "h2")
	}
	s := &Server{config: config, channels: map[pb.Channel]channelHandler{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	for _, budget := range []*callBudget{&s.clientBudget, &s.reservedBudget} {
		budget.limit, budget.buffers.totalSize = config.CallMemory, config.CallMemory/2
	}
	s.tlsAdmission = &tlsAdmission{config: config.TLS, limits: config.Connections, gate: config.HandshakeGate, fullRedials: &s.redials}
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
			s.startStream(newSocket(stream))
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
	s.writers.close()
}

// startStream waits until there is a slot for one more handshake.
func (s *Server) startStream(stream *socket) {
	slot, err := s.config.Connections.Handshakes.Acquire(s.ctx, stream)
	if err != nil {
		_ = stream.Close()
		return
	}
	stream.replaceSlot(slot)
	s.goroutines.Go(func() { s.serveStream(stream) })
}

func (s *Server) serveStream(stream *socket) {
	defer stream.replaceSlot(nil)
	stop := context.AfterFunc(s.ctx, func() { _ = stream.Close() })
	_ = stream.SetDeadline(time.Now().Add(handshakeTimeout))
	conn, isGRPC, err := s.identifyProtocol(stream)
	var handler channelHandler
	if err == nil && !isGRPC {
		defer conn.ReleaseAdmission()
		handler, err = s.acceptHandshake(conn)
	}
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
		defer context.AfterFunc(s.ctx, func() { _ = conn.Close() })()
		handler.serve(ctx, conn)
	}
}
