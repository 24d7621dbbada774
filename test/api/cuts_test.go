package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/telwick/telwick/client"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func hasCut(cuts []client.Cut, id string) bool {
	return slices.ContainsFunc(cuts, func(cut client.Cut) bool { return cut.ID == id })
}

// loadCutRecords returns the keys in position order, and a function that deletes the first and adds another.
func (c *testCluster) loadCutRecords(t *testing.T) (keys []string, changeRecords func()) {
	keys = listKeysInPositionOrder(c.loadRecords(t, t.Name(), 30, 10))
	return keys, func() {
		c.send(t, http.MethodDelete, getKeyPath(keys[0]), "").requireOK(t)
		c.putOverHTTP(t, t.Name()+"later", "value")
	}
}

func TestHTTPCuts(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		expected, changeRecords := c.loadCutRecords(t)
		body := c.send(t, http.MethodPost, "/v1/cuts?ttl=10m", "").requireOK(t)
		require.Regexp(t, `^\{"id":"[0-9a-f]{16}","time":"[^"]+Z","expires":"[^"]+Z"\}\n$`, body)
		cut := decodeJSON[client.Cut](t, body)
		require.Equal(t, 10*time.Minute, cut.Expires.Sub(cut.Time).Round(time.Minute))
		changeRecords()

		query := url.Values{"prefix": {t.Name()}, "cut": {cut.ID}, "limit": {"7"}}
		require.Equal(t, expected, listPageKeys(c.scanOverHTTP(t, query)))
		require.NotContains(t, c.send(t, http.MethodGet, "/v1/changes?"+query.Encode(), "").requireOK(t), encodeBase64(t.Name()+"later"))
		require.True(t, hasCut(decodeJSON[[]client.Cut](t, c.send(t, http.MethodGet, "/v1/cuts", "").requireOK(t)), cut.ID))
		renewed := decodeJSON[client.Cut](t, c.send(t, http.MethodPut, "/v1/cuts/"+cut.ID+"?ttl=2h", "").requireOK(t))
		require.Equal(t, 2*time.Hour, renewed.Expires.Sub(cut.Time).Round(time.Hour))
		require.Equal(t, renewed, decodeJSON[client.Cut](t, c.send(t, http.MethodGet, "/v1/cuts/"+cut.ID, "").requireOK(t)))

		for range 2 {
			c.send(t, http.MethodDelete, "/v1/cuts/"+cut.ID, "").requireOK(t)
		}
		for _, result := range []httpResult{
			c.send(t, http.MethodGet, "/v1/scan?"+query.Encode(), ""), c.send(t, http.MethodGet, "/v1/changes?"+query.Encode(), ""),
			c.send(t, http.MethodPut, "/v1/cuts/"+cut.ID, ""), c.send(t, http.MethodGet, "/v1/scan?cut=0000000000000000", ""),
		} {
			require.Equal(t, http.StatusGone, result.status)
			require.Regexp(t, `"code":"cut_lost".*"retryable":false`, result.body)
		}
	})
}

func TestHTTPCutsRefuseBadInput(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, false)
	for _, requestLine := range []string{
		"POST /v1/cuts?ttl=60", "POST /v1/cuts?ttl=0s", "POST /v1/cuts?ttl=-1h", "POST /v1/cuts?tll=1h", "PUT /v1/cuts/abc", "DELETE /v1/cuts/",
		"DELETE /v1/cuts/0123456789abcdef?ttl=1h", "GET /v1/scan?cut=", "GET /v1/scan?cut=12", "GET /v1/changes?cut=",
	} {
		method, path, _ := strings.Cut(requestLine, " ")
		require.Equal(t, http.StatusBadRequest, c.send(t, method, path, "").status, requestLine)
	}
}

