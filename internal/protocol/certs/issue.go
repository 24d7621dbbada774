package certs

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"time"

	"github.com/google/renameio/v2"

	"github.com/telwick/telwick/internal/protocol/wire"
)

const (
	// DefaultLifetime is how long a node or client certificate is valid.
	DefaultLifetime   = 2 * 365 * 24 * time.Hour
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// clockTolerance backdates certificates for machines whose clocks are behind.
	clockTolerance = time.Hour
)

var hostPattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)

// Request describes a certificate to issue.
type Request struct {
	Role wire.Role
	// Name is the subject's common name; by default, the role's name.
	Name string
	// Hosts are further DNS names and IP addresses of a node certificate, for clients that verify
	// the address that they dial. ServerName and the loopback names are always included.
	Hosts []string
	// Lifetime is DefaultLifetime if 0.
	Lifetime time.Duration
}

// Create makes a CA, a node certificate and an admin's client certificate in directory, which then
// serves every node of a cluster and its clients. It refuses to replace a CA. The arguments after
// directory are as in Request.
func Create(directory string, hosts []string, lifetime time.Duration) error {
	for _, path := range []string{getCertificatePath(directory, authorityName), getKeyPath(directory, authorityName)} {
		if hasFile(path) {
			return fmt.Errorf("%s exists; use `telwick certs issue` for more certificates, or `telwick certs add-ca` for a new CA", path)
		}
	}
	node := Request{Role: wire.RoleNode, Hosts: hosts, Lifetime: lifetime}
	if _, err := node.buildTemplate(); err != nil {
		return err
	}
	if err := writeAuthority(directory, nil); err != nil {
		return err
	}
	return errors.Join(Issue(directory, directory, node), Issue(directory, directory, Request{Role: wire.RoleAdmin, Lifetime: lifetime}))
}

// Issue signs a certificate with the newest CA of directory, and writes it, its key and the trusted
// CAs to outputDirectory, replacing earlier ones.
func Issue(directory, outputDirectory string, request Request) error {
	template, err := request.buildTemplate()
	if err != nil {
		return err
	}
	authority, bundle, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	if err := checkOutputDirectory(directory, outputDirectory, request.Role); err != nil {
		return err
	}
	certificate, key, err := generateCertificate(template, &authority)
	if err != nil {
		return err
	}
	name := clientName
	if request.Role == wire.RoleNode {
		name = nodeName
	}
	if err := writePair(outputDirectory, name, certificate, key); err != nil {
		return err
	}
	return renameio.WriteFile(getCertificatePath(outputDirectory, authorityName), bundle, 0o644)
}

// checkOutputDirectory keeps Issue from overwriting the certificate of another CA, and from giving a
// client a directory with a node's key.
func checkOutputDirectory(directory, outputDirectory string, role wire.Role) error {
	other, err := os.Stat(getKeyPath(outputDirectory, authorityName))
	hasAuthority := err == nil
	if own, _ := os.Stat(getKeyPath(directory, authorityName)); hasAuthority && !os.SameFile(own, other) {
		return fmt.Errorf("output directory %s holds a CA key; choose another directory", outputDirectory)
	}
	if !hasAuthority && role < wire.RoleAdmin && hasFile(getKeyPath(outputDirectory, nodeName)) {
		return fmt.Errorf("output directory %s holds a node key, which grants more than the %s role; choose another directory", outputDirectory, role)
	}
	return nil
}

// AddAuthority makes a new CA, which signs from now on. The older CAs stay trusted. It refuses
// a directory that Issue has filled for a node or a client, since whoever receives that would get the CA's key.
func AddAuthority(directory string) error {
	if !hasFile(getKeyPath(directory, authorityName)) && (hasFile(getKeyPath(directory, nodeName)) || hasFile(getKeyPath(directory, clientName))) {
		return fmt.Errorf("%s holds the key of a node or a client and no ca.key; use the CA's directory or, if its key is lost, a new directory with only a copy of ca.crt", directory)
	}
	bundle, err := readPEMFile(getCertificatePath(directory, authorityName))
	if err != nil {
		return err
	}
	return writeAuthority(directory, bundle)
}

// RemoveOldAuthorities leaves only the newest CA trusted. It refuses while a certificate in
// directory depends on an older one.
func RemoveOldAuthorities(directory string) error {
	authority, _, err := loadAuthority(directory)
	if err != nil {
		return err
	}
	for _, name := range []string{nodeName, clientName} {
		path := getCertificatePath(directory, name)
		if pair, err := loadKeyPair(directory, name); err == nil && pair.Leaf.CheckSignatureFrom(authority.Leaf) != nil {
			return fmt.Errorf("%s is signed by an old CA; replace it with `telwick certs issue` first", path)
		}
	}
	return renameio.WriteFile(getCertificatePath(directory, authorityName), encodeCertificate(authority.Leaf.Raw), 0o644)
}

func (r Request) buildTemplate() (*x509.Certificate, error) {
	if r.Lifetime < 0 {
		return nil, fmt.Errorf("lifetime is %s; it must be positive", r.Lifetime)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: cmp.Or(r.Name, r.Role.String()), OrganizationalUnit: []string{r.Role.String()}},
		NotAfter:    time.Now().Add(cmp.Or(r.Lifetime, DefaultLifetime)),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if r.Role != wire.RoleNode {
		if len(r.Hosts) > 0 {
			return nil, fmt.Errorf("hosts apply to the node role, not to the %s role", r.Role)
		}
		return template, nil
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range append([]string{ServerName, "localhost", "127.0.0.1", "::1"}, r.Hosts...) {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostPattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, fmt.Errorf("host %q is not a DNS name or an IP address without a port", host)
		}
	}
	return template, nil
}

// loadAuthority returns the signing CA, which is the first of the bundle, and the bundle.
func loadAuthority(directory string) (authority tls.Certificate, bundle []byte, err error) {
	authority, err = loadKeyPair(directory, authorityName)
	if err != nil {
		return tls.Certificate{}, nil, fmt.Errorf("load the CA of %s: %w", directory, err)
	}
	bundle, err = readPEMFile(getCertificatePath(directory, authorityName))
	return authority, bundle, err
}

func writeAuthority(directory string, olderAuthorities []byte) error {
	certificate, key, err := generateCertificate(&x509.Certificate{
		// A unique subject lets every TLS library tell the CAs of a bundle apart.
		Subject:               pkix.Name{CommonName: "Telwick CA " + rand.Text()[:8]},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return err
	}
	return writePair(directory, authorityName, append(certificate, olderAuthorities...), key)
}

// generateCertificate returns a new key and its certificate in PEM. A nil authority self-signs.
func generateCertificate(template *x509.Certificate, authority *tls.Certificate) (certificate, key []byte, err error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template.NotBefore = time.Now().Add(-clockTolerance)
	parent, signer := template, crypto.PrivateKey(privateKey)
	if authority != nil {
		parent, signer = authority.Leaf, authority.PrivateKey
	}
	certificate, err = x509.CreateCertificate(rand.Reader, template, parent, privateKey.Public(), signer)
	if err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(privateKey)
	return encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func writePair(directory, name string, certificate, key []byte) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := renameio.WriteFile(getKeyPath(directory, name), key, 0o600); err != nil {
		return err
	}
	return renameio.WriteFile(getCertificatePath(directory, name), certificate, 0o644)
}
