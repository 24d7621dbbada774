package server

import (
	"fmt"
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// createConnectionLimits derives the limits from --memory and the process's descriptor limit, which it records.
func (s *frontend) createConnectionLimits() (*connlimit.Set, error) {
	descriptors := unix.Rlimit{Cur: math.MaxInt32}
	if _, isTCP := s.config.Network.(wire.TCP); isTCP {
		// The runtime has already raised the soft limit to the hard one.
		if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors); err != nil {
			return nil, fmt.Errorf("read the limit on open files: %w", err)
		}
	}
	s.descriptorLimit = int(min(descriptors.Cur, math.MaxInt32))
	limits := connlimit.NewSet(s.descriptorLimit, s.memory.connectionCount)
	registerConnectionMetrics(limits, s.config.Registry)
	if clientCount := limits.Clients.GetLimit(); clientCount < s.memory.connectionCount {
		s.config.Logger.Info("the limit on open files lowers the connection limits", "open_files", descriptors.Cur, "client_connections", clientCount)
	}
	return limits, nil
}

func registerConnectionMetrics(limits *connlimit.Set, registerer prometheus.Registerer) {
	for class, limiter := range map[string]*connlimit.Limiter{
		"handshake": limits.Handshakes, "peer": limits.Peers, "operator": limits.Operators,
		"client": limits.Clients, "gateway": limits.Gateway, "probe": limits.Probes,
	} {
		factory := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"class": class}, registerer))
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "telwick_connections", Help: "Accepted connections."},
			func() float64 { return float64(limiter.CountSlots()) })
		factory.NewGauge(prometheus.GaugeOpts{Name: "telwick_connection_limit", Help: "Most accepted connections."}).Set(float64(limiter.GetLimit()))
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "telwick_connections_refused_total", Help: "Connections that exceeded the limit."},
			func() float64 { return float64(limiter.GetRefusedCount()) })
	}
}
