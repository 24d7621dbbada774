package gateway

import (
	"context"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/protocol/wire"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

const (
	// maxGRPCRequestSize admits the largest batch with its field headers.
	maxGRPCRequestSize = limits.MaxBatchSize + 1<<20
	// grpcStreamWindowSize bounds what a request that waits for memory can have sent. The window
	// opens to the size of a message once the handler reads it.
	grpcStreamWindowSize     = 64 << 10
	grpcConnectionWindowSize = 4 << 20
	// grpcReadBufferSize is kept for each connection. Larger frames bypass the buffer.
	grpcReadBufferSize = 4 << 10
	// grpcWriteBufferSize is held only during a write.
	grpcWriteBufferSize = 64 << 10
	maxGRPCHeaderSize   = 16 << 10
	maxGRPCStreams      = 1024
	grpcPingInterval    = time.Minute
	// minClientPingInterval is below the shortest interval that gRPC clients allow.
	minClientPingInterval = 5 * time.Second
)

// GRPCServer serves the KeyValue service, with reflection and the standard health service.
type GRPCServer struct {
	server  *grpc.Server
	gateway *Gateway
	// endWatches ends the health streams, which would otherwise outlast GracefulStop.
	endWatches context.CancelFunc
}

// NewGRPCServer returns a server whose health is SERVING while isReady returns true.
func (g *Gateway) NewGRPCServer(isReady func() bool) *GRPCServer {
	s := &GRPCServer{gateway: g, server: grpc.NewServer(
		grpc.MaxRecvMsgSize(maxUnleasedSize), // For health and reflection.
		grpc.MaxHeaderListSize(maxGRPCHeaderSize),
		grpc.ReadBufferSize(grpcReadBufferSize),
		grpc.WriteBufferSize(grpcWriteBufferSize),
		grpc.StaticStreamWindowSize(grpcStreamWindowSize),
		grpc.StaticConnWindowSize(grpcConnectionWindowSize),
		grpc.MaxConcurrentStreams(maxGRPCStreams),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: grpcPingInterval}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: minClientPingInterval, PermitWithoutStream: true}),
		grpc.ForceServerCodecV2(newLeasingCodec(g.buffers)),
		grpc.UnaryInterceptor(g.interceptCall),
		grpc.WaitForHandlers(true),
	)}
	description := telwickv1.KeyValue_ServiceDesc
	description.Methods = nil
	for _, method := range telwickv1.KeyValue_ServiceDesc.Methods {
		fullName := "/" + description.ServiceName + "/" + method.MethodName
		memory := g.bodyMemory
		if fullName == telwickv1.KeyValue_Batch_FullMethodName || fullName == telwickv1.KeyValue_AddHolds_FullMethodName {
			memory = g.batchMemory
		}
		method.Handler = g.boundRequestMemory(method.Handler, memory, grpcMethods[fullName].maxDecompressedSize)
		switch {
		case isScanMethod(fullName):
			description.Streams = append(description.Streams, g.newScanStream(method))
		case fullName == telwickv1.KeyValue_Get_FullMethodName, fullName == telwickv1.KeyValue_GetMany_FullMethodName,
			fullName == telwickv1.KeyValue_ListHistories_FullMethodName:
			description.Streams = append(description.Streams, g.newGetStream(method))
		default:
			description.Methods = append(description.Methods, method)
		}
	}
	s.server.RegisterService(&description, grpcService{gateway: g})
	lifetime, cancel := context.WithCancel(context.Background())
	s.endWatches = cancel
	grpc_health_v1.RegisterHealthServer(s.server, healthService{health.NewServer(), isReady, lifetime.Done()})
	reflection.Register(s.server)
	return s
}

// Serve serves the connections of a wire.Server's GRPCListener until Stop.
func (s *GRPCServer) Serve(listener net.Listener) error {
	return s.server.Serve(grpcListener{listener, s.gateway.connections})
}

// Stop lets the calls in progress finish until ctx ends, then closes every connection.
func (s *GRPCServer) Stop(ctx context.Context) {
	defer context.AfterFunc(ctx, s.server.Stop)()
	s.endWatches()
	s.server.GracefulStop()
}

