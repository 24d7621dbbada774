package gateway

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/telwick/telwick/internal/admission"
	"github.com/telwick/telwick/internal/kvclient"
	"github.com/telwick/telwick/internal/protocol/connlimit"
	"github.com/telwick/telwick/position"
	telwickv1 "github.com/telwick/telwick/proto/telwick/v1"
)

// A new Python client asks for the page at the end of the order before its first call.
func TestEmptyPageNeedsNoGatewayMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		errAdmitted := errors.New("the request has reached the client")
		scheduler := admission.New(admission.Config{})
		defer scheduler.Close()
		g := New(Config{
			MemoryBudget: testCapacity, Connections: connlimit.NewSet(1024, 16).Gateway,
			GetScheduler: func() (*admission.Scheduler, error) { return scheduler, nil },
			GetClient:    func() (*kvclient.Client, error) { return nil, errAdmitted },
		})
		defer g.Close()
		held, err := g.pageMemory.acquire(t.Context(), "other caller", testCapacity)
		require.NoError(t, err)
		defer held.release()

		_, err = g.scan(t.Context(), scanCall{request: &telwickv1.ScanRequest{Limit: 1}})
		require.Equal(t, "overloaded", classifyError(err).name, err)
		_, err = g.scan(t.Context(), scanCall{request: &telwickv1.ScanRequest{Token: position.End().Token()}})
		require.ErrorIs(t, err, errAdmitted)
	})
}
