package server

import (
	"context"
	"crypto/tls"
	"sync"

	"github.com/telwick/telwick/internal/protocol/certs"
	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/server/gateway"
)

// frontend holds what a node and a standalone gateway both need to accept requests.
type frontend struct {
	config          Config
	memory          memoryPlan
	connections     *connlimit.Set
	descriptorLimit int
	// serverTLS and clientTLS are nil until loadNodeCertificate.
	serverTLS, clientTLS *tls.Config
	handshakes           *wire.HandshakeGate
	gateway              *gateway.Gateway
	http                 *httpServer
}

func (s *frontend) loadNodeCertificate() error {
	store, err := certs.LoadNode(s.config.CertsDirectory, s.config.Logger)
	if err != nil {
		return err
	}
	s.serverTLS, s.clientTLS = store.ServerTLS(), store.ClientTLS()
	s.registerGauge("telwick_certificate_expiry_timestamp_seconds", "When the node's certificate or its CA expires.",
		func() float64 { return float64(store.GetExpiry().Unix()) })
	return nil
}

// drainRequests refuses new requests, and lets those in progress finish until ctx ends.
func (s *frontend) drainRequests(ctx context.Context, grpcServer *gateway.GRPCServer) {
	var idleWait, group sync.WaitGroup
	defer idleWait.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleWait.Go(func() {
		s.gateway.WaitForRequests(ctx)
		cancel()
	})
	group.Go(func() { _ = s.http.Shutdown(ctx) })
	grpcServer.Stop(ctx)
	group.Wait()
}
