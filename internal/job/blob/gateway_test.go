package blob_test

import (
	"io/fs"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
)

func TestNotFoundOfAGatewayIsRetried(t *testing.T) {
	t.Parallel()
	server := blobtest.StartServer(t)
	store, err := blob.Open(t.Context(), server.NewURL(), time.Minute)
	require.NoError(t, err)
	require.NoError(t, blob.WriteFile(t.Context(), store, "present", []byte("content")))
	var faultCount atomic.Int64
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if faultCount.Add(-1) >= 0 {
			http.NotFound(response, request)
		} else {
			serve(response, request)
		}
	})
	for count, expectedRequestCount := range map[int64]int64{0: 1, 1: 2} { // A server may never send an error code. A listing then confirms the absence.
		faultCount.Store(count)
		_, err = blob.ReadFile(t.Context(), store, "absent")
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.EqualValues(t, count-expectedRequestCount, faultCount.Load())
	}
	faultCount.Store(2)
	content, err := blob.ReadFile(t.Context(), store, "present")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}

func TestNotFoundOfAGatewayIsRetriedBeforeTheFirstNoSuchKey(t *testing.T) {
	t.Parallel()
	server := blobtest.StartServer(t)
	location := server.NewURL()
	writer, err := blob.Open(t.Context(), location, time.Minute)
	require.NoError(t, err)
	require.NoError(t, blob.WriteFile(t.Context(), writer, "present", []byte("content")))
	var faultCount atomic.Int64
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if faultCount.Add(-1) >= 0 {
			http.NotFound(response, request)
		} else {
			serve(response, request)
		}
	})
	for _, count := range []int64{1, 3} {
		reader, err := blob.Open(t.Context(), location, time.Minute)
		require.NoError(t, err)
		faultCount.Store(count)
		_, err = blob.ReadFile(t.Context(), reader, "present")
		require.NoError(t, err)
		faultCount.Store(count)
		listing, err := reader.List(t.Context())
		require.NoError(t, err)
		require.Contains(t, listing, "present")
	}
}

func TestNotFoundForADeletionIsConfirmed(t *testing.T) {
	t.Parallel()
	server := blobtest.StartServer(t)
	store, err := blob.Open(t.Context(), server.NewURL(), time.Minute)
	require.NoError(t, err)
	for _, name := range []string{"file", "file-2"} {
		require.NoError(t, blob.WriteFile(t.Context(), store, name, []byte("content")))
	}
	var faultCount atomic.Int64
	var failsListings atomic.Bool
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if (request.Method == http.MethodDelete || failsListings.Load()) && faultCount.Add(-1) >= 0 {
			http.NotFound(response, request)
		} else {
			serve(response, request)
		}
	})
	requireDeleted := func(name string, expected ...string) {
		require.NoError(t, store.Delete(t.Context(), name))
		listing, err := store.List(t.Context())
		require.NoError(t, err)
		require.ElementsMatch(t, expected, slices.Collect(maps.Keys(listing)))
	}
	faultCount.Store(1)
	requireDeleted("file", "file-2")
	faultCount.Store(math.MaxInt64) // A server may answer so for every absent object.
	requireDeleted("file", "file-2")
	failsListings.Store(true)
	faultCount.Store(2)
	requireDeleted("file-2")
}
