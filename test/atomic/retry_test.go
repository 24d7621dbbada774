package atomic

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/server"
	"github.com/telwick/telwick/test/virtualcluster"
)

const (
	writerHost = "writer"
	// divideTag puts a partition bound between these keys.
	firstKey, lastKey = "{u}/a", "{u}/z"
)

func (c testCluster) locate(key string) admin.Partition {
	partition, err := c.Admin.LocatePartition(c.Context(), []byte(key))
	require.NoError(c, err)
	return partition
}

func (c testCluster) divideTag() {
	c.ApplySetting("max-atomic-tag-size", "0")
	var mutations []kvclient.Mutation
	for i := range 10 * virtualcluster.RecordCount {
		mutations = append(mutations, newPut(fmt.Sprint("{u}/m", i), "value"))
	}
	_, err := c.Store.Batch(c.Context(), mutations)
	require.NoError(c, err)
	_, err = c.Admin.SplitPartition(c.Context(), c.locate(firstKey).ID)
	require.NoError(c, err)
	require.NotEqual(c, c.locate(firstKey).ID, c.locate(lastKey).ID)
}

// moveToNewNode makes a replica that a snapshot has built the leader of firstKey.
func (c testCluster) moveToNewNode() {
	require.NoError(c, c.Admin.SetSetting(c.Context(), "balancer", "off"))
	c.WaitForReadiness(c.AddNode("n3", virtualcluster.NewDisk(), c.Nodes[0].Config.Listen), http.StatusOK)
	const newNodeID = 4
	partition := c.locate(firstKey)
	_, err := c.Admin.MovePartition(c.Context(), partition.ID, partition.Leader, newNodeID)
	require.NoError(c, err)
	require.NoError(c, c.Admin.TransferLeader(c.Context(), partition.ID, newNodeID))
}

// startWriter returns a connected client on writerHost.
func (c testCluster) startWriter() *kvclient.Client {
	writer, err := kvclient.New(kvclient.Config{Endpoints: []string{c.Nodes[0].Config.Listen}, Network: c.Network.StartHost(writerHost), Timeout: 5 * time.Minute})
	require.NoError(c, err)
	c.Cleanup(func() { _ = writer.Close() })
	_, err = writer.Put(c.Context(), []byte("{u}/connected"), nil)
	require.NoError(c, err)
	return writer
}

type writeFunc func(*kvclient.Client, context.Context, []kvclient.Mutation) (kvclient.BatchResult, error)

// writeAcrossFault loses every reply to write, and the request too unless isDelivered, until injectFault returns.
func (c testCluster) writeAcrossFault(write writeFunc, mutations []kvclient.Mutation, isDelivered bool, injectFault func()) (result kvclient.BatchResult, err error) {
	writer, isDone := c.startWriter(), make(chan struct{})
	for _, host := range []string{"n0", "n1", "n2", "n3"} {
		c.Network.Block(host, writerHost)
		if !isDelivered {
			c.Network.Block(writerHost, host)
		}
	}
	go func() {
		defer close(isDone)
		result, err = write(writer, c.Context(), mutations)
	}()
	time.Sleep(time.Second)
	injectFault()
	c.Network.ResetConnections(writerHost)
	c.Network.Heal()
	<-isDone
	return result, err
}

func TestRetryAfterALostReplyGetsTheSameVersionsAndSums(t *testing.T) {
	for writeName, write := range map[string]writeFunc{"commit": (*kvclient.Client).Commit, "batch": (*kvclient.Client).Batch} {
		for faultName, injectFault := range map[string]func(testCluster){
			"split inside the tag": testCluster.divideTag,
			"snapshot":             testCluster.moveToNewNode,
			"restart": func(c testCluster) {
				for _, node := range c.Nodes {
					c.Restart(node)
				}
			},
		} {
			t.Run(writeName+" across a "+faultName, func(t *testing.T) {
				runCluster(t, func(c testCluster) {
					c.put(lastKey, "100")
					var applied kvclient.Record
					result, err := c.writeAcrossFault(write, []kvclient.Mutation{newAdd(lastKey, -30), newAdd(firstKey, 30)}, true, func() {
						var err error
						applied, err = c.Store.Get(c.Context(), []byte(firstKey))
						require.NoError(c, err)
						_, err = batchOne(c, newAdd(firstKey, 1))
						require.NoError(c, err)
						injectFault(c)
					})
					require.NoError(c, err)
					require.Equal(c, []int64{70, 30}, result.Sums)
					require.Equal(c, applied.Version, result.Versions[1])
					c.requireRecord(lastKey, "70", result.Versions[0])
					record, err := c.Store.Get(c.Context(), []byte(firstKey))
					require.NoError(c, err)
					require.Equal(c, "31", string(record.Value))
				})
			})
		}
	}
}

func TestCommitThatASplitOvertakesIsNotAtomicAndHasNoEffect(t *testing.T) {
	runCluster(t, func(c testCluster) {
		_, err := c.writeAcrossFault((*kvclient.Client).Commit, []kvclient.Mutation{newAdd(lastKey, -30), newAdd(firstKey, 30)}, false, c.divideTag)
		require.ErrorIs(c, err, kvclient.ErrNotAtomic)
		require.NotErrorIs(c, err, kvclient.ErrOutcomeUnknown)
		require.NotErrorIs(c, err, kvclient.ErrConditionFailed)
		require.False(c, kvclient.IsRetryable(err))
		c.requireRecord(firstKey, "", 0)
		c.requireRecord(lastKey, "", 0)
	})
}

func TestFeatureLevel1HasConditionsButNoCommitOrAdd(t *testing.T) {
	runCluster(t, func(c testCluster) {
		_, commitErr := commitOne(c, newPut("key", "value"))
		_, addErr := c.Store.Batch(c.Context(), []kvclient.Mutation{newPut("key", "value"), newAdd("counter", 1)})
		for _, err := range []error{commitErr, addErr} {
			require.ErrorIs(c, err, kvclient.ErrInvalidArgument)
			require.ErrorContains(c, err, "needs feature level 2")
		}
		result, err := batchOne(c, withVersion(newPut("key", "value"), 1))
		require.NoError(c, err)
		require.Equal(c, 1, result.SkippedCount)
		c.requireRecord("key", "", 0)
	}, func(config *server.Config) {
		config.Hooks = &testhook.Hooks{MaxFeatureLevel: func() uint32 { return uint32(feature.Level1) }}
	})
}
