package gateway

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/encoding/contentcoding"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/server/gateway/grpcinternal"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// newScanStream serves the unary Scan as a stream of one message, which is the same on the wire, so
// that it can send a response that is already encoded and compressed.
func (g *Gateway) newScanStream(method grpc.MethodDesc) grpc.StreamDesc {
	return grpc.StreamDesc{StreamName: method.MethodName, Handler: func(service any, stream grpc.ServerStream) error {
		ctx := stream.Context()
		response, err := method.Handler(service, ctx, nil, g.interceptCall)
		if err != nil {
			return err
		}
		reply, conn := response.(scanReply), getGRPCCaller(ctx).conn
		defer releaseIfCancelled(ctx, reply.lease)
		var codingName string
		if reply.coding != nil {
			codingName = reply.coding.Name
		}
		conn.paceNextBytes(reply.scheduler, reply.class, len(*reply.body))
		return grpcinternal.WriteResponse(ctx, leaseResponseBuffer(g.buffers, reply.body, reply.lease, conn), codingName)
	}}
}

func isScanMethod(fullName string) bool {
	return fullName == telwickv1.KeyValue_Scan_FullMethodName || fullName == telwickv1.KeyValue_ScanChanges_FullMethodName
}

func (g *Gateway) callScanRecords(ctx context.Context, caller grpcCaller, request *telwickv1.ScanRequest) (scanReply, error) {
	call, err := g.newScanCall(ctx, request, g.encodeProtoPage)
	if err != nil {
		return scanReply{}, err
	}
	return g.callScan(ctx, caller, call)
}

func (g *Gateway) callScanChanges(ctx context.Context, caller grpcCaller, request *telwickv1.ScanChangesRequest) (scanReply, error) {
	call, err := g.newChangeCall(ctx, request, func(response *telwickv1.ScanChangesResponse) (*[]byte, error) {
		return g.encodeMessage(response)
	})
	if err != nil {
		return scanReply{}, err
	}
	return g.callScan(ctx, caller, call)
}

func (g *Gateway) callScan(ctx context.Context, caller grpcCaller, call scanCall) (scanReply, error) {
	call.caller = caller.address.String()
	accepted, _ := grpc.ClientSupportedCompressors(ctx) // It fails only outside a call.
	// Most clients accept gzip without having asked for it, and gain nothing on loopback.
	if grpcinternal.IsRequestCompressed(ctx) || (slices.Contains(accepted, contentcoding.Gzip.Name) && !caller.conn.isLoopback()) {
		call.coding = contentcoding.Gzip
	}
	return g.scan(ctx, call)
}

func (g *Gateway) encodeProtoPage(page *kvclient.Page, metadata pageMetadata, yield func()) (*[]byte, error) {
	const maxRecordOverhead = 24
	rest := &telwickv1.ScanResponse{
		NextToken: page.Interval.End.Token(), Done: page.Done, ClusterId: page.ClusterID,
		NextAddress: metadata.nextOwner.GetAddress(), Recoveries: metadata.recoveries, History: metadata.history,
	}
	size := proto.Size(rest)
	for _, record := range page.Records {
		size += maxRecordOverhead + len(record.Key) + len(record.Value)
	}
	buffer := g.buffers.Get(size)
	encoded, err := proto.MarshalOptions{}.MarshalAppend(appendRecords((*buffer)[:0], page.Records, appendProtoRecord, yield), rest)
	*buffer = encoded
	return buffer, err
}

func convertRecords(records []kvclient.Record) []*telwickv1.Record {
	messages, pointers := make([]telwickv1.Record, len(records)), make([]*telwickv1.Record, len(records))
	for i, record := range records {
		messages[i].Key, messages[i].Value, messages[i].Version = record.Key, record.Value, record.Version
		pointers[i] = &messages[i]
	}
	return pointers
}

func (g *Gateway) encodeMessage(response proto.Message) (*[]byte, error) {
	buffer := g.buffers.Get(proto.Size(response))
	_, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*buffer)[:0], response)
	return buffer, err
}

// appendProtoRecord appends an element of ScanResponse.records, without the generated type's allocation.
func appendProtoRecord(dst []byte, record *kvclient.Record) []byte {
	const recordsField, keyField, valueField, versionField, tagsSize = 1, 1, 2, 3, 3
	size := tagsSize + protowire.SizeBytes(len(record.Key)) + protowire.SizeBytes(len(record.Value)) + protowire.SizeVarint(record.Version)
	dst = protowire.AppendVarint(protowire.AppendTag(dst, recordsField, protowire.BytesType), uint64(size))
	dst = protowire.AppendBytes(protowire.AppendTag(dst, keyField, protowire.BytesType), record.Key)
	dst = protowire.AppendBytes(protowire.AppendTag(dst, valueField, protowire.BytesType), record.Value)
	return protowire.AppendVarint(protowire.AppendTag(dst, versionField, protowire.VarintType), record.Version)
}
