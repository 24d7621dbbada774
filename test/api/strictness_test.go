package api

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func TestHTTPRefusesWhatItWouldIgnore(t *testing.T) {
	t.Parallel()
	c, key, path := getSharedCluster(t, false), t.Name(), getKeyPath(t.Name())
	version, deletion := quoteVersion(c.putOverHTTP(t, key, "kept")), encodeBatch(encodeDelete(key))
	encodedKey := `"` + encodeBase64(key) + `"`
	for _, request := range [][]string{
		{"PUT", path + "?if_version=9", "x"}, {"PUT", path + "?", "x"}, {"DELETE", path + "?prefix=true", ""}, {"GET", path + "?version=1", ""},
		{"POST", "/v1/batch?atomic=true", deletion}, {"GET", "/v1/scan?next_token=a", ""}, {"GET", "/v1/scan?prefix=a&prefix=b", ""},

		{"PUT", path, "x", "If-Version", "9"}, {"PUT", path, "x", "IfMatch", `"9"`}, {"PUT", path, "x", "if_none_match", "*"},
		{"PUT", path, "x", "If-Unmodified-Since", "Mon, 01 Jan 2001 00:00:00 GMT"}, {"PUT", path, "x", "Content-Range", "bytes 2-2/4"},
		{"PUT", path, "x", "Content-Encoding", "identity", "Content-Encoding", "gzip"}, {"DELETE", path, "", "If-Absent", "true"},
		{"POST", "/v1/batch", deletion, "If-Match", `"9"`}, {"POST", "/v1/batch", deletion, "If-None-Match", "*"},
		{"GET", path, "", "If-Match", `"9"`}, {"GET", path, "", "X-HTTP-Method-Override", "DELETE"},

		{"DELETE", path, `{"if_version": 9}`}, {"GET", path, "new value"}, {"GET", "/v1/scan", `{"segment": "1/2"}`},

		{"POST", "/v1/batch", encodeBatch(`{"key": "YQ==", "key": ` + encodedKey + `, "delete": true}`)},
		{"POST", "/v1/batch", encodeBatch(`{"key": ` + encodedKey + `, "Delete": false, "delete": true}`)},
		{"POST", "/v1/batch", encodeBatch(`{"key": ` + encodedKey + `, "value": "", "version": "9"}`)},
		{"POST", "/v1/batch", encodeBatch(`{"key": ` + encodedKey + `, "_delete": true}`)},
		{"POST", "/v1/batch", encodeBatch(`{"k-ey": ` + encodedKey + `, "delete": true}`)},
		{"POST", "/v1/batch", `{"mutations": [], ` + deletion[1:]},
	} {
		result := c.send(t, request[0], request[1], request[2], request[3:]...)
		require.Equal(t, http.StatusBadRequest, result.status, "%q", request)
	}
	c.sendTo(t, 0, http.MethodDelete, path, io.MultiReader(strings.NewReader("chunked"))).requireError(t, http.StatusBadRequest)

	result := c.send(t, http.MethodGet, path, "", "If-None-Match", `"0"`, "If-Modified-Since", "Mon, 01 Jan 2001 00:00:00 GMT")
	require.Equal(t, "kept", result.requireOK(t))
	require.Equal(t, version, result.header.Get("ETag"))
}

func TestHTTP10PutNeedsContentLength(t *testing.T) {
	t.Parallel()
	c, path := getSharedCluster(t, false), getKeyPath(t.Name())
	sendPut := func(headersAndBody string) int {
		conn, err := net.Dial("tcp", c.Nodes()[0].HTTPAddress)
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "PUT "+path+" HTTP/1.0\r\n"+headersAndBody)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusOK, sendPut("Content-Length: 0\r\n\r\n"))
	require.Equal(t, http.StatusOK, sendPut("Content-Length: 4\r\n\r\nkept"))
	require.Equal(t, http.StatusBadRequest, sendPut("Transfer-Encoding: chunked\r\n\r\n3\r\nnew\r\n0\r\n\r\n"))
	require.Equal(t, http.StatusBadRequest, sendPut("\r\nnew"))
	require.Equal(t, "kept", c.send(t, http.MethodGet, path, "").requireOK(t))
}

func TestArgumentThatLooksLikeAGoTestFlagIsNotDropped(t *testing.T) {
	t.Parallel()
	c, key := getSharedCluster(t, false), t.Name()
	c.run(t, "put", "--", key, "-test.kept").requireSuccess(t)
	for _, arguments := range [][]string{{"put", key, "-test.jpg"}, {"put", "-test.jpg", key}, {"delete", key, "-test.jpg"}, {"scan", "--count", "-test.jpg"}} {
		c.run(t, arguments...).requireFailure(t, 2, "unknown flag -test.jpg")
	}
	require.Equal(t, "-test.kept", c.run(t, "get", key).requireSuccess(t))
	require.Equal(t, "0\n", c.run(t, "scan", "--count", "--prefix", "-test.").requireSuccess(t))
}

