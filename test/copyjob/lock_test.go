package copyjob

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/jobtest"
	"github.com/telwick/telwick/test/testcluster"
)

func TestLockOfASegmentSurvivesMovesSplitsAndRestarts(t *testing.T) {
	t.Parallel()
	cluster, segment := jobtest.StartCluster(t, 4, 2), position.Segment(1, 3)
	operator := admin.New(admin.Config{Endpoints: cluster.Endpoints(), Timeout: jobtest.Timeout})
	defer operator.Close()
	view := &testcluster.Cluster{Cluster: cluster.Cluster, Admin: operator}
	cluster.Run(t, 0, "cluster", "set", "balancer", "off")
	cluster.PutRecords(t, jobtest.MakeSmallRecords(300, "initial"))
	earlier, holder := cluster.LockInterval(t, segment, 1), cluster.LockInterval(t, segment, 2)
	// The puts are concurrent, so the client merges locked and unlocked keys into one request.
	checkWriters := func() {
		var puts sync.WaitGroup
		for key := range jobtest.MakeSmallRecords(300, "") {
			isLocked := segment.Contains(position.OfKey([]byte(key)))
			for writer, isAllowed := range map[kvclient.Writer]bool{{Client: cluster.Client}: !isLocked, earlier: false} {
				puts.Go(func() {
					var err error
					if writer.LockGeneration == 0 {
						_, err = writer.Client.Put(t.Context(), []byte(key), []byte("other"))
					} else {
						_, err = writer.Batch(t.Context(), []kvclient.Mutation{{Key: []byte(key), Value: []byte("other")}})
					}
					if assert.Equal(t, isAllowed, err == nil, "%s: %v", key, err) && !isAllowed {
						assert.ErrorIs(t, err, kvclient.ErrPermissionDenied)
					}
				})
			}
			if isLocked {
				_, err := holder.Batch(t.Context(), []kvclient.Mutation{{Key: []byte(key), Value: []byte("holder")}})
				require.NoError(t, err)
			}
		}
		puts.Wait()
		for key, value := range cluster.ReadRecords(t) {
			require.Equal(t, segment.Contains(position.OfKey([]byte(key))), value == "holder", key)
		}
	}
	checkWriters()
	for _, nodeID := range view.LocatePartition(t, "key0").Replicas {
		view.MoveReplica(t, view.LocatePartition(t, "key0"), nodeID)
	}
	for i := range 4 {
		_, err := operator.SplitPartition(t.Context(), view.LocatePartition(t, fmt.Sprint("key", i)).ID)
		require.NoError(t, err)
	}
	checkWriters()
	view.RestartAll(t)
	checkWriters()
	cluster.Run(t, 0, "cluster", "check")

	assert.Equal(t, "ended the locks of nightly\n", cluster.Run(t, 0, "cluster", "unlock").Stdout)
	assert.Equal(t, "the cluster was not locked\n", cluster.Run(t, 0, "cluster", "unlock").Stdout)
	records := jobtest.MakeSmallRecords(300, "unlocked")
	cluster.PutRecords(t, records)
	for key := range records {
		_, err := holder.Batch(t.Context(), []kvclient.Mutation{{Key: []byte(key), Delete: true}})
		require.ErrorIs(t, err, kvclient.ErrPermissionDenied)
	}
	jobtest.AssertSameRecords(t, records, cluster.ReadRecords(t))
}

// retryUnknownOutcome calls sendWrite at most three times. On a slow disk, a refusal can follow an attempt
// that is still unanswered, and its outcome is then unknown.
func retryUnknownOutcome(sendWrite func() (isUnknown bool)) {
	for range 3 {
		if !sendWrite() {
			return
		}
	}
}

func TestLockedClusterRefusesWritesOfEveryInterfaceWithoutRetries(t *testing.T) {
	t.Parallel()
	cluster := jobtest.StartCluster(t, 3, 2)
	cluster.LockInterval(t, position.All(), 1)
	const expectedText = `locked by the job "nightly"`

	var err error
	retryUnknownOutcome(func() bool {
		_, err = cluster.Client.Batch(t.Context(), []kvclient.Mutation{{Key: []byte("a")}, {Key: []byte("b")}, {Key: []byte("c"), Delete: true}})
		return errors.Is(err, kvclient.ErrOutcomeUnknown)
	})
	require.ErrorContains(t, err, expectedText)
	assert.False(t, kvclient.IsRetryable(err), err)
	assert.Contains(t, cluster.Run(t, 3, "put", "key", "value").Stderr, expectedText)
	assert.Contains(t, cluster.Run(t, 3, "import", jobtest.WriteTemporaryFile(t, "records.jsonl", jobtest.MakeSmallRecords(10, "value").FormatLines())).Stderr, expectedText)

	connection, err := grpc.NewClient(cluster.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	retryUnknownOutcome(func() bool {
		_, err = telwickv1.NewKeyValueClient(connection).Put(t.Context(), &telwickv1.PutRequest{Key: []byte("key")})
		return strings.Contains(status.Convert(err).Message(), "outcome unknown")
	})
	assert.Equal(t, codes.PermissionDenied, status.Code(err), err)

	var statusCode int
	var body []byte
	retryUnknownOutcome(func() bool {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+cluster.Nodes()[0].HTTPAddress+"/v1/kv/key", strings.NewReader("value"))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		require.NoError(t, err)
		statusCode = response.StatusCode
		return strings.Contains(string(body), `"outcome_unknown"`)
	})
	assert.Equal(t, http.StatusForbidden, statusCode)
	assert.Contains(t, string(body), `"retryable":false`)
	assert.Empty(t, cluster.ReadRecords(t))
}
