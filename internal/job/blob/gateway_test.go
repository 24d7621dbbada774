package blob_test

import (
	"io/fs"
	"net/http"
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
	for _, count := range []int64{1, 0} { // A server may never send an error code.
		faultCount.Store(count)
		_, err = blob.ReadFile(t.Context(), store, "absent")
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.EqualValues(t, count-1, faultCount.Load())
	}
	faultCount.Store(2)
	content, err := blob.ReadFile(t.Context(), store, "present")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
