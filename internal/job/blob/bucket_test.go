package blob_test

import (
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
	"github.com/telwick/telwick/internal/protocol/pb"
)

func newErrorFault(status int, code string) blobtest.Fault {
	return func(response http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
		blobtest.WriteError(response, status, code)
	}
}

// truncateResponse applies a request, and ends the connection after 10 bytes of the response body.
func truncateResponse(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
	recorder := httptest.NewRecorder()
	serve(recorder, request)
	maps.Copy(response.Header(), recorder.Header())
	response.Header().Set("Content-Length", strconv.Itoa(recorder.Body.Len()))
	response.WriteHeader(recorder.Code)
	_, _ = io.CopyN(response, recorder.Body, 10) // The body may be shorter.
}

func TestEveryRequestIsRetriedAfterATemporaryError(t *testing.T) {
	faults := map[string]blobtest.Fault{
		"truncated response": truncateResponse,
		"closed connection":  func(http.ResponseWriter, *http.Request, http.HandlerFunc) { panic(http.ErrAbortHandler) },
	}
	for code, status := range map[string]int{
		"SlowDown": 503, "InternalError": 500, "BadGateway": 502, "TooManyRequests": 429, "RequestTimeout": 400, "BadDigest": 400,
		"ExpiredToken": 400, "OperationAborted": 409, "ConditionalRequestConflict": 409,
	} {
		faults[code] = newErrorFault(status, code)
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := blobtest.StartServer(t)
			var requestCount atomic.Int32
			server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
				if requestCount.Add(1)%2 == 1 {
					fault(response, request, serve)
				} else {
					serve(response, request)
				}
			})
			store, expected := openStore(t, server.NewURL()), "content of more than 10 bytes"
			stagingID := stageFile(t, store, "staged", expected)
			require.NoError(t, store.Publish(t.Context(), "staged", stagingID))
			require.NoError(t, blob.WriteFile(t.Context(), store, "deleted", []byte(expected)))
			require.NoError(t, store.Delete(t.Context(), "deleted"))
			_, err := store.DiscardStagedByName(t.Context(), []string{"staged"})
			require.NoError(t, err)

			listing, err := store.List(t.Context())
			require.NoError(t, err)
			assert.Equal(t, map[string]int64{"staged": int64(len(expected))}, listing)
			actual, err := blob.ReadFile(t.Context(), store, "staged")
			require.NoError(t, err)
			assert.Equal(t, expected, string(actual))
			assert.Zero(t, server.CountUploads())
		})
	}
}

func TestPermanentErrorsAreNotRetried(t *testing.T) {
	for _, test := range []struct {
		status    int
		code      string
		isInvalid bool
	}{
		{403, "InvalidAccessKeyId", false}, {403, "SignatureDoesNotMatch", false},
		{403, "AccessDenied", false}, {403, "InvalidObjectState", false}, {400, "InvalidRequest", false}, {409, "InvalidBucketState", false},
		{301, "PermanentRedirect", true}, {400, "AuthorizationHeaderMalformed", true}, {501, "NotImplemented", true},
	} {
		server := blobtest.StartServer(t)
		server.SetFault(func(response http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
			server.SetFault(nil)
			blobtest.WriteError(response, test.status, test.code)
		})
		err := blob.WriteFile(t.Context(), openStore(t, server.NewURL()), "a", nil)
		require.ErrorContains(t, err, test.code)
		assert.Equal(t, test.isInvalid, pb.HasCode(err, pb.Code_CODE_INVALID_ARGUMENT), test.code)
	}
}

func TestErrorInASuccessfulCompletionIsRetried(t *testing.T) {
	server := blobtest.StartServer(t)
	store := openStore(t, server.NewURL())
	stagingID := stageFile(t, store, "a", "")
	server.SetFault(func(response http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
		server.SetFault(nil)
		blobtest.WriteError(response, http.StatusOK, "InternalError")
	})
	require.NoError(t, store.Publish(t.Context(), "a", stagingID))
	_, err := blob.ReadFile(t.Context(), store, "a")
	assert.NoError(t, err)
}

func TestDownloadContinuesAfterEachTruncation(t *testing.T) {
	server := blobtest.StartServer(t)
	store, expected := openStore(t, server.NewURL()), strings.Repeat("0123456", 10)
	require.NoError(t, blob.WriteFile(t.Context(), store, "a", []byte(expected)))
	server.SetFault(truncateResponse)
	actual, err := blob.ReadFile(t.Context(), store, "a")
	require.NoError(t, err)
	assert.Equal(t, expected, string(actual))
}

