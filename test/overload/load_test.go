package overload

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/telwick/telwick/internal/kvclient"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
	"github.com/telwick/telwick/test/virtualcluster"
)

// errRefused is the result of a put whose interface says that overload has ended it without effect.
var errRefused = errors.New("refused")

// putFunc puts a record through one interface.
type putFunc func(ctx context.Context, key string, value []byte) error

func connectGo(c *virtualcluster.Cluster, index int) putFunc {
	store, err := kvclient.New(kvclient.Config{Endpoints: []string{c.Nodes[0].Config.Listen}, Network: c.Network.StartHost(fmt.Sprint("client", index))})
	require.NoError(c, err)
	c.Cleanup(func() { _ = store.Close() })
	_, err = store.GetClusterID(c.Context())
	require.NoError(c, err)
	return func(ctx context.Context, key string, value []byte) error {
		_, err := store.Put(ctx, []byte(key), value)
		if errors.Is(err, kvclient.ErrOverloaded) && !errors.Is(err, kvclient.ErrOutcomeUnknown) {
			return fmt.Errorf("%w: %w", errRefused, err)
		}
		return err
	}
}

func connectGRPC(c *virtualcluster.Cluster, index int) putFunc {
	conn, err := grpc.NewClient("passthrough:///"+c.Nodes[index%len(c.Nodes)].Config.Listen, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(c.Network.StartHost(fmt.Sprint("client", index)).Dial))
	require.NoError(c, err)
	c.Cleanup(func() { _ = conn.Close() })
	return func(ctx context.Context, key string, value []byte) error {
		_, err := telwickv1.NewKeyValueClient(conn).Put(ctx, &telwickv1.PutRequest{Key: []byte(key), Value: value})
		if status.Code(err) == codes.ResourceExhausted {
			return errRefused
		}
		return err
	}
}

// connectHTTP returns a client that adds header to each request.
func connectHTTP(c *virtualcluster.Cluster, index int, header http.Header) putFunc {
	host := c.Network.StartHost(fmt.Sprint("client", index))
	transport := &http.Transport{MaxIdleConnsPerHost: 1000, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) }}
	c.Cleanup(transport.CloseIdleConnections)
	return func(ctx context.Context, key string, value []byte) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPut, "http://"+c.Nodes[index%len(c.Nodes)].Config.HTTPListen+"/v1/kv/"+key, bytes.NewReader(value))
		require.NoError(c, err)
		request.Header = header
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		switch {
		case response.StatusCode == http.StatusTooManyRequests:
			return errRefused
		case response.StatusCode != http.StatusOK:
			return fmt.Errorf("status %d: %s", response.StatusCode, body)
		}
		return err
	}
}

type putResult struct {
	key       string
	startTime time.Time
	latency   time.Duration
	err       error
}

// load sends puts of new keys, through its clients in turn.
type load struct {
	t         *testing.T
	clients   []putFunc
	keyPrefix string
	valueSize int
	timeout   time.Duration

	calls    sync.WaitGroup
	putCount int
	mutex    sync.Mutex
	results  []putResult
}

// run returns after duration, while the last puts are in progress. The puts do not wait for each other.
func (l *load) run(putsPerSecond int, duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / time.Duration(putsPerSecond)) {
		l.putCount++
		value := make([]byte, l.valueSize) // A repeated value would shrink once the cluster has a symbol table.
		_, _ = rand.Read(value)
		put, result := l.clients[l.putCount%len(l.clients)], putResult{key: fmt.Sprint(l.keyPrefix, "load", l.putCount), startTime: time.Now()}
		l.calls.Go(func() {
			ctx, cancel := context.WithTimeout(l.t.Context(), l.timeout)
			defer cancel()
			result.err = put(ctx, result.key, value)
			result.latency = time.Since(result.startTime)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.results = append(l.results, result)
		})
	}
}

// listResults waits for all puts, and returns those that started in [startTime, startTime + duration).
func (l *load) listResults(startTime time.Time, duration time.Duration) []putResult {
	l.calls.Wait()
	return slices.DeleteFunc(slices.Clone(l.results), func(result putResult) bool {
		return result.startTime.Before(startTime) || result.startTime.Sub(startTime) >= duration
	})
}

func selectResults(results []putResult, expectedErr error) []putResult {
	return slices.DeleteFunc(slices.Clone(results), func(result putResult) bool { return !errors.Is(result.err, expectedErr) })
}

// computePercentile requires at least one result.
func computePercentile(results []putResult, percentile int) time.Duration {
	var latencies []time.Duration
	for _, result := range results {
		latencies = append(latencies, result.latency)
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)*percentile/100]
}

func requireAllSucceeded(t *testing.T, results []putResult) {
	t.Helper()
	require.NotEmpty(t, results)
	for _, result := range results {
		require.NoError(t, result.err, "put of %s at %s, after %s", result.key, result.startTime, result.latency)
	}
}

func selectOthers(results []putResult, excludedErr error) []putResult {
	return slices.DeleteFunc(slices.Clone(results), func(result putResult) bool { return errors.Is(result.err, excludedErr) })
}
