package api

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/testcluster"
)

func encodeMutation(key, fields string) string {
	return fmt.Sprintf(`{"key": %q, %s}`, encodeBase64(key), fields)
}

func encodeAtomicBatch(mutations ...string) string {
	return `{"atomic": true, ` + encodeBatch(mutations...)[len("{"):]
}

type httpBatchResult struct {
	Error            struct{ Code, Message string }
	Versions, Values []any
	FailedIndexes    []int    `json:"failed_indexes"`
	FailureReasons   []string `json:"failure_reasons"`
}

func (c *testCluster) sendBatch(t *testing.T, expectedStatus int, body string) httpBatchResult {
	t.Helper()
	response := c.send(t, http.MethodPost, "/v1/batch", body)
	if expectedStatus == http.StatusOK {
		response.requireOK(t)
	} else {
		response.requireError(t, expectedStatus)
	}
	return decodeJSON[httpBatchResult](t, response.body)
}

func (c *testCluster) getVersionText(t *testing.T, key string) string {
	return decodeJSON[string](t, c.send(t, http.MethodGet, getKeyPath(key), "").header.Get("ETag"))
}

func TestHTTPBatchAppliesTheMutationsThatDoNotFail(t *testing.T) {
	t.Parallel()
	c, prefix := getSharedCluster(t, false), rand.Text()
	version := c.putOverHTTP(t, prefix+"text", "old")
	c.putOverHTTP(t, prefix+"max", "9223372036854775807")
	c.putOverHTTP(t, prefix+"other", "old")
	result := c.sendBatch(t, http.StatusPreconditionFailed, encodeBatch(
		encodeMutation(prefix+"text", fmt.Sprintf(`"value": "YQ==", "if_version": "%d"`, version)),
		encodeMutation(prefix+"absent", `"value": "YQ==", "if_version": "0"`),
		encodeMutation(prefix+"counter", `"add": -9007199254740993, "if_absent": true`),
		encodeMutation(prefix+"max", `"add": "1"`), encodeMutation(prefix+"other", `"add": "1"`)))
	require.Equal(t, "condition_failed", result.Error.Code)
	require.Equal(t, []int{1, 3, 4}, result.FailedIndexes)
	require.Equal(t, []string{"condition_failed", "overflow", "not_integer"}, result.FailureReasons)
	require.Equal(t, []any{c.getVersionText(t, prefix+"text"), nil, c.getVersionText(t, prefix+"counter"), nil, nil}, result.Versions)
	require.Equal(t, []any{nil, nil, "-9007199254740993", nil, nil}, result.Values)
	c.requireValue(t, prefix+"text", "a")
	c.requireAbsent(t, prefix+"absent")
}

// The versions and values of a response contain nulls, which a caller can send back.
func TestHTTPBatchRefusesANullVersionOrAddend(t *testing.T) {
	t.Parallel()
	c, tag := getSharedCluster(t, false), "{"+rand.Text()+"}"
	c.putOverHTTP(t, tag+"a", "old")
	for _, field := range []string{"if_version", "add"} {
		mutations := []string{encodePut(tag+"b", "new"), encodeMutation(tag+"a", fmt.Sprintf(`"value": "YQ==", %q: null`, field))}
		for _, body := range []string{encodeBatch(mutations...), encodeAtomicBatch(mutations...)} {
			require.Contains(t, c.sendBatch(t, http.StatusBadRequest, body).Error.Message, "mutation 1: "+field+" is null")
		}
	}
	c.requireValue(t, tag+"a", "old")
	c.requireAbsent(t, tag+"b")
}

func TestOnlyTheGoClientAcceptsARepeatedKeyWithIfAbsent(t *testing.T) {
	t.Parallel()
	c, key := getSharedCluster(t, false), rand.Text()
	c.putOverHTTP(t, key, "old")
	store := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0))
	for _, ifAbsent := range [][2]bool{{false, true}, {true, false}, {true, true}} {
		var encoded []string
		request := &telwickv1.BatchRequest{}
		for _, isConditional := range ifAbsent {
			encoded = append(encoded, encodeMutation(key, fmt.Sprintf(`"value": "YQ==", "if_absent": %t`, isConditional)))
			request.Mutations = append(request.Mutations, &telwickv1.Mutation{Key: []byte(key), IfAbsent: isConditional})
		}
		require.Contains(t, c.sendBatch(t, http.StatusBadRequest, encodeBatch(encoded...)).Error.Message, "mutations 0 and 1 have the same key")
		require.Equal(t, codes.InvalidArgument, getCode(store.Batch(t.Context(), request)))
	}
	result, err := c.newClient(t).Batch(t.Context(), []client.Mutation{{Key: []byte(key)}, {Key: []byte(key), IfAbsent: true}})
	require.NoError(t, err)
	require.Equal(t, 1, result.SkippedCount)
	c.requireValue(t, key, "old")
}