func TestConcurrentRetriesHaveNoQuota(t *testing.T) {
	const workerCount = 256
	server := blobtest.StartServer(t)
	var failureCount atomic.Int32
	server.SetFault(func(response http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
		if failureCount.Add(1) == 3*workerCount {
			server.SetFault(nil)
		}
		blobtest.WriteError(response, http.StatusServiceUnavailable, "SlowDown")
	})
	store := openStore(t, server.NewURL())
	var workers errgroup.Group
	for i := range workerCount {
		workers.Go(func() error { return store.Delete(t.Context(), strconv.Itoa(i)) })
	}
	assert.NoError(t, workers.Wait())
}

func TestMissingTemporaryDirectoryIsNoMissingObject(t *testing.T) {
	store, err := blob.Open(t.Context(), blobtest.StartServer(t).NewURL(), time.Minute)
	require.NoError(t, err)
	require.NoError(t, blob.WriteFile(t.Context(), store, "name", []byte("content")))
	t.Setenv("TMPDIR", t.TempDir()+"/absent")

	_, openErr := store.Open(t.Context(), "name")
	_, createErr := store.Create("other")
	for _, err := range []error{openErr, createErr} {
		assert.ErrorContains(t, err, "TMPDIR")
		assert.NotErrorIs(t, err, fs.ErrNotExist)
	}
}

func TestIncompleteListingIsRetried(t *testing.T) {
	for _, listing := range []string{"", `<?xml version="1.0"?>`, "<html></html>", "<ListBucketResult>", "<ListBucketResult><Name>bucket</Name>", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"} {
		server := blobtest.StartServer(t)
		store := openStore(t, server.NewURL())
		require.NoError(t, blob.WriteFile(t.Context(), store, "file", nil))
		server.SetFault(func(response http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
			server.SetFault(nil)
			_, _ = io.WriteString(response, listing)
		})
		sizes, err := store.List(t.Context())
		require.NoError(t, err)
		assert.Contains(t, sizes, "file", "after the response %q", listing)
	}
}

func TestListingNeedsNeitherNameNorIsTruncated(t *testing.T) {
	for entries, expected := range map[string]map[string]int64{"": {}, "<Contents><Key>%sfile</Key><Size>7</Size></Contents>": {"file": 7}} {
		server := blobtest.StartServer(t)
		store := openStore(t, server.NewURL())
		server.SetFault(func(response http.ResponseWriter, request *http.Request, _ http.HandlerFunc) {
			_, _ = io.WriteString(response, "<ListBucketResult>"+strings.ReplaceAll(entries, "%s", request.URL.Query().Get("prefix"))+"</ListBucketResult>")
		})
		sizes, err := store.List(t.Context())
		require.NoError(t, err)
		assert.Equal(t, expected, sizes)
	}
}

func TestListingContinuesAfterATokenWithoutIsTruncated(t *testing.T) {
	server := blobtest.StartServer(t)
	store := openStore(t, server.NewURL())
	server.SetFault(func(response http.ResponseWriter, request *http.Request, _ http.HandlerFunc) {
		content := "<NextContinuationToken>second</NextContinuationToken>"
		if query := request.URL.Query(); query.Get("continuation-token") == "second" {
			content = "<Contents><Key>" + query.Get("prefix") + "file</Key><Size>7</Size></Contents>"
		}
		_, _ = io.WriteString(response, "<ListBucketResult>"+content+"</ListBucketResult>")
	})
	sizes, err := store.List(t.Context())
	require.NoError(t, err)
	assert.Contains(t, sizes, "file")
}

func TestListingOfSeveralPagesHasEveryFile(t *testing.T) {
	const fileCount = 1100 // A page has 1,000.
	store := openStore(t, blobtest.NewURL(t))
	var writes errgroup.Group
	writes.SetLimit(16)
	for index := range fileCount {
		writes.Go(func() error { return blob.WriteFile(t.Context(), store, strconv.Itoa(index), nil) })
	}
	require.NoError(t, writes.Wait())
	sizes, err := store.List(t.Context())
	require.NoError(t, err)
	assert.Len(t, sizes, fileCount)
}

func TestUploadInALastingConflictIsDiscarded(t *testing.T) {
	t.Parallel()
	server := blobtest.StartServer(t)
	store := openStore(t, server.NewURL())
	stagingID := stageFile(t, store, "staged", "content")
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if request.Method == http.MethodPost {
			blobtest.WriteError(response, http.StatusConflict, "ConditionalRequestConflict")
		} else {
			serve(response, request)
		}
	})
	require.NoError(t, store.Publish(t.Context(), "staged", stagingID))
	assert.Zero(t, server.CountUploads())
}
