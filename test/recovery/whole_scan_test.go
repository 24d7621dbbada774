package recovery

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/internal/base/ratelimit"
	"github.com/telwick/telwick/internal/job"
	"github.com/telwick/telwick/internal/job/scanjob"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/recoverytest"
	"github.com/telwick/telwick/test/virtualcluster"
)

// connectGRPC returns a new connection to the first node.
func (c *recoveryCluster) connectGRPC() telwickv1.KeyValueClient {
	conn, err := grpc.NewClient("passthrough:///"+c.Nodes[0].Config.Listen, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(c.Network.StartHost(fmt.Sprint("grpc-", time.Now().UnixNano())).Dial))
	require.NoError(c, err)
	c.Cleanup(func() { _ = conn.Close() })
	return telwickv1.NewKeyValueClient(conn)
}

func TestGRPCHistoriesShowARestoreOfEveryDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := recoverytest.Start[recoveryCluster](t), t.Context()
		restoreDisks := c.SnapshotDisks()
		c.PutHistoryKeys("lost")
		service := c.connectGRPC()
		list, err := service.ListHistories(ctx, &telwickv1.ListHistoriesRequest{})
		require.NoError(t, err)
		require.Len(t, list.Histories, 1)
		entry := list.Histories[0]
		require.True(t, entry.IsComplete && !list.IsPartial)
		require.Equal(t, [2]string{position.Start().Token(), position.End().Token()}, [2]string{entry.Start, entry.End})
		first, err := service.Scan(ctx, &telwickv1.ScanRequest{Limit: 1, History: "none"})
		require.NoError(t, err)

		_, err = service.Scan(ctx, &telwickv1.ScanRequest{History: entry.History})
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		_, err = service.VerifyHistory(ctx, &telwickv1.VerifyHistoryRequest{})
		require.Equal(t, codes.InvalidArgument, status.Code(err))

		requireCode := func(expected codes.Code) {
			service := c.connectGRPC()
			_, err := service.Scan(ctx, &telwickv1.ScanRequest{Token: first.NextToken, History: first.History})
			require.Equal(t, expected, status.Code(err), "Scan: %v", err)
			_, err = service.VerifyHistory(ctx, &telwickv1.VerifyHistoryRequest{History: entry.History})
			require.Equal(t, expected, status.Code(err), "VerifyHistory: %v", err)
		}
		c.RestartEveryNode(func(*virtualcluster.Node) {})
		requireCode(codes.OK)
		restoreDisks()
		requireCode(codes.FailedPrecondition)
		require.Equal(t, http.StatusPreconditionFailed, c.verifyHistory(entry.History))
	})
}

func TestGRPCHistoryListNamesEarlierRecoveries(t *testing.T) {
	recoverytest.RunWithMinorityPartition(t, func(c *recoveryCluster) {
		c.StopNodes(2, 3)
		c.RecoverCluster()
		time.Sleep(time.Minute)
		service := c.connectGRPC()
		list, err := service.ListHistories(c.Context(), &telwickv1.ListHistoriesRequest{})
		require.NoError(c, err)
		page, err := service.Scan(c.Context(), &telwickv1.ScanRequest{})
		require.NoError(c, err)
		require.NotEmpty(c, list.Recoveries)
		require.EqualExportedValues(c, page.Recoveries, list.Recoveries)
	})
}

// blockedWriter discards its input once isOpen is closed.
type blockedWriter struct{ isOpen chan struct{} }

func (w blockedWriter) Write(data []byte) (int, error) {
	<-w.isOpen
	return len(data), nil
}

func TestScanCommandWithASmallLimitFailsAfterARestoreOfEveryDisk(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := recoverytest.StartOfSize[recoveryCluster](t, 3, 20)
			restoreDisks := c.SnapshotDisks()
			c.WriteRecords()
			store, output := c.NewJobClient(), blockedWriter{make(chan struct{})}
			defer store.Close()
			var err error
			var scan sync.WaitGroup
			scan.Go(func() {
				err = scanjob.Run(t.Context(), job.Source{Cluster: store}, scanjob.Options{
					Selection: kvclient.ScanOptions{Interval: new(position.All())}, Limit: 1000, Output: output, Messages: io.Discard,
					Process: job.Process{Limiter: ratelimit.New(0)},
				})
			})
			time.Sleep(5 * time.Second)
			if isRestore {
				restoreDisks()
			} else {
				c.RestartEveryNode(func(*virtualcluster.Node) {})
			}
			close(output.isOpen)
			scan.Wait()
			require.ErrorIs(t, err, map[bool]error{true: kvclient.ErrRolledBack}[isRestore])
		})
	}
}
