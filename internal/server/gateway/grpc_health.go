package gateway

import (
	"context"
	"time"

	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

const healthWatchInterval = 500 * time.Millisecond

// healthService is the standard health service. It evaluates readiness only while someone asks.
type healthService struct {
	*health.Server
	isReady func() bool
}

func (s healthService) updateStatus() {
	status := grpc_health_v1.HealthCheckResponse_NOT_SERVING
	if s.isReady() {
		status = grpc_health_v1.HealthCheckResponse_SERVING
	}
	s.SetServingStatus("", status)
	s.SetServingStatus(telwickv1.KeyValue_ServiceDesc.ServiceName, status)
}

func (s healthService) Check(ctx context.Context, request *grpc_health_v1.HealthCheckRequest) (*grpc_health_v1.HealthCheckResponse, error) {
	s.updateStatus()
	return s.Server.Check(ctx, request)
}

func (s healthService) List(ctx context.Context, request *grpc_health_v1.HealthListRequest) (*grpc_health_v1.HealthListResponse, error) {
	s.updateStatus()
	return s.Server.List(ctx, request)
}

func (s healthService) Watch(request *grpc_health_v1.HealthCheckRequest, stream grpc_health_v1.Health_WatchServer) error {
	s.updateStatus()
	go func() {
		for {
			select {
			case <-stream.Context().Done():
				return
			case <-time.After(healthWatchInterval):
				s.updateStatus()
			}
		}
	}()
	return s.Server.Watch(request, stream)
}
