package encoding

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/base/testhook"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/feature"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/protocol/writecodec"
	"github.com/telwick/telwick/test/virtualcluster"
)

func TestLogHoldsTheCodesOfEveryValueThatShrinks(t *testing.T) {
	runCluster(t, testhook.Hooks{}, func(c *testCluster) {
		c.startEncoding()
		longValue := strings.Repeat(formatPhoto(1), limits.MaxValueSize/len(formatPhoto(1))+1)
		incompressible := make([]byte, 1000)
		_, _ = rand.Read(incompressible)
		for i, test := range []struct {
			value     string
			isEncoded bool
		}{
			{formatPhoto(1 << 40), true}, {longValue[1 : 1+limits.MaxEncodedValueSize], true}, {longValue[:limits.MaxEncodedValueSize+1], false},
			{longValue[:limits.MaxValueSize], false}, {string(incompressible), false}, {"tiny value", false}, {"", false},
		} {
			earlierCount := c.SumMetric(keptWrites)
			c.put(fmt.Sprint("photo of size ", i), test.value)
			require.Equal(c, test.isEncoded, c.SumMetric(keptWrites) > earlierCount, "value of %d bytes", len(test.value))
			if i == 0 {
				require.Empty(c, c.findFilesWith("/data", test.value))
			}
		}
		c.requireRecords()
	})
}

func TestBatchesConditionsAndGatewaysWriteEncodedValues(t *testing.T) {
	runCluster(t, testhook.Hooks{}, func(c *testCluster) {
		c.startEncoding()
		earlierCount := c.SumMetric(keptWrites)
		_, err := c.Store.Put(c.Context(), []byte("photo1"), []byte(formatPhoto(0)), kvclient.IfAbsent())
		require.ErrorIs(c, err, kvclient.ErrConditionFailed)
		require.Equal(c, earlierCount+1, c.SumMetric(keptWrites))

		mutations := []kvclient.Mutation{{Key: []byte("photo0"), Delete: true}}
		delete(c.expected, "photo0")
		for i := range 100 {
			key, value := fmt.Sprint("photo", 1+i), formatPhoto(i)[:i*len(formatPhoto(i))/100]
			mutations, c.expected[key] = append(mutations, kvclient.Mutation{Key: []byte(key), Value: []byte(value)}), value
		}
		_, err = c.Store.Batch(c.Context(), mutations)
		require.NoError(c, err)
		require.Equal(c, earlierCount+3, c.SumMetric(keptWrites))

		for i := range 20 {
			status, body := c.SendBody(c.Nodes[0], http.MethodPut, "/v1/kv/photo2", strings.NewReader(formatPhoto(i)))
			require.Equal(c, http.StatusOK, status, body)
			c.expected["photo2"] = formatPhoto(i)
			time.Sleep(10 * time.Millisecond)
		}
		require.Greater(c, c.SumMetric(keptWrites), earlierCount+3)
		c.requireRecords()
	})
}

func TestEncodedWritesSurviveSplitsMovesAndRestarts(t *testing.T) {
	runCluster(t, testhook.Hooks{}, func(c *testCluster) {
		require.NoError(c, c.Admin.SetSetting(c.Context(), "balancer", "off"))
		c.startEncoding()
		partitionID := c.ListDataPartitions()[0].ID
		_, err := c.Admin.SplitPartition(c.Context(), partitionID)
		require.NoError(c, err)
		c.writeUntilEncoded()

		// The new replica has the table only from its snapshot.
		c.WaitForReadiness(c.AddNode("added", virtualcluster.NewDisk()), http.StatusOK)
		tableChangeCount := c.SumMetric("telwick_shared_table_changes_total")
		c.WaitUntil("the replica has moved", func() bool {
			_, err := c.Admin.MovePartition(c.Context(), partitionID, 1, 4)
			return err == nil
		})
		c.writeUntilEncoded()
		require.Equal(c, tableChangeCount, c.SumMetric("telwick_shared_table_changes_total"))
		c.requireRecords()

		// The nodes replay their logs, and have forgotten the table that the client still uses.
		c.putRecords(50)
		for _, node := range c.Nodes {
			require.NoError(c, node.Stop())
		}
		for _, node := range c.Nodes {
			node.Start()
		}
		c.requireRecords()
		c.putRecords(50)
		c.writeUntilEncoded()
		c.requireRecords()
	})
}

