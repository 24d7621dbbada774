package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/telwick/telwick/internal/pb"
	"github.com/telwick/telwick/internal/server/dashboard"
	"github.com/telwick/telwick/internal/server/gateway"
	"github.com/telwick/telwick/internal/wire"
)

const (
	maxHTTPConnections = 4096
	// maxHeaderSize admits the longest scan query, and keys far enough over their limit.
	maxHeaderSize = 256 << 10
	headerTimeout = 10 * time.Second
	// httpTimeout bounds the reading of a request, the writing of a response, and an idle connection.
	httpTimeout = 2 * time.Minute
)

// startHTTP serves --http-listen until the returned function is called.
func (s *server) startHTTP() (closeHTTP func(), err error) {
	httpServer := &http.Server{
		Handler:        gateway.GuardAgainstBrowsers(s.gateway.NewHTTPHandler(s.newOperatorHandler()), s.serverTLS == nil && isLoopback(s.config.HTTPListen)),
		MaxHeaderBytes: maxHeaderSize, ReadHeaderTimeout: headerTimeout, ReadTimeout: httpTimeout, WriteTimeout: httpTimeout, IdleTimeout: httpTimeout,
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelWarn),
	}
	s.stopHTTP = func(ctx context.Context) { _ = httpServer.Shutdown(ctx) }
	if s.config.HTTPListen == "" {
		return func() {}, nil
	}
	listener, err := s.config.Network.Listen(s.config.HTTPListen)
	if err != nil {
		return nil, fmt.Errorf("--http-listen: %w", err)
	}
	listener = netutil.LimitListener(listener, maxHTTPConnections)
	if s.serverTLS != nil {
		listener = tls.NewListener(listener, s.serverTLS)
	}
	served := make(chan struct{})
	go func() {
		defer close(served)
		if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			s.config.Logger.Error("HTTP listener failed", "error", err)
		}
	}()
	return func() {
		_ = httpServer.Close()
		<-served
	}, nil
}

// newOperatorHandler serves everything but the data API.
func (s *server) newOperatorHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	mux.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if err := s.checkReadiness(); err != nil {
			gateway.WriteError(response, err)
			return
		}
		fmt.Fprintln(response, "ok")
	})
	mux.Handle("GET /metrics", requireRole(wire.RoleRead, promhttp.HandlerFor(s.config.Registry, promhttp.HandlerOpts{})))
	mux.Handle("/debug/pprof/", requireRole(wire.RoleAdmin, http.HandlerFunc(pprof.Index)))
	mux.Handle("/debug/pprof/profile", requireRole(wire.RoleAdmin, http.HandlerFunc(pprof.Profile)))
	mux.Handle("/debug/pprof/trace", requireRole(wire.RoleAdmin, http.HandlerFunc(pprof.Trace)))
	for pattern, handler := range dashboard.NewHandlers(s.getStatus) {
		mux.Handle(pattern, requireRole(wire.RoleRead, handler))
	}
	mux.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		gateway.WriteError(response, pb.Errorf(pb.Code_CODE_NOT_FOUND, "no such endpoint: %s %.80q", request.Method, request.URL.Path))
	})
	return mux
}

func requireRole(role wire.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := gateway.Authorize(request, role, request.URL.Path); err != nil {
			gateway.WriteError(response, err)
			return
		}
		next.ServeHTTP(response, request)
	})
}
