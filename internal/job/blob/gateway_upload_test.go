package blob_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/job/blob"
	"github.com/telwick/telwick/internal/job/blob/blobtest"
)

func TestNotFoundOfAGatewayIsRetriedForEveryRequestOfAnUpload(t *testing.T) {
	t.Parallel()
	server := blobtest.StartServer(t)
	var remainingCount atomic.Int64
	server.SetFault(func(response http.ResponseWriter, request *http.Request, serve http.HandlerFunc) {
		if remainingCount.Add(-1) == 0 {
			http.NotFound(response, request)
		} else {
			serve(response, request)
		}
	})
	for requestNumber := int64(1); remainingCount.Load() <= 0; requestNumber++ {
		store, err := blob.Open(t.Context(), server.NewURL(), time.Minute)
		require.NoError(t, err)
		stage := func(name string) string {
			writer, err := store.Create(name)
			require.NoError(t, err)
			stagingID, err := writer.Stage(t.Context())
			require.NoError(t, err, "request %d", requestNumber)
			return stagingID
		}
		remainingCount.Store(requestNumber)
		require.NoError(t, blob.WriteFile(t.Context(), store, "written", nil), "request %d", requestNumber)
		require.NoError(t, store.Publish(t.Context(), "published", stage("published")))
		stage("discarded")
		_, err = store.DiscardStagedByName(t.Context(), []string{"discarded"})
		require.NoError(t, err)

		listing, err := store.List(t.Context())
		require.NoError(t, err)
		require.Equal(t, map[string]int64{"written": 0, "published": 0}, listing, "request %d", requestNumber)
		require.Zero(t, server.CountUploads(), "request %d", requestNumber)
	}
}
