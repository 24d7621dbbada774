// Package gatewayscan runs the benchmark's jobs through the gRPC or HTTP interface, as a program in
// another language would: each worker pages through segments of the order and follows next_address.
package gatewayscan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/telwick/telwick/internal/base/wakeup"
	"github.com/telwick/telwick/internal/bench/mirror"
	"github.com/telwick/telwick/internal/bench/workload"
	"github.com/telwick/telwick/internal/control/admin"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

const (
	segmentsPerWorker = 16
	// pacedWorkerCount is the number of pages that the Go client reads at a time under a rate limit.
	pacedWorkerCount = 2
	retryDelay       = 50 * time.Millisecond
)

// pageRequest asks for the first page of interval. A limit of 0 leaves the choice to the server.
type pageRequest struct {
	interval            position.Interval
	maxRecords, maxSize int
	prefix              []byte
}

// continuation tells where a scan goes on. address may be empty.
type continuation struct{ token, address string }

// pageReader is a client of one node.
type pageReader interface {
	// readPage fills page.Records and page.Done. It wraps errRetryable if another attempt may succeed.
	readPage(ctx context.Context, request pageRequest, page *kvclient.Page) (continuation, error)
	Close() error
}

var errRetryable = errors.New("retryable")

// store scans through the gateways, and leaves the other operations to the Go client.
type store struct {
	*kvclient.Client
	readers          []pageReader
	readersByAddress map[string]pageReader
	timeout          time.Duration
	hasLocalGateway  bool

	requestCount, pageCount, receivedSize atomic.Uint64
}

// Open returns a client whose scans use options.ScanInterface.
func Open(ctx context.Context, config kvclient.Config, options workload.StoreOptions) (workload.Store, error) {
	config.Timeout = options.Timeout
	client, err := kvclient.New(config)
	if err != nil || cmp.Or(options.ScanInterface, workload.InterfaceGo) == workload.InterfaceGo {
		return client, err
	}
	if options.ScanInterface == workload.InterfaceChanges {
		return &mirror.Store{Client: client}, nil
	}
	s := &store{Client: client, timeout: options.Timeout, readersByAddress: map[string]pageReader{}}
	if err := s.connect(ctx, config, options); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *store) connect(ctx context.Context, config kvclient.Config, options workload.StoreOptions) error {
	if options.ScanInterface == workload.InterfaceGateway {
		return s.startLocalGateway(ctx)
	}
	operator := admin.New(admin.Config{Endpoints: config.Endpoints, ClusterID: config.ClusterID, TLS: config.TLS, Timeout: config.Timeout})
	defer operator.Close()
	status, err := operator.GetStatus(ctx)
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		var reader pageReader
		if options.ScanInterface == workload.InterfaceHTTP {
			reader = newHTTPReader(node.HTTPAddress, config.TLS, options.ScanCompression, s.dial)
		} else {
			reader, err = newGRPCReader(node.Address, config.TLS, options.ScanCompression, s.dial)
		}
		if err != nil {
			return err
		}
		s.readers = append(s.readers, reader)
		s.readersByAddress[node.Address], s.readersByAddress[node.HTTPAddress] = reader, reader
	}
	return nil
}

type dialFunc func(ctx context.Context, address string) (net.Conn, error)

func (s *store) dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return countingConn{conn, &s.receivedSize}, nil
}

type countingConn struct {
	net.Conn
	receivedSize *atomic.Uint64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.receivedSize.Add(uint64(size))
	return size, err
}

func (s *store) Stats() kvclient.Stats {
	if s.hasLocalGateway {
		return s.Client.Stats()
	}
	return kvclient.Stats{PageRequests: s.requestCount.Load(), Pages: s.pageCount.Load(), PageWireBytes: s.receivedSize.Load()}
}

func (s *store) Close() error {
	var err error
	for _, reader := range s.readers {
		err = errors.Join(err, reader.Close())
	}
	return errors.Join(err, s.Client.Close())
}

// ScanParallel honours the interval, the page limits, the worker count and the rate of options.
func (s *store) ScanParallel(ctx context.Context, options kvclient.ParallelOptions, handle func(context.Context, *kvclient.Page) error) error {
	const maxPageRecords = 1 << 14
	limiter := rate.NewLimiter(cmp.Or(rate.Limit(options.MaxRate), rate.Inf), maxPageRecords)
	limiter.AllowN(time.Now(), maxPageRecords) // The burst would add to the rate of a short run.
	workerCount, whole := cmp.Or(options.Workers, kvclient.DefaultWorkers), cmp.Or(options.Interval, new(position.All()))
	if options.MaxRate > 0 {
		workerCount = cmp.Or(options.Workers, pacedWorkerCount)
	}
	handleAtRate := func(ctx context.Context, page *kvclient.Page) error {
		if err := limiter.WaitN(ctx, min(len(page.Records), maxPageRecords)); err != nil {
			return err
		}
		return handle(ctx, page)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	segmentCount := workerCount * segmentsPerWorker
	for _, index := range rand.Perm(segmentCount) {
		request := pageRequest{whole.Intersect(position.Segment(uint64(index), uint64(segmentCount))), options.PageRecords, options.PageBytes, nil}
		group.Go(func() error {
			return s.scanSegment(ctx, request, func(page *kvclient.Page) error { return handleAtRate(ctx, page) })
		})
	}
	return group.Wait()
}

// ReadPage makes one attempt on a random node, as through a load balancer. It honours the prefix and the page limits of options.
func (s *store) ReadPage(ctx context.Context, from position.Position, options kvclient.ScanOptions) (*kvclient.Page, error) {
	page, request := &kvclient.Page{}, pageRequest{position.Interval{Start: from, End: position.End()}, options.PageRecords, options.PageBytes, options.Prefix}
	_, err := s.readPage(ctx, s.readers[rand.N(len(s.readers))], request, page)
	return page, err
}

// scanSegment starts on a random node, and on another after a failure.
func (s *store) scanSegment(ctx context.Context, request pageRequest, deliver func(*kvclient.Page) error) error {
	var page kvclient.Page
	reader, deadline := s.readers[rand.N(len(s.readers))], time.Now().Add(s.timeout)
	for !page.Done && !request.interval.IsEmpty() {
		nextAddress, err := s.readPage(ctx, reader, request, &page)
		if err != nil {
			if !errors.Is(err, errRetryable) || time.Now().After(deadline) || wakeup.Sleep(ctx, retryDelay) != nil {
				return err
			}
			reader = s.readers[rand.N(len(s.readers))]
			continue
		}
		reader = cmp.Or(s.readersByAddress[nextAddress], reader)
		if err := deliver(&page); err != nil {
			return err
		}
		request.interval.Start, deadline = page.Interval.End, time.Now().Add(s.timeout)
	}
	return nil
}

func (s *store) readPage(ctx context.Context, reader pageReader, request pageRequest, page *kvclient.Page) (nextAddress string, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	s.requestCount.Add(1)
	*page = kvclient.Page{Records: page.Records[:0], RequestTime: time.Now(), Interval: request.interval}
	next, err := reader.readPage(ctx, request, page)
	if err != nil {
		return "", err
	}
	page.Interval.End, err = position.ParseToken(next.token)
	if err != nil {
		return "", fmt.Errorf("next_token %q: %w", next.token, err)
	}
	s.pageCount.Add(1)
	return next.address, nil
}