func TestHTTPAtomicBatchAppliesAllMutationsOrNone(t *testing.T) {
	t.Parallel()
	c, tag := getSharedCluster(t, false), "{"+rand.Text()+"}"
	version := c.putOverHTTP(t, tag+"owner", "active")
	encode := func(version uint64) string {
		body := encodeBatch(encodePut(tag+"photo", "new"), encodeMutation(tag+"quota", `"add": "5"`),
			encodeMutation(tag+"owner", fmt.Sprintf(`"check_only": true, "if_version": "%d"`, version)))
		return body[:len(body)-len("}")] + `, "atomic": true}`
	}
	result := c.sendBatch(t, http.StatusPreconditionFailed, encode(version+1))
	require.Equal(t, []int{2}, result.FailedIndexes)
	require.Equal(t, []any{nil, nil, nil}, result.Versions)
	require.Equal(t, []any{nil, nil, nil}, result.Values)
	c.requireAbsent(t, tag+"photo")

	result = c.sendBatch(t, http.StatusOK, encode(version))
	require.Equal(t, []any{c.getVersionText(t, tag+"photo"), c.getVersionText(t, tag+"quota"), nil}, result.Versions)
	require.Equal(t, []any{nil, "5", nil}, result.Values)
	c.requireValue(t, tag+"owner", "active")
	require.Equal(t, []any{}, c.sendBatch(t, http.StatusOK, encodeAtomicBatch()).Versions)
}

func TestHTTPBadAtomicBatchChangesNothing(t *testing.T) {
	t.Parallel()
	c, tag := getSharedCluster(t, false), "{"+rand.Text()+"}"
	valid := encodePut(tag, "v")
	bodies := []string{`{"atomic": true}`, `{"atomic": "true", "mutations": [` + valid + `]}`, `{"atomic": true, "atomic": false, "mutations": [` + valid + `]}`,
		encodeAtomicBatch(valid, valid), encodeAtomicBatch(valid, encodePut("{other}", "v")), encodeBatch(valid, encodeMutation(tag+"a", `"check_only": true, "if_absent": true`))}
	for _, fields := range []string{
		`"add": "1.5"`, `"add": 1e3`, `"add": ""`, `"add": "9223372036854775808"`, `"add": true`, `"add": null`, `"add": "1", "value": "MQ=="`, `"check_only": true`,
		`"delete": true, "if_version": "-1"`, `"delete": true, "if_version": ""`, `"delete": true, "if_version": "0", "if_absent": true`, `"delete": true, "ifVersion": "1"`,
	} {
		bodies = append(bodies, encodeAtomicBatch(valid, encodeMutation(tag+"a", fields)))
	}
	for _, body := range bodies {
		c.sendBatch(t, http.StatusBadRequest, body)
	}
	c.sendBatch(t, http.StatusRequestEntityTooLarge, encodeAtomicBatch(append(encodePuts(tag, 1000, 0), valid)...))
	c.requireAbsent(t, tag)
}

func TestGRPCBatchReportsItsFailures(t *testing.T) {
	t.Parallel()
	c, tag := getSharedCluster(t, false), "{"+rand.Text()+"}"
	store := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0))
	request := &telwickv1.BatchRequest{Atomic: true, Mutations: []*telwickv1.Mutation{
		{Key: []byte(tag + "counter"), Add: new(int64(-2))}, {Key: []byte(tag + "absent"), IfVersion: new(uint64(0))},
	}}
	_, err := store.Batch(t.Context(), request)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.Equal(t, []uint32{1}, status.Convert(err).Details()[0].(*telwickv1.BatchResponse).FailedIndexes)

	request.Atomic = false
	response, err := store.Batch(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []int64{-2, 0}, response.Values)
	require.Equal(t, []uint32{1}, response.FailedIndexes)
	require.Equal(t, []telwickv1.FailureReason{telwickv1.FailureReason_FAILURE_REASON_CONDITION_FAILED}, response.FailureReasons)
	require.Equal(t, c.getVersionText(t, tag+"counter"), fmt.Sprint(response.Versions[0]))

	request.Atomic, request.Mutations[1] = true, &telwickv1.Mutation{Key: []byte(tag + "absent"), CheckOnly: true, IfAbsent: true}
	response, err = store.Batch(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []int64{-4, 0}, response.Values)
	c.requireAbsent(t, tag+"absent")
}

func TestGatewaysRefuseAnAtomicBatchOfADividedTag(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.run(t, "cluster", "set", "max-atomic-tag-size", "0").requireSuccess(t)
	testcluster.WaitForSetting(t, c.Endpoints(), "max-atomic-tag-size", "0")
	c.loadRecords(t, "{u}/m", 500, 10)
	partition := decodeJSON[struct{ ID uint64 }](t, c.run(t, "partition", "locate", "--json", "{u}/a").requireSuccess(t))
	c.run(t, "partition", "split", fmt.Sprint(partition.ID)).requireSuccess(t)

	require.Equal(t, "not_atomic", c.sendBatch(t, http.StatusConflict, encodeAtomicBatch(encodePut("{u}/a", "v"), encodePut("{u}/z", "v"))).Error.Code)
	_, err := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0)).Batch(t.Context(),
		&telwickv1.BatchRequest{Atomic: true, Mutations: []*telwickv1.Mutation{{Key: []byte("{u}/z")}, {Key: []byte("{u}/a")}}})
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	require.Equal(t, "not_atomic", status.Convert(err).Details()[0].(*errdetails.ErrorInfo).Reason)
	c.requireAbsent(t, "{u}/a")
	c.requireAbsent(t, "{u}/z")
}
