// Package localgateway tests `telwick gateway` on real processes.
package localgateway

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func newGateway(t *testing.T, cluster *localcluster.Cluster, arguments ...string) *localcluster.Node {
	t.Helper()
	gateway, err := cluster.NewGateway(t.TempDir())
	require.NoError(t, err)
	gateway.ExtraArguments = arguments
	t.Cleanup(func() { require.NoError(t, gateway.Kill()) })
	return gateway
}

func startGateway(t *testing.T, cluster *localcluster.Cluster, arguments ...string) *localcluster.Node {
	t.Helper()
	gateway := newGateway(t, cluster, arguments...)
	require.NoError(t, gateway.Start(t.Context()))
	testcluster.WaitUntilReady(t, gateway)
	return gateway
}

func sendRequest(t *testing.T, httpClient *http.Client, method, url string) (status int, body []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, body
}

func TestScanIsExactThroughASplitAKilledNodeAndARestartedGateway(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 4})
	gateway := startGateway(t, cluster.Cluster)
	keys := testcluster.MakeKeys("key", 500)
	cluster.PutKeys(t, keys, func(index int) []byte { return fmt.Append(nil, index) })
	for _, name := range []string{testcluster.InterfaceGRPC, testcluster.InterfaceHTTP} {
		store := cluster.Connect(t, name, gateway, wire.NewTCP())
		require.NoError(t, store.Put(t.Context(), name, []byte("value")))
		value, err := store.Get(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, "value", string(value))
		keys = append(keys, name)

		var actual []string
		var page testcluster.Page
		for pageIndex := 0; !page.Done; pageIndex++ {
			switch pageIndex {
			case 2:
				_, err := cluster.Admin.SplitPartition(t.Context(), cluster.LocatePartition(t, keys[0]).ID)
				require.NoError(t, err)
			case 4:
				require.NoError(t, cluster.Nodes()[0].Kill())
			case 6:
				require.NoError(t, gateway.Kill())
				require.NoError(t, gateway.Start(t.Context()))
			}
			token := page.NextToken
			testcluster.WaitUntil(t, "the gateway returns a page", func() bool {
				page, err = store.ReadPage(t.Context(), token, 50)
				return err == nil
			})
			actual = append(actual, testcluster.ListKeys(page.Records)...)
		}
		require.Equal(t, testcluster.SortKeys(keys), actual)
		require.NoError(t, cluster.Nodes()[0].Start(t.Context()))
		testcluster.WaitUntilReady(t, cluster.Nodes()[0])
	}
	require.NoError(t, gateway.Terminate())
}

func TestPagesAreLargeAndNameNoNode(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1})
	gateway := startGateway(t, cluster.Cluster, "--memory", "256MiB")
	const valueSize, minPageSize = 4000, 2 << 20
	keys := testcluster.MakeKeys("key", 1200)
	cluster.PutKeys(t, keys, func(int) []byte { return make([]byte, valueSize) })
	cluster.DeleteKeys(t, keys[:1])
	require.NoError(t, cluster.Admin.SetSetting(t.Context(), "purge-after", "1s"))
	testcluster.WaitUntil(t, "the records are in compressed blocks", func() bool {
		page, err := cluster.Client.ReadPage(t.Context(), position.Start(), client.ScanOptions{})
		return err == nil && len(page.Records)*valueSize > minPageSize
	})
	conn, err := grpc.NewClient(gateway.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	response, err := telwickv1.NewKeyValueClient(conn).Scan(t.Context(), &telwickv1.ScanRequest{})
	require.NoError(t, err)
	require.Greater(t, len(response.Records)*valueSize, minPageSize)
	require.False(t, response.Done)
	require.Empty(t, response.NextAddress)

	status, body := sendRequest(t, http.DefaultClient, http.MethodGet, gateway.GetURL("/v1/scan?limit=1"))
	require.Equal(t, http.StatusOK, status, string(body))
	var page map[string]any
	require.NoError(t, json.Unmarshal(body, &page))
	require.Contains(t, page, "next_address")
	require.Empty(t, page["next_address"])

	output, err := cluster.NewCommand(t.Context(), "get", "key", "--endpoints", gateway.Address).CombinedOutput()
	require.EqualError(t, err, "exit status 2")
	require.Contains(t, string(output), "this is a gateway")
}

func TestGatewayWaitsForItsCluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, SkipInit: true})
	gateway := newGateway(t, cluster.Cluster, "--timeout", "200ms")
	require.NoError(t, gateway.Start(t.Context()))
	for _, path := range []string{"/readyz", "/v1/scan", "/v1/kv/key"} {
		status, body := sendRequest(t, http.DefaultClient, http.MethodGet, gateway.GetURL(path))
		require.Equal(t, http.StatusServiceUnavailable, status, string(body))
	}
	require.NoError(t, cluster.Init(t.Context()))
	testcluster.WaitUntilReady(t, gateway)
}

func TestCertificatesLimitCallers(t *testing.T) {
	t.Parallel()
	directory, binary := t.TempDir(), testcluster.GetBinary(t)
	adminCerts, readerCerts := filepath.Join(directory, "admin"), filepath.Join(directory, "reader")
	for _, arguments := range [][]string{{"create"}, {"issue", "--role", "read", "--name", "job", "--output", readerCerts}} {
		output, err := exec.Command(binary, append([]string{"certs", "--certs-dir", adminCerts}, arguments...)...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{Binary: binary, NodeCount: 3, Directory: directory, CertsDirectory: adminCerts})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	requireReadOnly := func(httpClient *http.Client, baseURL string) {
		status, body := sendRequest(t, httpClient, http.MethodGet, baseURL+"/v1/scan")
		require.Equal(t, http.StatusOK, status, string(body))
		status, body = sendRequest(t, httpClient, http.MethodPut, baseURL+"/v1/kv/key")
		require.Equal(t, http.StatusForbidden, status, string(body))
	}
	requireReadOnly(http.DefaultClient, startGateway(t, cluster, "--certs-dir", readerCerts).GetURL(""))

	gateway := newGateway(t, cluster)
	_, port, err := net.SplitHostPort(gateway.HTTPAddress)
	require.NoError(t, err)
	runGateway := func(arguments ...string) *exec.Cmd {
		return cluster.NewCommand(t.Context(), append([]string{"gateway", "--listen", gateway.Address, "--http-listen", gateway.HTTPAddress}, arguments...)...)
	}
	for expected, arguments := range map[string][]string{
		"is not a loopback address": {"--http-listen", ":" + port},
		"needs a node certificate":  {"--http-listen", ":" + port, "--certs-dir", readerCerts},
		"requires TLS":              nil,
	} {
		command := runGateway(arguments...)
		command.Env = append(command.Env, "TELWICK_CERTS_DIR=")
		output, err := command.CombinedOutput()
		require.EqualError(t, err, "exit status 2", string(output))
		require.Contains(t, string(output), expected)
	}

	public := runGateway("--http-listen", ":"+port)
	require.NoError(t, public.Start())
	t.Cleanup(func() { _ = public.Wait() })
	readerTLS, err := client.LoadTLS(readerCerts)
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the gateway listens", func() bool {
		conn, err := net.Dial("tcp", gateway.HTTPAddress)
		return err == nil && conn.Close() == nil
	})
	requireReadOnly(&http.Client{Transport: &http.Transport{TLSClientConfig: readerTLS}}, "https://"+gateway.HTTPAddress)
	anonymousTLS := readerTLS.Clone()
	anonymousTLS.GetClientCertificate = nil
	status, _ := sendRequest(t, &http.Client{Transport: &http.Transport{TLSClientConfig: anonymousTLS}}, http.MethodGet, "https://"+gateway.HTTPAddress+"/v1/scan")
	require.Equal(t, http.StatusUnauthorized, status)
}
