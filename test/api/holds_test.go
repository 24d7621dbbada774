package api

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/client"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// putKeyOfNewCase returns a new case, its tag, and a key of that tag that the caller is about to hold.
func (c *testCluster) putKeyOfNewCase(t *testing.T) (caseID, tag, key string) {
	caseID = rand.Text()
	tag = "{" + caseID + "}"
	c.putOverHTTP(t, tag+"held/1", "kept")
	return caseID, tag, tag + "held/1"
}

func TestHTTPHolds(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		caseID, tag, key := c.putKeyOfNewCase(t)
		holds := fmt.Sprintf(`{"holds":[{"case":%q,"prefix":%q}]`, caseID, encodeBase64(tag+"held/"))
		c.send(t, http.MethodPost, "/v1/holds", holds+"}").requireOK(t)
		require.Equal(t, holds+`,"next_token":"t1.AaAW0FI","done":true}`+"\n", c.send(t, http.MethodGet, "/v1/holds?case="+caseID, "").requireOK(t))
		for method, body := range map[string]string{http.MethodPut: "new", http.MethodDelete: ""} {
			result := c.send(t, method, getKeyPath(key), body)
			require.Equal(t, http.StatusForbidden, result.status)
			require.Regexp(t, `"code":"held".*"retryable":false`, result.body)
		}

		mutations := []string{encodePut(tag+"other", "new"), encodeDelete(key)}
		require.Equal(t, []int{1}, c.sendBatch(t, http.StatusPreconditionFailed, encodeAtomicBatch(mutations...)).FailedIndexes)
		c.requireAbsent(t, tag+"other")
		result := c.sendBatch(t, http.StatusPreconditionFailed, encodeBatch(mutations...))
		require.Equal(t, []int{1}, result.FailedIndexes)
		require.Equal(t, []string{"held"}, result.FailureReasons)
		require.Equal(t, []any{c.getVersionText(t, tag+"other"), nil}, result.Versions)
		require.Contains(t, c.send(t, http.MethodDelete, "/v1/prefix?prefix="+tag, "").requireOK(t), `"deleted_count":1,"held_count":1`)
		c.requireValue(t, key, "kept")

		require.Regexp(t, `"removed_count":1,.*"done":true`, c.send(t, http.MethodDelete, "/v1/holds?case="+caseID, "").requireOK(t))
		c.putOverHTTP(t, key, "released")
	})
}

func TestHTTPHoldsRefuseBadInput(t *testing.T) {
	t.Parallel()
	c, caseID := getSharedCluster(t, false), rand.Text()
	valid := fmt.Sprintf(`{"case":%q,"key":"a2V5"}`, caseID)
	for _, invalid := range []string{
		`{"key":"a2V5"}`, `{"case":"c"}`, `{"case":"c","key":"{u42}/text"}`, `{"case":"c","prefix":"a2V5"}`, `{"case":"c","key":"a2V5","prefix":"e3V9"}`, `{"case":"c","keys":"a2V5"}`,
	} {
		c.send(t, http.MethodPost, "/v1/holds", `{"holds":[`+valid+","+invalid+"]}").requireError(t, http.StatusBadRequest)
	}
	c.send(t, http.MethodPost, "/v1/holds", `{}`).requireError(t, http.StatusBadRequest)
	c.send(t, http.MethodPost, "/v1/holds", `{"holds":[`+strings.Repeat(valid+",", 10_000)+valid+"]}").requireError(t, http.StatusRequestEntityTooLarge)
	for _, requestLine := range []string{"DELETE /v1/holds", "DELETE /v1/holds?case=", "GET /v1/holds?case=", "GET /v1/holds?token=x", "GET /v1/holds?key=a"} {
		method, path, _ := strings.Cut(requestLine, " ")
		c.send(t, method, path, "").requireError(t, http.StatusBadRequest)
	}
	require.Contains(t, c.send(t, http.MethodGet, "/v1/holds?case="+caseID, "").requireOK(t), `"holds":[]`)
}

