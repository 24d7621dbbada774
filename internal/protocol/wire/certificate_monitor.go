package wire

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"sync"
	"time"
)

const certificateCheckInterval = time.Second

// CertificateMonitor closes TLS connections whose peer's certificate has expired, or no longer passes
// tls.Config.VerifyConnection. The zero value is ready for use, and costs nothing without connections.
type CertificateMonitor struct {
	// Logger may be nil.
	Logger *slog.Logger

	mu    sync.Mutex
	peers map[*tls.Conn]*monitoredPeer
	// isScheduled is true while a check is due or running.
	isScheduled bool
}

type monitoredPeer struct {
	state  tls.ConnectionState
	config *tls.Config
	closer io.Closer
}

// Add monitors conn, which has completed its handshake under config, until Remove. A repeated call
// has no effect. closer must not block.
func (m *CertificateMonitor) Add(conn *tls.Conn, config *tls.Config, closer io.Closer) {
	state := conn.ConnectionState()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.peers[conn] != nil || len(state.PeerCertificates) == 0 {
		return
	}
	if m.peers == nil {
		m.peers = map[*tls.Conn]*monitoredPeer{}
	}
	m.peers[conn] = &monitoredPeer{state, config, closer}
	m.scheduleLocked()
}

// Remove stops monitoring conn.
func (m *CertificateMonitor) Remove(conn *tls.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.peers, conn)
}

// addUntilClosed monitors conn, if it has TLS.
func (m *CertificateMonitor) addUntilClosed(conn *Conn, config *tls.Config) {
	if conn.tls != nil {
		m.Add(conn.tls, config, conn)
		conn.socket.runOnClose(func() { m.Remove(conn.tls) })
	}
}

func (m *CertificateMonitor) scheduleLocked() {
	if !m.isScheduled && len(m.peers) > 0 {
		m.isScheduled = true
		time.AfterFunc(certificateCheckInterval, m.closeInvalidConnections)
	}
}

func (m *CertificateMonitor) closeInvalidConnections() {
	m.mu.Lock()
	peers := maps.Clone(m.peers)
	m.mu.Unlock()
	for conn, peer := range peers {
		err := peer.checkCertificate()
		if err == nil {
			continue
		}
		if m.Logger != nil {
			m.Logger.Warn("closing a connection whose certificate is no longer valid",
				"caller", peer.state.PeerCertificates[0].Subject.CommonName, "remote", conn.RemoteAddr().String(), "error", err)
		}
		m.Remove(conn)
		_ = peer.closer.Close()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isScheduled = false
	m.scheduleLocked()
}

func (p *monitoredPeer) checkCertificate() error {
	if p.config.VerifyConnection != nil {
		if err := p.config.VerifyConnection(p.state); err != nil {
			return err
		}
	}
	// A configuration that skips verification accepts an expired certificate.
	if expiry := p.state.PeerCertificates[0].NotAfter; len(p.state.VerifiedChains) > 0 && time.Now().After(expiry) {
		return fmt.Errorf("the certificate expired at %v", expiry)
	}
	return nil
}
