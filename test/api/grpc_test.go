package api

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/internal/base/limits"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// getCode returns the status code of a call's results.
func getCode[Response any](_ Response, err error) codes.Code { return status.Code(err) }

func TestGRPCPointOperations(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		writer, reader := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0)), telwickv1.NewKeyValueClient(c.dialGRPC(t, 1))
		ctx, key, value := t.Context(), []byte(t.Name()), bytes.Repeat([]byte{0xff}, limits.MaxValueSize)
		require.Equal(t, codes.NotFound, getCode(reader.Get(ctx, &telwickv1.GetRequest{Key: key})))
		require.Equal(t, codes.FailedPrecondition, getCode(writer.Put(ctx, &telwickv1.PutRequest{Key: key, IfVersion: new(uint64(0))})))

		written, err := writer.Put(ctx, &telwickv1.PutRequest{Key: key, Value: value, IfAbsent: true})
		require.NoError(t, err)
		require.Equal(t, codes.FailedPrecondition, getCode(writer.Put(ctx, &telwickv1.PutRequest{Key: key, IfAbsent: true})))
		require.Equal(t, codes.FailedPrecondition, getCode(writer.Delete(ctx, &telwickv1.DeleteRequest{Key: key, IfVersion: new(written.Version + 1)})))
		read, err := reader.Get(ctx, &telwickv1.GetRequest{Key: key})
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, read.Value))
		require.Equal(t, written.Version, read.Version)

		require.Equal(t, codes.OK, getCode(writer.Delete(ctx, &telwickv1.DeleteRequest{Key: key, IfVersion: &written.Version})))
		require.Equal(t, codes.OK, getCode(writer.Delete(ctx, &telwickv1.DeleteRequest{Key: key})))
		require.Equal(t, codes.NotFound, getCode(reader.Get(ctx, &telwickv1.GetRequest{Key: key})))
	})
}

func TestGRPCBatchAndScan(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		store := telwickv1.NewKeyValueClient(c.dialGRPC(t, 2))
		expected := c.loadRecords(t, t.Name(), 100, 10)
		deletedKey, largeValue := t.Name()+"00007", bytes.Repeat([]byte{'v'}, limits.MaxValueSize)
		batch := &telwickv1.BatchRequest{Mutations: []*telwickv1.Mutation{{Key: []byte(deletedKey), Delete: true}}}
		delete(expected, deletedKey)
		for _, suffix := range "abcde" { // Together these exceed gRPC's default message limit.
			key := t.Name() + string(suffix)
			batch.Mutations = append(batch.Mutations, &telwickv1.Mutation{Key: []byte(key), Value: largeValue})
			expected[key] = string(largeValue)
		}
		require.Equal(t, codes.OK, getCode(store.Batch(t.Context(), batch)))

		var keys []string
		for page := (&telwickv1.ScanResponse{}); !page.Done; {
			var err error
			page, err = store.Scan(t.Context(), &telwickv1.ScanRequest{Token: page.NextToken, Prefix: []byte(t.Name()), Limit: 9})
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Records), 9)
			require.NotEmpty(t, page.ClusterId)
			for _, record := range page.Records {
				require.True(t, expected[string(record.Key)] == string(record.Value), "value of %q", record.Key)
				keys = append(keys, string(record.Key))
			}
		}
		require.Equal(t, listKeysInPositionOrder(expected), keys)
	})
}

func TestGRPCBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	c := getSharedCluster(t, false)
	store, ctx, key := telwickv1.NewKeyValueClient(c.dialGRPC(t, 0)), t.Context(), []byte(t.Name())
	valid := &telwickv1.Mutation{Key: key, Value: make([]byte, limits.MaxValueSize)}
	sendBatch := func(mutations ...*telwickv1.Mutation) codes.Code {
		return getCode(store.Batch(ctx, &telwickv1.BatchRequest{Mutations: mutations}))
	}
	for name, actual := range map[string]codes.Code{
		"empty key":          getCode(store.Get(ctx, &telwickv1.GetRequest{})),
		"large key":          getCode(store.Delete(ctx, &telwickv1.DeleteRequest{Key: make([]byte, limits.MaxKeySize+1)})),
		"large value":        getCode(store.Put(ctx, &telwickv1.PutRequest{Key: key, Value: make([]byte, limits.MaxValueSize+1)})),
		"two conditions":     getCode(store.Put(ctx, &telwickv1.PutRequest{Key: key, IfAbsent: true, IfVersion: new(uint64(1))})),
		"damaged token":      getCode(store.Scan(ctx, &telwickv1.ScanRequest{Token: "abc"})),
		"bad segment":        getCode(store.Scan(ctx, &telwickv1.ScanRequest{Segment: "2/2"})),
		"empty key in batch": sendBatch(valid, &telwickv1.Mutation{}),
		"value with delete":  sendBatch(valid, &telwickv1.Mutation{Key: []byte("k"), Value: key, Delete: true}),
		"many mutations":     sendBatch(slices.Repeat([]*telwickv1.Mutation{{Key: key}}, limits.MaxBatchMutations+1)...),
		"huge batch":         sendBatch(slices.Repeat([]*telwickv1.Mutation{valid}, 32)...),
		"large batch":        sendBatch(slices.Repeat([]*telwickv1.Mutation{valid}, 16)...),
	} {
		require.Equal(t, codes.InvalidArgument, actual, name)
	}
	c.requireAbsent(t, t.Name())
}

func (c *testCluster) getGRPCHealth(t *testing.T) grpc_health_v1.HealthCheckResponse_ServingStatus {
	t.Helper()
	response, err := grpc_health_v1.NewHealthClient(c.dialGRPC(t, 0)).Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	return response.Status
}

func TestGRPCHealthAndReflection(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, c.getGRPCHealth(t))
		stream, err := grpc_reflection_v1.NewServerReflectionClient(c.dialGRPC(t, 0)).ServerReflectionInfo(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
			MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "telwick.v1.KeyValue"},
		}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Len(t, response.GetFileDescriptorResponse().GetFileDescriptorProto(), 3, "the service and its two well-known types")
	})
}
