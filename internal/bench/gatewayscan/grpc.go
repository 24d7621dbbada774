package gatewayscan

import (
	"context"
	"crypto/tls"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/internal/kvclient"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

type grpcReader struct{ *grpc.ClientConn }

// newGRPCReader can use only the compressors that the server registers, because both share a binary.
func newGRPCReader(address string, tlsConfig *tls.Config, compression string, dial dialFunc) (grpcReader, error) {
	transport := insecure.NewCredentials()
	if tlsConfig != nil {
		transport = credentials.NewTLS(tlsConfig)
	}
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(transport), grpc.WithContextDialer(dial), grpc.WithDefaultCallOptions(grpc.UseCompressor(compression)))
	return grpcReader{conn}, err
}

func (r grpcReader) readPage(ctx context.Context, request pageRequest, page *kvclient.Page) (continuation, error) {
	response, err := telwickv1.NewKeyValueClient(r).Scan(ctx, &telwickv1.ScanRequest{
		Token: request.interval.Start.Token(), End: request.interval.End.Token(), Limit: uint32(request.maxRecords), MaxBytes: uint32(request.maxSize),
		Prefix: request.prefix,
	})
	if code := status.Code(err); code == codes.Unavailable || code == codes.ResourceExhausted {
		return continuation{}, errors.Join(errRetryable, err)
	}
	for _, record := range response.GetRecords() {
		page.Records = append(page.Records, kvclient.Record{Key: record.Key, Value: record.Value, Version: record.Version})
	}
	page.Done = response.GetDone()
	return continuation{response.GetNextToken(), response.GetNextAddress()}, err
}