func TestPutRunRefusesAnInvalidRecord(t *testing.T) {
	t.Parallel()
	store, key := getSharedCluster(t, false).newClient(t), []byte(t.Name())
	var run client.Run
	for _, record := range []client.Record{{Key: make([]byte, 5000)}, {Key: key, Value: make([]byte, 2<<20)}, {Key: key, Value: make([]byte, 9<<20)}} {
		run.Add(record.Key, record.Value)
		require.Equal(t, 1, run.RecordCount())
		_, err := store.PutRun(t.Context(), &run, position.All())
		require.ErrorIs(t, err, client.ErrTooLarge)
		run.Reset()
	}
	run.Add(key, nil)
	result, err := store.PutRun(t.Context(), &run, position.All(), client.IfAbsent())
	require.NoError(t, err)
	require.Zero(t, result.SkippedCount)
	require.NoError(t, store.Delete(t.Context(), key))
}

// addUnknownField adds a field that a newer .proto file might define.
func addUnknownField[Message proto.Message](message Message) Message {
	message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	return message
}

func TestGRPCRefusesUnknownFields(t *testing.T) {
	t.Parallel()
	c, key := getSharedCluster(t, false), []byte(t.Name())
	c.putOverHTTP(t, t.Name(), "kept")
	connection := c.dialGRPC(t, 0)
	for method, request := range map[string]proto.Message{
		telwickv1.KeyValue_Get_FullMethodName:    addUnknownField(&telwickv1.GetRequest{Key: key}),
		telwickv1.KeyValue_Put_FullMethodName:    addUnknownField(&telwickv1.PutRequest{Key: key}),
		telwickv1.KeyValue_Delete_FullMethodName: addUnknownField(&telwickv1.DeleteRequest{Key: key}),
		telwickv1.KeyValue_Scan_FullMethodName:   addUnknownField(&telwickv1.ScanRequest{}),
		telwickv1.KeyValue_Batch_FullMethodName:  &telwickv1.BatchRequest{Mutations: []*telwickv1.Mutation{addUnknownField(&telwickv1.Mutation{Key: key})}},
	} {
		err := connection.Invoke(t.Context(), method, request, &telwickv1.DeleteResponse{})
		require.Equal(t, codes.InvalidArgument, status.Code(err), method)
		require.ErrorContains(t, err, "field 99")
	}
	c.requireValue(t, t.Name(), "kept")
}

func TestCLIReadsEveryArgumentAsWritten(t *testing.T) {
	t.Parallel()
	c, prefix := getSharedCluster(t, false), "{"+t.Name()+"}"
	c.loadRecords(t, prefix, 20, 1)
	require.Equal(t, "10\n", c.run(t, "scan", "--prefix", prefix, "--count", "--limit", "010").requireSuccess(t))
	token := position.End().Token()
	for commandLine, expectedMessage := range map[string]string{
		"delete a --if-version 1 --if-version 2": "only once", "scan --token= --token " + token: "only once", "put a b --if-version=": "empty",
		"get a --cluster-id=": "empty", "get a --endpoints :1": "no host", "get a --endpoints user@127.0.0.1:1": "HOST:PORT",
		"cluster status --endpoints :1": "no host", "get a --endpoints 127.0.0.1:0": "HOST:PORT",
		"node ok-to-stop --zone a --zone b": "only once", "cluster maintenance start --duration 1s --zone a --zone b": "only once",
		"scan --count --contains a --contains b": "only once",
	} {
		c.run(t, strings.Fields(commandLine)...).requireFailure(t, 2, expectedMessage)
	}
}

func TestEveryClientCommandRefusesAnotherCluster(t *testing.T) {
	t.Parallel()
	first, second, directory := getSharedCluster(t, false), startCluster(t, localcluster.Config{}), t.TempDir()
	getClusterID := func(c *testCluster) string {
		clusterID, err := c.newClient(t).GetClusterID(t.Context())
		require.NoError(t, err)
		return clusterID
	}
	firstID, secondID, secondEndpoint := getClusterID(first), getClusterID(second), second.Endpoints()[0]
	requireRefusal := func(arguments ...string) {
		t.Helper()
		result := runBinary(t, arguments...)
		require.Equal(t, 2, result.exitCode, "%q: %s", arguments, result.stderr)
		require.Contains(t, result.stderr, firstID)
		require.Contains(t, result.stderr, secondID)
	}
	input, output := filepath.Join(directory, "input.csv"), filepath.Join(directory, "output")
	require.NoError(t, os.WriteFile(input, []byte("key,value\na,b\n"), 0o600))
	mixed := strings.Join(append(first.Endpoints()[:2], secondEndpoint), ",")
	for _, arguments := range [][]string{
		{"get", "a"}, {"put", "a", "b"}, {"delete", "a"}, {"scan"}, {"export", "--output", output}, {"import", input}, {"audit", "--holds", input},
		{"copy", "--to", first.Endpoints()[0], "--checkpoint", output + ".json"}, {"bench", "nightly"},
		{"cluster", "status"}, {"cluster", "set", "balancer", "off"}, {"cluster", "check"}, {"partition", "list"}, {"node", "decommission", "1"},
	} {
		requireRefusal(append(arguments, "--endpoints", mixed)...)
		requireRefusal(append(arguments, "--endpoints", secondEndpoint, "--cluster-id", firstID)...)
	}
	requireRefusal("diff", "telwick://"+secondEndpoint, "telwick://"+mixed)
	requireRefusal("copy", "--endpoints", first.Endpoints()[0], "--to", secondEndpoint, "--to-cluster-id", firstID, "--checkpoint", output+".json")
	require.Equal(t, "0\n", runBinary(t, "scan", "--count", "--endpoints", mixed, "--cluster-id", secondID).requireSuccess(t))
}
