package wire

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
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
	// peersByKey holds the same peers. A fleet that shares a certificate is one peer, and costs one check.
	peersByKey map[peerKey]*monitoredPeer
	// isScheduled is true while a check is due or running.
	isScheduled bool
}

type peerKey struct {
	config      *tls.Config
	serverName  string
	chainDigest [sha256.Size]byte
}

type monitoredPeer struct {
	key   peerKey
	state tls.ConnectionState
	// closers is guarded by the monitor's mutex.
	closers map[*tls.Conn]io.Closer
}

// Add monitors conn, which has completed its handshake under config, until Remove. A repeated call
// has no effect. closer must not block.
func (m *CertificateMonitor) Add(conn *tls.Conn, config *tls.Config, closer io.Closer) {
	state := conn.ConnectionState()
	var chain []byte
	for _, certificate := range state.PeerCertificates {
		chain = append(chain, certificate.Raw...)
	}
	key := peerKey{config, state.ServerName, sha256.Sum256(chain)}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.peers[conn] != nil || len(state.PeerCertificates) == 0 {
		return
	}
	if m.peers == nil {
		m.peers, m.peersByKey = map[*tls.Conn]*monitoredPeer{}, map[peerKey]*monitoredPeer{}
	}
	if m.peersByKey[key] == nil {
		m.peersByKey[key] = &monitoredPeer{key, state, map[*tls.Conn]io.Closer{}}
	}
	m.peers[conn] = m.peersByKey[key]
	m.peers[conn].closers[conn] = closer
	m.scheduleLocked()
}

// Remove stops monitoring conn.
func (m *CertificateMonitor) Remove(conn *tls.Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	peer := m.peers[conn]
	if peer == nil {
		return
	}
	delete(m.peers, conn)
	delete(peer.closers, conn)
	if len(peer.closers) == 0 {
		delete(m.peersByKey, peer.key)
	}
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
	peers := slices.Collect(maps.Values(m.peersByKey))
	m.mu.Unlock()
	for _, peer := range peers {
		if err := peer.checkCertificate(); err != nil {
			m.closeConnections(peer, err)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isScheduled = false
	m.scheduleLocked()
}

func (m *CertificateMonitor) closeConnections(peer *monitoredPeer, err error) {
	m.mu.Lock()
	closers := maps.Clone(peer.closers)
	m.mu.Unlock()
	for conn, closer := range closers {
		if m.Logger != nil {
			m.Logger.Warn("closing a connection whose certificate is no longer valid",
				"caller", peer.state.PeerCertificates[0].Subject.CommonName, "remote", conn.RemoteAddr().String(), "error", err)
		}
		m.Remove(conn)
		_ = closer.Close()
	}
}

func (p *monitoredPeer) checkCertificate() error {
	if verify := p.key.config.VerifyConnection; verify != nil {
		if err := verify(p.state); err != nil {
			return err
		}
	}
	// A configuration that skips verification accepts an expired certificate.
	if expiry := p.state.PeerCertificates[0].NotAfter; len(p.state.VerifiedChains) > 0 && time.Now().After(expiry) {
		return fmt.Errorf("the certificate expired at %v", expiry)
	}
	return nil
}
