package pageserver_test

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/base/limits"
	"github.com/telwick/telwick/internal/encoding/page"
	"github.com/telwick/telwick/internal/protocol/hold"
	"github.com/telwick/telwick/internal/protocol/pb"
	"github.com/telwick/telwick/internal/protocol/simnet"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/server/pageserver"
	"github.com/telwick/telwick/internal/storage"
	"github.com/telwick/telwick/position"
)

var largeValue = []byte(strings.Repeat("v", limits.MaxValueSize))

// mockReplica holds one record of the largest size.
type mockReplica struct {
	readShare           float64
	barrierErr, readErr error
	// readPage, unless it is nil, replaces that record.
	readPage    func(position.Interval, storage.PageOptions) (*page.Body, position.Position)
	lastOptions atomic.Pointer[storage.PageOptions]
}

func (m *mockReplica) waitForBarrier(context.Context, position.Position) (*mockReplica, error) {
	return m, m.barrierErr
}

func (*mockReplica) GetWatermark() *pb.Watermark { return nil }

func (m *mockReplica) ReadPage(interval position.Interval, options storage.PageOptions) (*page.Body, position.Position, []*pb.Route, error) {
	if m.lastOptions.Store(&options); m.readErr != nil {
		return nil, position.Position{}, nil, m.readErr
	}
	if m.readPage != nil {
		body, next := m.readPage(interval, options)
		return body, next, nil, nil
	}
	body := page.NewBody(0)
	body.AppendRow(position.HashKey([]byte("key")), []byte("key"), largeValue, 1)
	body.Seal()
	return body, interval.End, []*pb.Route{{Term: 9}}, nil
}

type fixture struct {
	t         *testing.T
	scheduler *admission.Scheduler
	registry  *prometheus.Registry
	dialer    wire.Dialer
	target    wire.Target
}

func startServer(t *testing.T, serverNetwork, clientNetwork wire.Network, address string, config admission.Config, replica *mockReplica) *fixture {
	listener, err := serverNetwork.Listen(address)
	require.NoError(t, err)
	f := &fixture{
		t: t, scheduler: admission.New(config), registry: prometheus.NewRegistry(),
		dialer: wire.Dialer{Network: clientNetwork}, target: wire.Target{Address: listener.Addr().String()},
	}
	server := wire.NewServer(wire.ServerConfig{})
	pageserver.Register(server, pageserver.Config{
		ClusterID: "cluster", Scheduler: f.scheduler, Source: pageserver.NewSource(replica.waitForBarrier), Metrics: f.registry,
		EstimateReadShare: func() float64 { return replica.readShare },
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Close()
		assert.Zero(t, f.scheduler.GetStats().GrantedMemory)
		f.scheduler.Close()
	})
	return f
}

func startSimulatedServer(t *testing.T, replica *mockReplica) *fixture {
	network := simnet.New(1)
	return startServer(t, network.StartHost("node"), network.StartHost("client"), "node:1", admission.Config{}, replica)
}

func (f *fixture) dial() *wire.Conn {
	conn, err := f.dialer.Dial(f.t.Context(), f.target, pb.Channel_CHANNEL_PAGE)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (f *fixture) getCounter(name string) float64 {
	families, err := f.registry.Gather()
	require.NoError(f.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].Counter.GetValue()
		}
	}
	require.FailNow(f.t, "no such metric", name)
	return 0
}

func newRequest(clientID uint64) *pb.PageRequest {
	return &pb.PageRequest{From: position.Start().Encode(), End: position.End().Encode(), ClientId: clientID}
}

func readReply(conn *wire.Conn, body io.Writer) (*pb.PageHeader, error) {
	header := &pb.PageHeader{}
	if err := conn.ReadMessage(header); err != nil {
		return nil, err
	}
	if header.Error != nil {
		return header, header.Error
	}
	_, err := io.CopyN(body, conn, int64(header.BodySize))
	return header, err
}

func fetchPage(conn *wire.Conn, request *pb.PageRequest, body io.Writer) (*pb.PageHeader, error) {
	if err := conn.WriteMessage(request); err != nil {
		return nil, err
	}
	return readReply(conn, body)
}

func TestPagesOverTCP(t *testing.T) {
	replica := &mockReplica{}
	f := startServer(t, wire.TCP{}, wire.TCP{}, "127.0.0.1:0", admission.Config{YieldsToNetwork: true}, replica)
	conn, request := f.dial(), newRequest(1)
	request.Prefix, request.Verify, request.MaxRecords, request.MaxBytes = []byte("k"), true, 3, 4
	for range 5 {
		var body strings.Builder
		header, err := fetchPage(conn, request, &body)
		require.NoError(t, err)
		require.Equal(t, "cluster", header.ClusterId)
		require.Equal(t, request.From, header.From)
		require.Equal(t, request.End, header.Next)
		require.EqualValues(t, 9, header.Routes[0].Term)
		records, err := new(page.Decoder).Decode([]byte(body.String()), position.All())
		require.NoError(t, err)
		require.Equal(t, []page.Record{{Key: []byte("key"), Value: largeValue, Version: 1}}, records)
	}
	require.Equal(t, &storage.PageOptions{Prefix: []byte("k"), Verify: true, MaxRecords: 3, MaxBytes: 4}, replica.lastOptions.Load())
}

func TestLargestRequestIsServedAndALargerOneEndsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, key := startSimulatedServer(t, &mockReplica{}).dial(), make([]byte, limits.MaxKeySize)
		request := &pb.PageRequest{From: position.New(1, key).Successor().Encode(), End: position.New(2, key).Successor().Encode(), Prefix: key}
		_, err := fetchPage(conn, request, io.Discard)
		require.NoError(t, err)
		request.Prefix = largeValue
		header, err := fetchPage(conn, request, io.Discard)
		require.Error(t, err)
		require.Nil(t, header)
	})
}

