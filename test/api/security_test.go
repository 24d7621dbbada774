package api

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/telwick/telwick/internal/bench/localcluster"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func (c *testCluster) withRole(t *testing.T, role string) *testCluster {
	t.Helper()
	directory := filepath.Join(t.TempDir(), role)
	c.run(t, "certs", "issue", "--role", role, "--output", directory).requireSuccess(t)
	return c.withCertificates(t, directory)
}

func TestRolesLimitEveryInterface(t *testing.T) {
	t.Parallel()
	admin, key := getSharedCluster(t, true), t.Name()
	admin.putOverHTTP(t, key, "kept")
	withoutCertificate := admin.tlsConfig.Clone()
	withoutCertificate.GetClientCertificate = nil
	anonymous, reader, writer := admin.withTLS(withoutCertificate), admin.withRole(t, "read"), admin.withRole(t, "write")

	for _, path := range []string{"/healthz", "/readyz"} {
		anonymous.send(t, http.MethodGet, path, "").requireOK(t)
	}
	for _, path := range []string{getKeyPath(key), "/v1/scan?limit=1", "/metrics", "/", "/status.json"} {
		anonymous.send(t, http.MethodGet, path, "").requireError(t, http.StatusUnauthorized)
		reader.send(t, http.MethodGet, path, "").requireOK(t)
	}
	for c, expected := range map[*testCluster]struct {
		status          int
		readCode, other codes.Code
	}{
		// On --listen, the TLS handshake itself fails without a certificate.
		anonymous: {http.StatusUnauthorized, codes.Unavailable, codes.Unavailable},
		reader:    {http.StatusForbidden, codes.OK, codes.PermissionDenied},
	} {
		c.send(t, http.MethodPut, getKeyPath(key), "x").requireError(t, expected.status)
		c.send(t, http.MethodDelete, getKeyPath(key), "").requireError(t, expected.status)
		c.send(t, http.MethodPost, "/v1/batch", encodeBatch(encodeDelete(key))).requireError(t, expected.status)
		store, ctx, key := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0)), t.Context(), []byte(key)
		require.Equal(t, expected.readCode, getCode(store.Get(ctx, &telwickv1.GetRequest{Key: key})))
		require.Equal(t, expected.readCode, getCode(store.Scan(ctx, &telwickv1.ScanRequest{Limit: 1})))
		require.Equal(t, expected.other, getCode(store.Put(ctx, &telwickv1.PutRequest{Key: key})))
		require.Equal(t, expected.other, getCode(store.Delete(ctx, &telwickv1.DeleteRequest{Key: key})))
		require.Equal(t, expected.other, getCode(store.Batch(ctx, &telwickv1.BatchRequest{Mutations: []*telwickv1.Mutation{{Key: key}}})))
	}
	reader.run(t, "delete", key).requireFailure(t, 3, "write role")
	admin.withCertificates(t, "").run(t, "delete", key).requireFailure(t, 3, "--certs-dir")
	require.Equal(t, "kept", reader.run(t, "get", key).requireSuccess(t))

	writer.putOverHTTP(t, key, "written")
	writer.run(t, "cluster", "set", "balancer", "off").requireFailure(t, 3, "admin role")
	for _, path := range []string{"/debug/pprof/heap", "/debug/pprof/profile?seconds=1"} {
		writer.send(t, http.MethodGet, path, "").requireError(t, http.StatusForbidden)
		require.NotEmpty(t, admin.send(t, http.MethodGet, path, "").requireOK(t))
	}
}

func TestUnknownPathsAndMethodsNeedACertificate(t *testing.T) {
	t.Parallel()
	admin := getSharedCluster(t, true)
	withoutCertificate := admin.tlsConfig.Clone()
	withoutCertificate.GetClientCertificate = nil
	for path, expectedStatus := range map[string]int{"/unknown": http.StatusNotFound, "/v1/batch": http.StatusMethodNotAllowed} {
		admin.withTLS(withoutCertificate).send(t, http.MethodGet, path, "").requireError(t, http.StatusUnauthorized)
		admin.send(t, http.MethodGet, path, "").requireError(t, expectedStatus)
	}
}

