package api

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/client"
)

// singleNodeNetwork reaches one address.
type singleNodeNetwork struct{ address string }

func (n singleNodeNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address != n.address {
		return nil, errors.New("no route to host")
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

func TestClientThatReachesOneNodeWritesToEveryLeader(t *testing.T) {
	runOnBothClusters(t, func(t *testing.T, c *testCluster) {
		records := c.loadRecords(t, t.Name(), 100, 1)
		for _, endpoint := range c.Endpoints() {
			store, err := client.New(client.Config{Endpoints: c.Endpoints(), TLS: c.tlsConfig, Network: singleNodeNetwork{endpoint}})
			require.NoError(t, err)
			value := append(make([]byte, 50_000), endpoint...)
			var puts []client.Mutation
			for key := range records {
				puts = append(puts, client.Mutation{Key: []byte(key), Value: value})
			}
			_, err = store.Batch(t.Context(), puts)
			require.NoError(t, errors.Join(err, store.Close()))
			for key := range records {
				c.requireValue(t, key, string(value))
			}
		}
	})
}
