package gatewayscan

import (
	"context"
	"errors"

	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/server"
)

// localGatewayMemory lets each worker of a job have a whole page in progress.
const localGatewayMemory = 1 << 30

// localGatewayReader reads over gRPC from the code of `telwick gateway`, which runs in this process for one job.
type localGatewayReader struct {
	grpcReader
	stopGateway func() error
}

func (s *store) startLocalGateway(ctx context.Context) error {
	address, err := localcluster.FindFreeAddress()
	if err != nil {
		return err
	}
	reader, err := newGRPCReader(address, nil, "", s.dial)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() {
		result <- server.RunGateway(ctx, server.Config{Listen: address, Memory: localGatewayMemory}, s.Client)
	}()
	s.hasLocalGateway, s.readers = true, []pageReader{localGatewayReader{reader, func() error {
		cancel()
		return <-result
	}}}
	return nil
}

func (r localGatewayReader) Close() error { return errors.Join(r.grpcReader.Close(), r.stopGateway()) }
