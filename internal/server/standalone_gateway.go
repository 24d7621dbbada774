package server

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/version"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/server/gateway"
)

// standaloneGateway serves the HTTP and gRPC API through a client of a cluster, and stores nothing.
type standaloneGateway struct {
	frontend
	client *kvclient.Client
}

// RunGateway serves the API through client until ctx ends, and then lets the requests in progress finish. It uses only
// the fields of config for listeners, certificates, memory, metrics and the log. Its listeners use TLS only if one is not on loopback.
func RunGateway(ctx context.Context, config Config, client *kvclient.Client) (err error) {
	config.setDefaults()
	s := &standaloneGateway{frontend{config: config, memory: planMemory(config.Memory), handshakes: wire.NewHandshakeGate(func() {})}, client}
	if err := s.loadConfig(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
	}
	s.connections, err = s.createConnectionLimits()
	if err != nil {
		return err
	}
	scheduler := admission.New(admission.Config{WorkerCount: runtime.GOMAXPROCS(0), Logger: config.Logger})
	defer scheduler.Close()
	s.gateway = gateway.New(gateway.Config{
		GetClient:    func() (*kvclient.Client, error) { return client, nil },
		GetScheduler: func() (*admission.Scheduler, error) { return scheduler, nil },
		FindRoutes:   client.FetchRoutes, IsStandalone: true,
		MemoryBudget: s.memory.standaloneGateway, Connections: s.connections.Gateway, Metrics: config.Registry, Logger: config.Logger,
	})
	defer s.gateway.Close()
	s.http, err = s.listenHTTP(s.checkReadiness, nil)
	if err != nil {
		return err
	}
	defer s.http.close()
	return s.serve(ctx)
}

func (s *standaloneGateway) loadConfig() error {
	isLocal := isLoopback(s.config.Listen) && (s.config.HTTPListen == "" || isLoopback(s.config.HTTPListen))
	if err := s.config.validateFrontend(); err != nil || isLocal || s.config.CertsDirectory == "" {
		return err
	}
	if err := s.loadNodeCertificate(); err != nil {
		return fmt.Errorf("a listener that is not on loopback needs a node certificate: %w", err)
	}
	return nil
}

func (s *standaloneGateway) serve(ctx context.Context) error {
	listener, err := s.config.Network.Listen(s.config.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	wireServer := wire.NewServer(wire.ServerConfig{
		TLS: s.serverTLS, Logger: s.config.Logger, Connections: s.connections, HandshakeGate: s.handshakes,
		ChannelRefusal: pb.Errorf(pb.Code_CODE_INVALID_ARGUMENT,
			"this is a gateway, which serves only gRPC and HTTP; the Go client and the command line need the --listen address of a node"),
	})
	grpcServer := s.gateway.NewGRPCServer(func() bool { return s.checkReadiness() == nil })
	s.config.Logger.Info("starting", "version", version.Get(), "listen", s.config.Listen, "http_listen", s.config.HTTPListen,
		"memory_bytes", s.config.Memory, "tls", s.serverTLS != nil)
	s.http.start()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return wireServer.Serve(listener) })
	group.Go(func() error {
		if err := grpcServer.Serve(wireServer.GRPCListener()); ctx.Err() == nil {
			return err
		}
		return nil
	})
	group.Go(func() error { return s.connect(ctx) })
	<-ctx.Done()
	s.drainRequests(context.WithoutCancel(ctx), grpcServer)
	wireServer.Close()
	return group.Wait()
}

// connect waits for the cluster, and returns an error only if no retry can succeed, as with another cluster's certificate.
func (s *standaloneGateway) connect(ctx context.Context) error {
	for ctx.Err() == nil {
		clusterID, err := s.client.GetClusterID(ctx)
		switch {
		case err == nil:
			s.config.Logger.Info("serving", "cluster", clusterID)
			return nil
		case kvclient.IsRetryable(err):
			s.config.Logger.Warn("no endpoint has answered", "error", err)
		case ctx.Err() == nil:
			return fmt.Errorf("%w: %w", ErrInvalidConfig, err)
		}
	}
	return nil
}

func (s *standaloneGateway) checkReadiness() error {
	if !s.client.IsConnected() {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the gateway is connecting to its cluster")
	}
	return nil
}