// grpcMethods lists the methods that need a role. Health and reflection need none.
var grpcMethods = map[string]struct {
	operation string
	role      wire.Role
	// maxDecompressedSize admits every valid request.
	maxDecompressedSize int
}{
	telwickv1.KeyValue_Get_FullMethodName:           {"get", wire.RoleRead, maxUnleasedSize},
	telwickv1.KeyValue_GetMany_FullMethodName:       {"get_many", wire.RoleRead, maxGRPCGetManySize},
	telwickv1.KeyValue_Put_FullMethodName:           {"put", wire.RoleWrite, limits.MaxValueSize + maxUnleasedSize},
	telwickv1.KeyValue_Delete_FullMethodName:        {"delete", wire.RoleWrite, maxUnleasedSize},
	telwickv1.KeyValue_DeletePrefix_FullMethodName:  {"delete_prefix", wire.RoleWrite, maxUnleasedSize},
	telwickv1.KeyValue_Batch_FullMethodName:         {"batch", wire.RoleWrite, maxGRPCRequestSize},
	telwickv1.KeyValue_Scan_FullMethodName:          {"scan", wire.RoleRead, 2 * maxUnleasedSize},
	telwickv1.KeyValue_ScanChanges_FullMethodName:   {"changes", wire.RoleRead, 2 * maxUnleasedSize},
	telwickv1.KeyValue_ListHistories_FullMethodName: {"histories", wire.RoleRead, maxUnleasedSize},
	telwickv1.KeyValue_VerifyHistory_FullMethodName: {"histories", wire.RoleRead, 2 * maxUnleasedSize},
	telwickv1.KeyValue_CreateCut_FullMethodName:     {"create_cut", wire.RoleRead, maxUnleasedSize},
	telwickv1.KeyValue_RenewCut_FullMethodName:      {"renew_cut", wire.RoleRead, maxUnleasedSize},
	telwickv1.KeyValue_DeleteCut_FullMethodName:     {"delete_cut", wire.RoleRead, maxUnleasedSize},
	telwickv1.KeyValue_AddHolds_FullMethodName:      {"add_holds", wire.RoleWrite, maxAddHoldsSize},
	telwickv1.KeyValue_ListHolds_FullMethodName:     {"list_holds", wire.RoleRead, maxUnleasedSize},
	telwickv1.KeyValue_RemoveHolds_FullMethodName:   {"remove_holds", wire.RoleAdmin, maxUnleasedSize},
	telwickv1.KeyValue_ListCuts_FullMethodName:      {"list_cuts", wire.RoleRead, maxUnleasedSize},
}

// interceptCall authorizes and measures a call, and converts its error. It serves Get and Scan
// itself, because the generated interface cannot pass a lease to the codec.
func (g *Gateway) interceptCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (response any, err error) {
	method, ok := grpcMethods[info.FullMethod]
	if !ok {
		return handler(ctx, request)
	}
	start := time.Now()
	caller := getGRPCCaller(ctx)
	if !isScanMethod(info.FullMethod) {
		caller.conn.setBulk(false)
	}
	err = authorizeRole(wire.GetAddressRole(caller.address), method.role, method.operation)
	if err == nil {
		err = g.checkClusterID(ctx, metadata.ValueFromIncomingContext(ctx, clusterIDHeader))
	}
	if err == nil {
		switch typed := request.(type) {
		case *telwickv1.GetRequest:
			response, err = g.callGet(ctx, caller, typed)
		case *telwickv1.GetManyRequest:
			response, err = g.callGetMany(ctx, caller, typed)
		case *telwickv1.ScanRequest:
			response, err = g.callScanRecords(ctx, caller, typed)
		case *telwickv1.ListHistoriesRequest:
			response, err = g.callListHistories(ctx, caller, typed)
		case *telwickv1.ScanChangesRequest:
			response, err = g.callScanChanges(ctx, caller, typed)
		default:
			response, err = handler(ctx, request)
		}
	}
	g.metrics.observeRequest("grpc", method.operation, start, err)
	if err != nil {
		return nil, convertToGRPCError(err)
	}
	return response, nil
}

// newGetStream serves a unary call with a leasedResponse as a stream of one message, so that its handler outlasts the queueing of the response.
func (g *Gateway) newGetStream(method grpc.MethodDesc) grpc.StreamDesc {
	return grpc.StreamDesc{StreamName: method.MethodName, Handler: func(service any, stream grpc.ServerStream) error {
		response, err := method.Handler(service, stream.Context(), nil, g.interceptCall)
		if err != nil {
			return err
		}
		if leased, ok := response.(leasedResponse); ok {
			defer releaseIfCancelled(stream.Context(), leased.lease)
		}
		return stream.SendMsg(response)
	}}
}

func (g *Gateway) callGet(ctx context.Context, caller grpcCaller, request *telwickv1.GetRequest) (proto.Message, error) {
	record, lease, err := g.get(ctx, caller.address.String(), request.Key)
	response := &telwickv1.GetResponse{Value: record.Value, Version: record.Version}
	if lease == nil {
		return response, err
	}
	return leasedResponse{Message: response, lease: lease, conn: caller.conn}, nil
}

type grpcService struct {
	telwickv1.UnimplementedKeyValueServer
	gateway *Gateway
}

func (s grpcService) Put(ctx context.Context, request *telwickv1.PutRequest) (*telwickv1.PutResponse, error) {
	version, err := s.gateway.put(ctx, request.Key, request.Value, condition{request.IfVersion, request.IfAbsent})
	return &telwickv1.PutResponse{Version: version}, err
}

func (s grpcService) Delete(ctx context.Context, request *telwickv1.DeleteRequest) (*telwickv1.DeleteResponse, error) {
	return &telwickv1.DeleteResponse{}, s.gateway.delete(ctx, request.Key, condition{request.IfVersion, request.IfAbsent})
}
