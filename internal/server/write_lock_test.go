package server_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

func TestLockedClusterDefinitelyRefusesTheFirstWriteOfEveryInterface(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		locks, _, err := c.Store.FetchLocks(t.Context(), position.All())
		require.NoError(t, err)
		require.NoError(t, c.Store.ReplaceLocks(t.Context(), locks, func(*pb.WriteLock) *pb.WriteLock {
			return &pb.WriteLock{State: pb.LockState_LOCK_STATE_HELD, Generation: 1, JobName: "nightly"}
		}))

		_, batchErr := c.Store.Batch(t.Context(), []kvclient.Mutation{{Key: []byte("a")}, {Key: []byte("b")}, {Key: []byte("c"), Delete: true}})
		_, putErr := c.Store.Put(t.Context(), []byte("key"), nil)
		for _, err := range []error{batchErr, putErr} {
			require.ErrorContains(t, err, `locked by the job "nightly"`)
			require.NotErrorIs(t, err, kvclient.ErrOutcomeUnknown)
			require.False(t, kvclient.IsRetryable(err), err)
		}

		_, err = telwickv1.NewKeyValueClient(c.dialGRPC(c.Nodes[0])).Put(t.Context(), &telwickv1.PutRequest{Key: []byte("key")})
		require.Equal(t, codes.PermissionDenied, status.Code(err), err)

		for _, node := range c.Nodes {
			statusCode, body := c.SendBody(node, http.MethodPut, "/v1/kv/key", strings.NewReader("value"))
			require.Equal(t, http.StatusForbidden, statusCode, body)
			require.Contains(t, body, `"retryable":false`)
		}
	})
}
