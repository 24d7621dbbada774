package scan

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/telwick/telwick/client"
	"github.com/telwick/telwick/internal/bench/localcluster"
	"github.com/telwick/telwick/internal/protocol/wire"
	"github.com/telwick/telwick/internal/protocol/wire/wiretest"
	"github.com/telwick/telwick/test/testcluster"
)

// scanValues reads in pages of two records.
func scanValues(ctx context.Context, store *client.Client, prefix string) (map[string]string, error) {
	values := map[string]string{}
	for record, err := range store.Scan(ctx, client.ScanOptions{Prefix: []byte(prefix), PageRecords: 2}) {
		if err != nil {
			return nil, err
		}
		values[string(record.Key)] += string(record.Value)
	}
	return values, nil
}

// writeAndScan uses a new client, so that the traffic includes handshakes and the directory.
func writeAndScan(ctx context.Context, config client.Config, prefix string) error {
	store, err := client.New(config)
	if err != nil {
		return err
	}
	defer store.Close()
	expected := map[string]string{prefix + "a": "first", prefix + "b": "second", prefix + "c": "third"}
	for key, value := range expected {
		if _, err := store.Put(ctx, []byte(key), []byte(value)); err != nil {
			return fmt.Errorf("put %s: %w", key, err)
		}
	}
	actual, err := scanValues(ctx, store, prefix)
	if err != nil {
		return fmt.Errorf("scan %s: %w", prefix, err)
	}
	if !maps.Equal(expected, actual) {
		return fmt.Errorf("the scan returned %q, expected %q", actual, expected)
	}
	return nil
}

func TestFlippedBitAtAnyByteChangesNoResult(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1})
	for _, direction := range []wiretest.Direction{wiretest.Sent, wiretest.Received} {
		runs, ctx := errgroup.WithContext(t.Context())
		runs.SetLimit(32)
		var isPastEnd atomic.Bool
		byteIndex := 0
		for ; !isPastEnd.Load() && ctx.Err() == nil; byteIndex++ {
			network := &wiretest.FlippingNetwork{Network: wire.TCP{}, Direction: direction, BitIndex: 8*byteIndex + byteIndex%8}
			prefix := fmt.Sprintf("{%d-%05d}", direction, byteIndex)
			runs.Go(func() error {
				err := writeAndScan(ctx, client.Config{Endpoints: cluster.Endpoints()[:1], Network: network, Timeout: testcluster.Timeout}, prefix)
				if !network.HasFlipped() {
					isPastEnd.Store(true)
				}
				return err
			})
		}
		require.NoError(t, runs.Wait())
		require.Greater(t, byteIndex, 300)
	}
}

// prefixChangingNetwork changes the prefix of one page request before its frame's checksum is
// computed, as faulty memory could.
type prefixChangingNetwork struct{ hasChanged atomic.Bool }

type prefixChangingConn struct {
	net.Conn
	network *prefixChangingNetwork
}

func (n *prefixChangingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := wire.TCP{}.Dial(ctx, address)
	return prefixChangingConn{conn, n}, err
}

func (c prefixChangingConn) Write(frame []byte) (int, error) {
	if bytes.Contains(frame, []byte("photo/")) && !c.network.hasChanged.Swap(true) {
		frame = bytes.Replace(frame, []byte("photo/"), []byte("qhoto/"), 1)
		wire.FinishFrame(frame)
	}
	return c.Conn.Write(frame)
}

func TestPageForAnotherPrefixIsRejected(t *testing.T) {
	t.Parallel()
	cluster, network := testcluster.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 1}), &prefixChangingNetwork{}
	cluster.PutKeys(t, []string{"photo/1"}, func(int) []byte { return []byte("value") })
	actual, err := scanValues(t.Context(), cluster.NewClient(t, client.Config{Network: network}), "photo/")
	require.NoError(t, err)
	require.True(t, network.hasChanged.Load())
	require.Equal(t, map[string]string{"photo/1": "value"}, actual)
}
