package kvclient_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/position"
)

func TestFetchRoutesRetriesUntilTheTimeout(t *testing.T) {
	for outageDuration, expected := range map[time.Duration]error{3 * time.Second: nil, time.Hour: kvclient.ErrUnavailable} {
		runWithMockCluster(t, 3, 4, func(t *testing.T, m *mockCluster) {
			startTime := time.Now().Add(time.Second)
			m.intercept = func(context.Context, uint64, proto.Message) error {
				if age := time.Since(startTime); age >= 0 && age < outageDuration {
					return errUnavailable
				}
				return nil
			}
			c := m.newClient(t)
			_, err := c.GetClusterID(t.Context())
			require.NoError(t, err)
			time.Sleep(time.Until(startTime))
			_, err = c.FetchRoutes(t.Context(), position.All())
			require.ErrorIs(t, err, expected)
		})
	}
}
