// Package certs creates and loads the certificates of a cluster.
//
// A certificate directory holds the trusted CAs and a node or a client certificate, or both. A
// certificate's role is its subject's organizational unit (see wire.Role). Only node certificates
// are valid for servers, and each carries ServerName, so a Telwick client accepts any node of its
// CA at any address and the certificates need not list the cluster's hosts.
package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/telwick/telwick/internal/protocol/wire"
)

// ServerName is a DNS name of every node certificate.
const ServerName = "telwick"

// The base names of the files, which end in .crt and .key.
const (
	authorityName = "ca"
	nodeName      = "node"
	clientName    = "client"
)

// reloadInterval is the least time between two readings of a directory outside handshakes.
const reloadInterval = time.Second

// Store provides TLS configurations that follow a certificate directory: each handshake reads the
// files again. While the files are unusable, as in the middle
// of a replacement, the last usable ones stay in effect.
type Store struct {
	directory, name string
	logger          *slog.Logger

	mu       sync.Mutex
	current  *credentials
	readTime time.Time
	// failure is the last reload error that was logged.
	failure string
}

type credentials struct {
	// files holds the CA bundle, the certificate and the key, as read.
	files         [][]byte
	authorities   *x509.CertPool
	certificate   tls.Certificate
	expiry        time.Time
	verifiedPeers verificationCache
}

// LoadNode loads the node certificate of directory. The logger may be nil.
func LoadNode(directory string, logger *slog.Logger) (*Store, error) {
	return load(directory, nodeName, logger)
}

// LoadClient loads the client certificate of directory or, if it has only a node certificate, that one.
func LoadClient(directory string) (*Store, error) {
	if !hasFile(getCertificatePath(directory, clientName)) && hasFile(getCertificatePath(directory, nodeName)) {
		return load(directory, nodeName, nil)
	}
	return load(directory, clientName, nil)
}

func load(directory, name string, logger *slog.Logger) (*Store, error) {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	s := &Store{directory: directory, name: name, logger: logger, readTime: time.Now()}
	var err error
	s.current, err = s.read()
	if err != nil {
		return nil, fmt.Errorf("certificate directory %s: %w (`telwick certs create` and `telwick certs issue` make one)", directory, err)
	}
	return s, nil
}

// ServerTLS returns a configuration for a node's listeners. It verifies a client certificate if
// there is one; wire.GetRole gives a caller without one no role. Its VerifyConnection takes no part in
// handshakes: a wire.CertificateMonitor calls it for open connections.
func (s *Store) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		VerifyConnection: func(state tls.ConnectionState) error {
			return s.verifyPeer(state.PeerCertificates, "", x509.ExtKeyUsageClientAuth)
		},
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			current := s.getCredentials(0)
			return &tls.Config{
				MinVersion:   tls.VersionTLS13,
				Certificates: []tls.Certificate{current.certificate},
				ClientAuth:   tls.VerifyClientCertIfGiven,
				ClientCAs:    current.authorities,
				// A resumed session would skip the current CAs and certificate.
				SessionTicketsDisabled: true,
			}, nil
		},
	}
}

// ClientTLS returns a configuration for connecting to any node.
func (s *Store) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		ServerName: ServerName,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &s.getCredentials(0).certificate, nil
		},
		// RootCAs cannot change, so VerifyConnection replaces the built-in verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := s.verifyPeer(state.PeerCertificates, ServerName, x509.ExtKeyUsageServerAuth); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}

// GetExpiry returns the time at which the certificate in use, or its CA, expires.
func (s *Store) GetExpiry() time.Time { return s.getCredentials(reloadInterval).expiry }

// verifyPeer runs for every open connection each second, so it reads the files again only before it refuses a peer.
func (s *Store) verifyPeer(presented []*x509.Certificate, dnsName string, usage x509.ExtKeyUsage) error {
	if s.getCredentials(reloadInterval).verifyPeer(presented, dnsName, usage) == nil {
		return nil
	}
	return s.getCredentials(0).verifyPeer(presented, dnsName, usage)
}

// getCredentials reads the directory unless the last reading is younger than maxAge.
func (s *Store) getCredentials(maxAge time.Duration) *credentials {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.readTime) < maxAge {
		return s.current
	}
	s.readTime = time.Now()
	next, err := s.read()
	switch {
	case err == nil:
		if next != s.current {
			s.logger.Info("certificates reloaded", "directory", s.directory, "expiry", next.expiry)
		}
		s.current, s.failure = next, ""
	case err.Error() != s.failure:
		s.failure = err.Error()
		s.logger.Warn("certificates are unusable; keeping the previous ones", "directory", s.directory, "error", err)
	}
	return s.current
}

// read returns s.current if the files have not changed.
func (s *Store) read() (*credentials, error) {
	c := &credentials{}
	certificatePath := getCertificatePath(s.directory, s.name)
	for _, path := range []string{getCertificatePath(s.directory, authorityName), certificatePath, getKeyPath(s.directory, s.name)} {
		content, err := readPEMFile(path)
		if err != nil {
			return nil, err
		}
		c.files = append(c.files, content)
	}
	if s.current != nil && slices.EqualFunc(c.files, s.current.files, bytes.Equal) {
		return s.current, nil
	}
	var err error
	c.authorities, err = parseAuthorities(c.files[0])
	if err != nil {
		return nil, err
	}
	c.certificate, err = tls.X509KeyPair(c.files[1], c.files[2])
	if err == nil {
		err = c.validate(s.name)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Base(certificatePath), err)
	}
	return c, nil
}

// validate checks that peers with the same CAs would accept the certificate, and sets expiry.
func (c *credentials) validate(name string) error {
	presented, err := x509.ParseCertificates(bytes.Join(c.certificate.Certificate, nil))
	if err != nil {
		return err
	}
	chain, err := verifyChain(presented, c.authorities, "", x509.ExtKeyUsageClientAuth)
	if err != nil {
		return err
	}
	c.expiry = getChainExpiry(chain)
	role := wire.GetRole(&tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{chain}})
	if name != nodeName {
		return role.Authorize(wire.RoleRead, "a client")
	}
	_, err = verifyChain(presented, c.authorities, ServerName, x509.ExtKeyUsageServerAuth)
	return errors.Join(role.Authorize(wire.RoleNode, "a server"), err)
}

// verifyChain returns a chain from presented[0] to one of authorities.
func verifyChain(presented []*x509.Certificate, authorities *x509.CertPool, dnsName string, usage x509.ExtKeyUsage) ([]*x509.Certificate, error) {
	options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool(), DNSName: dnsName, KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := presented[0].Verify(options)
	if err != nil {
		return nil, err
	}
	return chains[0], nil
}

func getCertificatePath(directory, name string) string { return filepath.Join(directory, name+".crt") }

func getKeyPath(directory, name string) string { return filepath.Join(directory, name+".key") }

func hasFile(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
