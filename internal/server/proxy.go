package server

import (
	"context"
	"io"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// clientConnectionsPerTunnel keeps the buffers of tunnels to 1/32 of --memory.
const clientConnectionsPerTunnel = 8

// startProxy lets clients reach other nodes through this one.
func (i *instance) startProxy() {
	proxy := &wire.Proxy{
		Network: i.server.config.Network, FindAddress: i.member.FindAddress,
		MaxTunnelCount: int64(i.server.connections.Clients.GetLimit() / clientConnectionsPerTunnel),
		NewBulkWriter: func(ctx context.Context, caller *wire.Conn) io.Writer {
			return i.scheduler.NewFlow(caller.GetSendQueue()).NewWriter(ctx, admission.ClassPage, caller)
		},
	}
	proxy.Register(i.wireServer)
	promauto.With(i.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "telwick_tunnels", Help: "Connections that this node carries for clients that cannot reach another node.",
	}, func() float64 { return float64(proxy.GetTunnelCount()) })
}