func TestRefusalKeepsConnectionUsable(t *testing.T) {
	start, end := position.Start().Encode(), position.End().Encode()
	notOwner := &pb.Error{Code: pb.Code_CODE_NOT_OWNER, Routes: []*pb.Route{{Term: 4}}}
	for name, test := range map[string]struct {
		request             *pb.PageRequest
		barrierErr, readErr error
		expected            pb.Code
	}{
		"malformed position": {request: &pb.PageRequest{From: []byte{1, 2}, End: end}, expected: pb.Code_CODE_INVALID_ARGUMENT},
		"empty interval":     {request: &pb.PageRequest{From: end, End: start}, expected: pb.Code_CODE_INVALID_ARGUMENT},
		"long prefix":        {request: &pb.PageRequest{From: start, End: end, Prefix: make([]byte, limits.MaxKeySize+1)}, expected: pb.Code_CODE_TOO_LARGE},
		"at the barrier":     {request: newRequest(1), barrierErr: notOwner, expected: pb.Code_CODE_NOT_OWNER},
		"after the barrier":  {request: newRequest(1), readErr: notOwner, expected: pb.Code_CODE_NOT_OWNER},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startSimulatedServer(t, &mockReplica{barrierErr: test.barrierErr, readErr: test.readErr})
				conn := f.dial()
				for range 2 {
					header, err := fetchPage(conn, test.request, io.Discard)
					require.True(t, pb.HasCode(err, test.expected), "error: %v", err)
					require.Zero(t, header.BodySize)
					if test.expected == pb.Code_CODE_NOT_OWNER {
						require.Len(t, header.Error.Routes, 1)
						require.Positive(t, f.getCounter("telwick_page_redirects_total"))
					}
				}
			})
		})
	}
}

func TestPausedClientKeepsItsPageWhileMemoryIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startSimulatedServer(t, &mockReplica{})
		conn := f.dial()
		require.NoError(t, conn.WriteMessage(newRequest(1)))
		time.Sleep(30 * time.Second)
		require.Positive(t, f.scheduler.GetStats().GrantedMemory)
		_, err := readReply(conn, io.Discard)
		require.NoError(t, err)

		require.NoError(t, conn.WriteMessage(newRequest(1)))
		time.Sleep(2 * time.Minute)
		require.Zero(t, f.scheduler.GetStats().GrantedMemory)
		_, err = readReply(conn, io.Discard)
		require.Error(t, err, "a truncated page must not look complete")
	})
}

func TestRequestIsRefusedWhenMemoryStaysInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startSimulatedServer(t, &mockReplica{})
		grant, err := f.scheduler.AcquirePage(t.Context(), 0, admission.DefaultMemoryBudget)
		require.NoError(t, err)
		defer grant.Release()
		header, err := fetchPage(f.dial(), newRequest(1), io.Discard)
		require.True(t, pb.HasCode(err, pb.Code_CODE_OVERLOADED), "error: %v", err)
		require.Positive(t, header.Error.RetryAfterMs)
	})
}

func TestPageThatCanPinAllReadMemoryWaitsForOtherPages(t *testing.T) {
	for readShare, isRefused := range map[float64]bool{0: false, 0.5: false, 3: true} {
		synctest.Test(t, func(t *testing.T) {
			f := startSimulatedServer(t, &mockReplica{readShare: readShare})
			otherPage, err := f.scheduler.AcquirePageSlot(t.Context(), 0, 0)
			require.NoError(t, err)
			_, err = fetchPage(f.dial(), newRequest(1), io.Discard)
			require.Equal(t, isRefused, pb.HasCode(err, pb.Code_CODE_OVERLOADED), "readShare %v: error %v", readShare, err)
			otherPage.Release()
			_, err = fetchPage(f.dial(), newRequest(1), io.Discard)
			require.NoError(t, err)
		})
	}
}

func TestScannersProgressWhenHalfStopReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scannerCount, pageCount = 400, 2
		f := startSimulatedServer(t, &mockReplica{})
		var readers sync.WaitGroup
		start := time.Now()
		for clientID := range uint64(scannerCount) {
			conn := f.dial()
			if clientID%2 == 0 {
				require.NoError(t, conn.WriteMessage(newRequest(clientID)))
				continue
			}
			readers.Go(func() {
				for receivedCount := 0; receivedCount < pageCount; {
					_, err := fetchPage(conn, newRequest(clientID), io.Discard)
					if err == nil {
						receivedCount++
					} else if !assert.True(t, pb.HasCode(err, pb.Code_CODE_OVERLOADED), "error: %v", err) {
						return
					}
					assert.LessOrEqual(t, f.scheduler.GetStats().GrantedMemory, int64(admission.DefaultMemoryBudget))
				}
			})
		}
		readers.Wait()
		require.Less(t, time.Since(start), 15*time.Second, "virtual time")
		require.Positive(t, f.getCounter("telwick_page_stalled_clients_total"))
	})
}

func (*mockReplica) AddHead(watermark *pb.Watermark) *pb.Watermark { return watermark }

func (*mockReplica) GetHolds() *hold.Table { return nil }

func (*mockReplica) Continues(*pb.ChangeRequest) bool { return false }

func (*mockReplica) ReadChanges(position.Interval, storage.PageOptions, *pb.ChangeRequest) (*page.Body, page.Deletions, position.Position, []*pb.Route, error) {
	return nil, page.Deletions{}, position.Position{}, nil, errors.ErrUnsupported
}