func TestPartitionMoveNamesTheMissingRole(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "certs")
	runBinary(t, "certs", "create", "--certs-dir", directory).requireSuccess(t)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: getBinary(), Directory: t.TempDir(), CertsDirectory: directory, NodeCount: 4, PartitionCount: 1,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	writer := (&testCluster{Cluster: cluster}).withCertificates(t, directory).withRole(t, "write")
	// Of all pairs of nodes, only those from a replica to the fourth node get past the checks of the arguments.
	pairIndex := 0
	waitUntil(t, "a move is refused for its role", func() bool {
		pairIndex++
		result := writer.run(t, "partition", "move", "2", "--from", fmt.Sprint(1+pairIndex/4%4), "--to", fmt.Sprint(1+pairIndex%4))
		require.NotZero(t, result.exitCode)
		t.Log(result.stderr)
		return strings.Contains(result.stderr, "admin role")
	})
}

// rotateAuthority follows the documented steps, and checks that the cluster serves after each.
func (c *testCluster) rotateAuthority(t *testing.T) {
	directory := c.certsDirectory
	for _, step := range []string{"add-ca", "issue --role node --output " + directory, "issue --role admin --output " + directory, "remove-old-cas"} {
		c.run(t, strings.Fields("certs "+step)...).requireSuccess(t)
		time.Sleep(1500 * time.Millisecond) // Nodes reread the directory at most once a second.
		c.run(t, "put", "key", step).requireSuccess(t)
		c.withCertificates(t, directory).requireValue(t, "key", step)
	}
}

func TestCertificatesRotateWithoutRestart(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "certs")
	runBinary(t, "certs", "create", "--certs-dir", directory).requireSuccess(t)
	c := startCluster(t, localcluster.Config{CertsDirectory: directory})
	// The old client keeps its certificate, and follows the CAs of the directory.
	oldCertificate, err := c.tlsConfig.GetClientCertificate(nil)
	require.NoError(t, err)
	oldConfig := c.tlsConfig.Clone()
	oldConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return oldCertificate, nil }
	isAccepted := func(config *tls.Config) bool {
		response, err := c.withTLS(config).httpClient.Get(c.Nodes()[0].GetURL("/metrics"))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	require.True(t, isAccepted(oldConfig))

	c.rotateAuthority(t)
	require.False(t, isAccepted(oldConfig))
	require.True(t, isAccepted(c.tlsConfig))
	require.Equal(t, codes.OK, getCode(telwickv1.NewKeyValueClient(c.dialGRPC(t, 1)).Get(t.Context(), &telwickv1.GetRequest{Key: []byte("key")})))
}

func TestServerRefusesUnsafeOrInvalidFlags(t *testing.T) {
	t.Parallel()
	listen, err := localcluster.FindFreeAddress()
	require.NoError(t, err)
	httpListen, err := localcluster.FindFreeAddress()
	require.NoError(t, err)
	dataDirectory := filepath.Join(t.TempDir(), "data")
	runServer := func(flags string) commandResult {
		// With its standard input at the end, a server that did start would stop again at once.
		return runBinary(t, append([]string{"server", "--exit-on-stdin-close", "--data-dir", dataDirectory, "--listen", listen, "--http-listen", httpListen},
			strings.Fields(flags)...)...)
	}
	wildcard := strings.TrimPrefix(listen, "127.0.0.1")
	for _, flags := range []string{"--listen " + wildcard, "--listen 0.0.0.0" + wildcard, "--http-listen [::]" + wildcard} {
		result := runServer(flags)
		result.requireFailure(t, 2, "--certs-dir")
		result.requireFailure(t, 2, "--insecure")
	}
	for flags, expectedMessage := range map[string]string{
		"--data-dir=": "--data-dir", "--listen 7400": "HOST:PORT", "--advertise node": "--advertise", "--join node": "HOST:PORT",
		"--memory 255MiB": "the minimum is 256 MiB", "--memory much": "64MiB", "--certs-dir " + t.TempDir(): "certs create",
		"--insecure --certs-dir x": "exclude", "--log-format xml": "--log-format",
		"--listen " + wildcard + " --insecure --cluster-name \x01": "control characters", "--zone caf\xe9": "UTF-8", "--zone " + strings.Repeat("z", 256): "255 bytes",
	} {
		runServer(flags).requireFailure(t, 2, expectedMessage)
	}
	require.NoDirExists(t, dataDirectory)
}