func TestGRPCCuts(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		expected, changeRecords := c.loadCutRecords(t)
		ctx, store := t.Context(), telwickv1.NewKeyValueClient(c.dialGRPC(t, 1))
		require.Equal(t, codes.InvalidArgument, getCode(store.CreateCut(ctx, &telwickv1.CreateCutRequest{Ttl: durationpb.New(0)})))
		cut, err := store.CreateCut(ctx, &telwickv1.CreateCutRequest{})
		require.NoError(t, err)
		changeRecords()
		var scanned, changed []string
		for page := (&telwickv1.ScanResponse{}); !page.Done; {
			page, err = store.Scan(ctx, &telwickv1.ScanRequest{Token: page.NextToken, Prefix: []byte(t.Name()), Cut: cut.Id})
			require.NoError(t, err)
			for _, record := range page.Records {
				scanned = append(scanned, string(record.Key))
			}
		}
		for page := (&telwickv1.ScanChangesResponse{}); !page.Done; {
			page, err = store.ScanChanges(ctx, &telwickv1.ScanChangesRequest{Token: page.NextToken, Prefix: []byte(t.Name()), Cut: cut.Id})
			require.NoError(t, err)
			for _, record := range page.Records {
				changed = append(changed, string(record.Key))
			}
		}
		require.Equal(t, expected, scanned)
		require.Equal(t, expected, changed)
		renewed, err := store.RenewCut(ctx, &telwickv1.RenewCutRequest{Id: cut.Id, Ttl: durationpb.New(time.Minute)})
		require.NoError(t, err)
		require.True(t, renewed.Expires.AsTime().Before(cut.Expires.AsTime()))
		list, err := store.ListCuts(ctx, &telwickv1.ListCutsRequest{})
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(list.Cuts, func(listed *telwickv1.Cut) bool { return listed.Id == cut.Id }))

		require.Equal(t, codes.OK, getCode(store.DeleteCut(ctx, &telwickv1.DeleteCutRequest{Id: cut.Id})))
		_, err = store.Scan(ctx, &telwickv1.ScanRequest{Cut: cut.Id})
		require.Equal(t, codes.FailedPrecondition, status.Code(err))
		require.Equal(t, "cut_lost", status.Convert(err).Details()[0].(*errdetails.ErrorInfo).Reason)
	})
}

func TestCLICutsNeedOnlyTheReadRole(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, true)
	expected, changeRecords := c.loadCutRecords(t)
	reader := c.withRole(t, "read")
	id := strings.TrimSpace(reader.run(t, "cut", "create", "--ttl", "5m").requireSuccess(t))
	changeRecords()
	require.Equal(t, expected, listLineKeys(t, reader.run(t, "scan", "--cut", id, "--prefix", t.Name()).requireSuccess(t)))
	require.ElementsMatch(t, expected, listLineKeys(t, reader.run(t, "scan", "--cut", id, "--prefix", t.Name(), "--workers", "3").requireSuccess(t)))
	require.True(t, hasCut(decodeJSON[[]client.Cut](t, reader.run(t, "cut", "list", "--json").requireSuccess(t)), id))
	require.Contains(t, reader.run(t, "cut", "list").requireSuccess(t), id)
	require.Contains(t, reader.run(t, "cluster", "status").requireSuccess(t), "Cuts: ")
	require.True(t, hasCut(decodeJSON[struct{ Cuts []client.Cut }](t, reader.run(t, "cluster", "status", "--json").requireSuccess(t)).Cuts, id))
	reader.run(t, "cut", "renew", id).requireSuccess(t)

	reader.run(t, "cut", "delete", id).requireSuccess(t)
	reader.run(t, "scan", "--cut", id).requireFailure(t, 3, "the cut is lost")
	reader.run(t, "cut", "renew", id).requireFailure(t, 3, "the cut is lost")
	reader.run(t, "scan", "--cut", "").requireFailure(t, 2, "16 hexadecimal digits")
	reader.run(t, "cut", "delete", "latest").requireFailure(t, 2, "16 hexadecimal digits")
	reader.run(t, "cut", "create", "--ttl", "0s").requireFailure(t, 2, "--ttl")
	require.Contains(t, reader.run(t, "cut", "create", "--ttl", "100h", "--prefix", "{tag}").stderr, "max-cut-age")
}

func TestGoClientResumesAScanOnlyAtItsCut(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, false)
	expected, changeRecords := c.loadCutRecords(t)
	ctx, store := t.Context(), c.newClient(t)
	cut, err := store.CreateCut(ctx, client.CutOptions{})
	require.NoError(t, err)
	changeRecords()
	var actual []string
	options := client.ParallelOptions{ScanOptions: client.ScanOptions{Prefix: []byte(t.Name()), Cut: cut.ID, PageRecords: 3}, Workers: 1}
	handlePage := func(_ context.Context, page *client.Page) error {
		for _, record := range page.Records {
			actual = append(actual, string(record.Key))
		}
		if options.Checkpoint == nil {
			options.Checkpoint = page.Checkpoint()
			return context.Canceled
		}
		return nil
	}
	require.ErrorIs(t, store.ScanParallel(ctx, options, handlePage), context.Canceled)
	saved, err := json.Marshal(options.Checkpoint)
	require.NoError(t, err)
	require.Contains(t, string(saved), `"format_version":3`, "an earlier release must refuse it")
	options.Checkpoint = new(decodeJSON[client.Checkpoint](t, string(saved)))
	live := options
	live.Cut = ""
	require.ErrorIs(t, store.ScanParallel(ctx, live, handlePage), client.ErrCheckpointMismatch)
	require.NoError(t, store.ScanParallel(ctx, options, handlePage))
	require.ElementsMatch(t, expected, actual)

	require.NoError(t, store.DeleteCut(ctx, cut.ID))
	require.ErrorIs(t, store.ScanParallel(ctx, options, handlePage), client.ErrCutLost)
}