func TestNothingIsEncodedBelowFeatureLevel2(t *testing.T) {
	runCluster(t, testhook.Hooks{MaxFeatureLevel: func() uint32 { return uint32(feature.Level1) }}, func(c *testCluster) {
		for range 10 {
			c.putRecords(keyCount / 2)
			time.Sleep(5 * time.Second)
		}
		for _, node := range c.Nodes {
			require.Nil(c, c.fetchTable(node))
		}
		require.Zero(c, c.SumMetric("telwick_shared_table_changes_total"))
		c.requireRecords()
	})
}

func TestValuesThatDecodeWronglyAreRefusedWithoutEffect(t *testing.T) {
	runCluster(t, testhook.Hooks{}, func(c *testCluster) {
		c.startEncoding()
		key, value := []byte("photo1"), formatPhoto(1<<40)
		partition, err := c.Admin.LocatePartition(c.Context(), key)
		require.NoError(c, err)
		table, pool := c.fetchTable(c.Nodes[0]), c.newPool()
		send := func(edit func(*pb.WriteRequest)) (errs []*pb.Error) {
			request := &pb.WriteRequest{PartitionId: partition.ID, ClientId: 1, Sequence: 1, IssuedAt: time.Now().UnixMilli(), TableId: uint64(table.ID())}
			request.Mutations, request.ValueChecksum = writecodec.Encode([]*pb.Mutation{{Key: key, Value: []byte(value)}}, table.GetMatcher())
			edit(request)
			for _, node := range c.Nodes {
				if _, err := wire.MethodWriteLevel2.Call(c.Context(), pool, wire.Target{Address: node.Config.Listen}, request); err != nil {
					errs = append(errs, pb.ToError(err))
				}
			}
			return errs
		}
		for name, edit := range map[string]func(*pb.WriteRequest){
			"unknown table":  func(request *pb.WriteRequest) { request.TableId++ },
			"no table":       func(request *pb.WriteRequest) { request.TableId = 0 },
			"wrong checksum": func(request *pb.WriteRequest) { request.ValueChecksum++ },
			"wrong code":     func(request *pb.WriteRequest) { request.Mutations[0].Value[0] ^= 1 },
			"wrong size":     func(request *pb.WriteRequest) { request.Mutations[0].RawSize++ },
			"excessive size": func(request *pb.WriteRequest) { request.Mutations[0].RawSize = 1 << 31 },
			"deletion":       func(request *pb.WriteRequest) { request.Mutations[0].Delete = true },
		} {
			errs := send(edit)
			require.Len(c, errs, len(c.Nodes), name)
			for _, err := range errs {
				require.True(c, err.IsTableUnusable || err.Code == pb.Code_CODE_INVALID_ARGUMENT, "%s: %v", name, err)
			}
		}
		c.requireRecords()
		require.Len(c, send(func(*pb.WriteRequest) {}), len(c.Nodes)-1, "only the followers refuse the intact request")
		c.expected[string(key)] = value
		c.requireRecords()
	})
}

func TestClientSendsPlainValuesToANodeWithoutItsTable(t *testing.T) {
	runCluster(t, testhook.Hooks{}, func(c *testCluster) {
		c.startEncoding()
		// No table has a lifetime then, so a restarted node gets none.
		require.NoError(c, c.Admin.SetSetting(c.Context(), "purge-after", "1m"))
		time.Sleep(5 * time.Second)
		for _, node := range c.Nodes {
			c.Restart(node)
		}
		c.putRecords(keyCount)
		require.EqualValues(c, 1, c.SumMetric(refusedWrites))
		c.requireRecords()
	})
}