func TestGRPCHolds(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, false)
	caseID, tag, key := c.putKeyOfNewCase(t)
	store, ctx := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0)), t.Context()
	holds := []*telwickv1.Hold{{CaseId: caseID, Key: []byte(key)}}
	for len(holds) < 10_000 {
		holds = append(holds, &telwickv1.Hold{CaseId: caseID, Key: fmt.Appendf(nil, "%s/%d", caseID, len(holds))})
	}
	require.Equal(t, codes.OK, getCode(store.AddHolds(ctx, &telwickv1.AddHoldsRequest{Holds: holds})))

	batch := &telwickv1.BatchRequest{Mutations: []*telwickv1.Mutation{{Key: []byte(tag + "other")}, {Key: []byte(key)}}}
	_, err := store.Batch(ctx, batch)
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	require.Equal(t, "held", status.Convert(err).Details()[0].(*errdetails.ErrorInfo).Reason)
	require.Equal(t, []uint32{1}, status.Convert(err).Details()[1].(*telwickv1.BatchResponse).FailedIndexes)
	for batch.ListHeld = true; len(batch.Mutations) < 10_000; {
		batch.Mutations = append(batch.Mutations, &telwickv1.Mutation{Key: []byte(tag + "absent"), Delete: true})
	}
	response, err := store.Batch(ctx, batch)
	require.NoError(t, err)
	require.Equal(t, []telwickv1.FailureReason{telwickv1.FailureReason_FAILURE_REASON_HELD}, response.FailureReasons)

	listedCount, removedCount, pageCount := 0, 0, 0
	for page := new(telwickv1.ListHoldsResponse); !page.Done; pageCount++ {
		page, err = store.ListHolds(ctx, &telwickv1.ListHoldsRequest{CaseId: caseID, Token: page.NextToken})
		require.NoError(t, err)
		listedCount += len(page.Holds)
	}
	for page := new(telwickv1.RemoveHoldsResponse); !page.Done; {
		page, err = store.RemoveHolds(ctx, &telwickv1.RemoveHoldsRequest{CaseId: caseID, Token: page.NextToken})
		require.NoError(t, err)
		removedCount += int(page.RemovedCount)
	}
	require.Equal(t, []int{len(holds), len(holds)}, []int{listedCount, removedCount})
	require.Greater(t, pageCount, 1)
	c.putOverHTTP(t, key, "released")
}

func TestGoClientHolds(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, false)
	caseID, _, key := c.putKeyOfNewCase(t)
	store, expected := c.newClient(t), client.Hold{Case: caseID, Key: []byte(key)}
	require.ErrorIs(t, store.AddHolds(t.Context(), client.Hold{Case: caseID}), client.ErrInvalidArgument)
	require.NoError(t, store.AddHolds(t.Context(), expected))
	require.ErrorIs(t, store.Delete(t.Context(), []byte(key)), client.ErrHeld)
	var listed []client.Hold
	for h, err := range store.ListHolds(t.Context(), caseID) {
		require.NoError(t, err)
		listed = append(listed, h)
	}
	require.Equal(t, []client.Hold{expected}, listed)
	removedCount, err := store.RemoveHolds(t.Context(), caseID)
	require.NoError(t, err)
	require.Equal(t, 1, removedCount)
}

func TestHoldRemovalNeedsTheAdminRoleAndIsLogged(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, true)
	caseID, _, key := c.putKeyOfNewCase(t)
	reader, writer := c.withRole(t, "read"), c.withRole(t, "write")
	reader.run(t, "hold", "add", "--case", caseID, "--key", key).requireFailure(t, 3, "write role")
	writer.run(t, "hold", "add", "--case", caseID, "--key", key).requireSuccess(t)
	require.Contains(t, reader.run(t, "hold", "list").requireSuccess(t), caseID)

	writer.run(t, "hold", "remove", "--case", caseID).requireFailure(t, 3, "admin role")
	writer.send(t, http.MethodDelete, "/v1/holds?case="+caseID, "").requireError(t, http.StatusForbidden)
	request := &telwickv1.RemoveHoldsRequest{CaseId: caseID}
	require.Equal(t, codes.PermissionDenied, getCode(telwickv1.NewKeyValueClient(writer.dialGRPC(t, 0)).RemoveHolds(t.Context(), request)))
	c.run(t, "delete", key).requireFailure(t, 1, "legal hold")

	c.run(t, "hold", "remove", "--case", caseID).requireSuccess(t)
	require.Contains(t, c.readLogs(t), "method=RemoveHolds caller=admin")
	require.Regexp(t, `"legal holds removed" .*case=`+caseID+" count=1 ", c.readLogs(t))
	c.send(t, http.MethodDelete, "/v1/holds?case="+caseID+"-http", "").requireOK(t)
	request.CaseId += "-grpc"
	require.Equal(t, codes.OK, getCode(telwickv1.NewKeyValueClient(c.dialGRPC(t, 0)).RemoveHolds(t.Context(), request)))
	for _, suffix := range []string{"-http", "-grpc"} {
		require.Regexp(t, "method=RemoveHolds caller=admin .*case="+caseID+suffix, c.readLogs(t))
	}
}
