package certs_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/protocol/certs"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
)

// connect completes a TLS handshake, and returns the role that the server sees.
func connect(t *testing.T, serverTLS, clientTLS *tls.Config) (wire.Role, error) {
	host := simnet.New(1).StartHost("host")
	listener, err := host.Listen("host:1")
	require.NoError(t, err)
	clientConn, err := host.Dial(t.Context(), "host:1")
	require.NoError(t, err)
	serverConn, err := listener.Accept()
	require.NoError(t, err)
	clientErr := make(chan error)
	go func() { clientErr <- tls.Client(clientConn, clientTLS).Handshake() }()
	server := tls.Server(serverConn, serverTLS)
	err = errors.Join(server.Handshake(), <-clientErr)
	return wire.GetRole(new(server.ConnectionState())), err
}

func loadStores(t *testing.T, nodeDirectory, clientDirectory string) (node, client *certs.Store) {
	node, err := certs.LoadNode(nodeDirectory, nil)
	require.NoError(t, err)
	client, err = certs.LoadClient(clientDirectory)
	require.NoError(t, err)
	return node, client
}

func TestCreatedDirectoryServesNodesAndClients(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "certs")
	require.ErrorContains(t, certs.Create(directory, []string{"db1:7400"}, 0), "without a port")
	require.NoError(t, certs.Create(directory, []string{"*.db.example", "10.1.2.3"}, 0))
	require.ErrorContains(t, certs.Create(directory, nil, 0), "exists")
	node, client := loadStores(t, directory, directory)
	for expected, config := range map[wire.Role]*tls.Config{wire.RoleAdmin: client.ClientTLS(), wire.RoleNode: node.ClientTLS()} {
		actual, err := connect(t, node.ServerTLS(), config)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, name := range []string{"ca.key", "node.key", "client.key"} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.EqualValues(t, 0o600, info.Mode().Perm())
	}

	bundle, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	require.NoError(t, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(bundle)
	for _, host := range []string{"localhost", "127.0.0.1", "n1.db.example", "10.1.2.3"} {
		role, err := connect(t, node.ServerTLS(), &tls.Config{RootCAs: authorities, ServerName: host})
		require.NoError(t, err)
		require.Equal(t, wire.RoleNone, role)
	}
	_, err = connect(t, node.ServerTLS(), &tls.Config{RootCAs: authorities, ServerName: "localhost", MaxVersion: tls.VersionTLS12})
	require.ErrorContains(t, err, "version")
}

func TestClientCertificateCannotServe(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, certs.Create(directory, nil, 0))
	_, client := loadStores(t, directory, directory)
	_, err := connect(t, client.ServerTLS(), client.ClientTLS())
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))

	for _, extension := range []string{".crt", ".key"} {
		require.NoError(t, os.Rename(filepath.Join(directory, "client"+extension), filepath.Join(directory, "node"+extension)))
	}
	_, err = certs.LoadNode(directory, nil)
	require.ErrorContains(t, err, "needs the node role")
}

func TestIssueKeepsAnotherCA(t *testing.T) {
	directory, other := t.TempDir(), t.TempDir()
	require.NoError(t, errors.Join(certs.Create(directory, nil, 0), certs.Create(other, nil, 0)))
	require.ErrorContains(t, certs.Issue(directory, other, certs.Request{Role: wire.RoleRead}), "holds a CA key")
}

func TestIssueGivesNoClientANodeKey(t *testing.T) {
	directory, outputDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, certs.Create(directory, nil, 0))
	require.NoError(t, certs.Issue(directory, outputDirectory, certs.Request{Role: wire.RoleNode}))
	for _, role := range []wire.Role{wire.RoleRead, wire.RoleWrite} {
		require.ErrorContains(t, certs.Issue(directory, outputDirectory, certs.Request{Role: role}), "holds a node key")
	}
	require.NoFileExists(t, filepath.Join(outputDirectory, "client.key"))
}

func TestRenewalNeedsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		require.NoError(t, certs.Create(directory, nil, time.Hour))
		node, client := loadStores(t, directory, directory)
		serverTLS, clientTLS := node.ServerTLS(), client.ClientTLS()

		require.NoError(t, os.WriteFile(filepath.Join(directory, "node.key"), []byte("half written"), 0o600))
		time.Sleep(time.Second)
		_, err := connect(t, serverTLS, clientTLS)
		require.NoError(t, err, "the previous files stay in effect")

		time.Sleep(time.Hour)
		_, err = connect(t, serverTLS, clientTLS)
		require.ErrorContains(t, err, "expired")

		require.NoError(t, certs.Issue(directory, directory, certs.Request{Role: wire.RoleNode}))
		require.NoError(t, certs.Issue(directory, directory, certs.Request{Role: wire.RoleRead}))
		time.Sleep(time.Second)
		role, err := connect(t, serverTLS, clientTLS)
		require.NoError(t, err)
		require.Equal(t, wire.RoleRead, role)
		require.WithinDuration(t, time.Now().Add(certs.DefaultLifetime), node.GetExpiry(), time.Minute)
	})
}

func TestCARotationNeverInterruptsConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, nodeDirectory, clientDirectory, revokedDirectory := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
		issue := func(output string, role wire.Role) error {
			return certs.Issue(authority, output, certs.Request{Role: role})
		}
		copyBundle := func(output string) error {
			bundle, err := os.ReadFile(filepath.Join(authority, "ca.crt"))
			return errors.Join(err, os.WriteFile(filepath.Join(output, "ca.crt"), bundle, 0o600))
		}
		require.NoError(t, certs.Create(authority, nil, 0))
		require.NoError(t, errors.Join(issue(nodeDirectory, wire.RoleNode), issue(clientDirectory, wire.RoleWrite), issue(revokedDirectory, wire.RoleWrite)))
		node, client := loadStores(t, nodeDirectory, clientDirectory)
		_, revoked := loadStores(t, nodeDirectory, revokedDirectory)
		serverTLS, clientTLS := node.ServerTLS(), client.ClientTLS()
		checkStep := func(stepErr error) {
			t.Helper()
			require.NoError(t, stepErr)
			_, err := connect(t, serverTLS, clientTLS)
			require.NoError(t, err)
		}

		checkStep(certs.AddAuthority(authority))
		checkStep(copyBundle(nodeDirectory))
		checkStep(errors.Join(copyBundle(clientDirectory), copyBundle(revokedDirectory)))
		checkStep(issue(nodeDirectory, wire.RoleNode))
		checkStep(issue(clientDirectory, wire.RoleWrite))
		require.ErrorContains(t, certs.RemoveOldAuthorities(authority), "signed by an old CA")
		checkStep(errors.Join(issue(authority, wire.RoleNode), issue(authority, wire.RoleAdmin), certs.RemoveOldAuthorities(authority)))
		_, err := connect(t, serverTLS, revoked.ClientTLS())
		require.NoError(t, err)
		checkStep(copyBundle(nodeDirectory))
		checkStep(copyBundle(clientDirectory))
		_, err = connect(t, serverTLS, revoked.ClientTLS())
		require.ErrorContains(t, err, "unknown authority")
	})
}

func TestAddAuthorityRefusesADirectoryForDistribution(t *testing.T) {
	authority := t.TempDir()
	require.NoError(t, certs.Create(authority, nil, 0))
	for _, role := range []wire.Role{wire.RoleNode, wire.RoleRead} {
		output := t.TempDir()
		require.NoError(t, certs.Issue(authority, output, certs.Request{Role: role}))
		require.ErrorContains(t, certs.AddAuthority(output), "no ca.key")
		require.NoFileExists(t, filepath.Join(output, "ca.key"))
	}

	// A rotation still starts after the loss of the CA's key.
	replacement := t.TempDir()
	require.NoError(t, os.Rename(filepath.Join(authority, "ca.crt"), filepath.Join(replacement, "ca.crt")))
	require.NoError(t, certs.AddAuthority(replacement))
}
